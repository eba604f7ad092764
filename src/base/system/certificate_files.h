// Reads the files of a folder of certificates, also for a process that has given up its rights.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/system/revoked.h"

namespace stitch {

inline constexpr std::array kCertificateFiles = {"ca.pem", "cert.pem", "key.pem", kRevokedFile,
                                                 kRevokedEarlierFile};

// Nothing if it cannot be read, and then errno says why.
std::optional<std::string> ReadCertificateFile(const std::filesystem::path& file);

// `reader` is asked, in the same terms, for the files that this process may not open. Call it
// before any is read.
using CertificateReader = std::function<std::optional<std::string>(const std::filesystem::path&)>;
void ReadClosedCertificatesWith(CertificateReader reader);

}  // namespace stitch
