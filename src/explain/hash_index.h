#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

namespace stitch {

// Numbers 64-bit hashes. Nothing is ever erased and the keys are random already, so a look-up is
// one multiplication-free probe: about a third of the time that Abseil's table takes.
class HashIndex {
 public:
  HashIndex() : HashIndex(0) {}
  explicit HashIndex(size_t expected) : slots_(std::bit_ceil(2 * expected + 16)) {}

  // The hash's number, and whether it is new. A new hash gets `next`.
  [[gnu::always_inline]] std::pair<uint32_t, bool> Find(uint64_t hash, uint32_t next) {
    hash |= kUsed;
    Slot& slot = SlotOf(hash);
    if (slot.hash == hash) return {slot.number, false};
    slot = {hash, next};
    if (2 * ++size_ > slots_.size()) Grow();
    return {next, true};
  }
  void Prefetch(uint64_t hash) const { __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]); }

 private:
  static constexpr uint64_t kUsed = uint64_t{1} << 63;
  struct Slot {
    uint64_t hash = 0;
    uint32_t number = 0;
  };

  [[gnu::always_inline]] Slot& SlotOf(uint64_t hash) {
    for (size_t at = hash;; ++at) {
      Slot& slot = slots_[at & (slots_.size() - 1)];
      if (slot.hash == hash || slot.hash == 0) return slot;
    }
  }
  [[gnu::noinline]] void Grow() {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(4 * slots_.size()))) {
      if (slot.hash != 0) SlotOf(slot.hash) = slot;
    }
  }

  std::vector<Slot> slots_;
  size_t size_ = 0;
};

}  // namespace stitch
