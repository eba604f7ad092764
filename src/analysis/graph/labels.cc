#include "analysis/graph/labels.h"

#include <bit>
#include <string>

#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {
namespace {

template <typename Visit>
void ForEachBit(std::string_view bitmap, Visit visit) {
  for (size_t byte = 0; byte < bitmap.size(); ++byte) {
    for (unsigned bits = static_cast<uint8_t>(bitmap[byte]); bits != 0; bits &= bits - 1) {
      visit(8 * byte + std::countr_zero(bits));
    }
  }
}

uint64_t HashOf(uint64_t number, std::string_view text) { return Mix(number, HashBytes(text)); }

// Most texts are threads' names, which a call of memcmp takes longer to get to than to compare.
[[gnu::always_inline]] bool Holds(const char* stored, std::string_view text) {
  const auto ends_equal = [&](size_t bytes) __attribute__((always_inline)) {
    const size_t last = text.size() - bytes;
    return std::memcmp(stored, text.data(), bytes) == 0 &&
           std::memcmp(stored + last, text.data() + last, bytes) == 0;
  };
  if (text.size() < 4 || text.size() > 16) return std::string_view(stored, text.size()) == text;
  return text.size() >= 8 ? ends_equal(8) : ends_equal(4);
}

void Put(uint64_t number, std::string_view text, WireWriter& out) {
  out.Varint(number);
  out.String(text);
}

}  // namespace

Labels::Labels(WireReader& in) : buffer_end_(in.rest().end()), bytes_(in.rest()) {
  const std::string_view bitmap = in.String();
  places_.assign(8 * bitmap.size(), kAbsent);
  uint32_t count = 0;
  ForEachBit(bitmap, [&](size_t index) { places_[index] = count++; });
  if (count > in.left()) Absent();
  labels_.resize(count);
  for (Label& label : labels_) {
    label.number = in.Varint();
    label.text = in.String();
    label.hash = HashOf(label.number, label.text);
  }
  by_index_ = places_;
  bytes_.remove_suffix(in.left());
}

void Labels::Encode(std::string_view bitmap, WireWriter& out) const {
  out.String(bitmap);
  ForEachBit(bitmap, [&](size_t index) {
    const Label& label = (*this)[index];
    Put(label.number, label.text, out);
  });
}

void Labels::Absent() { throw Error("a hop refers to a label that is not there"); }

uint32_t LabelWriter::IndexOf(uint64_t number, std::string_view text) {
  auto& pair = recent_[Mix(number + (text.size() << 48)) % recent_.size()];
  for (const Recent& recent : pair) {
    if (recent.number == number && recent.text_size == text.size() && recent.text_end != 0 &&
        Holds(labels_.view().data() + recent.text_end - recent.text_size, text)) {
      return recent.index;
    }
  }
  const auto [at, added] = by_hash_.try_emplace(HashOf(number, text));
  if (added) {
    Put(number, text, labels_);
    at->second = {number, static_cast<uint32_t>(by_hash_.size() - 1),
                  static_cast<uint32_t>(labels_.size()), static_cast<uint32_t>(text.size())};
  }
  pair = {at->second, pair[0]};
  return pair[0].index;
}

void LabelWriter::Encode(WireWriter& out) const {
  std::string bitmap(by_hash_.size() / 8, '\xff');
  if (const size_t rest = by_hash_.size() % 8; rest != 0)
    bitmap += static_cast<char>((1 << rest) - 1);
  out.String(bitmap);
  out.Raw(labels_.view());
}

void LabelWriter::Clear() {
  recent_ = {};
  by_hash_.clear();
  labels_.Clear();
}

}  // namespace stitch
