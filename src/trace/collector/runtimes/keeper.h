// A lease makes a writer of a probed file wait, but the kernel waits only so long for a collector
// that is frozen. So the probes and the lease are held by a process that the lease's signal kills,
// which works even in a frozen cgroup. See journal/collector/safe-probes.md.
#pragma once

#include <sys/types.h>

#include <memory>
#include <span>

#include "base/core/descriptor.h"

namespace stitch {

// Our end of such a process, which ends when this does.
class Keeper {
 public:
  // Null if there is no room for another process at present. Throws Error.
  static std::shared_ptr<const Keeper> Start();

  pid_t pid() const { return pid_; }
  bool has_ended() const;

  // It holds these open until it ends or the result is closed. Then the kernel is done with all of
  // `links` before it lets go of any of `guards`. Throws Error.
  Descriptor Keep(std::span<const int> links, std::span<const int> guards) const;

 private:
  Descriptor line_;
  pid_t pid_ = 0;
};

}  // namespace stitch
