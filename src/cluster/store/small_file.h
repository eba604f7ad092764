// A file that is replaced whole, and that a node can do without: a version, a checksum and a body.
#pragma once

#include <string>

#include "base/runtime/runtime.h"

namespace stitch {

// The body. It is empty if the file is missing, unreadable, damaged or of another version.
Bytes LoadSmallFile(Disk& disk, const std::string& name);
// Throws Error. After a power loss the file may be the one before.
void SaveSmallFile(Disk& disk, const std::string& name, std::string body);

}  // namespace stitch
