#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/core/descriptor.h"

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

  // Before `program` is loaded.
  static void Prepare(bpf_program* program);

  // Throws Error.
  Uprobes(const bpf_program* program, uint32_t pid, const std::filesystem::path& file,
          std::span<const Site> sites);

 private:
  Descriptor all_;
  std::vector<std::unique_ptr<bpf_link, int (*)(bpf_link*)>> each_;
};

}  // namespace stitch
