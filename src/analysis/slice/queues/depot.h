// The state of this folder: messages on their way from a broker to the threads that run them.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "analysis/graph/queue_notes.h"
#include "analysis/slice/host.h"

namespace stitch::slice {

// A message that a worker has taken.
struct Taken {
  Id queue = 0;
  MessageMark mark = 0;
  uint8_t bits = 0;
  Nanos fetched = 0;
  Id socket = 0;
  Endpoint broker;
  bool delivered = false;  // No fetch will follow its job.
  Framing framing = Framing::kUnknown;
};

// A thread that was woken or started by one with a message in hand, and so may be given it.
struct Heir {
  Id thread = 0;
  Id feed = 0;  // The futex that it slept on.
  Nanos since = 0;
};

// A job, from its start until its hop is gone.
struct Chore {
  Id id = 0;  // Its hop's serial.
  Ref<OpenHop> hop;
  Taken message;
  Id fetcher = 0;
  Id runner = 0;
  Id feed = 0;  // Where a runner that is not its fetcher waits for work.
  bool by_pipe = false;
  bool acked = false;
  bool told = false;     // A notice has its start.
  bool woke = false;     // Its runner has woken another thread.
  bool blocked = false;  // Its fetcher has slept on a futex.
  std::vector<Heir> heirs;
  Nanos handed = 0;       // When its runner got it, if that is an heir.
  Nanos left = 0;         // When its fetcher went on.
  Nanos rests = 0;        // Since when its runner has waited for more.
  Nanos acted = 0;        // When that last wrote or slept,
  bool reported = false;  // and whether that was a write to a pipe.
};

// A thread that fetches messages or runs them.
struct Worker {
  Id id = 0;
  Nanos seen = 0;
  std::vector<Id> queues;
  Id chore = 0;             // The one that it has in hand.
  Id last_chore = 0;        // That it ended.
  std::deque<Taken> batch;  // Those that it will turn to next.
  std::deque<Taken> aside;  // Those that it has left for others.
  Id fetcher = 0;           // Whose messages it runs, if that is another's.
  bool pipes = false;       // It hands its messages to other processes.
  bool relays =
      false;  // Or through threads in between, so only acknowledgements tell who runs them.
  bool passes_on = false;  // It is a go-between: see go_betweens.h.
  bool has_passed_on = false;
  bool ran_before = false;
  int32_t feed_depth = 0;  // The stack with which the tasks that run them wait for more.
  int hands_over = 0;      // How many in a row other threads have run.
  Nanos crowded = 0;       // When it was last unclear which of them had a message.
  bool acknowledges = false;
  bool made_room = false;  // It ended its last job by waking its fetcher.
  bool has_put = false;    // In its present job.
  Nanos acked = 0;
};

// A pipe that a process which fetches has written to.
struct Chute {
  struct Load {
    Taken message;
    Id fetcher = 0;
    uint32_t end = 0;  // Of its write.
  };

  Id id = 0;
  Nanos seen = 0;
  std::vector<Load> loads;  // Not read yet.
  Id reader = 0;            // These three are of the last read.
  uint32_t read = 0;
  Nanos read_at = 0;
};

// A process that has only just begun its program.
struct Launch {
  Id id = 0;
  Nanos time = 0;
};

struct Put {
  Id queue = 0;
  MessageMark mark = 0;
  uint8_t bits = 0;
  Nanos time = 0;
};

// The messages that a call has put, or with no call a part of a request.
struct Puts {
  Id id = 0;  // The serial of that call or job.
  Ref<OpenCall> call;
  Ref<Job> job;
  std::vector<Put> all;
};

// What one tier has to tell in the next window.
struct Notice {
  struct Count {
    Id queue = 0;
    QueueNote::Step step = QueueNote::kPut;
    uint32_t count = 0;
    Nanos time = 0;  // Of the last.
  };

  std::string tier;
  std::string notes;
  std::vector<Count> counts;  // Of those that get no note of their own.
};

// A connection on which messages are fetched.
struct Fetching {
  Id id = 0;
  Nanos seen = 0;
  bool for_request = false;  // Its last fetch was, and so brings no job.
  Id reader = 0;             // Of its last delivery.
};

// The last Type::kQueue event, whose messages follow.
struct StepInHand {
  QueueStep step = QueueStep::kFetch;
  Id queue = 0;
  uint32_t value = 0;
  Ref<OpenCall> call;
};

struct Depot {
  IdTable<Worker> workers;
  IdTable<Chore> chores;
  IdTable<Chute> chutes;
  IdTable<Launch> launches;
  IdTable<Fetching> fetchings;
  IdTable<Puts> puts_by_call;
  IdTable<Puts> puts_by_job;
  std::vector<Notice> notices;
  StepInHand step;
  size_t held = 0;     // Messages in batches and aside, as of the last tick.
  size_t puts = 0;     // Likewise.
  Nanos began = 0;     // When the last job did,
  uint32_t begun = 0;  // and how many others then.
};

inline bool IsJob(const OpenHop& hop) { return hop.socket == 0; }

}  // namespace stitch::slice
