#include "analysis/join/cover_index.h"

#include <algorithm>
#include <tuple>

namespace stitch::join {
namespace {

constexpr int kMostSteps = 3;

[[gnu::always_inline]] bool Before(const Cover& a, const Cover& b) {
  if (a.connection != b.connection) return a.connection < b.connection;
  if (a.stream != b.stream) return a.stream < b.stream;
  if (a.first != b.first) return a.first < b.first;
  return std::tie(b.last, a.call, a.lingers) < std::tie(a.last, b.call, b.lingers);
}

// One host reports a connection's calls nearly in order.
void Sort(std::span<Cover> covers) {
  ptrdiff_t moves = 8 * std::ssize(covers);
  for (auto next = covers.begin() + 1; next != covers.end(); ++next) {
    if (!Before(*next, next[-1])) continue;
    const Cover cover = *next;
    auto at = next;
    for (; at != covers.begin() && Before(cover, at[-1]); --at) *at = at[-1];
    *at = cover;
    moves -= next - at;
    if (moves < 0) return std::sort(covers.begin(), covers.end(), Before);
  }
}

size_t SortAndTrim(std::span<Cover> covers) {
  Sort(covers);
  size_t kept = 1;
  for (Cover cover : covers.subspan(1)) {
    Cover& previous = covers[kept - 1];
    if (cover.connection == previous.connection && cover.stream == previous.stream &&
        cover.first <= previous.last) {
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
  const auto [connection, first, stream] = range.link;
  const uint32_t last = first + range.size - 1;
  if (link_time::IsTimed(range.link)) {
    covers.push_back({.connection = connection,
                      .first = first,
                      .last = last,
                      .call = call,
                      .window = window,
                      .lingers = !range.answered,
                      .stream = stream});
    return;
  }
  const bool wraps = last < first;
  covers.emplace_back() = {connection,      first,      wraps ? UINT32_MAX : last, call, window,
                           !range.answered, stream != 0};
  if (wraps)
    covers.emplace_back() = {connection, 0, last, call, window, !range.answered, stream != 0};
  if (stream != 0)
    covers.push_back({.connection = connection,
                      .last = UINT32_MAX,
                      .call = call,
                      .window = window,
                      .lingers = !range.answered,
                      .stream = stream});
}

bool IsNearer(const Cover& cover, const Cover& other, Link link) {
  const auto distance = [&](const Cover& of) {
    return link_time::Distance(of.stream, link.stream);
  };
  return link_time::IsTimed(link) && link_time::IsTimed(cover.connection, cover.stream) &&
         link_time::IsTimed(other.connection, other.stream) && distance(cover) < distance(other);
}

CoverIndex::CoverIndex(const std::vector<Cover>& covers)
    : buckets_(covers, covers.size() / 2,
               [](const Cover& cover) { return KeyOf({cover.connection, 0, cover.stream}); }) {
  buckets_.EditEach(SortAndTrim);
}

const Cover* CoverIndex::Find(Link link) const {
  const uint32_t stream = link_time::StreamOf(link);
  const Cover* cover = FindExactly({link.connection, link.position, stream});
  if (cover == nullptr && stream != 0) {
    cover = FindExactly({link.connection, link.position});
    if (cover != nullptr && cover->only_streamless) cover = nullptr;
  }
  return cover == nullptr && IsKeyByAddresses(link.connection) ? FindTimed(link) : cover;
}

// Of several, the one that began at the nearest time.
const Cover* CoverIndex::FindTimed(Link link) const {
  const std::span<const Cover> bucket = buckets_[Mix(link.connection)];
  const auto order = [](const Cover& cover) { return std::pair(cover.connection, cover.stream); };
  const Cover* best = nullptr;
  for (auto cover = std::ranges::lower_bound(bucket, std::pair(link.connection, link_time::kTimed),
                                             {}, order);
       cover != bucket.end() && cover->connection == link.connection; ++cover) {
    if (cover->first <= link.position && link.position <= cover->last &&
        link_time::MayMeet({link.connection, 0, cover->stream}, link) &&
        (best == nullptr || IsNearer(*cover, *best, link)))
      best = &*cover;
  }
  return best;
}

const Cover* CoverIndex::FindExactly(Link link) const {
  const std::span<const Cover> bucket = buckets_[Mix(link.connection + link.stream)];
  if (bucket.empty()) return nullptr;
  const auto has_it = [&](const Cover& cover) {
    return cover.connection == link.connection && cover.stream == link.stream &&
           cover.first <= link.position && link.position <= cover.last;
  };
  // Most buckets have one connection's calls, and those are mostly of one size.
  const uint64_t offset = link.position - bucket.front().first;
  const uint64_t span = uint64_t{bucket.back().first - bucket.front().first} + 1;
  const size_t last = bucket.size() - 1;
  size_t guess = std::min((offset * last + span / 2) / span, last);
  for (int steps = 0; steps < kMostSteps && guess <= last; ++steps) {
    if (has_it(bucket[guess])) return &bucket[guess];
    if (bucket[guess].connection != link.connection) break;
    guess += bucket[guess].first < link.position ? 1 : -1;
  }
  const auto order = [](Link of) {
    return OrderOf(of) | static_cast<unsigned __int128>(of.stream) << 32;
  };
  const auto found = std::ranges::lower_bound(bucket, order(link), {}, [&](const Cover& cover) {
    return order({cover.connection, cover.last, cover.stream});
  });
  return found != bucket.end() && has_it(*found) ? &*found : nullptr;
}

}  // namespace stitch::join
