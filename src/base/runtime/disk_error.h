#pragma once

#include "base/core/error.h"

namespace stitch {

// A call to a Disk has failed. Only this kind of error may count against the disk: any other, such
// as a record that cannot be decoded, would be the same on every disk.
class DiskError : public Error {
 public:
  using Error::Error;
};

}  // namespace stitch
