#pragma once

#include <map>
#include <memory>
#include <optional>

#include "trace/collector/runtimes/file_version.h"
#include "trace/collector/runtimes/probe_links.h"

struct bpf_program;

namespace stitch {

class Prober;

// The line to the deputy that holds the probes of one version of a file: see deputy/keeper.h.
using Keeper = std::shared_ptr<const Descriptor>;

// Breakpoints in one file. They are removed when this goes, however we end.
class Uprobes {
 public:
  using Site = ProbeSite;

  // They are tied to the process, or if Prober::ties_to_threads to `thread`, and last no longer.
  // They are never for all processes: the kernel puts breakpoints even into a mapping that is made
  // to copy the file. Throws Error. `prober` must outlive it.
  Uprobes(Prober& prober, const bpf_program* program, uint32_t pid, uint32_t thread,
          const Descriptor& file, Keeper keeper, std::span<const Site> sites);
  Uprobes(const Uprobes&) = delete;
  ~Uprobes();

  // They have gone with their keeper, as when somebody has written to the file.
  bool are_gone() const;

 private:
  Prober& prober_;
  Keeper keeper_;
  Descriptor handle_;
};

// What all of a collector's probes share. A probe is tied to a task and an inode, and both can
// outlast the code that it was planned for: a service may exec a shell that writes the next
// release over its file and execs that. See journal/collector/rewritten-files.md.
class Prober {
 public:
  // With `risky`, probes also go where nothing keeps them out of a rewritten program. Make it while
  // the collector has its rights.
  explicit Prober(bool risky);

  // Before `program` is loaded.
  void Prepare(bpf_program* program) const;

  bool ties_to_threads() const { return !links_of_many_; }
  // Whether some probes cannot be placed on this kernel for want of a right.
  bool LacksRights();

  enum class Tie : uint8_t {
    kMortalThread,  // One that cannot exec, and so ends with its program.
    kProcess,
  };
  Tie TieOfGo() const { return links_of_many_ ? Tie::kProcess : Tie::kMortalThread; }

  // Throws Refusal if the file can have no probes.
  bool NeedsGuard(const Descriptor& file, Tie tie);
  // Null for now, if the file is being written, a collector has probes in another version of it, or
  // no process can be started. Throws Error if it will never be safe.
  Keeper Allow(const Descriptor& file, const FileVersion& version, Tie tie);

 private:
  friend Uprobes;

  bool KernelGuards();

  const bool risky_;
  const bool can_guard_;
  std::optional<bool> kernel_guards_;  // The trial holds up forks, so it waits for a need.
  bool links_of_many_ = false;
  size_t descriptors_ = 0;
  std::map<std::pair<FileVersion, Tie>, std::weak_ptr<const Descriptor>> keepers_;
};

}  // namespace stitch
