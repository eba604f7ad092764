// What is known of the ways of threads and processes, by which calls are linked to requests.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "analysis/slice/link/habits.h"
#include "analysis/slice/link/likelihood.h"
#include "analysis/slice/link/loose_calls.h"
#include "analysis/slice/pool.h"
#include "analysis/slice/work/work.h"

namespace stitch::slice {

// Something that a thread has taken in for a job and has not yet acted on.
struct Input {
  Ref<Job> job;
  uint64_t ticket = 0;  // Counts up. The entry is void once the job holds another.
};

// What a thread's next output may follow from: see model.h. Inputs are named by their serials.
struct Prompts {
  Nanos prodded = 0;  // When another thread last woke it, if it has read and written nothing since.
  uint32_t taken = 0;      // Its last input.
  uint32_t inherited = 0;  // What its last waker had in hand.
  uint32_t in_hand = 0;    // The later of those two, or 0 if it took several at once.
  uint32_t turn = 0;       // In which it took its last, or 0 if it has acted since.
};

// The work that a helper was last given: see ties.h.
struct Given {
  Nanos time = 0;
  Ref<OpenHop> by;
  int32_t calls = 0;  // That it has made since.
  bool since_birth = false;
  bool raced = false;  // It may have taken other work in its place.
};

// A loop has taken an input for the hop, which came from `client`. Either may be unknown.
struct Cue {
  Ref<OpenHop> hop;
  Id client = 0;
  uint32_t turn = 0;
  uint16_t naps = 0;
  bool spent = false;  // It has since acted for that request.
};

// Whom a connection's last call was for. This outlasts the call's request.
struct CalledFor {
  Nanos since = 0;  // When it began, if a helper was tied to a request then.
  Id client = 0;
  bool sure = false;  // It was for no other request than the one that has it.
};

struct ThreadLink {
  // Others may read `inputs`, `polled`, `drained`, `lookups`, `tasked`, `serving`,
  // `reads_requests`, `juggles`, `replies`, `posts`, `lent` and `heard`.
  void TakeInput(bool for_same_job) {
    forked &= for_same_job;
    timed_out = rang = false;
  }
  void LookForWork(uint64_t last_ticket) {
    round = last_ticket;
    ++turn;
    timed_out = false;
  }

  std::vector<Input> inputs;
  uint64_t round = 0;              // Inputs with a later ticket came since it last looked for work.
  uint32_t turn = 0;               // How often it has looked for work.
  uint16_t naps = 0;               // The polls in which it has slept.
  bool timed_out = false;          // Its last poll did, and it has taken in nothing since.
  Nanos polled = 0;                // When its last poll ended.
  Nanos idled = 0;                 // And the last poll in which it slept.
  Nanos dozed = 0;                 // When that began.
  Nanos undivided_until = kNever;  // See timers.h.
  Id drained = 0;                  // What it last found empty, if it has read no request since.
  Nanos answered = 0;              // When the latest of its requests that have a reply was read.
  Id inbox = 0;                    // The channel on which it was last handed finished work.

  SmallVector<Ref<Job>, 2> tasks;  // As a helper: its last few jobs since it returned one.
  Ref<Job> last_handed_back;
  Ref<Job> lookups;  // That no step has followed yet: see resolvers.h.
  Prompts prompts;
  Given given;
  Nanos parked = 0;  // When it last began to wait on a futex that is no lock.
  Nanos helped = 0;  // When a helper last woke it.
  SmallVector<Cue, 1> cues;
  Nanos began = 0;  // As a worker: when it last came to a new job.
  Nanos freed = 0;  // And when it was last seen between two jobs.

  // What it has been seen to do.
  Nanos unseen = 0;      // When it last replied to a request that has no hop.
  Nanos tasked = 0;      // When it was last given a task, or returned one.
  Nanos took_turn = 0;   // When it last replied on a pipeline, if that request had calls.
  uint32_t serving = 0;  // Hops that it read and that have no reply.
  bool reads_requests = false;
  bool loops = true;        // It may, for all that is known: see timers.h.
  bool juggles = false;     // It has had several requests in hand at once.
  bool has_timer = false;   // It has made a call while `timed_out`.
  Endpoint timer_peer;      // Whom it last called then.
  uint32_t timer_size = 0;  // Of that call.
  bool own_timer = false;   // It has called there with no request in hand, too.
  bool replies = false;
  bool named = false;     // The collector has named the request of one of its calls.
  bool foretold = false;  // And is about to name that of its latest.
  bool piped = false;     // It reads what another process on the host writes.
  bool posts = false;     // Hands work on through a pipe.
  bool lent = false;      // It serves requests too, but was last woken to help with another's.
  bool forked = false;    // It has had one job since birth.

  Nanos fed = 0;    // When it was last woken for work, or read its feed.
  Nanos alarm = 0;  // The timers that it had when it last meant to sleep are not due before this.
  Nanos timer_set = 0;   // When the timer that last `rang` was, if that is known.
  bool glances = false;  // Its last poll had a timeout of 0.
  bool rang = false;     // Its last other poll ran to the timeout, with no input since.
  bool streams = false;  // It has replied on a stream, where it may write for any thread.
  Nanos heard = 0;       // When it last read an answer.

  Nanos overheard = 0;  // When it read one for no request, if it has done nothing else since.
  Endpoint heard_from;
  Id heard_on = 0;

  Edge runs_by;
  Ref<OpenHop> runs;  // The last job from a queue that it was given: see workers.h.
};

// The request that a task works for.
struct Charge {
  Ref<Job> request;  // The first job of its hop.
  Edge edge;
};

enum class Role : uint8_t {
  kNone,
  kHandler,   // It reads its requests, or a library says which it has. No wake changes that.
  kChild,     // It was started for the request.
  kBorrowed,  // It was resting, and a task of the request woke it.
  kReturned,  // And it has since woken that one.
};

// What a task is doing for whom: see charges.h.
struct Duty {
  // Others may read `charge`, `role` and `calls`.
  Charge charge;
  Role role = Role::kNone;
  Id lender = 0;                        // Of a child: whom it has woken since it was last woken.
  Id helper = 0;                        // The last of which it was the lender.
  Ref<Job> calls;                       // The job under which it makes them.
  uint32_t resting_depth = UINT32_MAX;  // The least stack with which it has been woken.
  Id read_before = 0;       // By the tasks that led to it, whose buffer it may have been given.
  bool only_reads = false;  // Its library tells who serves the streams that it reads.
};

// Who has slept on a futex that is no lock.
struct Sleepers {
  bool owners = false;   // A thread in the middle of a request that it read.
  bool helpers = false;  // A helper as well, or one in the middle of a call.
};

// A task has said that a call which another will write is its own.
struct StreamClaim {
  uint32_t stream = 0;
  Ref<Job> job;
};

// What a handle of event/task.h last stood for.
struct Handle {
  Id id = 0;
  Id process = 0;
  Nanos seen = 0;
  Id task = 0;
  Id socket = 0;
  Charge offer;  // Its `request` is the job under which the offerer makes its calls.
  std::vector<StreamClaim> early_claims;  // Made while `socket` was not known.
};

struct StreamClaims {
  bool claimed = false;  // Its calls are, so their writer's own request means nothing.
  std::vector<StreamClaim> waiting;
};

struct Message {
  Ref<Job> job;
  Id writer = 0;
  bool finished = false;  // The job itself moves on, rather than a part of it.
  bool placed = false;    // The write has returned. Until then `position` is the least it can be.
  uint32_t position = 0;
};

// A pipe, an eventfd or a socket pair.
struct Channel {
  // Others may read `peer`.
  std::vector<Message> messages;
  uint32_t written = 0;  // The end of the last write that has returned.
  Id reader = 0;
  Id writer = 0;  // The process that last wrote it.
  Id peer = 0;    // The other end of a socket pair. Each end lists what was written to it.
};

// See relays.h.
struct Relays {
  std::array<Ref<OpenCall>, 8> answered{};  // The last calls that were, in a ring.
  uint32_t answers = 0;
  Nanos shown = 0;  // When it last showed a sign of passing requests on.
  int score = 0;
};

struct EndpointModel {
  uint64_t route = 0;
  Nanos used = 0;
  Experience experience;
  Likelihood likelihood;
};

// See model.h.
struct Model {
  Nanos used = 0;                  // For a call.
  Nanos stepped = 0;               // When it last noted a request, call, answer or reply.
  Nanos unplaced = 0;              // When there was last a first guess that no reply can test.
  Nanos belied = 0;                // And when one failed its test.
  int32_t probation = 0;           // The replies that have yet to bear out theirs.
  int32_t confusion = 0;           // See reassign.cc.
  std::vector<Ref<OpenHop>> hops;  // In hand.
  std::vector<Ref<OpenCall>> calls;
  std::vector<Endpoint> servers;
  uint32_t intakes = 0;
  std::array<uint16_t, kSorts> issued{};
  // For each sort of output, the inputs of each sort since the last one.
  std::array<std::array<uint16_t, kSorts>, kSorts> pending{};
  std::deque<EndpointModel> endpoints;  // Courses point into it while it grows.
  Strays strays;
  EndpointModel all;
};

// See routes.h.
struct RouteHabits {
  uint64_t route = 0;
  Nanos used = 0;
  Habits habits;
};

// The host's threads by when they were last `freed`, as of `made`. It only saves time, and so is
// not in checkpoints.
struct FreedIndex {
  template <typename Archive>
  void Transfer(Archive&) {}

  Nanos made = 0;
  std::vector<std::pair<Nanos, Id>> threads;
};

struct HostLink {
  // Others may read `tickets`.
  IdTable<Handle> handles;
  FreedIndex freed;
  std::vector<Id> lone_ends;  // Of socket pairs whose other end has not been seen.
  uint64_t tickets = 0;
};

struct ProcessLink {
  // Others may read `relays`, `has_helpers`, `moves` and `last_writer`.
  Habits habits;
  Relays relays;
  LooseCalls loose;
  std::vector<Model> model;  // One, once it has needed it.
  Nanos overlapped = 0;      // When it last used a connection with several exchanges at once.
  Nanos out_of_turn = 0;     // When it last showed that it may not serve pipelines in turn.
  Nanos in_turn = 0;         // And that it does.
  int32_t unshown = 0;       // The pipelines since then whose calls may have been made ahead.
  bool has_helpers = false;
  std::vector<Ref<Job>> lookups;  // Its pool's latest.
  bool uses_uring = false;        // For sockets.
  bool has_ring = false;          // For anything.
  int moves = 0;  // Rises when one thread reads the answer to another's call, and otherwise falls.
  Id last_writer = 0;   // Of a reply.
  Nanos abandoned = 0;  // When a request was last closed with no reply.

  Nanos dealt =
      0;  // When a worker's call was last given to one of several requests by count alone.
  Nanos guessed = 0;  // When any guess last placed a call, with several requests in hand.
  Ref<OpenCall> last_guess;
  int32_t counted = 0;      // The requests whose calls were, up to a few.
  Nanos seasoned = kNever;  // When those had ended.
  // The times of the latest requests with an unusual number.
  std::vector<std::array<Nanos, 2>> miscounts;
  std::array<Nanos, 2> surplus{};  // The same of the last with too many, on any loop.
  Nanos loose_asked = 0;  // When the last began of the unproven calls that have had an answer.
  // These three are of the calls that a pool makes for a loop.
  Nanos pool_guessed = 0;  // When one that the collector did not name was last made or handed back.
  uint32_t pool_credit = 0;  // Such results since there was last a reason to distrust their order.
  Usual pool_named;          // Whether the collector names them.
  Nanos side_job = 0;  // When a pool's worker was last found to have called for no open request.
  Nanos went_on = 0;   // And a task that serves a connection, to have called after its reply.
  std::vector<RouteHabits> routes;
  // The rest are for ties.h.
  Nanos left_overs = 0;       // Until when some work is taken to outlive its request.
  Nanos timer_left_over = 0;  // When a task that has a connection last did so after a sleep.
  int32_t spawner_errs = 0;   // Rises when one seems to work for another connection.
  Nanos starts_unnamed = 0;   // When the next was last so.
  Usual unnamed_follow;       // Whether the calls that the collector does not name follow requests.
  bool has_replied = false;   // That was its last step for a request.
  Usual unnamed_late;         // Whether it is so as those calls begin.
  uint32_t untied = 0;        // The calls so far that had no tie.
  std::vector<Id> fetching;   // The helpers that were last woken for work.
  Usual threads_end;          // Whether those that a request starts do, before they get other work.
  Usual job_calls;            // Those of a helper from one wake to the next.
};

}  // namespace stitch::slice
