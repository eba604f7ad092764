// The two ends of a host's own certificate. See docs/security.md.
#pragma once

#include <filesystem>

#include "cluster/control/options.h"

namespace stitch {

// In a stitcher's folder: the key of the authority for hosts. Its certificate is there too, or in
// ca.pem.
inline constexpr const char* kHostAuthorityFile = "hosts.pem";

namespace x509 {
struct Identity;
}

// These two are as the folder has them now, and throw Error.
x509::Identity HostsSigner(const std::filesystem::path& certs);
HostAuthority LoadHostAuthority(const std::filesystem::path& certs);

// Whether `folder` has that host's certificate, and trusts the set that `trusting` is of.
bool IsHostFolder(const std::filesystem::path& folder, const std::string& host,
                  const std::filesystem::path& trusting);

// Turns a key's public part into a certificate, both in PEM, or returns none to ask for a new key.
// It is also given the name in the key's last certificate, if there is one.
using Certify = std::function<std::string(const std::string& key, const std::string& former_host)>;

// Makes `folder` one for --certs that trusts what `trusting` does. It keeps its key, or gets one.
// Throws Error.
void WriteHostFolder(const std::filesystem::path& folder, const std::filesystem::path& trusting,
                     const Certify& certify);

}  // namespace stitch
