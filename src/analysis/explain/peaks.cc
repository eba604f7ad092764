#include "analysis/explain/peaks.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>

#include "base/core/wire.h"

namespace stitch {
namespace {

constexpr std::array<size_t, 2> kMostRows = {16384, 128};
constexpr size_t kFieldBytes = 3;
constexpr int kDigits = 18;  // Of a level's 24 bits. The others are its exponent.
constexpr uint32_t kHighest = (62 - kDigits + 1) << kDigits;

// The least that stands for so much. 0 is for no request.
uint32_t LevelOf(Nanos latency) {
  const auto value = static_cast<uint64_t>(std::clamp<Nanos>(latency, 0, Nanos{1} << 61));
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kDigits - 1, 0);
  return 1 + (shift << kDigits) + (value >> shift);
}

Nanos MostOf(uint32_t level) {
  if (level == 0) return Peaks::kNoRequest;
  const uint32_t bits = std::min(level - 1, kHighest);
  const int shift = std::max(static_cast<int>(bits >> kDigits) - 1, 0);
  return (Nanos{bits - (shift << kDigits) + 1} << shift) - 1;
}

}  // namespace

// Rows have one size, so that a search reads them where they are.
struct Peaks::Stored {
  explicit Stored(WireReader& in) : rest(in.Varint()), rows(in.Raw(in.Count() * 2 * kFieldBytes)) {}

  size_t size() const { return rows.size() / (2 * kFieldBytes); }
  Row operator[](size_t index) const {
    Row row;
    std::memcpy(&row.key, &rows[2 * index * kFieldBytes], kFieldBytes);
    std::memcpy(&row.level, &rows[(2 * index + 1) * kFieldBytes], kFieldBytes);
    return row;
  }
  uint32_t Of(Key key) const {
    const auto indexes = std::views::iota(size_t{0}, size());
    const auto at =
        std::ranges::lower_bound(indexes, key, {}, [&](size_t each) { return (*this)[each].key; });
    return at != indexes.end() && (*this)[*at].key == key ? (*this)[*at].level : rest;
  }

  uint32_t rest;
  std::string_view rows;
};

void Peaks::Add(Key key, Nanos latency) {
  tables_[key % 2].rows.push_back({key, LevelOf(latency)});
}

void Peaks::Merge(std::string_view encoded) {
  WireReader in(encoded);
  for (Table& table : tables_) {
    const Stored stored(in);
    table.rest = std::max(table.rest, stored.rest);
    for (size_t i = 0; i < stored.size(); ++i) table.rows.push_back(stored[i]);
  }
}

Nanos Peaks::Bound(std::string_view encoded, std::span<const Key> keys) {
  WireReader in(encoded);
  const std::array<Stored, 2> tables{Stored(in), Stored(in)};
  uint32_t bound = UINT32_MAX;
  for (const Key key : keys) bound = std::min(bound, tables[key % 2].Of(key));
  return MostOf(bound);
}

std::string Peaks::Encode() const {
  WireWriter out;
  for (size_t sort = 0; auto [rest, rows] : tables_) {
    std::ranges::sort(rows, {}, [](Row row) { return std::pair(row.key, ~row.level); });
    rows.erase(std::ranges::unique(rows, {}, &Row::key).begin(), rows.end());
    if (const size_t most = kMostRows[sort++]; rows.size() > most) {
      std::vector<Row> slowest = rows;
      std::ranges::nth_element(slowest, slowest.begin() + most, std::greater(), &Row::level);
      rest = std::max(rest, slowest[most].level);
    }
    std::erase_if(rows, [&](Row row) { return row.level <= rest; });
    out.Varint(rest);
    out.Varint(rows.size());
    for (const Row row : rows) {
      for (const uint32_t field : {row.key, row.level})
        out.Raw({std::bit_cast<std::array<char, sizeof field>>(field).data(), kFieldBytes});
    }
  }
  return out.Take();
}

}  // namespace stitch
