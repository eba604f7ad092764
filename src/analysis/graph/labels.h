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
  Labels(const Labels&) = delete;

  // Throws Error if it is absent.
  const Label& operator[](uint64_t index) const {
    if (index >= by_index_.size() || by_index_[index] == kAbsent) Absent();
    return labels_[by_index_[index]];
  }
  // As they were encoded.
  std::string_view bytes() const { return bytes_; }
  // The end of the buffer that they, and the hops before them, were read from.
  const char* buffer_end() const { return buffer_end_; }
  std::span<const Label> all() const { return labels_; }

  void Prefetch() const {
    const char* self = reinterpret_cast<const char*>(this);
    for (size_t at = 0; at < sizeof *this; at += 64) __builtin_prefetch(self + at);
  }

  // A bitmap that is long enough for any index has this many bytes.
  size_t bitmap_bytes() const { return places_.size() / 8; }
  // Writes the labels whose bits are set.
  void Encode(std::string_view bitmap, WireWriter& out) const;

  size_t MemoryBytes() const { return places_.size() * 4 + labels_.size() * sizeof(Label); }

 private:
  static constexpr uint32_t kAbsent = UINT32_MAX;
  [[noreturn]] static void Absent();

  std::span<const uint32_t> by_index_;  // All of `places_`.
  std::vector<Label> labels_;
  const char* buffer_end_ = nullptr;
  std::string_view bytes_;
  absl::InlinedVector<uint32_t, 64> places_;  // In `labels_`, by index.
};

// Numbers labels in the order of their first use.
class LabelWriter {
 public:
  uint32_t IndexOf(uint64_t number, std::string_view text);

  void Encode(WireWriter& out) const;
  // Of that.
  size_t size() const { return by_hash_.size() / 8 + labels_.size(); }
  void Clear();

 private:
  // Comparing a text with the last of its number and size costs less than hashing it.
  struct Recent {
    uint64_t number = 0;
    uint32_t index = 0;
    uint32_t text_end = 0;  // In `labels_`. 0 for none.
    uint32_t text_size = 0;
  };

  std::array<std::array<Recent, 2>, 128> recent_;
  absl::flat_hash_map<uint64_t, Recent, std::identity> by_hash_;
  WireWriter labels_;
};

}  // namespace stitch
