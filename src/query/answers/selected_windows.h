// A stored window's sums for one host or tier are dear to make, and the page asks for them again
// every second. So the latest are kept.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "query/answers/results.h"

namespace stitch {

// Any thread may call.
class SelectedWindows {
 public:
  struct Sums {
    WindowInfo info;
    std::string summary;
  };
  // A window, its digest, a tier and a host.
  using Key = std::tuple<Window, uint64_t, std::optional<std::string>, std::optional<std::string>>;

  static constexpr size_t kMostBytes = 8 << 20;

  std::shared_ptr<const Sums> Find(const Key& key);
  void Keep(const Key& key, std::shared_ptr<const Sums> sums);

 private:
  void Add(const Key& key, std::shared_ptr<const Sums> sums);

  std::mutex mutex_;
  // When the first is full it becomes the second, from which what is used again moves back.
  std::array<std::map<Key, std::shared_ptr<const Sums>>, 2> kept_;
  size_t bytes_ = 0;  // Of the first.
};

}  // namespace stitch
