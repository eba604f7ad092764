#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "trace/collector/statements/statement.h"

namespace stitch::statements {

// Keeps one copy of a statement for all the connections that have prepared it.
class Pool {
 public:
  static constexpr size_t kMostBytes = 16 << 20;

  // Null if it is full.
  std::shared_ptr<const Statement> Share(const Statement& statement);

  // Forgets those that no connection has.
  void Sweep();

 private:
  absl::flat_hash_map<uint64_t, std::shared_ptr<const Statement>> shared_;
  size_t bytes_ = 0;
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
