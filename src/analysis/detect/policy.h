// Every threshold that decides what an incident is, and which is told first. Each group names its
// source: a file of journal/, or the test that it was set on. "Chosen" means that nothing measured
// it.
#pragma once

#include <array>
#include <cstddef>
#include <numbers>

#include "trace/event/window.h"

namespace stitch {

inline constexpr Window kSecondWindows = kSecond / kWindowLength;
inline constexpr Window kMinuteWindows = 60 * kSecondWindows;

// A level is the logarithm of a gauge's value plus its slack, a height is a difference of levels,
// and a surprise is minus the logarithm of a chance.
struct Policy {
  static constexpr double kTwofold = std::numbers::ln2;

  // What is read (incidents.md).
  static constexpr Window kLookBack = 3 * kMinuteWindows;       // Before a range, at least.
  static constexpr Window kLongestScan = 120 * kMinuteWindows;  // Of streams that have ended.
  static constexpr Window kRangeBlocks = 512;                   // At most,
  static constexpr Window kLeastPeriodBlocks = 16;              // unless a period then has fewer.
  static constexpr Window kPastBlocks = 160;                    // Of each longer length.

  // A list looks again at so many stretches, and at what has so few blocks (past-incidents.md).
  static constexpr size_t kMostSuspects = 24;
  static constexpr Window kFewBlocks = 8;

  // What is high enough to matter (one-test-for-noise.md; for shares, incidents.md).
  static constexpr double kLeastHeight = 0.2;
  static constexpr double kSmallHeight = 0.1;  // If it is certain, it is told as small.
  static constexpr double kLatencySlack = 1.5 * kMillisecond;
  static constexpr double kShareSlack = 0.01;
  static constexpr double kSlackFailures = 10;  // In a block, where that is a smaller share.
  static constexpr double kLeastHarmed = 5;
  static constexpr double kMoreOften = 1.5;       // Chosen.
  static constexpr uint64_t kLeastRequests = 20;  // In a baseline.
  static constexpr double kLeastBeyond = 10;      // Its percentile, or it is short: 1,000 for p99.
  static constexpr double kTimeOutHeight = 3.4;   // Thirtyfold is no usual sort of request.
  // Probes and scrapes are quick and few, so any busy moment doubles them (baseline-and-scale.md).
  static constexpr double kMinorEntry = 0.05;           // Of the requests.
  static constexpr double kMinorHeight = 2 * kTwofold;  // Unless it is a kGreatRise that lasts,
  static constexpr double kMostProbes = 5;  // or it lasts at more than so many a second (chosen).

  // A tier is behind the front if other tiers' calls are this part of its requests from outside.
  static constexpr double kCalledPart = 0.1;

  // What chance does not explain (one-test-for-noise.md and short-rises.md; the tests Noise.*).
  static constexpr double kBar = 8;       // For one look.
  static constexpr double kCountBar = 5;  // For the count of requests, which is a second test.
  static constexpr double kFailuresBar = 12.5;  // For their count, endpoint by endpoint.
  static constexpr double kMissedHarm = 7;      // So many must have been spared to show an end.
  static constexpr double kLeastLooks = 5;      // Even a given range is tried at several levels.
  static constexpr size_t kMostLooks = 120;
  static constexpr double kCertain = 100;  // It passes any bar.
  // A baseline cannot show how rare a level is that it never reached. There the chance falls off as
  // from its own spread, or with few blocks from this one, and slowly: any machine has busy
  // moments.
  static constexpr double kUsualSpread = 0.15;
  static constexpr double kSpreadBlocks = 4;
  static constexpr double kTailDegree = 12;
  static constexpr double kTailBlocks = 10;  // The weight of that guess.
  // Less so the longer it has shown that it has none: up to so many blocks, and none so high.
  static constexpr size_t kSteadyBlocks = 120;
  static constexpr double kSteadyHeight = 0.3;
  static constexpr double kSteadyTailDegree = 100;
  static constexpr size_t kOddBlocks = 3;
  static constexpr double kLongestBurst = 5;
  static constexpr double kNear = 0.8;  // A usual block with this part of a height reaches it.

  // Stretches and their baselines (short-rises.md; the tests History.*). Sizes are in blocks.
  static constexpr std::array kLadder = {0.15, 0.25, 0.4, 0.65, 1.0, 1.6, 2.6, 4.2};
  static constexpr Window kLull = 5 * kSecondWindows;  // A rise has ended after so much calm,
  static constexpr Window kLongestLull = 2 * kLull;    // but goes on if it is back by then.
  static constexpr size_t kLullBlocks = 3;             // If that is more.
  static constexpr double kDatedBy = 2;  // Harmed requests a second show the moment of an end.
  static constexpr Window kBaselineWindows = kMinuteWindows;
  static constexpr size_t kLeastCalm = 2;
  static constexpr size_t kEnoughCalm = 20;
  static constexpr size_t kMostUsual = 360;
  static constexpr size_t kCandidatesTested = 24;
  static constexpr double kLeastScore = 1;
  static constexpr double kBriefRise = 16;  // Blocks times height.
  static constexpr double kPartialOutage = 0.05;
  static constexpr double kOutage = 0.25;       // So much more fails (bug-recovery-was-a-rise.md).
  static constexpr double kTrafficBegins = 25;  // Times the rate before.
  static constexpr size_t kLeastWarmUp = 8;     // Chosen.

  // Bursts and pauses (bursts-and-starts.md).
  static constexpr double kBurstHeight = 0.5;
  static constexpr double kPauseHeight = 2;  // Seven times the calm.
  static constexpr size_t kFewPauses = 3;
  static constexpr Window kLongestPeriod = 90 * kSecondWindows;
  static constexpr size_t kJudgingCalm = 60;  // It shows that bursts are usual.

  // Baselines of any age (incidents.md).
  static constexpr double kStep = 0.6;  // Under twofold, so much must come at once.
  // A baseline that is shorter than a block may be from before the service was in use
  // (bug-baseline-inside-the-incident.md).
  static constexpr double kLikeLoad = 2;
  static constexpr double kMuchOfTheTime = 0.2;

  // Hosts and edges (incidents.md; the tests Fleet.*).
  static constexpr double kSiteHeight = 0.4;  // More than one of their buckets.
  static constexpr double kSiteShare = 0.05;  // More of their work must fail.
  static constexpr size_t kSiteBlocks = 3;    // That are slow. One fewer must have failures.
  static constexpr double kLocal = 0.1;       // With more of the work, its entry's latency tells.
  static constexpr size_t kSitesTested = 16;

  // Open requests (bug-few-of-an-endpoint-hang.md, bug-hung-endpoint-was-calm.md).
  static constexpr Nanos kFarLonger = 10;  // Times the slowest usual one.
  static constexpr uint64_t kFewestBeforeAHang = 5;
  static constexpr uint64_t kSeveralHung = 5;
  static constexpr Nanos kPlainHang = 5 * kSecond;
  static constexpr std::array<size_t, 2> kHangsTried = {64, 6};  // Of tiers, and of endpoints.

  // Jobs and the polls that take them may differ in number by this part (chosen).
  static constexpr double kUnpaired = 0.25;

  // Traffic that stops (bug-dead-server-was-calm.md, bug-last-stall-taken-for-long-polls.md).
  static constexpr double kMissedRequests = 50;
  static constexpr Window kSilenceSpan = 64;  // So a stop is told for up to 85 minutes.
  static constexpr double kDeviations = 4;    // Of the gain in its callees' own traffic.
  static constexpr double kInHand = 3;        // Times the mean may fail as a server stops,
  static constexpr double kFewInHand = 10;    // and so many more.
  static constexpr double kAboutAsLong = 1.25;
  static constexpr int kOften = 3;

  // Ranks (chosen): factors for one endpoint, since its tier's rise includes it; for a host, an
  // edge or calls that no user made; and for what is over, older than the look-back, or than an
  // hour.
  static constexpr double kOfEndpoint = 0.7;
  static constexpr double kOfAPart = 0.3;
  static constexpr double kOver = 0.15;
  static constexpr double kBetweenTimes = 0.3;  // Of a pause that recurs.
  static constexpr double kOld = 0.5;
  static constexpr double kVeryOld = 0.1;

  // Blips, and which rises are one event (short-rises.md, bug-gone-cause-hid-the-present.md).
  static constexpr Window kBrief = 2 * kSecondWindows;
  static constexpr Nanos kGreatRise = 50 * kMillisecond;
  static constexpr double kPlainShare = 0.8;
  static constexpr double kScatteredShare = 0.5;
  static constexpr double kGoneShare = 0.1;
  static constexpr double kRivalShare = 0.25;  // Of a culprit's gain: it is then told apart.
  static constexpr double kLeastPart = 0.15;   // Of the harm, that its culprit must account for.
  static constexpr size_t kSignsMeasured = 4;
};

}  // namespace stitch
