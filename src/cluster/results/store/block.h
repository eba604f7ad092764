// A block is all that a series has for a run of windows: the unit of storing and of copying. Its
// format is in docs/formats/results.md.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/error.h"
#include "trace/event/window.h"

namespace stitch::results {

// Categories are kept for different lengths of time.
enum class Category : uint8_t {
  kResidue,  // Until the next seal.
  kKept,     // Heads, summaries and slow graphs.
  kGraphs,   // The other graphs.
  kRollup,   // And above, by level: merged summaries, which each holder makes for itself.
};
inline constexpr int kRollupLevels = 5;

// What one join partition put in one category during one era.
struct Series {
  uint64_t era = 0;
  uint32_t partition = 0;
  Category category = Category::kKept;
  bool provisional = false;

  Series On(Category other) const { return {era, partition, other, provisional}; }
  // Whether it is what provisional answers show. That is synced and copied too, but may give way.
  bool shown() const { return provisional && category == Category::kKept; }
  bool synced() const { return durable() || shown(); }
  // Whether it is synced, copied and kept for as long as a catalog needs it.
  bool durable() const { return !provisional && category < Category::kRollup; }
  auto operator<=>(const Series&) const = default;
};

// Bytes that were read well, and are not what was written.
class Damage : public Error {
 public:
  using Error::Error;
};

enum class Field : uint8_t {
  kHead,
  kSummary,
  kSlowGraphs,
  kOtherGraphs,
  kResidue,
  kHeadRun,
  kIndex,
  kHeldGraphs,  // More of the other graphs. Only 0.3.0 and earlier stored them.
  kPeaks,
  kCut,          // A thinned sum begins here. It has no bytes.
  kLateRecords,  // Of a supplement: a host window, as a zstd frame.
  kPostings,
  kLooseRecords,  // These two are beside loose requests, for a rejoin to read.
  kLinkerState,
  kRejoinState,  // Under the last window of a rejoin's step.
};

constexpr uint32_t Bit(Field field) { return 1U << static_cast<int>(field); }
inline constexpr uint32_t kGraphFields =
    Bit(Field::kSlowGraphs) | Bit(Field::kOtherGraphs) | Bit(Field::kHeldGraphs);
inline constexpr uint32_t kAllFields = 2 * Bit(Field::kRejoinState) - 1;

constexpr Category CategoryOf(Field field) {
  if (field == Field::kResidue) return Category::kResidue;
  const bool kept = field == Field::kHead || field == Field::kSummary ||
                    field == Field::kSlowGraphs || field == Field::kPeaks || field == Field::kCut;
  return kept ? Category::kKept : Category::kGraphs;
}

struct Entry {
  Window window = 0;
  Field field = Field::kHead;
  Bytes bytes;
  bool loose = false;  // Until it is in a block: it is for the era's overlay.
};

struct Block {
  Series series;
  WindowRange windows;         // A window of these that has no entry is known to be empty.
  Nanos written = 0;           // Unix time, from which its age counts.
  std::vector<Entry> entries;  // By window.
};

// A block without its entries' bytes, which follow it in order.
struct Table {
  struct Row {
    Window window = 0;
    Field field = Field::kHead;
    uint64_t size = 0;
    uint64_t checksum = 0;
  };
  static constexpr size_t kPrefixBytes = 16;

  // The size of the table that starts with `prefix`. Both of these throw Damage.
  static size_t SizeFrom(std::string_view prefix);
  static Table Decode(std::string_view bytes);

  Series series;
  WindowRange windows;
  Nanos written = 0;
  std::vector<Row> rows;
};

// Throws Damage unless `bytes` are what `row` describes.
void Verify(const Table::Row& row, const Bytes& bytes);

// Each block's table, then its entries as they are.
std::vector<Bytes> EncodeBlocks(std::span<const Block> blocks);
inline std::vector<Bytes> EncodeBlock(const Block& block) { return EncodeBlocks({&block, 1}); }
// These throw Damage.
std::vector<Block> DecodeBlocks(std::span<const Bytes> parts);
Block DecodeBlock(std::span<const Bytes> parts);

}  // namespace stitch::results
