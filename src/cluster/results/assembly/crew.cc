#include "cluster/results/assembly/crew.h"

#include <utility>

namespace stitch::results {
namespace {

// It doubles while a node stays slow, since each try costs a late window.
constexpr Nanos kLeastShun = 4 * kSecond;
constexpr Nanos kMostShun = 64 * kSecond;
constexpr double kFading = 0.125;

}  // namespace

const Crew::Hand& Crew::HandOf(const std::string& address) const {
  static constexpr Hand kIdle;
  const auto hand = hands_.find(address);
  return hand == hands_.end() ? kIdle : hand->second;
}

bool Crew::IsFit(const pb::Member& member) const {
  return Staying(member) && !member.starved() &&
         HandOf(member.address()).shunned_until <= context_.loop.Steady();
}

std::string Crew::Choose(const std::string& favourite, const std::vector<std::string>& tried,
                         uint64_t weight) const {
  const auto rank = [&](const pb::Member& member) {
    const bool own = member.id() == context_.view.self();
    const uint64_t handicap = member.address() == favourite ? 0 : weight * (own ? 2 : 1);
    return std::pair(HandOf(member.address()).busy + handicap,
                     Mix(member.id(), HashBytes(favourite)));
  };
  const pb::Member* best = nullptr;
  for (const pb::Member& member : context_.view.state().members()) {
    if (!IsFit(member) || std::ranges::count(tried, member.address()) > 0) continue;
    if (!best || rank(member) < rank(*best)) best = &member;
  }
  return best ? best->address() : context_.options.address;
}

bool Crew::IsLive(const std::string& address) const {
  return std::ranges::any_of(context_.view.state().members(), [&](const pb::Member& member) {
    return member.live() && member.address() == address;
  });
}

// Part of the time is for calls and syncs, so a lighter job is not taken to be quicker.
Nanos Crew::Expected(uint64_t weight, Rank rank) const {
  const Usual& usual = usual_[rank != Rank::kFresh];
  return static_cast<Nanos>(usual.took * std::max(1.0, static_cast<double>(weight) / usual.weight));
}

void Crew::Succeeded(const std::string& address, uint64_t weight, Rank rank, Nanos took) {
  hands_[address].shunned_for = 0;
  Usual& usual = usual_[rank != Rank::kFresh];
  usual.weight += kFading * (static_cast<double>(weight) - usual.weight);
  usual.took += kFading * (static_cast<double>(took) - usual.took);
}

void Crew::Shun(const std::string& address) {
  Hand& hand = hands_[address];
  const Nanos now = context_.loop.Steady();
  if (now < hand.shunned_until) return;
  hand.shunned_for = std::clamp(2 * hand.shunned_for, kLeastShun, kMostShun);
  hand.shunned_until = now + hand.shunned_for;
}

}  // namespace stitch::results
