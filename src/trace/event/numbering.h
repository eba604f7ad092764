#pragma once

#include <cstdint>
#include <vector>

namespace stitch::body {

// Numbers keys in the order of their first use. It is asked about every event and holds few keys,
// so it keeps its table sparse enough for the first probe to hit.
template <typename Key>
class Numbering {
 public:
  // Sets numbers[i] to the number of key_at(i).
  template <typename KeyAt>
  void Number(size_t count, KeyAt key_at, uint32_t* numbers) {
    for (size_t i = 0; i < count;) {
      const Slot* const slots = slots_.data();
      const int shift = shift_;
      for (; i < count; ++i) {
        const Key key = key_at(i);
        const Slot& slot = slots[Home(key, shift)];
        if (slot.key != key || slot.number == kEmpty) [[unlikely]]
          break;
        numbers[i] = slot.number;
      }
      if (i == count) return;
      numbers[i] = Of(key_at(i));
      ++i;
    }
  }

  uint32_t Of(Key key) {
    Slot& slot = Find(key);
    if (slot.number != kEmpty) return slot.number;
    slot = {key, static_cast<uint32_t>(keys_.size())};
    keys_.push_back(key);
    if (keys_.size() * kSlotsPerKey > slots_.size()) Grow();
    return keys_.size() - 1;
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

  static size_t Home(Key key, int shift) { return key * uint64_t{0x9e3779b97f4a7c15} >> shift; }

  Slot& Find(Key key) {
    size_t at = Home(key, shift_);
    while (slots_[at].number != kEmpty && slots_[at].key != key)
      at = (at + 1) & (slots_.size() - 1);
    return slots_[at];
  }

  void Grow() {
    shift_ -= 2;
    slots_.assign(4 * slots_.size(), {});
    for (uint32_t i = 0; i < keys_.size(); ++i) Find(keys_[i]) = {keys_[i], i};
  }

  std::vector<Slot> slots_ = std::vector<Slot>(1 << kFirstBits);
  int shift_ = 64 - kFirstBits;
  std::vector<Key> keys_;
};

}  // namespace stitch::body
