// A data folder's identity file. Both calls block and throw Error.
#pragma once

#include <optional>

#include "base/runtime/runtime.h"
#include "cluster/control/options.h"
#include "cluster/control/state.pb.h"

namespace stitch {

inline constexpr uint32_t kFolderFormat = kClusterFormat;

// Nothing if the file is missing or beyond repair: the disk then counts as a new one. An earlier
// release's folder gets this one's format, so that the earlier one refuses it from now on.
std::optional<pb::Identity> LoadIdentity(Disk& disk);

// Atomic and durable.
void SaveIdentity(Disk& disk, const pb::Identity& identity);
// The next start then takes the folder for a new one, and discards its history.
void RemoveIdentity(Disk& disk);

// Leaves an empty file that has its own time of birth in its name. A copy of it is born later.
// A disk that fails is left without one.
void MarkFolder(Disk& disk);
bool IsCopiedFolder(Disk& disk);

}  // namespace stitch
