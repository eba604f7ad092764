#include "analysis/slice/link/model.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/link/ties.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/link/workers.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

namespace stitch::slice {
namespace {

constexpr Nanos kInUseFor = 30 * kSecond;
// Beyond this many hops or calls in hand, further ones keep their first guess.
constexpr size_t kMaxInHand = 1 << 13;
constexpr size_t kMaxEndpoints = 16;
// So first guesses stand while about 24 replies in 25 bear them out.
constexpr int32_t kProbationPerMiss = 24, kMostProbation = 8 * kProbationPerMiss;
constexpr uint32_t kLessonsPerUpdate = 64;

bool IsRecent(const Host& host, Nanos time) { return time != 0 && host.now - time < kInUseFor; }

// What may be one learns its ways before it has several requests.
bool IsLoop(const ThreadLink& link, const Process& process) {
  return link.serving > 0 &&
         (link.juggles || link.has_timer || (link.loops && link.polled != 0 && IsNovice(process)));
}

bool IsOpen(const OpenHop& hop) {
  return !hop.closed && (hop.serving || hop.streaming) && hop.hung_up == 0;
}

Moment MomentOf(const Thread& thread, Nanos time) {
  return {time, thread.id, static_cast<uint16_t>(thread.link.turn), thread.link.naps};
}

void StampIntake(Host& host, Thread& thread, Model& model, size_t sort, Intake& intake) {
  model.stepped = host.now;
  intake.at = MomentOf(thread, host.now);
  for (size_t output = 0; output < kSorts; ++output)
    intake.due[output] = model.issued[output] + model.pending[output][sort]++;
  intake.serial = ++model.intakes;
  Prompts& prompts = thread.link.prompts;
  const bool several = prompts.turn == thread.link.turn + 1;
  prompts = {0, intake.serial, 0, several ? 0 : intake.serial, thread.link.turn + 1};
}

Issue IssueOf(const Thread& thread, const Model& model, uint8_t sort, Nanos time) {
  const Prompts& prompts = thread.link.prompts;
  // What it read before a timer ran out, or together with other inputs, says nothing.
  const bool stale = thread.link.rang || (prompts.turn != 0 && prompts.in_hand == 0);
  return {MomentOf(thread, time),
          prompts.prodded != 0 ? prompts.prodded : time,
          {stale ? 0 : prompts.taken, prompts.inherited},
          model.issued[sort],
          sort};
}

void StampIssue(const Host& host, Thread& thread, Model& model, uint8_t sort, Nanos time,
                Issue& issue) {
  model.stepped = host.now;
  issue = IssueOf(thread, model, sort, time);
  ++model.issued[sort];
  model.pending[sort] = {};
  Prompts& prompts = thread.link.prompts;
  prompts.prodded = 0;
  if (prompts.in_hand != 0) prompts.turn = 0;
}

uint8_t SortOf(Model& model, const Endpoint& server) {
  const auto found = std::ranges::find(model.servers, server);
  const size_t index = found - model.servers.begin();
  if (found == model.servers.end() && index + 1 < kServers) model.servers.push_back(server);
  return index;
}

void TakeInHand(Model& model, OpenHop& hop) {
  if (model.hops.size() == kMaxInHand) return hop.objections.Add(Objection::kCrowd);
  hop.plan.pending = true;
  model.hops.push_back(hop.self);
}

void LearnFromGuess(Host& host, Model& model, OpenHop& hop) {
  constexpr uint32_t kRepliesPerLesson = 16;
  if (model.all.experience.courses >= kLessonsPerUpdate &&
      Mix(hop.plan.reply.rank) % kRepliesPerLesson != 0)
    return;
  absl::InlinedVector<const Leg*, kSizedCalls> legs;
  ForEachCall(host, hop.job, [&](OpenCall& call) {
    call.plan.size = call.call.size;
    if (call.plan.call.at.time >= hop.read && legs.size() < kMaxLegs) legs.push_back(&call.plan);
  });
  std::ranges::sort(legs, {}, [](const Leg* leg) {
    return std::tuple(leg->call.at.time, leg->call.sort, leg->call.rank);
  });
  Learn(model, hop, {hop.plan.request, hop.plan.reply, host.now, false, hop.request_size}, legs,
        true);
}

}  // namespace

bool IsModelled(const Host& host, const Thread& thread, const Process& process,
                const Object& connection) {
  const ThreadLink& link = thread.link;
  if (Migrates(process) || IsLoop(link, process)) return true;
  // A pool's worker waits for the answer itself, and its reply says whose that is.
  const bool own = link.replies && !link.reads_requests && !link.streams && !ByMessage(connection);
  return !own && IsRecent(host, process.link.overlapped);
}

Model& UseModel(Host& host, Process& process, const OpenHop* caller) {
  if (process.link.model.empty()) process.link.model.emplace_back().all.likelihood.Reset({}, {});
  Model& model = *ModelOf(process);
  if (IsRecent(host, std::exchange(model.used, host.now))) return model;
  for (const Ref<OpenHop> ref : process.serving) {
    OpenHop& hop = *host.hops.Find(ref);
    Thread* reader = host.threads.Find(hop.reader);
    const size_t begun = &hop == caller;
    if (hop.plan.request.serial != 0 || reader == nullptr ||
        (!Migrates(process) && CountCalls(host, *host.jobs.Find(hop.job)) > begun))
      continue;
    StampRequest(host, *reader, process, hop);
    hop.plan.request.at.time = hop.read;
  }
  return model;
}

const Likelihood& LikelihoodOf(const Model& model, const OpenHop* hop) {
  for (const EndpointModel& endpoint : model.endpoints) {
    if (hop != nullptr && endpoint.route == hop->route) return endpoint.likelihood;
  }
  return model.all.likelihood;
}

bool IsOver(const OpenHop& hop) {
  return hop.closed || (!IsOpen(hop) && hop.plan.reply.at.time != 0);
}

Course CourseOf(const Host& host, const Model& model, const OpenHop& hop) {
  const bool open = IsOpen(hop);
  const Issue reply = open ? Issue{} : hop.plan.reply;
  const bool asks = hop.request != Request::kNone && !(hop.flags & kHopSetUp);
  const Nanos until = !asks                ? 0
                      : reply.at.time != 0 ? reply.at.time
                      : hop.closed         ? hop.end
                                           : host.now;
  return {hop.plan.request, reply, until, open, hop.request_size, &LikelihoodOf(model, &hop)};
}

void Learn(Model& model, const OpenHop& hop, const Course& course, std::span<const Leg* const> legs,
           bool sure) {
  for (EndpointModel* each : {&model.all, &KeepRoute(model.endpoints, kMaxEndpoints, hop)}) {
    each->experience.Learn(course, legs, sure);
    const uint32_t lessons = each->experience.courses;
    if (lessons % kLessonsPerUpdate == 0 || std::popcount(lessons) <= 1 + (lessons < 64)) {
      each->likelihood.Reset(each != &model.all ? each->experience : Experience(),
                             model.all.experience);
    }
  }
}

void NoteVerdict(const Host& host, Model& model, bool borne_out) {
  model.probation =
      std::clamp(model.probation + (borne_out ? -1 : kProbationPerMiss), 0, kMostProbation);
  if (!borne_out) model.belied = host.now;
}

Issue NextIssue(const Host& host, const Thread& thread, Model& model, const Endpoint& server) {
  return IssueOf(thread, model, SortOf(model, server), host.now);
}

void StampRequest(Host& host, Thread& thread, Process& process, OpenHop& hop) {
  Model* model = ModelOf(process);
  if (model == nullptr || !IsRecent(host, model->used) || IsTask(thread)) return;
  // A request whose calls the model will not see would teach it that requests make none.
  if (!IsLoop(thread.link, process) && !Migrates(process) &&
      !IsRecent(host, process.link.overlapped))
    return;
  StampIntake(host, thread, *model, kOfClient, hop.plan.request);
  TakeInHand(*model, hop);
}

void StampCall(Host& host, Thread& thread, Object& connection, OpenCall& call) {
  const uint32_t checked_for = std::exchange(connection.checked_for, 0);
  Process& process = host.processes[thread.info.process];
  if (!IsModelled(host, thread, process, connection) || RunsOneJob(host, thread)) return;
  OpenHop* guess = HopOf(host, *host.jobs.Find(call.job));
  Model& model = UseModel(host, process, guess);
  if (model.calls.size() == kMaxInHand) {
    if (guess != nullptr) guess->objections.Add(Objection::kCrowd);
    return;
  }
  StampIssue(host, thread, model, SortOf(model, call.call.server), call.call.start, call.plan.call);
  if (checked_for != 0) call.plan.call.after = {0, checked_for};
  call.plan.like_timers = thread.link.reads_requests && MayBeTimers(host, thread, connection);
  model.calls.push_back(call.self);
  call.plan.hint = checked_for;
  call.plan.by_timer = thread.link.rang && thread.link.reads_requests;
  // The collector names no request for a task that nothing awaits.
  const OpenHop* tied = host.hops.Find(call.tie);
  call.plan.nameable = thread.link.named && !CallsUnnamed(host, process.link) &&
                       !(tied != nullptr && tied->serving && host.now < process.link.left_overs);
  if (guess == nullptr || guess->reader != thread.id || call.plan.like_timers ||
      (!thread.link.foretold && LikelihoodOf(model, guess).OfNaming(call.plan) >= kTelling))
    model.unplaced = host.now;
  if (guess != nullptr && process.link.overlapped == 0 && Migrates(process))
    call.plan.next_in_line = guess->plan.request.serial;
}

void NoteCheck(Host& host, Thread& thread, Id connection) {
  Object* object = host.objects.Find(connection);
  if (object == nullptr || object->info.accepted || !TakesTurns(*object)) return;
  const OpenCall* last = LastCall(host, *object);
  if (last != nullptr && (last->call.end == 0 || last->plan.answer.at.thread == thread.id)) return;
  Prompts& prompts = thread.link.prompts;
  object->checked_for = prompts.in_hand;
  if (last != nullptr && last->plan.answer.serial != 0 && !thread.link.reads_requests)
    prompts.inherited = prompts.in_hand = last->plan.answer.serial;
}

void StampAnswer(Host& host, Thread& thread, Process& process, OpenCall& call) {
  Model* model = ModelOf(process);
  if (model == nullptr || call.plan.call.at.time == 0) return;
  if (call.plan.answer.at.time == 0)
    return StampIntake(host, thread, *model, call.plan.call.sort, call.plan.answer);
  model->stepped = host.now;
  call.plan.answer.at = MomentOf(thread, host.now);
  thread.link.prompts.taken = call.plan.answer.serial;
}

void StampEndOfAnswer(Host& host, Thread& thread, const Object& connection) {
  OpenCall* call = connection.info.accepted ? nullptr : LastCall(host, connection);
  if (call != nullptr && call->sequel == Sequel::kUntilClose && LiveJob(host, call->job) != nullptr)
    StampAnswer(host, thread, host.processes[thread.info.process], *call);
}

void StampReply(Host& host, Thread& thread, OpenHop& hop) {
  if (!hop.plan.pending) return;
  Issue& reply = hop.plan.reply;
  if (reply.at.time != 0) {
    reply.at = MomentOf(thread, reply.prompted = hop.end);
    return;
  }
  Process& process = host.processes[hop.process];
  Model& model = *ModelOf(process);
  StampIssue(host, thread, model, kOfClient, hop.end, reply);
  // While replies keep bearing the first guesses out, those stand as they are.
  const bool plain = model.belied < host.now && model.unplaced < hop.read &&
                     (thread.link.juggles || process.serving.empty());
  hop.plan.pending = model.used >= hop.read &&
                     !(plain && model.belied < hop.read && model.probation <= kMostProbation / 2);
  if (!hop.plan.pending || (plain && IsNovice(process))) LearnFromGuess(host, model, hop);
}

}  // namespace stitch::slice
