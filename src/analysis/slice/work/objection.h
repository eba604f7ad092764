// What a rule has seen that speaks against the calls that a hop has been given. Rules only object:
// link/certainty.h decides what that means for the hop.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch::slice {

enum class Objection : uint8_t {
  // One of its calls may be another request's.
  kCloseCall,  // The model finds another request about as likely for it.
  kCrowd,      // There were too many to weigh.
  kCount,      // Guesses have left it an unusual number of calls.
  kPool,       // Its loop's results have yet to show that they come in order.
  kRace,       // Two workers called at one moment.
  kPipeline,   // Its server may call ahead of its replies.
  kTurn,       // A worker may have gone from one job to the next unseen.
  kLeftOver,   // Work that outlives its request may have made the call.
  // It may lack a call.
  kStray,       // A call that no request has fits it.
  kFewerCalls,  // Its endpoint has lately had more, and a call of another may be its own.
};
inline constexpr std::array<std::string_view, 10> kObjectionNames = {
    "close_call", "crowd", "count",     "pool",  "race",
    "pipeline",   "turn",  "left_over", "stray", "fewer_calls"};

struct Objections {
  void Add(Objection objection) { bits |= 1U << static_cast<int>(objection); }
  bool ToItsCalls() const { return bits % kFirstOfLack != 0; }
  bool ToALack() const { return bits >= kFirstOfLack; }

  static constexpr uint32_t kFirstOfLack = 1U << static_cast<int>(Objection::kStray);

  uint32_t bits = 0;
};

}  // namespace stitch::slice
