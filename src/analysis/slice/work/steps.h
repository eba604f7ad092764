// The moments of a request by which link/ assigns calls to it.
#pragma once

#include <algorithm>
#include <array>

#include "analysis/slice/pool.h"
#include "analysis/slice/work/edge.h"
#include "trace/event/event.h"

namespace stitch::slice {

// A process's servers are numbered as it first calls them. The last number stands for all the rest.
inline constexpr size_t kServers = 5;
// Outputs are of one sort for each server and one for replies. So are inputs, with requests last.
inline constexpr size_t kSorts = kServers + 1;
inline constexpr uint8_t kOfClient = kServers;

struct Moment {
  Nanos time = 0;
  Id thread = 0;
  uint16_t polls = 0;  // That the thread has made so far.
  uint16_t naps = 0;   // Those in which it slept.
};

// A request or an answer was read.
struct Intake {
  Moment at;
  uint32_t serial = 0;  // Among all the process's inputs.
  // The rank that an output of each sort would have, if outputs followed such inputs in order.
  std::array<uint16_t, kSorts> due{};
};

// A call or a reply was written.
struct Issue {
  Moment at;
  Nanos prompted = 0;  // When another thread woke this one for it, if one did. Otherwise its time.
  // The serials of the thread's last input, and of the one that a chain of wakes led from. Or 0.
  std::array<uint32_t, 2> after{};
  uint16_t rank = 0;  // Among the process's outputs of its sort.
  uint8_t sort = 0;
};

struct OpenHop;

// The request that the collector has named for a call: see link/named.h.
struct Naming {
  // Whether the call may go to no other request.
  bool Binds() const { return edge.rule >= Rule::kPointer && edge.rule <= Rule::kContent; }

  Ref<OpenHop> hop;  // None if it was over and filed.
  Edge edge;
};

struct Leg {
  Naming named;
  Issue call;
  Intake answer;  // Its time is 0 if there is none yet.
  uint32_t size = 0;
  uint32_t hint = 0;          // The serial of a request that its content or a wake points to, or 0.
  uint32_t next_in_line = 0;  // And of the one that order alone gave it to.
  bool by_timer = false;      // Its loop had slept until a timeout, and read nothing since.
  bool like_timers = false;   // Its loop has a timer that makes such calls, and that was due.
  bool nameable = false;      // The collector had named an earlier call of its thread.
  bool fixed = false;         // More than a guess has placed it.
};

inline Nanos LastStepOf(const Leg& leg) { return std::max(leg.call.at.time, leg.answer.at.time); }

struct HopPlan {
  Intake request;
  Issue reply;
  uint32_t index = 0;  // Among the hops in hand, at the last tick.
  uint32_t steps = 0;  // Those that it had when it was last planned: see link/agenda.h.
  uint32_t named = 0;  // How often the collector has named it for a call.
  // The process's count of calls with no tie, at its read and at its last write: see link/ties.h.
  std::array<uint32_t, 2> untied{};
  uint32_t offers = 0;      // The others that may have followed from it by then.
  Nanos awake = 0;          // Since when the thread of that write had not slept in a poll.
  int32_t calls = -1;       // When they were last counted.
  bool pending = false;     // Its calls may yet change.
  bool contested = false;   // While it and another were in hand, a guess placed a call.
  bool even = false;        // It and another may have given helpers their tasks in either order.
  bool helped = false;      // It may have waited for a helper's call, or another request's.
  bool self_paced = false;  // Its reply is a download that has gone on with no call.
  bool held = false;        // It would have been filed otherwise.
};

}  // namespace stitch::slice
