// Why a job is believed to be where it is. Whether a link is proven follows from this alone.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace stitch::slice {

enum class Rule : uint8_t {
  kUnknown,

  // These prove a link if they had one candidate.
  kSequence,  // A thread went straight from an input to the call.
  kPoolTurn,  // A worker made the call between a sleep and a reply.
  kPipe,      // The job came in bytes of a pipe.
  kReply,     // A reply followed from the job.
  kRuntime,   // The program's runtime named the request.

  kPointer,   // Its own pointers led from the call to the request.
  kTask,      // The task that served the request made or awaited the call.
  kUniqueId,  // The call repeated an id that no other recent request had.
  // The rest are guesses.
  kSpawner,      // That task started the one that made it.
  kContent,      // It repeated something else that no other request in hand had.
  kOldestAlike,  // Or that a few had, of which this was next in line.
  kPace,         // The input was the likeliest on its loop.
  kTimer,        // A timer may have made the call.
  kNoMark,       // A worker went from one request to the next unseen.
  kConnection,   // The call went on where another thread or request had begun on its connection.
  kOtherThread,  // Another thread read the answer, or went on from it.
  kSwap,         // Another request's reply showed the first guess to be wrong.
  kHandBack,     // The order in which workers handed jobs back.
  kErrand,       // A pool's work came back just before the loop acted.
  kWake,         // A wake began or ended a helper's task.
  kOwed,         // The request had had fewer calls from helpers than is usual.
  kFork,         // A child was started in the middle of the request.
  kAfterReply,   // The thread had only just replied.
  kDealt,        // Order and count across a whole process.
  kAssigned,     // The likeliest assignment of all the calls in hand.
};

struct Edge {
  Edge() = default;
  Edge(Rule by, size_t among = 1) : rule(by), candidates(std::min<size_t>(among, UINT8_MAX)) {}

  bool Proves() const {
    return rule >= Rule::kSequence && rule <= Rule::kUniqueId && candidates == 1;
  }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(rule, candidates);
  }

  Rule rule = Rule::kUnknown;
  uint8_t candidates = 0;  // The requests that the rule chose among.
};

}  // namespace stitch::slice
