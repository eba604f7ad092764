#include "analysis/skeleton/loose.h"

#include <absl/container/flat_hash_set.h>

#include "base/core/error.h"

namespace stitch::linking {
namespace {

void AddCalls(const Skeleton& hop, WireWriter& out) {
  for (const CallRange& call : hop.ranges()) {
    if (join::WroteBytes(call)) call.Encode(out);
  }
}

void AddShare(Window window, const join::Share& share, WireWriter& records) {
  LooseRecord{LooseRecord::kShare, window, share.Encode()}.Encode(records);
}

}  // namespace

void LooseRecord::Encode(WireWriter& out) const {
  if (bytes.empty()) return;
  out.Fixed(type);
  out.Signed(window);
  out.String(bytes);
}

LooseRecord LooseRecord::Decode(WireReader& in) {
  const LooseRecord record{in.Fixed<Type>(), in.Signed(), in.String()};
  if (record.type > kShare) throw Error("a record of loose requests is of an unknown type");
  return record;
}

std::string StateWithoutHops(join::Residue residue) {
  residue.shares.clear();
  residue.marks.clear();
  // A call that is not spent belongs to a hop that waits, and will come again with that hop.
  absl::flat_hash_set<join::CallId> spent = {join::kAmbiguousCall};
  for (const join::SpentCall& call : residue.spent) spent.insert(call.call);
  for (auto* covers : {&residue.recent_covers, &residue.lingering_covers})
    std::erase_if(*covers, [&](const join::Cover& cover) { return !spent.contains(cover.call); });
  return residue.Encode();
}

bool LooseNotes::NoteSettled(Held hop, Window window, join::Purpose purpose) {
  if (hop->open()) return false;
  if (hop.lot->window < window) waited_.emplace_back(hop, window);
  if (purpose == join::BookAs(Unmatched::kSetUp)) {
    set_up_.emplace_back(hop, window);
    return true;
  }
  // No absent host can save it. But its callees there must not pass for requests.
  if (join::IsBooking(purpose)) AddCalls(*hop.skeleton, calls_[window].disowned);
  return false;
}

// A Rejoiner gets a hop only with its request. Until then its calls stand in as open ones, and keep
// an absent host's callees waiting.
void LooseNotes::NoteWaiting(Held hop, Window until) {
  if (hop->range_count == 0) return;
  for (auto at = calls_.lower_bound(hop.lot->window); at != calls_.end() && at->first < until; ++at)
    AddCalls(*hop.skeleton, at->second.open);
}

std::string LooseNotes::RecordsOf(Window window, std::span<const join::Share> shares,
                                  const join::TracedServers& servers) {
  WireWriter records, attendances, uses, probes;
  Calls& calls = calls_[window];
  for (const join::Share& share : shares) {
    // Every linker has all attendances. One that tells of a clock's step must lead its share.
    if (seat_.index == 0 && Attendance::StepOf(share.attendances) != 0) {
      AddShare(window, {.attendances = share.attendances}, records);
    } else if (seat_.index == 0) {
      attendances.Raw(share.attendances);
    }
    uses.Raw(share.uses);
    probes.Raw(share.probes);
    calls.open.Raw(share.open_calls);
  }
  if (attendances.size() > 0) AddShare(window, {.attendances = attendances.view()}, records);
  AddShare(window,
           {.servers = seat_.index == 0 ? servers.AllIn(window) : std::vector<uint64_t>(),
            .uses = uses.view(),
            .probes = probes.view(),
            .open_calls = calls.open.view(),
            .disowned = calls.disowned.view()},
           records);
  return records.Take();
}

void LooseNotes::AddTo(std::map<Window, Gathering>& gatherings, join::Matcher& matcher,
                       const TrailSkeletons& trails, std::map<Window, join::Suspects>& suspects) {
  const Window end = run_.everything ? join::Run::kEndOfTime : run_.windows.end;
  for (const auto& [hop, window] : set_up_) {
    // If an absent host's call covers it, it is a part of that call's request.
    const bool firm = hop->range_count == 0 && apart_.Clears(hop) &&
                      suspects[window].OriginOf(hop->guises, hop->start, {}) == Origin::kOutside;
    firm ? gatherings[window].Book(*hop.skeleton, Unmatched::kSetUp)
         : gatherings[window].tagged.push_back({hop, kSetUpTag});
  }
  trails.ForEachBefore(end, [&](Held trail) {
    if (state_ || trail.lot->window >= run_.windows.begin)
      gatherings[run_.Booking(trail.lot->window)].tagged.push_back({trail, kTrailTag});
  });

  std::map<Window, std::span<const join::Share>> read;
  matcher.ForEachWindowRead(end, [&](Window window, std::span<const join::Share> shares) {
    if (window >= run_.windows.begin) read[window] = shares;
  });
  for (const auto& [window, gathering] : gatherings) read.try_emplace(window);
  for (const auto& [window, shares] : read) calls_.try_emplace(window);
  for (const auto& [hop, until] : waited_) NoteWaiting(hop, until);
  matcher.ForEachWaiting(end, [&](const join::HeldHop& held) { NoteWaiting(Held::Of(held), end); });

  for (const auto& [window, shares] : read) {
    Gathering& gathering = gatherings[run_.Booking(window)];
    if (!gathering.apart) gathering.apart = {.untraced = apart_.untraced};
    gathering.apart->records += RecordsOf(window, shares, matcher.servers());
  }
  // An origin from outside rests on addresses, and an absent host may have taken a new one.
  for (auto& [window, gathering] : gatherings) {
    gathering.strangers.resize(gathering.roots.size());
    for (const Member& root : gathering.roots) {
      gathering.strangers[root.request] =
          !gathering.notes[root.request].origin && !apart_.Clears(root.hop);
    }
  }
  if (!state_) return;
  std::optional<Task::Apart>& first = gatherings[run_.windows.begin].apart;
  if (!first) first.emplace();
  first->state = std::move(state_);
}

}  // namespace stitch::linking
