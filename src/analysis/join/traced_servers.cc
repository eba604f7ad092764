#include "analysis/join/traced_servers.h"

namespace stitch::join {

bool TracedServers::Add(SeenServer server) {
  seen_.emplace(server.key, server.window);
  const Served served(server.stream, server.key);
  const auto known = by_stream_.lower_bound({served, INT64_MIN});
  if (known == by_stream_.end() || known->first != served) news_.push_back(server);
  return by_stream_.emplace(served, server.window).second;
}

bool TracedServers::Has(uint64_t key) const {
  const auto seen = seen_.lower_bound({key, INT64_MIN});
  return seen != seen_.end() && seen->first == key;
}

bool TracedServers::Has(uint64_t key, Window window) const {
  const auto seen = seen_.lower_bound({key, window - kHorizonWindows});
  return seen != seen_.end() && seen->first == key && seen->second <= window;
}

std::vector<uint64_t> TracedServers::AllOf(Window window, Window visible) const {
  std::vector<uint64_t> keys;
  for (const auto& [key, seen] : seen_) {
    if (seen >= window - kHorizonWindows && seen <= visible && (keys.empty() || keys.back() != key))
      keys.push_back(key);
  }
  return keys;
}

std::vector<uint64_t> TracedServers::AllIn(Window window) const {
  std::vector<uint64_t> keys;
  for (const auto& [key, seen] : seen_) {
    if (seen == window) keys.push_back(key);
  }
  return keys;
}

std::vector<uint64_t> TracedServers::OfStream(StreamId stream, Window window) const {
  std::vector<uint64_t> keys;
  for (auto entry = by_stream_.lower_bound({{stream, 0}, INT64_MIN});
       entry != by_stream_.end() && entry->first.first == stream; ++entry) {
    if (entry->second >= window - kHorizonWindows) keys.push_back(entry->first.second);
  }
  return keys;
}

void TracedServers::Forget(Window frontier) {
  const auto forget = [frontier](auto& entries) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      const auto next = std::next(entry);
      const bool replaced =
          next != entries.end() && next->first == entry->first && next->second < frontier;
      entry = replaced || entry->second < frontier - kHorizonWindows ? entries.erase(entry) : next;
    }
  };
  forget(seen_);
  forget(by_stream_);
  std::erase_if(news_,
                [&](const SeenServer& one) { return one.window < frontier - 2 * kHorizonWindows; });
}

void TracedServers::Save(Window frontier, Residue& residue) const {
  for (const auto& [served, window] : by_stream_) {
    if (window < frontier) residue.servers.push_back({served.second, window, served.first});
  }
}

}  // namespace stitch::join
