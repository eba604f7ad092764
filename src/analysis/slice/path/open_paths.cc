// The path of a hop that is still open is told in every window. If the hop has many steps, only its
// new ones are walked, and the rest of the path is as it was last told.
#include <algorithm>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

// A hop with no more slices and calls than this is walked whole.
constexpr size_t kFewSteps = 16;

// Changes if the hop gains or loses a step from before `time`, or a call that had ended by then.
uint64_t HashOfStepsBefore(const Work& work, Nanos time) {
  uint64_t hash =
      std::ranges::lower_bound(work.slices, time, {}, &Slice::start) - work.slices.begin();
  for (const Call& call : work.calls) {
    if (call.start < time) hash = Mix(hash + call.start, std::min(call.end, time));
  }
  return hash;
}

}  // namespace

std::vector<Share>& PathFinder::FindOpen(Work& work, Ref<OpenHop> hop) {
  // A walk through tasks or parks cannot be taken up in the middle.
  if (work.slices.size() + work.calls.size() <= kFewSteps || work.handler != 0 ||
      work.last_thread >= kFirstTaskId || !host_.path.parks.empty())
    return Find(work, false);
  Begin(work, false);
  const Nanos start = work.start;
  const auto walk_back_to = [&](Nanos time) {
    work.start = time;
    WalkThreads();
    Flush();
    cursor_ = time;
    work.start = start;
  };
  // What follows the last step may yet turn out to be a wait for something else.
  Nanos cut = work.slices.empty() ? start : std::max(work.slices.back().start, start);
  if (!work.calls.empty()) cut = std::max(cut, work.calls.back().start);
  walk_back_to(cut = std::min(cut, work.end));
  const size_t recent = shares_.size();
  const Queued queued_since = std::exchange(queued_, {});

  ToldPath& told = host_.path.told[hop.serial];
  if (told.cut < start || told.cut > cut || told.hash != HashOfStepsBefore(work, told.cut))
    told = {.id = told.id, .cut = start};
  walk_back_to(told.cut);
  for (Share share : told.shares) {
    if (share.lead != 0) share.lead = LeadIndex(told.leads[share.lead - 1]);
    shares_.push_back(share);
  }
  if (told.queued != 0) NoteQueued(told.queued, {.server = told.server, .places = told.places});

  std::vector<Share> earlier(shares_.begin() + static_cast<ptrdiff_t>(recent), shares_.end());
  // Waits and groups are numbered for one path only.
  const bool keeps = waits_.empty() && groups_.empty();
  if (keeps) SumAlike(waits_, earlier);
  told = {
      told.id, host_.now,  keeps ? cut : 0, HashOfStepsBefore(work, cut),       std::move(earlier),
      leads_,  queued_.ns, queued_.places,  queued_.server.value_or(Endpoint())};
  if (queued_since.server)
    NoteQueued(queued_since.ns, {.server = *queued_since.server, .places = queued_since.places});
  SumAlike(waits_, shares_);
  NameWaitsForPlaces();
  return shares_;
}

void ForgetOpenPaths(Host& host) {
  host.path.told.RemoveIf(
      [&](const ToldPath& told) { return host.now - told.time > 4 * kWindowLength; });
}

}  // namespace stitch::slice
