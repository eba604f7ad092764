// The framing of records in a log segment: see docs/formats/log.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace stitch {

struct RecordKey {
  uint64_t owner = 0;
  int64_t index = 0;

  bool operator==(const RecordKey&) const = default;
};

// A record of zeros that only fills a block. Scans pass over it.
inline constexpr RecordKey kPadding{0, INT64_MIN};

inline constexpr size_t kRecordHeaderBytes = 32;

// A record's checksum covers `salt` and `offset`, so bytes that came from another file, or from
// inside another record, never pass for a record.
std::string RecordHeader(RecordKey key, std::string_view payload, uint64_t salt, uint64_t offset);

struct Record {
  RecordKey key;
  std::string_view payload;
  uint64_t offset = 0;
};

// The record at the start of `bytes`, which stood at `offset`. Nothing if it is cut off or damaged.
std::optional<Record> ParseRecord(std::string_view bytes, uint64_t salt, uint64_t offset);

// Visits every sound record, those behind damage too. Returns the number of unsound stretches.
int ScanRecords(std::string_view segment, uint64_t salt,
                const std::function<void(const Record&)>& visit);

}  // namespace stitch
