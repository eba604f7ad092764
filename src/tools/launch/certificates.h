// Makes the certificates of one cluster. See docs/security.md.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace stitch {

// Writes a folder for each role under `folder`. Of the authorities' keys only that for hosts and
// named readers is kept. etcd's members check each other's hosts
// against `etcd_hosts`, and browsers a stitcher's against `http_hosts`. Throws Error, and
// overwrites nothing.
void MakeCertificates(const std::filesystem::path& folder,
                      const std::vector<std::string>& etcd_hosts, int days,
                      const std::vector<std::string>& http_hosts = {});

// Adds the folder reader-`name` to the set in `folder`, and returns its certificate's serial
// number.
std::string AddReader(const std::filesystem::path& folder, const std::string& name, int days);

// Writes three whole sets, `folder`/step-1 to step-3, that lead from the set in `old` to a new one.
// Holders of neighbouring steps accept each other, and step 3 trusts nothing of the old set. The
// old set's hosts are kept, and those given are added.
void MakeReplacement(const std::filesystem::path& folder, const std::filesystem::path& old,
                     std::vector<std::string> etcd_hosts, int days,
                     std::vector<std::string> http_hosts);

}  // namespace stitch
