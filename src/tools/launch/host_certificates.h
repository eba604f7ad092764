// The two ends of a host's own certificate. See docs/security.md.
#pragma once

#include <filesystem>

#include "cluster/control/options.h"

namespace stitch {

// In a stitcher's folder: the key of the authority for hosts. Its certificate is there too, or in
// ca.pem.
inline constexpr const char* kHostAuthorityFile = "hosts.pem";

// As the folder has it now. Throws Error.
HostAuthority LoadHostAuthority(const std::filesystem::path& certs);

// Whether `folder` has that host's certificate, and trusts the set that `trusting` is of.
bool IsHostFolder(const std::filesystem::path& folder, const std::string& host,
                  const std::filesystem::path& trusting);

// Makes `folder` one for --certs that trusts what `trusting` does. It keeps its key, or gets one.
// `certify` turns the public part into a certificate, both in PEM, or returns none to ask for a new
// key. Throws Error, also for another host's folder unless `may_rename`.
void WriteHostFolder(const std::filesystem::path& folder, const std::string& host,
                     const std::filesystem::path& trusting,
                     const std::function<std::string(const std::string&)>& certify,
                     bool may_rename = false);

}  // namespace stitch
