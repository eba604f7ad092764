// The promises, as a client can see them. Each check throws Violation.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "cluster/control/view.h"
#include "lab/sim/rig.h"

namespace stitch::trials {

inline constexpr WindowRange kAllTime{0, kEndOfTime};

uint64_t RequestsIn(const Summary& summary, const Traffic& traffic = {});
uint64_t RequestsIn(const std::vector<WindowInfo>& windows);

class Checker {
 public:
  explicit Checker(Rig& rig) : rig_(rig) {}

  // Runs the world for about so long, and keeps asking stitchers at random. They may fail to
  // answer, but no answer may be wrong.
  void Watch(Nanos duration);
  // With all faults healed: watches until every stream is delivered and sealed, and then checks
  // every promise on every stitcher.
  void Conclude(Nanos limit = 120 * kSecond);

  // The faults have ended. From now on, what every host has sent must be final within `bound`.
  void ExpectProgress(Nanos bound) { progress_bound_ = bound; }

  // Hosts may be passed or given up. From the first that is, windows wait and are compared as the
  // roster had it.
  bool retirement = false;
  // By its own count, a host that is passed must have been silent for so long.
  Nanos least_silence = 0;
  // The cluster may be too slow for its hosts. While it says so, the seal must keep moving,
  // and pass what was acknowledged within twice the bound.
  bool overload = false;
  // Results may expire.
  bool retention = false;

 private:
  struct Silence {
    size_t at = 0;  // Batches.
    size_t passed = 0;
    Nanos since = 0;
    Nanos seen = 0;
  };

  void Look(Results& results);
  void CheckNothingIsFinalEarly(Window final_before) const;
  void CheckOnlySilentHostsArePassed(Window stored_before) const;
  void CheckNobodyIsPassedEarly();
  void CheckFinalWindowsNeverChange(const std::vector<WindowInfo>& windows, WindowRange stored,
                                    Window final_before);
  void CheckNoRequestIsInvented(Results& results, const std::vector<WindowInfo>& windows) const;
  void CheckFinalWindowsFollowFromTheRoster() const;
  void CheckEventsAreCountedOnce(const Audit& audit) const;
  void CheckEventsHaveOneOwner(Results& results, const Audit& audit) const;
  void CheckSupplementsHoldWhatIsLate(Results& results, const Audit& audit) const;
  void CheckTheSealMoves(const pb::ClusterStatus& status);
  // The window that every host has passed with its first `batches`, as far as the seal goes.
  Nanos Passed(size_t (*batches)(const Rig::Host&)) const;
  Window FirstCut() const;
  void CheckLimits() const;
  void CheckNoStitcherGaveUp() const;

  Rig& rig_;
  std::map<Window, uint64_t> digests_;  // Of stored windows, as first seen.
  std::map<const Rig::Host*, Silence> silences_;
  Window seen_before_ = 0;
  Window seen_final_before_ = 0;
  std::optional<Nanos> progress_bound_;
  std::pair<Nanos, Nanos> moved_;  // The seal's furthest place, and when it came there.
  // By that time, all before this must be final: what hosts have offered, and what was taken.
  std::deque<std::pair<Nanos, Nanos>> due_;
  std::deque<std::pair<Nanos, Nanos>> due_anyway_;
};

}  // namespace stitch::trials
