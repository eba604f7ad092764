#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <vector>

namespace stitch::body {

// Numbers keys in the order of their first use.
class Numbering {
 public:
  uint32_t Of(uint64_t key) {
    Cached& cached = cache_[key * 0x9e3779b97f4a7c15 >> (64 - kCacheBits)];
    if (cached.key != key) [[unlikely]]
      cached = {key, LookUp(key)};
    return cached.number;
  }
  const std::vector<uint64_t>& keys() const { return keys_; }

 private:
  static constexpr int kCacheBits = 10;

  struct Cached {
    uint64_t key = UINT64_MAX;  // No key may be this.
    uint32_t number = 0;
  };

  [[gnu::noinline]] uint32_t LookUp(uint64_t key) {
    const auto [it, fresh] = numbers_.try_emplace(key, keys_.size());
    if (fresh) keys_.push_back(key);
    return it->second;
  }

  std::array<Cached, 1 << kCacheBits> cache_;
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;
  std::vector<uint64_t> keys_;
};

}  // namespace stitch::body
