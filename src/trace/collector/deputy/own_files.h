// Under sudo, the collector's certificates and the folders around its spool may be another user's.
// Root cannot open those once it has no capabilities.
#pragma once

#include <filesystem>

#include "base/core/descriptor.h"

namespace stitch {

// Has a clerk read what we may not of the certificates there. Call it before deputy::Appoint.
void ShareCertificates(const std::filesystem::path& folder);

// A folder that stays writable after Confine.
class HeldFolder {
 public:
  // Root becomes the owner of one that another user has made for it, and keeps nothing in. Call it
  // before Confine. Throws Error.
  explicit HeldFolder(const std::filesystem::path& folder);

  // Call it after Confine. It is the given one, unless a folder on that way is closed to us.
  std::filesystem::path Path() const;

 private:
  std::filesystem::path given_;
  Descriptor folder_;
};

}  // namespace stitch
