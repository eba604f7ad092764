#include "cluster/control/stragglers.h"

#include <cmath>

namespace stitch {
namespace {

// A member is starved while its jobs wait so long for a CPU, and so many times longer than the
// median member's. Where all wait, moving work helps nobody.
constexpr Nanos kLongWait = 100 * kMillisecond;
constexpr int kTimesTheMedian = 3;
// One that uses more of its cores is only busy or slow, which SlownessOf sees.
constexpr double kGetsItsCores = 0.8;
// Longer than it takes to catch up after a stall, or for a step to show.
constexpr Nanos kStarvedFor = 3 * kSecond;
constexpr uint32_t kMostRelief = 6;
// Only more work can show whether the neighbour has gone. The last step back costs most if not.
constexpr Nanos kEasyFor = 60 * kSecond;
constexpr Nanos kEasyForLastStep = 300 * kSecond;
// The others must be able to take the work.
constexpr int kMembersForEachRelieved = 4;

std::tuple<bool, bool, NodeId> PlaceInLine(const pb::Member* member) {
  return {!member->live(), member->relief() > 0, member->id()};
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

double HandicapOf(const pb::Member& member) { return std::pow(1.5, member.relief()); }

void Stragglers::Observe(const pb::ControlState& state, const BeatOf& beat_of, Nanos steady) {
  // After a gap, nothing is known to have lasted.
  if (steady - std::exchange(now_, steady) >= kStarvedFor / 2) spells_.clear();
  std::erase_if(spells_, [&](const auto& one) { return !FindById(state.members(), one.first); });
  std::vector<Nanos> waits;
  for (const pb::Member& member : state.members()) {
    if (member.live()) waits.push_back(beat_of(member.id()).effort().wait());
  }
  std::ranges::sort(waits);
  const Nanos median = waits.empty() ? 0 : waits[(waits.size() - 1) / 2];
  const Nanos limit = std::max(kLongWait, kTimesTheMedian * median);
  for (const pb::Member& member : state.members()) {
    const Spell fresh{member.relief(), steady, steady};
    Spell& spell = spells_.try_emplace(member.id(), fresh).first->second;
    if (spell.relief != member.relief() || !member.live()) spell = fresh;
    const pb::Beat& beat = beat_of(member.id());
    // A heap that has overflowed waits for its disk, and moving its work would make that worse.
    const bool starved = beat.effort().wait() > limit && beat.usage().overflow_bytes() == 0 &&
                         beat.effort().cpu_while_waiting() < kGetsItsCores;
    (starved ? spell.easy_since : spell.starved_since) = steady;
  }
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
    const auto [relief, starved_since, easy_since] = found->second;
    if (now_ - starved_since >= kStarvedFor && relief < kMostRelief &&
        (relief > 0 || places-- > 0)) {
      member.set_relief(relief + 1);
    } else if (relief > 0 && now_ - easy_since >= (relief > 1 ? kEasyFor : kEasyForLastStep)) {
      member.set_relief(relief - 1);
    } else {
      continue;
    }
    changed = true;
    // Another member may coordinate now.
    if (relief == 0 || member.relief() == 0) state.set_epoch(state.epoch() + 1);
  }
  return changed;
}

}  // namespace stitch
