// Certificates that are shut out one by one. See docs/security.md.
#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <string>

namespace stitch {

// In a folder of certificates: a serial number on each line, with comments after `#`.
inline constexpr const char* kRevokedFile = "revoked.txt";

// In hexadecimal, as `openssl x509 -serial` prints it.
std::string SerialOf(const X509* certificate);

// Has `store` refuse the certificates that the folder lists now, if it has a list. Throws Error.
void RefuseRevoked(X509_STORE* store, const std::filesystem::path& folder);

}  // namespace stitch
