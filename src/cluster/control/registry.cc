#include "cluster/control/registry.h"

#include <algorithm>

#include "base/core/hash.h"

namespace stitch {
namespace {

std::vector<const std::pair<const std::string, std::string>*> WithPrefix(
    const std::map<std::string, std::string>& keys, std::string_view prefix) {
  std::vector<const std::pair<const std::string, std::string>*> found;
  for (auto at = keys.lower_bound(std::string(prefix));
       at != keys.end() && at->first.starts_with(prefix); ++at) {
    found.push_back(&*at);
  }
  return found;
}

}  // namespace

bool Registry::Owns(std::string_view key) {
  return std::ranges::any_of(kPrefixes, [&](auto prefix) { return key.starts_with(prefix); });
}

// A mark takes about 100 bytes, and the history up to six times its keys.
uint64_t Registry::MostKeysFor(uint64_t disk) { return std::max<uint64_t>(disk >> 13, 1024); }

void Registry::Load(const std::vector<MetaStore::Entry>& entries) {
  *this = {};
  for (const MetaStore::Entry& entry : entries) {
    if (Owns(entry.key)) Apply({{entry.key, entry.value}});
  }
}

void Registry::Apply(const std::vector<Write>& writes) {
  for (const Write& write : writes) {
    digest_ += DigestChangeOf(write);
    if (write.value) {
      keys_[write.key] = *write.value;
    } else {
      keys_.erase(write.key);
    }
  }
}

std::vector<MetaStore::Entry> Registry::Read(std::string_view prefix) const {
  std::vector<MetaStore::Entry> found;
  for (const auto* one : WithPrefix(keys_, prefix)) found.push_back({one->first, one->second});
  return found;
}

size_t Registry::Count(std::string_view prefix) const { return WithPrefix(keys_, prefix).size(); }

bool Registry::WouldChange(const Write& write) const { return DigestChangeOf(write) != 0; }

uint64_t Registry::DigestAfter(const std::vector<Write>& writes) const {
  uint64_t digest = digest_;
  for (const Write& write : writes) digest += DigestChangeOf(write);
  return digest;
}

// The digest is a sum with a term for each key.
uint64_t Registry::DigestChangeOf(const Write& write) const {
  const uint64_t seed = HashBytes(write.key);
  const auto old = keys_.find(write.key);
  return (write.value ? HashBytes(*write.value, seed) : 0) -
         (old != keys_.end() ? HashBytes(old->second, seed) : 0);
}

}  // namespace stitch
