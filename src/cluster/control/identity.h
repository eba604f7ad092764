// A data folder's identity file. Both calls block and throw Error.
#pragma once

#include <optional>

#include "base/runtime/runtime.h"
#include "cluster/control/state.pb.h"

namespace stitch {

inline constexpr uint32_t kFolderFormat = 1;

// Nothing if the file is missing or beyond repair: the disk then counts as a new one.
std::optional<pb::Identity> LoadIdentity(Disk& disk);

// Replaces the file atomically and durably.
void SaveIdentity(Disk& disk, const pb::Identity& identity);

}  // namespace stitch
