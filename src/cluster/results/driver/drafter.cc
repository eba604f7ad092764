#include "cluster/results/driver/drafter.h"

#include <algorithm>

#include "cluster/results/driver/drafts.h"

namespace stitch::results {
namespace {

// A fresh driver that is further behind than this skips ahead, and leaves the gap to the others.
constexpr Window kMostBehind = WindowOf(3 * kSecond);
constexpr Window kLiveWindows = WindowOf(30 * kSecond);
constexpr Window kAfterASkip = 1;
// An amending driver first reads the remainders of so many windows, for the long requests in them.
constexpr Window kWarmUpWindows = 4;
constexpr Nanos kBetweenAmendingDrivers = 3 * kSecond;
constexpr Nanos kSamplePeriod = 250 * kMillisecond;
constexpr Nanos kPaceSpan = 2 * kSecond;

}  // namespace

Leeway Drafter::Poke(const Front& front, const JoinStanding& standing) {
  pacer_.Observe(front, standing, context_.loop.Steady());
  if (Tend(fresh_)) JoinFresh(front);
  Tend(amending_);
  const Window clock = WindowOf(context_.view.Now());
  const Window drafted = EndOf(context_.catalogs.provisional);
  if (!pacer_.Wanted(front, clock) || fresh_.setbacks.any() || drafted <= standing.sealed_before ||
      front.passed.empty()) {
    return {};
  }
  return {drafted};
}

bool Drafter::Tend(Lane& lane) {
  if (lane.driver) lane.setbacks.Note(*lane.driver, context_.loop.Steady());
  if (lane.driver && lane.driver->Broken()) lane.driver.reset();
  while (const auto step = lane.driver ? lane.driver->Store() : std::nullopt) {
    lane.setbacks.Clear();
    wire::Catalog& catalog = context_.catalogs.provisional;
    AddDrafts(catalog, step->settled, step->lacks, step->after.roster_revision, context_.view,
              EndOf(context_.catalogs.sealed));
    // From the clock, so that a coordinator that never heard of the last catalog still replaces it.
    catalog.set_version(std::max<uint64_t>(catalog.version() + 1, context_.loop.Wall()));
    changed_();
  }
  return lane.driver ? lane.driver->CanJoin() : lane.setbacks.Over(context_.loop.Steady());
}

void Drafter::Start(Lane& lane, wire::Role role, Window first, Window keep_from) {
  lane.driver = std::make_shared<JoinDriver>(
      context_, JoinDriver::Options{.role = role,
                                    .first = std::max(first, EndOf(context_.catalogs.sealed)),
                                    .keep_from = keep_from,
                                    .setbacks = lane.setbacks,
                                    .changed = changed_});
}

void Drafter::JoinFresh(const Front& front) {
  const Window clock = WindowOf(context_.view.Now());
  const Window next = fresh_.driver ? fresh_.driver->position().next : 0;
  const Window from =
      std::max({EndOf(context_.catalogs.sealed), EndOf(context_.catalogs.provisional), next});
  const Window due = pacer_.Due(front, from, clock);
  if (due <= from) return;
  const bool skip = due - from > kMostBehind && clock - due < kLiveWindows;
  if (!fresh_.driver || next < from || skip) {
    if (fresh_.driver && !fresh_.driver->Idle()) return;
    const Window keep_from = skip ? due - kAfterASkip : from;
    Start(fresh_, wire::FRESH, keep_from - kSkewWindows, keep_from);
  }
  fresh_.driver->Join({due});
}

WindowSet Drafter::Amendable(Window from) {
  const Nanos now = context_.loop.Steady();
  if (!samples_.empty() && now - samples_.back().time > kPaceSpan) samples_.clear();
  const DraftCatalog drafts(context_.catalogs.provisional);
  Sample sample{now};
  WindowSet windows;
  Window end = EndOf(drafts.catalog());
  for (const pb::Tenure& tenure : context_.view.state().roster()) {
    const WindowSet lacking =
        drafts.Lacking(tenure.id()) & AsInterval({tenure.first_window(), kEndOfTime});
    if (lacking.empty()) continue;
    const Progress progress = context_.view.ProgressOf(tenure);
    const Window passed = sample.passed[tenure.id()] = progress.complete_before;
    if (samples_.empty()) continue;
    const auto then = samples_.front().passed.find(tenure.id());
    if (then == samples_.front().passed.end()) continue;
    // A late hop may belong to a request of the next window.
    for (const Interval run : lacking& AsInterval({from, std::min(passed, progress.data_before)})) {
      windows += AsInterval({run.lower(), std::min(run.upper() + 1, passed)});
    }
    // Hosts that are catching up are waited for, so that their windows are amended once.
    const Window gain = passed - then->second - WindowOf(now - samples_.front().time);
    if (gain > 1 && lacking.rbegin()->upper() > passed) end = std::min(end, passed);
  }
  if (samples_.empty() || now - samples_.back().time >= kSamplePeriod) {
    samples_.push_back(std::move(sample));
  }
  while (now - samples_.front().time > kPaceSpan) samples_.pop_front();
  return windows & AsInterval({from, end});
}

void Drafter::Amend(Window from, const Leeway& leeway) {
  const Window sealed_before = EndOf(context_.catalogs.sealed);
  const Window drafted = EndOf(context_.catalogs.provisional);
  if (amending() || drafted <= std::max(from, sealed_before) || !Tend(amending_)) return;
  const WindowSet windows = Amendable(std::max(from, sealed_before));
  if (windows.empty()) return;
  const Window next = amending_.driver ? amending_.driver->position().next : 0;
  auto run = windows.lower_bound(AsInterval({next, next + 1}));
  if (run == windows.end() || run->lower() > next + kWarmUpWindows || next < sealed_before) {
    const Nanos now = context_.loop.Steady();
    if (now < next_amending_driver_) return;
    next_amending_driver_ = now + kBetweenAmendingDrivers;
    run = windows.begin();
    Start(amending_, wire::AMENDING, run->lower() - kWarmUpWindows, run->lower());
  }
  amending_.driver->Join({.reach = run->upper(), .yields = leeway.shared()});
}

}  // namespace stitch::results
