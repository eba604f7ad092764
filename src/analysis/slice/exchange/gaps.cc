#include "analysis/slice/exchange/gaps.h"

#include <algorithm>

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/one_way.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/window.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxGaps = 16;
// After a longer gap, a write on a request's connection is more likely another's reply.
constexpr Nanos kLongestBridged = kStuckAfter;

// Only what had waited for longer than the gap lasted, and for this long, is taken to outlast it.
constexpr Nanos kLeastWait = 100 * kMillisecond;

bool MayEnd(const Interval& gap, Nanos since) {
  return since < gap.end && gap.begin - since < std::max(kLeastWait, gap.end - gap.begin);
}

const Interval& AddGap(Host& host, Nanos time) {
  std::vector<Interval>& gaps = host.gaps;
  host.last_gap = time;
  if (!gaps.empty() && gaps.back().end == host.now) {
    gaps.back().end = time;
    return gaps.back();
  }
  if (gaps.size() == kMaxGaps) {
    gaps[1].begin = gaps[0].begin;
    gaps.erase(gaps.begin());
  }
  return gaps.emplace_back(Interval{host.now, time});
}

}  // namespace

void NoteGap(Host& host, Nanos time) {
  const Interval gap = AddGap(host, time);
  host.hops.ForEach([&](OpenHop& hop) {
    if (hop.closed) return;
    // No frame will tell where its reply ends now.
    if (hop.streaming) hop.doubts.Add(Doubt::kGap);
    if (!MayEnd(gap, hop.start)) return;
    const bool awaited = hop.serving && hop.hung_up == 0;
    if (awaited) hop.doubts.Add(Doubt::kGap);
    if (gap.end - gap.begin <= kLongestBridged) return;
    if (awaited || hop.streaming) hop.doubts.Add(Doubt::kEndUnseen);
    if (awaited) hop.end = std::max(gap.begin, hop.last_read);
    if (Object* connection = host.objects.Find(hop.socket))
      SocketOf(*connection).cut_off = awaited && AsksForReply(hop) && LetGoAt(host, hop) == 0;
    CloseHop(host, hop);
  });
}

bool MayHaveEndedInAGap(const Host& host, Nanos since) {
  return std::ranges::any_of(host.gaps, [&](const Interval& gap) { return MayEnd(gap, since); });
}

void CloseIfLost(Host& host, OpenHop& hop) {
  if (!hop.doubts.Has(Doubt::kGap) || !hop.serving || host.now - hop.start < kLongestDoubt) return;
  hop.doubts.Add(Doubt::kEndUnseen);
  CloseHop(host, hop);
}

void EndAtGap(Host& host, OpenHop& hop) {
  if (!hop.doubts.Has(Doubt::kGap) || !(hop.flags & kHopNoReply)) return;
  std::vector<Job*> tree;
  CollectTree(host, *host.jobs.Find(hop.job), tree);
  Nanos seen = std::max(hop.last_read, hop.hung_up);
  for (const Job* job : tree) seen = std::max(seen, job->last);
  const auto gap = std::ranges::lower_bound(host.gaps, seen, {}, &Interval::end);
  if (gap != host.gaps.end()) hop.end = std::min(hop.end, gap->end);
}

Nanos FirstUnplacedCall(Host& host) {
  Nanos oldest_request = host.now;
  host.hops.ForEach([&](const OpenHop& hop) {
    if (hop.serving) oldest_request = std::min(oldest_request, hop.read);
  });
  // The end takes the place of a gap that began in its window.
  const auto gap =
      std::ranges::lower_bound(host.gaps, host.now - kWindowLength, {}, &Interval::begin);
  Nanos first = gap == host.gaps.end() ? host.now : gap->begin;
  host.calls.ForEach([&](const OpenCall& open) {
    Job* job = host.jobs.Find(open.job);
    const bool awaited = open.call.end == 0 && open.call.start >= oldest_request;
    if (awaited && job != nullptr && HopOf(host, *job) == nullptr) {
      first = std::min(first, open.call.start);
    }
  });
  return first;
}

}  // namespace stitch::slice
