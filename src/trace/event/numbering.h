#pragma once

#include <cstdint>
#include <vector>

namespace stitch::body {

// Numbers keys in the order of their first use. It is asked about every event and holds few keys,
// so it keeps its table sparse enough for the first probe to hit.
template <typename Key>
class Numbering {
 public:
  // Calls `if_new` for a key's first use.
  template <typename IfNew>
  [[gnu::always_inline]] uint32_t Of(Key key, IfNew if_new) {
    const Slot& slot = slots_[Home(key, shift_)];
    if (slot.key == key && slot.number != kEmpty) [[likely]]
      return slot.number;
    const size_t known = keys_.size();
    const uint32_t number = FindOrAdd(key);
    if (number == known) if_new();
    return number;
  }
  uint32_t Of(Key key) {
    return Of(key, [] {});
  }

  const std::vector<Key>& keys() const { return keys_; }

 private:
  static constexpr uint32_t kEmpty = UINT32_MAX;
  static constexpr size_t kSlotsPerKey = 8;
  static constexpr int kFirstBits = 9;

  struct Slot {
    Key key = 0;
    uint32_t number = kEmpty;
  };

  static size_t Home(Key key, int64_t shift) { return key * uint64_t{0x9e3779b97f4a7c15} >> shift; }

  Slot& Find(Key key) {
    size_t at = Home(key, shift_);
    while (slots_[at].number != kEmpty && slots_[at].key != key)
      at = (at + 1) & (slots_.size() - 1);
    return slots_[at];
  }

  [[gnu::noinline]] uint32_t FindOrAdd(Key key) {
    Slot& slot = Find(key);
    if (slot.number != kEmpty) return slot.number;
    slot = {key, static_cast<uint32_t>(keys_.size())};
    keys_.push_back(key);
    if (keys_.size() * kSlotsPerKey > slots_.size()) Grow();
    return keys_.size() - 1;
  }

  void Grow() {
    shift_ -= 2;
    slots_.assign(4 * slots_.size(), {});
    for (uint32_t i = 0; i < keys_.size(); ++i) Find(keys_[i]) = {keys_[i], i};
  }

  std::vector<Slot> slots_ = std::vector<Slot>(1 << kFirstBits);
  int64_t shift_ = 64 - kFirstBits;
  std::vector<Key> keys_;
};

}  // namespace stitch::body
