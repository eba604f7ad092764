// The cluster's clock, as one node keeps it. Pure. Every time here is less that node's steady
// clock.
//
// Once two clocks have agreed, the time runs on by itself, and moves only if most members' clocks
// are on one side of it. So it does not matter who dies or returns.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/time.h"
#include "cluster/control/kept_time.h"

namespace stitch {

// Clocks that are this close count as the same.
inline constexpr Nanos kClockTolerance = kSecond;
// A clock that is less far behind does no harm, and readings differ by less.
inline constexpr Nanos kLeastClockLag = kClockTolerance / 4;
// A time runs fast or slow by this part. Collectors can lose over twice as much, so they keep up.
inline constexpr Nanos kSlewDivisor = 50;

class AgreedClock {
 public:
  struct Evidence {
    size_t members = 1;
    std::vector<Nanos> clocks;  // The wall clocks of the members that are heard, this node's first.
    std::vector<Nanos> told;    // The confirmed times that those others keep.
    Nanos sealed = 0;           // The end of the final windows.
    // Those of `clocks` that lagged when they last had a confirmed time, each with that lag added.
    std::vector<Nanos> made_up;
    std::vector<KeptTime::Reading> kept;  // Those of the others that are in use.
    std::vector<uint64_t> machines;       // The members', as in ClockRequest.
    std::vector<Nanos> set;               // Those of `clocks` that NTP keeps right.
  };
  // A collector's wall clock, or better, a confirmed time of the cluster's that it has kept.
  struct Witness {
    Nanos clock = 0;
    bool confirmed = false;
  };

  // They can say which of the members' clocks is right.
  void NoteWitness(uint64_t machine, Witness witness);
  // `elapsed` is the time since the last call.
  void Update(Evidence evidence, Nanos elapsed);

  // Nothing until half of the members, and two, are heard, or one that has a confirmed time.
  std::optional<Nanos> time() const { return time_; }
  // False while it rests on one clock: that of the only member, or one of several that disagree.
  bool confirmed() const { return confirmed_; }
  bool disputed() const { return disputed_; }
  // What is told of it.
  KeptTime& kept() { return kept_; }
  const KeptTime& kept() const { return kept_; }

 private:
  void Agree(const Evidence& evidence, Nanos elapsed);
  // What the clocks call for, if they are enough to say.
  std::optional<Nanos> Target(const Evidence& evidence);
  // The member's clock with which most witnesses agree.
  std::optional<Nanos> Witnessed(const Evidence& evidence) const;

  std::map<uint64_t, Witness> witnesses_;
  KeptTime kept_;
  std::optional<Nanos> time_;
  bool confirmed_ = false;
  bool disputed_ = false;
  std::optional<Nanos> lone_clock_;  // As last seen, while this is the only member.
};

}  // namespace stitch
