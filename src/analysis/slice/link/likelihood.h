// How likely it is that a process took these steps for one request, by what it did for earlier
// ones: which step follows which, how soon, in what order among requests, and on which thread.
#pragma once

#include <span>

#include "analysis/slice/work/steps.h"

namespace stitch::slice {

// The negated logarithm of a likelihood, in 256ths of a bit. Integers make it equal on every node.
using Cost = int32_t;
inline constexpr Cost kBit = 256;
// A call whose lack of a name costs so much is rather no request's.
inline constexpr Cost kTelling = 12 * kBit;

class Likelihood;

struct Course {
  Intake request;
  Issue reply;      // Its time is 0 if there is none.
  Nanos until = 0;  // No call for it began later.
  bool open = false;
  uint32_t size = 0;
  const Likelihood* likelihood = nullptr;  // That of its endpoint.
  bool over = false;                       // It may be settled at this tick.
  bool bystander = false;                  // See agenda.h.
};

inline constexpr size_t kMaxLegs = 32;
inline constexpr size_t kSizedCalls = 4;

// What an output follows.
enum After : uint8_t { kAfterRequest, kAfterAnswer, kAfterCall };

template <typename Number>
struct Tables {
  static constexpr size_t kDelays = 42;  // In half octaves. The first is for a negative one.
  static constexpr int kMostSlip = 3;
  static constexpr size_t kMostPolls = 6;

  // A call or a reply, by what it follows.
  struct Transition {
    std::array<Number, kDelays> delay{};
    std::array<Number, 2 * kMostSlip + 1> slip{};  // Its rank, less the one that was due.
    // The thread's polls in between; or that it slept in one; or that it is another thread.
    std::array<Number, kMostPolls + 3> lag{};
    // Whether each of Issue::after, where there is one, names that input.
    std::array<std::array<Number, 2>, 2> named{};
  };
  std::array<Transition, 6> transitions{};
  // By the calls so far and whether one is out: an output of each sort, or an answer.
  std::array<std::array<Number, kSorts + 1>, 16> next{};
  // Whether each of the first calls is longer than its request by as much as is usual.
  std::array<std::array<Number, 2>, kSizedCalls> same_growth{};
};

// What has been seen of the requests to a process, or to one of its endpoints.
struct Experience {
  void Learn(const Course& course, std::span<const Leg* const> legs, bool sure);

  Tables<uint16_t> counts;
  std::array<int32_t, kSizedCalls> growths{};
  std::array<uint8_t, kSizedCalls> growth_votes{};
  // Of the last few hundred calls to each server, how many the collector left unnamed, and named.
  std::array<std::array<uint16_t, 2>, kServers> namings{};
  uint32_t courses = 0;
};

// How often a process calls each server for no request.
struct Strays {
  // Time has passed, and older ones count for less.
  void Age(Nanos passed);
  Cost Of(const Leg& leg) const;
  // The call is known to be none's. They come in the order of their starts.
  void Note(const Leg& leg);
  // Whether they lately came at odd moments, as work does that requests have left. A job that goes
  // by the clock keeps a beat.
  bool AreOffBeat() const { return offbeats >= kOffbeatsToTell; }

  static constexpr int32_t kOffbeatsToTell = 4;

  std::array<uint32_t, kServers> counts{};
  Nanos watched = 0;
  Nanos last = 0;        // When the last run of them began,
  Nanos beat = 0;        // how long after the one before,
  Nanos heard = 0;       // and its latest step.
  uint16_t replies = 0;  // That its process had written by then.
  int32_t offbeats = kOffbeatsToTell;
};

class Likelihood {
 public:
  // The whole process's experience stands in for what an endpoint has yet to show.
  void Reset(const Experience& own, const Experience& of_process);

  // `legs` are in the order of their calls, and within the course.
  Cost Of(const Course& course, std::span<const Leg* const> legs) const;
  // By how much its least likely step is less likely than such a step usually is.
  Cost Surprise(const Course& course, std::span<const Leg* const> legs) const;

  // That the output followed from this input, whatever else their request did.
  Cost OfStep(After after, const Intake& input, const Issue& output) const;
  struct Guess {
    Cost cost = 0;
    bool usual = false;  // Such a request mostly goes on so.
  };
  // That a request which has made so many calls, and has waited since `input`, now makes this one.
  Guess OfNext(size_t calls, const Intake& input, const Issue& call) const;
  // The same while its `last` call is still out.
  Guess OfNext(size_t calls, const Issue& last, const Issue& call) const;
  Cost OfGrowth(size_t calls, int32_t growth) const {
    return calls < kSizedCalls ? costs_.same_growth[calls][growth == growths_[calls]] : 0;
  }
  // That the collector has named no request for one of this endpoint's calls.
  Cost OfNaming(const Leg& leg) const {
    return leg.nameable && leg.named.edge.rule == Rule::kUnknown ? unnamed_[leg.call.sort] : 0;
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(costs_, patience_, growths_, unnamed_);
  }

 private:
  struct Step;
  friend Experience;

  template <typename Next, typename Visit>
  static std::pair<After, Nanos> Walk(const Course& course, std::span<const Leg* const> legs,
                                      Next next, Visit visit);
  Cost Of(const Step& step) const;
  Guess OfNext(size_t stage, const Step& step, uint8_t sort) const;

  Tables<int16_t> costs_;
  // That nothing has followed a request or an answer after so long.
  std::array<std::array<int16_t, Tables<int16_t>::kDelays>, 3> patience_{};
  std::array<int32_t, kSizedCalls> growths_{};
  std::array<int16_t, kServers> unnamed_{};
};

}  // namespace stitch::slice
