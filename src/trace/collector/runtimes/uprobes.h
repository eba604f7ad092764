#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/core/descriptor.h"
#include "base/core/time.h"

struct bpf_link;
struct bpf_program;

namespace stitch {

// Breakpoints in one process alone. The kernel removes them when these close, however we end.
class Uprobes {
 public:
  struct Site {
    uint64_t offset = 0;  // In the file.
    uint64_t cookie = 0;
  };

  // The kernel takes its time over a removal, but can do many at once. This waits for them all.
  using Removals = std::vector<std::future<void>>;

  // Before `program` is loaded.
  static void Prepare(bpf_program* program);

  // Throws Error. `removals` must outlive it.
  Uprobes(const bpf_program* program, uint32_t pid, const std::filesystem::path& file,
          std::span<const Site> sites, Removals& removals);
  Uprobes(const Uprobes&) = delete;
  ~Uprobes();

 private:
  struct Links {
    Descriptor all;
    std::vector<std::unique_ptr<bpf_link, int (*)(bpf_link*)>> each;
  };

  Removals& removals_;
  Links links_;
};

// A path to the open file. Offsets in one file would damage another, so probes are planned and
// placed through this.
inline std::filesystem::path HeldPath(const Descriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

// How much the process has used, or nothing if it is gone.
std::optional<Nanos> CpuTimeOf(uint32_t pid);

}  // namespace stitch
