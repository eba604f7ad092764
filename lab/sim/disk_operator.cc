#include "lab/sim/disk_operator.h"

#include "base/core/log.h"
#include "lab/sim/rig.h"

namespace stitch::trials {
namespace {

// Of the random faults. On any larger disk the hosts' checkpoints must fit with no help.
constexpr uint64_t kSmallestDisk = 512 << 10;

}  // namespace

DiskOperator::DiskOperator(Rig& rig) : rig_(rig), first_disk_(rig.options().node.disk) {
  if (first_disk_ <= kSmallestDisk) Look();
}

void DiskOperator::Look() {
  rig_.world.After(kSecond, [this] { Look(); });
  const size_t from = std::exchange(read_, rig_.log().size());
  for (Rig::Server& server : rig_.servers) {
    const std::string complaint = server.machine.address() + ": --disk is too small";
    const auto is_large_checkpoint = [&](const Disk::Entry& file) {
      return file.name.starts_with("checkpoints-") && file.size > first_disk_ / 16;
    };
    if (rig_.log().find(complaint, from) == std::string::npos || !server.ready() ||
        std::ranges::none_of(server.machine.disk().List(), is_large_checkpoint))
      continue;
    Log("the operator gives {} a larger --disk", server.machine.address());
    rig_.SetDisk(2 * first_disk_);
    rig_.Start(server);
  }
}

}  // namespace stitch::trials
