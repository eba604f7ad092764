// The keys of the meta store that are too many for the state, and that a rebuild must put back too:
// the marks of departed streams, the enrolments, and the exporters' places. Pure.
//
// They are written only with a change of the state, which lists those writes. So each node has a
// copy that goes with its version of the state, and keeps it in its history.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/runtime/meta_keys.h"
#include "base/runtime/runtime.h"

namespace stitch {

class Registry {
 public:
  using Write = MetaStore::Transaction::Write;

  static constexpr std::array kPrefixes{kDeparturePrefix, kEnrolmentPrefix, kKeptPlacePrefix};
  // In one change of the state.
  static constexpr size_t kMostWrites = 45;

  static bool Owns(std::string_view key);
  // How many marks a data folder with that limit has room for. An enrolment takes as much as four.
  static uint64_t MostKeysFor(uint64_t disk);

  // Replaces all keys by those of `entries` that it owns.
  void Load(const std::vector<MetaStore::Entry>& entries);
  void Apply(const std::vector<Write>& writes);

  const std::map<std::string, std::string>& keys() const { return keys_; }
  std::vector<MetaStore::Entry> Read(std::string_view prefix) const;
  size_t Count(std::string_view prefix) const;
  bool WouldChange(const Write& write) const;
  // Equal registries have equal digests.
  uint64_t digest() const { return digest_; }
  // No two of the writes may have the same key.
  uint64_t DigestAfter(const std::vector<Write>& writes) const;

 private:
  uint64_t DigestChangeOf(const Write& write) const;

  std::map<std::string, std::string> keys_;
  uint64_t digest_ = 1;  // A state has 0 if its release kept no registry.
};

}  // namespace stitch
