#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "trace/collector/statements/shape.h"

namespace stitch::statements {

// Keeps one copy of a statement for all the connections that have prepared it.
class Pool {
 public:
  static constexpr size_t kMostBytes = 16 << 20;

  // As the function of shape.h, but a text that came lately is not read again. The result lasts
  // until the next call.
  const Statement& ShapeOf(std::string_view sql, Dialect dialect, bool whole);

  // Null if it is full.
  std::shared_ptr<const Statement> Share(const Statement& statement);

  // Forgets those that no connection has.
  void Sweep();

 private:
  absl::flat_hash_map<uint64_t, std::shared_ptr<const Statement>> shared_;
  size_t bytes_ = 0;
  absl::flat_hash_map<uint64_t, Statement> recent_;  // By the hash of the text.
  size_t recent_bytes_ = 0;
  std::array<uint32_t, 1 << 12> seen_once_{};  // Most texts with literals never come again.
  Statement last_;
};

// One connection's prepared statements, by their numbers or the hashes of their names.
class Prepared {
 public:
  void Set(uint64_t name, std::shared_ptr<const Statement> statement);
  void Erase(uint64_t name) { known_.erase(name); }
  std::shared_ptr<const Statement> Find(uint64_t name) const;
  // kPreparedEarlier if it is not known.
  const Statement& operator[](uint64_t name) const;
  size_t Footprint() const { return known_.capacity() * sizeof(*known_.begin()); }

 private:
  absl::flat_hash_map<uint64_t, std::shared_ptr<const Statement>> known_;
};

}  // namespace stitch::statements
