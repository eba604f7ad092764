#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/core/time.h"

namespace stitch::slice {

// Adds up durations by owner, in the order of first appearance. Owner has `==` and `Hash()`. When
// it is full, further owners are summed under `Owner{}`.
template <typename Owner>
class Sums {
 public:
  struct Entry {
    Owner owner;
    Nanos duration = 0;
    uint16_t slot = 0;
  };

  Sums() { entries_.reserve(slots_.size() / 2 + 1); }

  [[gnu::always_inline]] void Add(Owner owner, Nanos duration) { Of(owner) += duration; }

  // Valid until the next Drain.
  [[gnu::always_inline]] Nanos& Of(Owner owner) {
    uint16_t slot = SlotOf(owner);
    for (; slots_[slot] != 0; slot = (slot + 1) % slots_.size()) {
      Entry& entry = entries_[slots_[slot] - 1];
      if (entry.owner == owner) return entry.duration;
    }
    if (full() && owner != Owner{}) [[unlikely]]
      return OfTheRest();
    Entry& entry = entries_.emplace_back() = {owner, 0, slot};
    slots_[slot] = entries_.size();
    return entry.duration;
  }

  // 0 if it has no sum of its own.
  Nanos Find(Owner owner) const {
    const Entry* entry = EntryOf(owner);
    return entry != nullptr ? entry->duration : 0;
  }
  bool Has(Owner owner) const { return EntryOf(owner) != nullptr; }
  // Whether this owner is new, and would take some of the last room.
  bool Crowds(Owner owner) const { return entries_.size() > slots_.size() * 3 / 8 && !Find(owner); }
  bool full() const { return entries_.size() >= slots_.size() / 2; }
  const std::vector<Entry>& entries() const { return entries_; }

  void Clear() {
    Drain([](const Owner&, Nanos) {});
  }
  // Hands each sum to `take`, and forgets it.
  template <typename Take>
  void Drain(Take take) {
    for (const Entry& entry : entries_) {
      slots_[entry.slot] = 0;
      take(entry.owner, entry.duration);
    }
    entries_.clear();
  }

 private:
  static constexpr int kSlotBits = 11;

  static uint16_t SlotOf(Owner owner) {
    return owner.Hash() * 0x9e3779b97f4a7c15 >> (64 - kSlotBits);
  }
  const Entry* EntryOf(Owner owner) const {
    for (uint16_t slot = SlotOf(owner); slots_[slot] != 0; slot = (slot + 1) % slots_.size()) {
      if (entries_[slots_[slot] - 1].owner == owner) return &entries_[slots_[slot] - 1];
    }
    return nullptr;
  }
  [[gnu::noinline]] Nanos& OfTheRest() { return Of({}); }

  std::array<uint16_t, 1 << kSlotBits> slots_{};
  std::vector<Entry> entries_;
};

}  // namespace stitch::slice
