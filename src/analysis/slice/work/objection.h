// What a rule has seen that speaks against the calls that a hop has been given. Rules only object:
// link/certainty.h decides what that means for the hop.
#pragma once

#include <cstdint>

namespace stitch::slice {

enum class Objection : uint8_t {
  // One of its calls may be another request's.
  kUntestedPool,
  kOddCount,
  kNearMiscount,
  kRace,
  kPipeline,
  kTooManyLegs,
  kTooManyInHand,
  kCloseCall,
  kOddStep,
  kConfused,
  kRivalled,
  kByHelper,
  kUnawaited,
  kAtOnce,
  kOwnAndAnothers,
  kInPause,
  kUnchained,
  kCrossedTie,
  kOddTurn,
  kWentOn,
  kUnreturned,
  // It may lack a call.
  kResultsLeftOver,
  kStray,
  kFeed,
  kFewerCalls,
};

struct Objections {
  void Add(Objection objection) { bits |= 1U << static_cast<int>(objection); }
  bool ToItsCalls() const { return bits % kFirstOfLack != 0; }
  bool ToALack() const { return bits >= kFirstOfLack; }

  static constexpr uint32_t kFirstOfLack = 1U << static_cast<int>(Objection::kResultsLeftOver);

  uint32_t bits = 0;
};

}  // namespace stitch::slice
