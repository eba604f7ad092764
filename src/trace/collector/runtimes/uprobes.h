#pragma once

#include <filesystem>
#include <vector>

struct bpf_link;
struct bpf_program;

namespace stitch {

// Breakpoints in one process alone. The kernel removes them when these close, however we end.
class Uprobes {
 public:
  Uprobes() = default;
  Uprobes(Uprobes&&) = default;
  ~Uprobes();

  // At the byte `offset` of `file`. Throws Error.
  void Add(const bpf_program* program, int pid, const std::filesystem::path& file, uint64_t offset,
           uint64_t cookie);

 private:
  std::vector<bpf_link*> links_;
};

}  // namespace stitch
