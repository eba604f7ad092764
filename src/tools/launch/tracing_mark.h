// Shows other processes that a collector traces: a lock on its spool folder, which no crash leaves
// behind.
#pragma once

#include <filesystem>

#include "base/core/descriptor.h"

namespace stitch {

// It lasts as long as the result.
Descriptor MarkAsTracing(const std::filesystem::path& spool);

// Throws Error if the folder cannot be read.
bool IsMarkedAsTracing(const std::filesystem::path& spool);

}  // namespace stitch
