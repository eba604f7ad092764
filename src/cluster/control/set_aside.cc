#include "cluster/control/set_aside.h"

#include <ranges>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/state.h"

namespace stitch {
namespace {

constexpr int kStrikesToSetAside = 2;
// The join may still need records that an earlier owner had made. After so many strikes no stitcher
// tries to make them again, and the join waits for an upgrade.
constexpr int kStrikesToGiveUp = 4;
constexpr int kMostStrikes = 3 * kStrikesToGiveUp;
// Some minutes of a stream. Strikes that are further apart have nothing to do with each other.
constexpr uint64_t kNearBatches = 4096;
// Each tenure that is set aside costs two restarts, and holds on to parts of the logs. So a host
// that sends such batches again and again waits ever longer with its spool, and at last for an
// upgrade.
constexpr Nanos kFirstPause = 10 * kSecond;
constexpr int kMostOfAHost = 8;
constexpr Nanos kReopenPatience = 10 * kSecond;

int StrikesOf(const pb::Tenure& tenure, uint64_t build) {
  return static_cast<int>(std::ranges::count(tenure.strikes(), build, &pb::Strike::build));
}

bool IsFatalTo(const pb::Tenure& tenure, uint64_t build) {
  return std::ranges::any_of(tenure.strikes(), [&](const pb::Strike& strike) {
    return strike.build() == build && strike.fatal();
  });
}

bool IsNear(uint64_t one, uint64_t other) {
  return std::max(one, other) - std::min(one, other) <= kNearBatches;
}

bool IsStruckOut(const pb::Tenure& tenure) {
  return std::ranges::any_of(tenure.strikes(), [&](const pb::Strike& strike) {
    return StrikesOf(tenure, strike.build()) >= kStrikesToSetAside;
  });
}

Nanos EndOfPause(const pb::Tenure& tenure, const pb::ControlState& state, Nanos now) {
  const auto earlier = std::ranges::count_if(state.roster(), [&](const pb::Tenure& other) {
    return other.struck_out_at() != 0 && HostOf(other) == HostOf(tenure);
  });
  if (earlier + 1 >= kMostOfAHost) return INT64_MAX;
  return earlier == 0 ? now : now + (kFirstPause << (earlier - 1));
}

// The join waits a little for the next tenure, or that would begin with late events.
bool AwaitsSuccessor(const pb::Tenure& tenure, const pb::ControlState& state, Nanos now) {
  const bool may_come = tenure.ending() == pb::NOT_ENDED || tenure.ending() == pb::SET_ASIDE;
  return may_come && tenure.reopens_at() <= now && now - tenure.struck_out_at() < kReopenPatience &&
         !SuccessorOf(state.roster(), tenure);
}

bool TakeBack(const pb::Report& report, const pb::Seal& seal, pb::Tenure& tenure) {
  if (!report.overcame() || report.epoch() != tenure.epoch()) return false;
  if (!HasOpenGap(tenure)) {
    // A step of its host's clock can leave records behind the end that its last batch suggested.
    pb::Gap& gap = *tenure.mutable_gaps()->rbegin();
    if (report.complete_before() != kEndOfTime ||
        report.data_before() > std::max(gap.end(), seal.read_before()))
      return false;
    gap.set_end(std::max(gap.end(), report.data_before()));
  }
  tenure.clear_set_aside();
  tenure.clear_struck_out_at();
  tenure.clear_reopens_at();
  tenure.clear_strikes();
  return true;
}

}  // namespace

Pace PaceOf(const pb::Tenure& tenure, uint64_t build, Window sliced, const pb::Seal& seal) {
  const int strikes = StrikesOf(tenure, build);
  if (!tenure.has_set_aside())
    return strikes == 0                   ? Pace::kUsual
           : strikes < kStrikesToSetAside ? Pace::kCareful
                                          : Pace::kNone;
  if (SkipGaps(tenure, sliced, seal) != kEndOfTime && strikes < kStrikesToGiveUp)
    return Pace::kCareful;
  return IsFatalTo(tenure, build) ? Pace::kNone : Pace::kSpare;
}

pb::Tenure* TenureWith(StreamId stream, uint64_t sequence, pb::ControlState& state) {
  for (pb::Tenure& tenure : std::views::reverse(*state.mutable_roster())) {
    if (tenure.stream() == stream && tenure.start().next_sequence() <= sequence) return &tenure;
  }
  return nullptr;
}

bool AddStrike(const pb::Strike& strike, pb::Tenure& tenure) {
  auto& strikes = *tenure.mutable_strikes();
  if (std::ranges::count(strikes, strike.id(), &pb::Strike::id) > 0) return false;
  if (!tenure.has_set_aside() && !IsStruckOut(tenure))
    EraseIf(strikes,
            [&](const pb::Strike& old) { return !IsNear(old.sequence(), strike.sequence()); });
  if (strikes.size() == kMostStrikes) strikes.erase(strikes.begin());
  *strikes.Add() = strike;
  return true;
}

bool PlanSetAside(const Reports& reports, const pb::Seal& seal, Nanos now,
                  pb::ControlState& state) {
  bool changed = false;
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    if (tenure.strikes().empty()) continue;
    if (tenure.struck_out_at() == 0 && !IsStruckOut(tenure)) {
      const bool is_past = reports.AcknowledgedOf(tenure).next_sequence() >
                           tenure.strikes().rbegin()->sequence() + 2 * kNearBatches;
      if (is_past) tenure.clear_strikes();
      changed |= is_past;
      continue;
    }
    if (tenure.struck_out_at() == 0) {
      tenure.set_reopens_at(EndOfPause(tenure, state, now));
      tenure.set_struck_out_at(now);
      changed = true;
    }
    if (!tenure.has_set_aside() && !AwaitsSuccessor(tenure, state, now)) {
      tenure.mutable_set_aside();
      // It begins as early as it can, since the next owner may get less far than the last.
      if (!HasOpenGap(tenure))
        OpenGap({tenure.first_window()}, reports.AcknowledgedOf(tenure).progress(), seal, tenure,
                state);
      changed = true;
    }
    if (!tenure.has_set_aside()) continue;
    if (tenure.ending() != pb::NOT_ENDED && HasOpenGap(tenure)) {
      CloseGap(seal, tenure, state);
      pb::Gap& gap = *tenure.mutable_gaps()->rbegin();
      gap.set_end(std::max({gap.end(), gap.begin() + 1, WindowOf(tenure.end().progress()) + 1}));
      changed = true;
    }
    changed |= TakeBack(reports.Of(tenure.id()), seal, tenure);
  }
  return changed;
}

std::vector<pb::SetAside> ListSetAside(const pb::ControlState& state, const Reports& reports,
                                       uint64_t build) {
  std::vector<pb::SetAside> list;
  for (const pb::Tenure& tenure : state.roster()) {
    if (!tenure.has_set_aside()) continue;
    pb::SetAside& one = list.emplace_back();
    one.set_host(tenure.host());
    one.set_from(StartOf(tenure.gaps().rbegin()->begin()));
    if (tenure.ending() != pb::NOT_ENDED) one.set_to(std::max(one.from(), tenure.end().progress()));
    one.set_events(reports.Of(tenure.id()).events_aside());
    one.set_cause(tenure.strikes().rbegin()->cause());
    one.set_awaits_upgrade(IsFatalTo(tenure, build));
    one.set_retired(tenure.set_aside().retired());
  }
  return list;
}

}  // namespace stitch
