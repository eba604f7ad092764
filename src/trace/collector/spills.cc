#include "trace/collector/spills.h"

#include <bpf/bpf.h>

#include <atomic>
#include <vector>

namespace stitch {

bool Spills::empty() const { return std::atomic_ref(made_) == freed_; }

bool Spills::Read(spill_key key, spill_block& copy) const {
  return bpf_map_lookup_elem(fd_, &key, &copy) == 0;
}

void Spills::FreeIf(absl::FunctionRef<bool(spill_key)> is_read) {
  if (empty()) return;
  std::vector<spill_key> read;
  spill_key key{};
  for (const spill_key* last = nullptr; bpf_map_get_next_key(fd_, last, &key) == 0; last = &key) {
    if (is_read(key)) read.push_back(key);
  }
  for (const spill_key& one : read) freed_ += bpf_map_delete_elem(fd_, &one) == 0;
}

}  // namespace stitch
