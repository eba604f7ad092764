// Every reason for doubt about a hop or a request.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "analysis/graph/doubt_set.h"

namespace stitch {

// The numbers are stored.
enum class Doubt : uint8_t {
  kAmbiguous,
  kGuessedBounds,
  kUnsplit,
  kStartUnseen,
  kEndUnseen,
  kGap,
  kMissingCallee,
  kUnclaimedCall,
  kCarried,
  kFramesLost,
  kOutOfStep,
  kHiddenSteps,
  kWhoLeftUnseen,
  kSubscription,
  kOpenCallee,
  kMissingCaller,
  kGuessedOutcome,
  kMayBeSetUp,
};

struct DoubtText {
  std::string_view name;
  std::string_view meaning;
};

inline constexpr auto kDoubtTexts = std::to_array<DoubtText>({
    {"ambiguous", "a call may belong to this request or to another"},
    {"guessed_bounds", "where its messages begin and end is a guess"},
    {"unsplit", "a hop may hold several requests, or a part of one"},
    {"start_unseen", "it began before its host was watched"},
    {"end_unseen", "its end was not seen"},
    {"gap", "events were lost while it ran"},
    {"missing_callee", "a call to a traced server has no hop"},
    {"unclaimed_call", "a call that no request owns may be this one's"},
    {"carried", "it was open during an upgrade of the stitchers"},
    {"frames_lost", "the collector lost its place among the messages"},
    {"out_of_step", "a reply may be paired with another request on its connection"},
    {"hidden_steps", "its server works in ways that no event shows"},
    {"who_left_unseen", "it had no whole reply, and which end left first was not seen"},
    {"subscription",
     "its reply was a feed that did not end by itself, so it is timed to the first byte"},
    {"open_callee", "a callee was still at work when the request was settled"},
    {"missing_caller", "it may be only a part of a request, whose call to it was not linked"},
    {"guessed_outcome", "whether it or one of its calls has failed is a guess"},
    {"may_be_set_up", "by its size, it is no request but a handshake or goodbye of TLS"},
});
static_assert(kDoubtTexts.size() <= 8 * sizeof(Doubts));

inline std::vector<DoubtText> TextsOf(Doubts doubts) {
  std::vector<DoubtText> texts;
  for (size_t doubt = 0; doubt < kDoubtTexts.size(); ++doubt) {
    if (doubts.Has(static_cast<Doubt>(doubt))) texts.push_back(kDoubtTexts[doubt]);
  }
  return texts;
}

}  // namespace stitch
