// The file in which root on a host can look up a statement's id. A line is an id, a blank and a
// shape.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <filesystem>
#include <optional>
#include <string>

#include "trace/collector/scribe.h"

namespace stitch::statements {

inline constexpr std::string_view kBookName = "statements";

// A full file is kept as the old one, and a new one is begun.
class Book {
 public:
  static constexpr size_t kMostBytes = 4 << 20;

  // With no folder, it keeps nothing.
  void KeepIn(const std::string& folder) { folder_ = folder; }

  // Never waits for the disk.
  void Add(uint64_t id, std::string_view shape);

 private:
  void Write(const std::filesystem::path& file, std::string_view line);

  std::string folder_;
  absl::flat_hash_set<uint64_t> added_;
  std::atomic<bool> lacks_some_ = false;  // Of those: the file is new, or a write has failed.
  std::atomic<size_t> waiting_bytes_ = 0;
  bool failed_ = false;  // For the scribe alone.
  Scribe scribe_;
};

// From any book in or below the folder.
std::optional<std::string> LookUp(const std::filesystem::path& folder, uint64_t id);

}  // namespace stitch::statements
