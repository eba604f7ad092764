// Once a probed file has been written, keeps probed processes from opening it. Other processes get
// no breakpoints, and pass unless the removal could damage them. See
// journal/collector/rewritten-files.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "trace/collector/runtimes/probe_links.h"

namespace stitch::deputy {

// Whether this kernel and our rights allow that.
bool CanGuard();

struct Probed;

class FileGuard {
 public:
  // Starts a second process, which outlives us until `files` are closed. So call it with one
  // thread. If that process cannot start or is frozen, everybody waits. Throws Error.
  explicit FileGuard(int file);

  // The process waits if it opens the file while the result lives, which this must outlive.
  std::shared_ptr<void> HoldBack(uint32_t pid, std::span<const ProbeSite> sites);

  // The wait lasts until these are closed. One of them is readable after a write.
  std::vector<Descriptor> files;

 private:
  std::shared_ptr<Probed> probed_;  // In memory that both processes share.
};

}  // namespace stitch::deputy
