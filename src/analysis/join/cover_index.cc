#include "analysis/join/cover_index.h"

#include <algorithm>
#include <tuple>

namespace stitch::join {
namespace {

bool Before(const Cover& a, const Cover& b) {
  return std::tie(a.connection, a.first, b.last, a.call, a.lingers) <
         std::tie(b.connection, b.first, a.last, b.call, b.lingers);
}

size_t SortAndTrim(std::span<Cover> covers) {
  // One host reports a connection's calls nearly in order.
  if (!std::ranges::is_sorted(covers, Before)) std::ranges::sort(covers, Before);
  size_t kept = 1;
  for (Cover cover : covers.subspan(1)) {
    Cover& previous = covers[kept - 1];
    if (cover.connection == previous.connection && cover.first <= previous.last) {
      if (cover.call == previous.call) previous.call = kAmbiguousCall;
      if (cover.last <= previous.last) continue;
      cover.first = previous.last + 1;
    }
    covers[kept++] = cover;
  }
  return kept;
}

}  // namespace

void AddCovers(const CallRange& range, CallId call, Window window, std::vector<Cover>& covers) {
  if (!WroteBytes(range)) return;
  const auto [connection, first] = range.link;
  const uint32_t last = first + range.size - 1;
  const bool wraps = last < first;
  covers.emplace_back() = {connection, first,  wraps ? UINT32_MAX : last,
                           call,       window, !range.answered};
  if (wraps) covers.emplace_back() = {connection, 0, last, call, window, !range.answered};
}

CoverIndex::CoverIndex(const std::vector<Cover>& covers)
    : buckets_(covers, covers.size() / 2,
               [](const Cover& cover) { return Mix(cover.connection); }) {
  buckets_.EditEach(SortAndTrim);
}

const Cover* CoverIndex::Find(Link link) const {
  const std::span<const Cover> bucket = buckets_[Mix(link.connection)];
  const auto found = std::ranges::lower_bound(bucket, OrderOf(link), {}, [](const Cover& cover) {
    return OrderOf({cover.connection, cover.last});
  });
  const bool covers = found != bucket.end() && found->connection == link.connection &&
                      found->first <= link.position;
  return covers ? &*found : nullptr;
}

}  // namespace stitch::join
