// Which open requests are planned at a tick. Planning one costs far more than any of its events, so
// past a fixed allowance that work must follow its new steps, and not the time that it is open.
#pragma once

#include <span>

#include "analysis/slice/work/work.h"

namespace stitch::slice {

enum class Part : uint8_t {
  kPlanned,    // Its calls are dealt again.
  kBystander,  // It may gain a call, or trade with one that is planned.
  kLeftOut,    // It has been waiting for an answer since before any of those began.
};

// How far a request has come.
struct Progress {
  void Add(const Leg& leg);

  Nanos read = 0;
  bool over = false;
  uint32_t planned = 0;  // Its steps when it was last planned.
  uint32_t steps = 1;    // Its request, calls and answers.
  uint32_t calls = 0;
  Nanos last = 0;  // The time of its last call or answer.
  Part part = Part::kPlanned;
};

// Sets each one's part. A request is planned when it is over, and before that whenever its steps
// have doubled. All are planned while that costs little more. `stray` is the start of the earliest
// call that no request has and that has had a step since the last tick, or kNever.
void SetAgenda(std::span<Progress> requests, Nanos now, Nanos stray);

// Plans as many more as the allowance covers, from the latest step back. A bystander keeps its
// wrong guesses, which casts doubt on its rivals, so only a process with a heavy load should have
// any.
void SpendAllowance(std::span<Progress> requests, Nanos now);

}  // namespace stitch::slice
