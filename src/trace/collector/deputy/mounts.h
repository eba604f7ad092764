#pragma once

#include <filesystem>
#include <optional>

#include "base/core/descriptor.h"

namespace stitch::deputy {

// A path to the same file through a mount that nobody else has. What is opened or probed through
// it does not keep the file's volume from being unmounted. `process` is the folder in /proc of one
// that sees the file's mount. Nothing without CAP_SYS_ADMIN and, in another namespace of mounts,
// CAP_SYS_CHROOT.
std::optional<Descriptor> OnOwnMount(int file, const std::filesystem::path& process);

}  // namespace stitch::deputy
