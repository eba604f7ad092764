// Makes the certificates of one cluster. See docs/security.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace stitch {

// Writes a folder for each role under `folder`. The authorities' keys are not kept, so nobody can
// add a certificate later. etcd's members check each other's hosts against `etcd_hosts`, and
// browsers a stitcher's against `http_hosts`. Throws Error, and overwrites nothing.
void MakeCertificates(const std::filesystem::path& folder,
                      const std::vector<std::string>& etcd_hosts, int days,
                      const std::vector<std::string>& http_hosts = {});

}  // namespace stitch
