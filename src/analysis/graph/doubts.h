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
    {"start_unseen", "it began before its host was traced"},
    {"end_unseen", "its end was not seen"},
    {"gap", "events were lost while it ran"},
    {"missing_callee", "a call went to a traced server, but no hop was found there"},
    {"unclaimed_call", "a call that was matched to no request may belong to this one"},
    {"carried", "it was open during an upgrade of the stitchers"},
    {"frames_lost", "the collector lost track of message boundaries"},
    {"out_of_step", "a reply may be paired with another request on its connection"},
    {"hidden_steps", "its server hands work over in ways that no event shows"},
    {"who_left_unseen",
     "its reply was missing or cut short, and it is not known which end closed first"},
    {"subscription", "its reply was an endless stream, so it is timed to the first byte"},
    {"open_callee", "a callee was still working after the request had ended"},
    {"missing_caller", "it may be only a part of a request, whose call to it was not found"},
    {"guessed_outcome", "whether it or one of its calls has failed is a guess"},
    {"may_be_set_up", "its size suggests a TLS handshake or close_notify, not a request"},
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
