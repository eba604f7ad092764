#include "cluster/control/stragglers.h"

#include <cmath>

namespace stitch {
namespace {

// A member is starved while its jobs wait so long for a CPU, and so many times longer than the
// median member's. Where all wait, moving work helps nobody.
constexpr Nanos kLongWait = 100 * kMillisecond;
constexpr int kTimesTheMedian = 3;
// One that uses more cores than most members do is only busy or slow, which SlownessOf sees.
// No fixed share tells that, since the kernel's networking may take half. These bound the share.
constexpr double kGetsLittle = 1.0 / 3;
constexpr double kGetsItsCores = 0.8;
// Longer than it takes to catch up after a stall, or for a step to show.
constexpr Nanos kStarvedFor = 3 * kSecond;
// One that can get less than this part of most members' cores is not just catching up.
constexpr double kDeprived = 0.65;
constexpr Nanos kDeprivedFor = 600 * kMillisecond;
// No stall looks like this little, short of one for which it is marked down.
constexpr double kNextToNone = 0.1;
// With less than this part of what it was using, its jobs need not be seen to wait.
constexpr double kCutShort = 0.8;
constexpr double kRoomForBursts = 3;  // In place of that, for one with next to none.
constexpr Nanos kMemoryOfUse = 8 * kSecond;
// Each step makes a member's streams count so many times as much. The most at once take a third.
constexpr double kStep = 1.1;
constexpr uint32_t kMostSteps = 4;
constexpr uint32_t kMostRelief = 6 * kMostSteps;
// Shares of the other members' cores. They are given nothing beyond the first, and from the second
// on a relieved member must do its part.
constexpr double kFull = 0.95;
constexpr double kBusy = 0.7;
// With this part of most members' cores, a deprived one's neighbour has gone.
constexpr double kRestored = 0.95;
// Otherwise only more work can show that. The last step back costs most if it has not.
constexpr Nanos kEasyFor = 60 * kSecond;
constexpr Nanos kEasyForLastStep = 300 * kSecond;
// The others must be able to take the work.
constexpr int kMembersForEachRelieved = 4;

std::tuple<bool, bool, NodeId> PlaceInLine(const pb::Member* member) {
  return {!member->live(), member->relief() > 0, member->id()};
}

// How many steps stay within that factor.
uint32_t StepsIn(double factor) {
  return std::clamp<double>(std::log(std::max(factor, 1.0)) / std::log(kStep), 0, kMostSteps);
}

}  // namespace

std::vector<const pb::Member*> InLine(const pb::ControlState& state) {
  std::vector<const pb::Member*> line(state.members().pointer_begin(),
                                      state.members().pointer_end());
  std::ranges::sort(line, {}, PlaceInLine);
  return line;
}

const pb::Member* Coordinator(const pb::ControlState& state) {
  const pb::Member* first = nullptr;
  for (const pb::Member& member : state.members()) {
    if (!member.live() || member.draining()) continue;
    if (!first || PlaceInLine(&member) < PlaceInLine(first)) first = &member;
  }
  return first;
}

double HandicapOf(const pb::Member& member) { return std::pow(kStep, member.relief()); }

void Stragglers::Observe(const pb::ControlState& state, const BeatOf& beat_of, Nanos steady) {
  // After a gap, nothing is known to have lasted.
  const Nanos elapsed = steady - std::exchange(now_, steady);
  if (elapsed >= kStarvedFor / 2) spells_.clear();
  std::erase_if(spells_, [&](const auto& one) { return !FindById(state.members(), one.first); });
  std::vector<Nanos> waits;
  std::vector<double> shares;
  std::vector<double> cores;
  for (const pb::Member& member : state.members()) {
    if (!member.live()) continue;
    waits.push_back(beat_of(member.id()).effort().wait());
    shares.push_back(beat_of(member.id()).effort().cpu_while_waiting());
    cores.push_back(beat_of(member.id()).effort().cores());
  }
  std::ranges::sort(waits);
  std::ranges::sort(shares);
  std::ranges::sort(cores);
  usual_cores_ = cores.empty() ? 0 : cores[cores.size() / 2];
  const double enough = usual_cores_ * std::clamp(shares.empty() ? 0 : shares[shares.size() / 2],
                                                  kGetsLittle, kGetsItsCores);
  const Nanos median = waits.empty() ? 0 : waits[(waits.size() - 1) / 2];
  others_ = {};
  for (const pb::Member& member : state.members()) {
    Spell& spell = spells_.try_emplace(member.id(), Spell{0, steady, steady}).first->second;
    if (spell.relief != member.relief() || !member.live()) {
      if (member.relief() == 0) spell = {};
      spell.relief = member.relief();
      spell.starved_since = spell.easy_since = steady;
    }
    const pb::Beat& beat = beat_of(member.id());
    // It has just started, and has yet to measure anything.
    if (beat.effort().cores() == 0) {
      spell = {member.relief(), steady, steady};
      continue;
    }
    spell.cores = beat.effort().cores();
    spell.cpu = beat.effort().cpu_while_waiting() * spell.cores;
    const bool deprived = spell.cores < kDeprived * usual_cores_;
    const Nanos limit = std::max(kLongWait, (deprived ? 1 : kTimesTheMedian) * median);
    spell.used = std::lerp(spell.used, spell.cpu,
                           std::min(static_cast<double>(elapsed) / kMemoryOfUse, 1.0));
    const double needed = spell.cores < kNextToNone * usual_cores_ ? kRoomForBursts : kCutShort;
    const bool lacks = beat.effort().wait() > limit ||
                       (deprived && spell.relief == 0 && spell.cores < needed * spell.used);
    // A heap that has overflowed waits for its disk, and moving its work would make that worse.
    const bool starved = lacks && beat.usage().overflow_bytes() == 0 && spell.cpu < enough;
    (starved ? spell.easy_since : spell.starved_since) = steady;
    if (starved) spell.deprived = deprived;
    if (starved && (spell.deprived || steady - spell.starved_since >= kStarvedFor / 2))
      spell.capacity = spell.cpu;
    if (starved || !member.live() || member.draining() || member.relief() > 0) continue;
    ++others_.count;
    others_.cpu += (beat.effort().cpu_while_waiting() - others_.cpu) / others_.count;
  }
}

uint32_t Stragglers::ReliefAfter(const Spell& spell) const {
  Nanos patience = kStarvedFor;
  if (spell.deprived && spell.relief == 0)
    patience = spell.cores < kNextToNone * usual_cores_ ? 1 : kDeprivedFor;
  if (now_ - spell.starved_since >= patience) {
    if (others_.cpu >= kFull) return spell.relief;
    // Its work is about that of one of them.
    const double room = others_.count * (kFull - others_.cpu) / std::max(others_.cpu, 0.01);
    return std::min(spell.relief + std::max(StepsIn(1 + room), 1U), kMostRelief);
  }
  const Nanos easy = now_ - spell.easy_since;
  const bool restored = spell.deprived && spell.cores >= std::max(kRestored * usual_cores_,
                                                                  spell.capacity / kDeprived);
  if (spell.relief <= 1) return easy >= (restored ? kEasyFor : kEasyForLastStep) ? 0 : spell.relief;
  uint32_t back = easy >= (restored ? kStarvedFor : kEasyFor) ? kMostSteps : 0;
  // One that visibly still has few cores is tried with no more than those can take.
  if (spell.cores < kDeprived * usual_cores_)
    back = std::min(back, StepsIn(kBusy * spell.cores / std::max(spell.cpu, 0.01)));
  // It went on shedding while it worked off its backlog, and now uses less of what it can get.
  if (easy >= kStarvedFor && others_.cpu >= kBusy) {
    back = std::max(back, StepsIn(others_.cpu * spell.capacity / std::max(spell.cpu, 0.01)));
  }
  return spell.relief - std::min(back, spell.relief - 1);
}

bool Stragglers::Relieve(pb::ControlState& state) const {
  auto places = std::max(1, state.members_size() / kMembersForEachRelieved) -
                std::ranges::count_if(state.members(), [](const pb::Member& member) {
                  return member.live() && member.relief() > 0;
                });
  bool changed = false;
  for (pb::Member& member : *state.mutable_members()) {
    const auto found = spells_.find(member.id());
    if (found == spells_.end() || found->second.relief != member.relief()) continue;
    const uint32_t relief = member.relief();
    const uint32_t next = ReliefAfter(found->second);
    if (next == relief || (relief == 0 && places-- <= 0)) continue;
    member.set_relief(next);
    changed = true;
    // Another member may coordinate now.
    if (relief == 0 || member.relief() == 0) state.set_epoch(state.epoch() + 1);
  }
  return changed;
}

}  // namespace stitch
