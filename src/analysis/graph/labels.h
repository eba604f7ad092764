// What many hops of a host have in common is stored once, and referred to by index.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/core/wire.h"

namespace stitch {

// A thread, a lock, or the place where a hop was served.
struct Label {
  uint64_t number = 0;
  std::string_view text;
  uint64_t hash = 0;  // Of both.
};

// Some or all of one host window's labels. Each keeps its index, so that a hop's bytes never
// change.
class Labels {
 public:
  // The texts are views into the reader's bytes. Throws Error.
  explicit Labels(WireReader& in);

  // Throws Error if it is absent.
  const Label& operator[](uint64_t index) const {
    if (index >= places_.size() || places_[index] == kAbsent) Absent();
    return labels_[places_[index]];
  }
  std::span<const Label> all() const { return labels_; }

  void Prefetch() const {
    const char* self = reinterpret_cast<const char*>(this);
    for (size_t at = 0; at < sizeof *this; at += 64) __builtin_prefetch(self + at);
    __builtin_prefetch(&labels_);
  }

  // A bitmap that is long enough for any index has this many bytes.
  size_t bitmap_bytes() const { return places_.size() / 8; }
  // Writes the labels whose bits are set.
  void Encode(std::string_view bitmap, WireWriter& out) const;

  size_t MemoryBytes() const { return places_.size() * 4 + labels_.size() * sizeof(Label); }

 private:
  static constexpr uint32_t kAbsent = UINT32_MAX;
  [[noreturn]] static void Absent();

  absl::InlinedVector<uint32_t, 64> places_;  // In `labels_`, by index.
  std::vector<Label> labels_;
};

// Numbers labels in the order of their first use.
class LabelWriter {
 public:
  uint32_t IndexOf(uint64_t number, std::string_view text);

  void Encode(WireWriter& out) const;
  void Clear();

 private:
  // Comparing a text with the last of its number costs less than hashing it.
  struct Recent {
    uint64_t number = 0;
    uint32_t index = 0;
    uint32_t text_end = 0;  // In `labels_`. 0 for none.
    uint32_t text_size = 0;
  };

  std::array<Recent, 128> recent_;
  absl::flat_hash_map<uint64_t, Recent, std::identity> by_hash_;
  WireWriter labels_;
};

}  // namespace stitch
