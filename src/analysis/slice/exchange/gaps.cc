#include "analysis/slice/exchange/gaps.h"

#include <algorithm>

#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/socket.h"
#include "analysis/slice/link/one_way.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/socket_state.h"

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

// Whether the hop's reply had stalled so long before the gap that it is taken to have lost no frame
// there. The survey tells of each connection that had packets, and so takes that back.
bool KeepsItsFrames(Host& host, const OpenHop& hop, const Interval& gap, Nanos gap_before) {
  Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr || !HasStates(host, *connection) || MayEnd(gap, hop.end)) return false;
  Socket& socket = SocketOf(*connection);
  if (socket.framed <= gap_before || socket.framer == Framer::kPipelined) return false;
  socket.framed = Bridged(host);
  return true;
}

// Whether the hop was taken to outlast the last gap, but the survey after that has not found its
// client waiting. Its connection may have been closed there. A later report takes that back.
bool IsUnconfirmed(Host& host, const OpenHop& hop) {
  if (hop.last_read > host.last_gap || host.now - host.last_gap < kSurveyPeriod || hop.hung_up != 0)
    return false;
  const Object* connection = host.objects.Find(hop.socket);
  if (connection == nullptr || !HasStates(host, *connection)) return false;
  const Socket& socket = SocketOf(*connection);
  return !ByMessage(socket) && socket.surveyed <= host.last_gap && socket.left <= host.last_gap &&
         socket.arrivals.empty() && (IsSurelyOwedAReply(hop) || socket.replied != 0);
}

}  // namespace

void NoteGap(Host& host, Nanos time) {
  const Nanos gap_before = host.last_gap;
  const Interval gap = AddGap(host, time);
  host.hops.ForEach([&](OpenHop& hop) {
    if (hop.closed) return;
    if (hop.streaming && !KeepsItsFrames(host, hop, gap, gap_before)) hop.doubts.Add(Doubt::kGap);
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
  if (!hop.doubts.Has(Doubt::kGap)) hop.lost = 0;
  if (hop.serving && IsUnconfirmed(host, hop)) {
    hop.doubts.Add(Doubt::kGap);
    if (hop.lost < hop.last_read) hop.lost = host.last_gap;
  }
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
  // What it was given since is others' work.
  if (hop.lost < hop.last_read && IsUnconfirmed(host, hop)) hop.lost = host.last_gap;
  if (hop.lost >= hop.last_read && hop.hung_up == 0) hop.end = std::min(hop.end, hop.lost);
}

}  // namespace stitch::slice
