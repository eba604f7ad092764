// How likely it is that a process took these steps for one request, by what it did for earlier
// ones: which step follows which, how soon, in what order among requests, and on which thread.
#pragma once

#include <array>
#include <span>

#include "analysis/slice/work/steps.h"

namespace stitch::slice {

// The negated logarithm of a likelihood, in 256ths of a bit. Integers make it equal on every node.
using Cost = int32_t;

struct Course {
  Intake request;
  Issue reply;      // Its time is 0 if there is none.
  Nanos until = 0;  // No call for it began later.
  bool open = false;
  uint32_t size = 0;
};

inline constexpr size_t kMaxLegs = 32;

template <typename Number>
struct Tables {
  static constexpr size_t kDelays = 42;  // In half octaves. The first is for a negative one.
  static constexpr int kMostSlip = 3;

  // An output, by what it follows: the request, an answer or a call.
  struct Transition {
    std::array<Number, kDelays> delay{};
    std::array<Number, 2 * kMostSlip + 1> slip{};  // Its rank, less the one that was due.
    std::array<Number, 2> same_thread{};
    // Whether each of Issue::after, where there is one, names that input.
    std::array<std::array<Number, 2>, 2> named{};
  };
  std::array<Transition, 6> transitions{};
  // By the calls so far and whether one is out: an output of each sort, or an answer.
  std::array<std::array<Number, kSorts + 1>, 16> next{};
  // Whether a first call is longer than its request by as much as the last one was.
  std::array<Number, 2> same_growth{};
};

// What a process has been seen to do.
struct Experience {
  void Learn(const Course& course, std::span<const Leg* const> legs);
  void LearnStray(const Leg& leg);
  // Time has passed, and older experience counts for less.
  void Age(Nanos passed);

  Tables<uint16_t> counts;
  int32_t growth = 0;
  int32_t growth_votes = 0;
  uint32_t courses = 0;
  std::array<uint32_t, kServers> strays{};  // Calls for no request, within `watched`.
  Nanos watched = 0;
};

class Likelihood {
 public:
  void Reset(const Experience& experience);

  // `legs` are in the order of their calls, and within the course.
  Cost Of(const Course& course, std::span<const Leg* const> legs) const;
  Cost OfStray(const Leg& leg) const { return strays_[leg.call.sort]; }

 private:
  Tables<int16_t> costs_;
  // That nothing has followed a request or an answer after so long.
  std::array<std::array<int16_t, Tables<int16_t>::kDelays>, 3> patience_{};
  std::array<Cost, kServers> strays_{};
  int32_t growth_ = 0;
};

}  // namespace stitch::slice
