#include "analysis/slice/link/reassign.h"

#include <algorithm>
#include <bit>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/planner.h"
#include "analysis/slice/link/routes.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"

#include "trace/event/window.h"

namespace stitch::slice {
namespace {

constexpr Nanos kOverlapRemembered = 30 * kSecond;
// Later replies than this seldom change what a hop gets.
constexpr Nanos kSettledAfter = 10 * kMillisecond;
// A call that no request has this long after its answer was for none.
constexpr Nanos kStrayAfter = 500 * kMillisecond;
// Beyond this many hops or calls in hand, further ones keep their first guess.
constexpr size_t kMaxInHand = 1 << 13;

bool NeedsPlanning(const Host& host, const Process& process) {
  return (process.link.overlapped != 0 &&
          host.now - process.link.overlapped < kOverlapRemembered) ||
         Migrates(process);
}

Planning* PlanningOf(Process& process) {
  return process.link.planning.empty() ? nullptr : process.link.planning.data();
}

void StampIntake(Host& host, Thread& thread, Planning& planning, size_t sort, Intake& intake) {
  intake.time = host.now;
  intake.thread = thread.id;
  for (size_t output = 0; output < kSorts; ++output)
    intake.due[output] = planning.issued[output] + planning.pending[output][sort]++;
  intake.serial = ++planning.intakes;
  Prompts& prompts = thread.link.prompts;
  const bool several = prompts.turn == thread.link.turn + 1;
  prompts = {0, intake.serial, 0, several ? 0 : intake.serial, thread.link.turn + 1};
}

void StampIssue(Thread& thread, Planning& planning, uint8_t sort, Nanos time, Issue& issue) {
  Prompts& prompts = thread.link.prompts;
  const Nanos prodded = std::exchange(prompts.prodded, 0);

  issue = {time,
           prodded != 0 ? prodded : time,
           thread.id,
           {prompts.turn != 0 && prompts.in_hand == 0 ? 0 : prompts.taken, prompts.inherited},
           planning.issued[sort]++,
           sort};
  if (prompts.in_hand != 0) prompts.turn = 0;
  planning.pending[sort] = {};
}

uint8_t SortOf(Planning& planning, const Endpoint& server) {
  auto& servers = planning.servers;
  const auto found = std::ranges::find(servers, server);
  const size_t index = found - servers.begin();
  if (found == servers.end() && index + 1 < kServers) servers.push_back(server);
  return index;
}

// Whether more than a guess has placed the call.
bool IsFixed(const Job& job) {
  return job.edge.rule == Rule::kRuntime || (job.edge.Proves() && job.link.confirmed);
}

// Whether a pool's worker makes the call and waits for the answer itself. Its reply says whose
// that is, however the process's other connections are used.
bool IsWorkersOwn(const Process& process, const Thread& thread, const Object& connection) {
  return thread.link.replies && !thread.link.reads_requests && !thread.link.streams &&
         !ByMessage(connection) && !Migrates(process);
}

class Settlement {
 public:
  void Run(Host& host, Planning& planning, bool all) {
    host_ = &host;
    Gather(planning);
    if (!legs_.empty() && !courses_.empty()) {
      likelihood_.Reset(planning.experience);

      planner_.Improve(likelihood_, courses_, legs_, owners_);
      Commit();
    }
    Retire(planning, all);
  }

 private:
  void Release(OpenHop& hop) {
    hop.plan.pending = false;
    if (std::exchange(hop.plan.held, false)) host_->closed.push_back({host_->now, hop.self});
  }

  void Gather(Planning& planning) {
    hops_.clear();
    courses_.clear();
    for (const Ref<OpenHop> ref : planning.hops) {
      OpenHop* hop = host_->hops.Find(ref);
      if (hop == nullptr) continue;
      if (CountCalls(*host_, *host_->jobs.Find(hop->job)) > kMaxLegs) {
        Release(*hop);
        continue;
      }
      hop->plan.index = hops_.size();
      hops_.push_back(hop);
      const bool open = !hop->closed && (hop->serving || hop->streaming) && hop->hung_up == 0;
      const Issue reply = open ? Issue{} : hop->plan.reply;
      const bool asks = hop->request != Request::kNone && !(hop->flags & kHopSetUp);
      const Nanos until = !asks             ? 0
                          : reply.time != 0 ? reply.time
                          : hop->closed     ? hop->end
                                            : host_->now;
      courses_.push_back({hop->plan.request, reply, until, open, hop->request_size});
    }
    calls_.clear();
    for (const Ref<OpenCall> ref : planning.calls) {
      OpenCall* call = host_->calls.Find(ref);
      if (call == nullptr) continue;
      Job& job = *host_->jobs.Find(call->job);
      const OpenHop* hop = HopOf(*host_, job);
      const bool elsewhere =
          hop != nullptr && (hop->plan.index >= hops_.size() || hops_[hop->plan.index] != hop);
      if (elsewhere || job.edge.rule == Rule::kRuntime) continue;
      if (!OnlySetsUp(*call) || call->call.end == 0) calls_.push_back(call);
    }
    const auto time = [](const OpenCall* call) {
      return std::pair(call->plan.call.time, call->self.serial);
    };
    if (!std::ranges::is_sorted(calls_, {}, time)) std::ranges::sort(calls_, {}, time);
    legs_.clear();
    owners_.clear();
    for (const OpenCall* call : calls_) {
      legs_.push_back(call->plan);
      legs_.back().size = call->call.size;
      const OpenHop* hop = HopOf(*host_, *host_->jobs.Find(call->job));
      owners_.push_back(hop != nullptr ? hop->plan.index : Planner::kNobody);
    }
  }

  // Each call that changes hands takes along its thread's work from the call before.
  void Commit() {
    for (size_t i = 0; i < calls_.size(); ++i) {
      OpenCall& call = *calls_[i];
      Job* job = host_->jobs.Find(call.job);
      OpenHop* const owner = owners_[i] == Planner::kNobody ? nullptr : hops_[owners_[i]];
      OpenHop* const guess = HopOf(*host_, *job);
      if (guess == owner || IsFixed(*job)) continue;
      // What follows a reply is beyond the plan.
      if (owner == nullptr && job->edge.rule == Rule::kAfterReply) continue;
      if (job->hop || job->calls[0] != call.self || !job->children.empty())
        job = &SplitJob(*host_, *job, call);
      Attach(*host_, *job, owner != nullptr ? host_->jobs.Find(owner->job) : nullptr,
             {Rule::kAssigned, hops_.size()});
    }
  }

  bool HasStrayWithin(const Course& course) const {
    const auto time = [](const Leg& leg) { return leg.call.time; };
    for (size_t i = std::ranges::lower_bound(legs_, course.request.time, {}, time) - legs_.begin();
         i < legs_.size() && time(legs_[i]) <= course.until; ++i) {
      if (owners_[i] == Planner::kNobody) return true;
    }
    return false;
  }

  // Among many rivals, calls that are unlike those of the endpoint's other requests are more likely
  // a failed assignment than an unusual request.
  void CheckOutline(OpenHop& hop, std::span<const Leg* const> legs) {
    constexpr uint32_t kManyRivals = 8;
    constexpr std::array<uint8_t, kServers> kWeights = {1, 13, 47, 101, 199};
    uint8_t outline = 0;
    for (const Leg* leg : legs) outline += kWeights[leg->call.sort];
    Process& process = host_->processes[hop.process];
    Habits* own = KeepHabits(process, &hop);
    Outlines& outlines = (own != nullptr ? *own : process.link.habits).outlines;
    if (hop.plan.rivals >= kManyRivals && outlines.Doubts(outline))
      hop.doubts.Add(Doubt::kAmbiguous);
    outlines.Note(outline);
  }

  void Retire(Planning& planning, bool all) {
    const bool planned = !legs_.empty();
    planning.hops.clear();
    Nanos oldest = host_->now;
    for (uint32_t i = 0; i < hops_.size(); ++i) {
      OpenHop& hop = *hops_[i];
      const Course& course = courses_[i];
      const bool over = hop.closed || (!course.open && course.reply.time != 0);
      if (!all && !(over && host_->now - hop.end >= kSettledAfter)) {
        planning.hops.push_back(hop.self);
        oldest = std::min(oldest, hop.read);
        continue;
      }
      const auto own = planned ? std::span(planner_.LegsOf(i)) : std::span<const Leg* const>();
      // Or else the error of leaving calls to nobody would soon seem usual.
      if (course.reply.time != 0 && course.until != 0 && (!own.empty() || !HasStrayWithin(course)))
        planning.experience.Learn(course, own);
      if (course.reply.time != 0 && course.until != 0) CheckOutline(hop, own);
      Release(hop);
    }
    planning.calls.clear();
    for (size_t i = 0; i < calls_.size(); ++i) {
      const Leg& leg = legs_[i];
      const bool stray = owners_[i] == Planner::kNobody;
      const bool given_up = leg.call.time < oldest ||
                            (leg.answer.time != 0 && host_->now - leg.answer.time > kStrayAfter);
      if (stray && given_up) planning.experience.LearnStray(leg);
      if (stray ? !given_up : hops_[owners_[i]]->plan.pending)
        planning.calls.push_back(calls_[i]->self);
    }
    planning.experience.Age(kFilingPeriod);
  }

  Host* host_ = nullptr;
  std::vector<OpenHop*> hops_;
  std::vector<Course> courses_;
  std::vector<OpenCall*> calls_;
  std::vector<Leg> legs_;
  std::vector<uint32_t> owners_;

  Likelihood likelihood_;
  Planner planner_;
};

}  // namespace

void NoteOverlap(Host& host, const Thread& thread) {
  host.processes[thread.info.process].link.overlapped = host.now;
}

void StampRequest(Host& host, Thread& thread, Process& process, OpenHop& hop) {
  Planning* planning = PlanningOf(process);
  if (planning == nullptr || planning->hops.size() == kMaxInHand || !NeedsPlanning(host, process))
    return;
  StampIntake(host, thread, *planning, kOfClient, hop.plan.request);
  hop.plan.pending = true;
  hop.plan.rivals = process.serving.size();
  planning->hops.push_back(hop.self);
}

void StampCall(Host& host, Thread& thread, Object& connection, OpenCall& call) {
  const uint32_t checked_for = std::exchange(connection.checked_for, 0);
  Process& process = host.processes[thread.info.process];
  if (!NeedsPlanning(host, process) || IsWorkersOwn(process, thread, connection)) return;
  if (process.link.planning.empty()) {
    Planning& planning = process.link.planning.emplace_back();
    for (const Ref<OpenHop> ref : process.serving) {
      OpenHop& hop = *host.hops.Find(ref);
      hop.plan.request = {hop.read, hop.reader};
      hop.plan.pending = true;
      hop.plan.rivals = process.serving.size() - 1;
      planning.hops.push_back(ref);
    }
  }
  Planning& planning = *PlanningOf(process);
  if (planning.calls.size() == kMaxInHand) return;
  StampIssue(thread, planning, SortOf(planning, call.call.server), call.call.start, call.plan.call);
  if (checked_for != 0) call.plan.call.after = {0, checked_for};
  planning.calls.push_back(call.self);
  const OpenHop* guess = HopOf(host, *host.jobs.Find(call.job));
  if (guess != nullptr && process.link.overlapped == 0)
    call.plan.next_in_line = guess->plan.request.serial;
}

void NoteCheck(Host& host, Thread& thread, Id connection) {
  Object* object = host.objects.Find(connection);
  if (object == nullptr || object->info.accepted || !TakesTurns(*object)) return;
  const OpenCall* last = LastCall(host, *object);
  if (last != nullptr && (last->call.end == 0 || last->plan.answer.thread == thread.id)) return;
  Prompts& prompts = thread.link.prompts;
  object->checked_for = prompts.in_hand;
  if (last != nullptr && last->plan.answer.serial != 0 && !thread.link.reads_requests)
    prompts.inherited = prompts.in_hand = last->plan.answer.serial;
}

void StampAnswer(Host& host, Thread& thread, Process& process, OpenCall& call) {
  Planning* planning = PlanningOf(process);
  if (planning == nullptr || call.plan.call.time == 0) return;
  if (call.plan.answer.time == 0)
    StampIntake(host, thread, *planning, call.plan.call.sort, call.plan.answer);
  call.plan.answer.time = host.now;
}

void StampReply(Host& host, Thread& thread, OpenHop& hop) {
  if (!hop.plan.pending) return;
  Issue& reply = hop.plan.reply;
  if (reply.time == 0) {
    StampIssue(thread, *PlanningOf(host.processes[hop.process]), kOfClient, hop.end, reply);
  } else {
    reply.time = reply.prompted = hop.end;
  }
}

void Reassign(Host& host, bool all) {
  thread_local Settlement settlement;
  host.processes.ForEach([&](Process& process) {
    Planning* planning = PlanningOf(process);
    if (planning == nullptr || (planning->hops.empty() && planning->calls.empty())) return;
    settlement.Run(host, *planning, all);
  });
}

}  // namespace stitch::slice
