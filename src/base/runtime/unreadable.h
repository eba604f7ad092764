#pragma once

#include "base/runtime/disk_error.h"

namespace stitch {

// From Disk::Read: the device itself could not give the bytes. Any other Error says nothing of
// them.
class Unreadable : public DiskError {
 public:
  using DiskError::DiskError;
};

}  // namespace stitch
