#include "analysis/slice/link/reassign.h"

#include <algorithm>

#include "analysis/slice/link/agenda.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/planner.h"
#include "analysis/slice/work/calls.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/window.h"

namespace stitch::slice {
namespace {

// Later replies than this seldom change what a hop gets.
constexpr Nanos kSettledAfter = 10 * kMillisecond;
// A rival's reply is awaited for as long as the hop would still be in time for its window.
constexpr Nanos kLongestDispute = kEmitDelay - kFilingPeriod;
// A call that no request has this long after its answer was for none.
constexpr Nanos kStrayAfter = 500 * kMillisecond;

// These were fitted to the suite: see journal/slicer/one-linker.md. First, margins.
constexpr Cost kClose = 5 * kBit, kSafe = 6 * kBit, kSafeAcrossThreads = 9 * kBit,
               kDisputed = 12 * kBit;
// A step that is so much less likely than usual is rather a mistake.
constexpr Cost kOdd = 10 * kBit;
// Model::confusion is the share of about the last hops that were close or odd.
constexpr int32_t kAll = 1 << 16, kLost = kAll * 35 / 100, kHopsRemembered = 12;
constexpr size_t kCrowd = 100, kLessonsForCrowds = 256;

// Whether more than a guess has placed the call.
bool IsFixed(Host& host, const OpenCall& call, const Job& job, const OpenHop* hop) {
  if (call.plan.named.Binds() || (job.edge.Proves() && job.link.confirmed)) return true;
  // A thread that has only ever had one request at a time has waited for the answer itself.
  const Thread* reader = hop != nullptr ? host.threads.Find(hop->reader) : nullptr;
  return reader != nullptr && !reader->link.juggles && !reader->link.own_timer &&
         job.edge.rule != Rule::kConnection && call.thread == reader->id &&
         (call.plan.answer.at.thread == reader->id || call.expired) &&
         (hop->writer == 0 || hop->writer == reader->id);
}

// Whether all that the process has in hand is open, and has been planned since its last step.
bool StandsStill(const Host& host, const Model& model) {
  const auto is_open = [&](Ref<OpenHop> ref) {
    const OpenHop* hop = host.hops.Find(ref);
    return hop != nullptr && !IsOver(*hop);
  };
  return host.now - model.stepped > 2 * kStrayAfter && std::ranges::all_of(model.hops, is_open);
}

class Settlement {
 public:
  void Run(Host& host, Process& process, bool all) {
    Model& model = *ModelOf(process);
    host_ = &host;
    migrates_ = Migrates(process);
    GatherHops(model);
    GatherCalls(model);
    in_hand_ = hops_.size();
    swamped_ = model.all.experience.courses < kLessonsForCrowds && in_hand_ > kCrowd;
    Choose(model, all);
    ListLegs();
    planner_.Improve(model.strays, courses_, legs_, owners_, !swamped_, host.now - kFilingPeriod);
    Commit(model);
    FindDue(all);
    MarkRivals(model);
    Retire(model);
  }

 private:
  void Release(OpenHop& hop) {
    hop.plan.pending = false;
    CheckCount(*host_, hop);
    if (std::exchange(hop.plan.held, false)) host_->closed.push_back({host_->now, hop.self});
  }

  void GatherHops(const Model& model) {
    hops_.clear();
    progress_.clear();
    for (const Ref<OpenHop> ref : model.hops) {
      OpenHop* hop = host_->hops.Find(ref);
      if (hop == nullptr || !hop->plan.pending) continue;
      if (CountCalls(*host_, *host_->jobs.Find(hop->job)) > kMaxLegs) {
        if (model.probation > 0 && model.hops.size() > 1 && hop->plan.named < kMaxLegs)
          hop->objections.Add(Objection::kCrowd);
        Release(*hop);
        continue;
      }
      hop->plan.index = hops_.size();
      hops_.push_back(hop);
      progress_.push_back({.read = hop->read, .planned = hop->plan.steps});
    }
  }

  void GatherCalls(const Model& model) {
    calls_.clear();
    owners_.clear();
    kept_.clear();
    for (const Ref<OpenCall> ref : model.calls) {
      OpenCall* call = host_->calls.Find(ref);
      if (call == nullptr) continue;
      Job& job = *host_->jobs.Find(call->job);
      const OpenHop* hop = HopOf(*host_, job);
      if ((hop != nullptr && !hop->plan.pending) || job.edge.rule == Rule::kRuntime) continue;
      // An attempt that was given up stands for the call, or requests would soon seem to make none.
      const bool dial = OnlySetsUp(*call) && !call->expired;
      if (dial) {
        if (host_->now - call->call.start < kStrayAfter) kept_.push_back(ref);
        continue;
      }
      calls_.push_back(call);
      owners_.push_back(hop != nullptr ? hop->plan.index : Planner::kNobody);
    }
  }

  // Leaves only the hops and calls that have a part in this plan, and makes the hops' courses.
  void Choose(const Model& model, bool all) {
    Nanos stray = kNever;
    for (size_t i = 0; i < calls_.size(); ++i) {
      const Leg& leg = calls_[i]->plan;
      if (owners_[i] != Planner::kNobody) {
        progress_[owners_[i]].Add(leg);
      } else if (host_->now - LastStepOf(leg) <= kFilingPeriod) {
        stray = std::min(stray, leg.call.at.time);
      }
    }
    for (size_t i = 0; i < hops_.size(); ++i) progress_[i].over = all || IsOver(*hops_[i]);
    SetAgenda(progress_, host_->now, stray);
    SpendAllowance(progress_, host_->now);
    size_t chosen = 0;
    for (size_t i = 0; i < calls_.size(); ++i) {
      if (owners_[i] != Planner::kNobody && progress_[owners_[i]].part == Part::kLeftOut) {
        kept_.push_back(calls_[i]->self);
      } else {
        calls_[chosen++] = calls_[i];
      }
    }
    calls_.resize(chosen);
    courses_.clear();
    for (size_t i = 0; i < progress_.size(); ++i) {
      const Progress& progress = progress_[i];
      if (progress.part == Part::kLeftOut) continue;
      OpenHop& hop = *(hops_[courses_.size()] = hops_[i]);
      hop.plan.index = courses_.size();
      if (progress.part == Part::kPlanned) hop.plan.steps = progress.steps;
      Course& course = courses_.emplace_back(CourseOf(*host_, model, hop));
      course.over = progress.over;
      course.bystander = progress.part == Part::kBystander;
    }
    hops_.resize(courses_.size());
  }

  void ListLegs() {
    legs_.clear();
    owners_.clear();
    const auto time = [](const OpenCall* call) {
      return std::pair(call->plan.call.at.time, call->self.serial);
    };
    if (!std::ranges::is_sorted(calls_, {}, time)) std::ranges::sort(calls_, {}, time);
    for (const OpenCall* call : calls_) {
      Job& job = *host_->jobs.Find(call->job);
      const OpenHop* hop = HopOf(*host_, job);
      Leg& leg = legs_.emplace_back(call->plan);
      leg.size = call->call.size;
      if (const Thread* loop = leg.like_timers ? host_->threads.Find(call->thread) : nullptr)
        leg.like_timers = leg.size == loop->link.timer_size || loop->link.timer_size == 0;
      leg.fixed = IsFixed(*host_, *call, job, hop);
      if (const OpenHop* named = host_->hops.Find(leg.named.hop))
        leg.hint = named->plan.request.serial;
      owners_.push_back(hop != nullptr ? hop->plan.index : Planner::kNobody);
    }
  }

  // Each call that changes hands takes along its thread's work from the call before.
  void Commit(Model& model) {
    for (size_t i = 0; i < calls_.size(); ++i) {
      OpenCall& call = *calls_[i];
      Job* job = host_->jobs.Find(call.job);
      OpenHop* const owner = owners_[i] == Planner::kNobody ? nullptr : hops_[owners_[i]];
      if (HopOf(*host_, *job) == owner) continue;
      // What follows a reply is beyond the plan.
      if (owner == nullptr && (legs_[i].fixed || job->edge.rule == Rule::kAfterReply)) continue;
      model.unplaced = host_->now;
      if (job->hop || job->calls[0] != call.self || !job->children.empty())
        job = &SplitJob(*host_, *job, call);
      Job* const parent = owner != nullptr ? host_->jobs.Find(owner->job) : nullptr;
      if (job->calls.size() > 1 && IsBoundElsewhere(*host_, *job, parent))
        SplitJob(*host_, *job, *host_->calls.Find(job->calls[1]));
      Attach(*host_, *job, parent, {Rule::kAssigned, in_hand_});
    }
  }

  bool HasStrayWithin(const Course& course, bool even_unnamed = false) const {
    return HasWithin(
        course, [](uint32_t owner) { return owner == Planner::kNobody; }, even_unnamed);
  }
  // Whether a call that the course could have had is with such an owner.
  template <typename Test>
  bool HasWithin(const Course& course, Test test, bool even_unnamed = false) const {
    const auto time = [](const Leg& leg) { return leg.call.at.time; };
    size_t i = std::ranges::lower_bound(legs_, course.request.at.time, {}, time) - legs_.begin();
    for (; i < legs_.size() && time(legs_[i]) <= course.until; ++i) {
      if (test(owners_[i]) && !legs_[i].fixed && !legs_[i].like_timers &&
          (even_unnamed || course.likelihood->OfNaming(legs_[i]) < kTelling))
        return true;
    }
    return false;
  }

  // Visits both sides of each rivalry with a smaller margin.
  template <typename Visit>
  void ForEachRival(Cost margin, Visit visit) const {
    for (const Planner::Rivalry& pair : planner_.rivalries()) {
      const uint32_t other = pair.other < hops_.size() ? pair.other : pair.one;
      if (pair.margin < margin) visit(pair.one, other), visit(other, pair.one);
    }
  }

  void FindDue(bool all) {
    const auto age = [&](size_t i) {
      return all ? kNever : courses_[i].over ? host_->now - hops_[i]->end : 0;
    };
    due_.clear();
    for (size_t i = 0; i < hops_.size(); ++i) due_.push_back(age(i) >= kSettledAfter);
    ForEachRival(kDisputed, [&](uint32_t one, uint32_t other) {
      if (courses_[other].open && age(one) < kLongestDispute) due_[one] = false;
    });
  }

  // The model learns from its own answers, so its margins flatter it where it is often unsure or
  // swamped.
  void MarkRivals(Model& model) {
    const Cost least = migrates_ ? kSafeAcrossThreads : kSafe;
    const Cost safe = swamped_ ? Planner::kWidestMargin : least + 4 * kBit * model.confusion / kAll;
    ForEachRival(safe, [&](uint32_t one, uint32_t other) {
      if (due_[one] || due_[other]) hops_[one]->objections.Add(Objection::kCloseCall);
    });
    // One that is only odd still teaches, or a process could never change its ways. In a
    // swamp all do, since none is clear and the mean number of calls is right anyway.
    clear_.clear();
    for (const OpenHop* hop : hops_) clear_.push_back(swamped_ || !hop->objections.ToItsCalls());
    close_.assign(hops_.size(), false);
    ForEachRival(kClose, [&](uint32_t one, uint32_t) { close_[one] = true; });
    // Where tasks migrate, ties.h tells whether requests leave calls that the collector cannot
    // name.
    const bool left_overs = !migrates_ && model.strays.AreOffBeat();
    for (uint32_t i = 0; i < hops_.size(); ++i) {
      if (!due_[i]) continue;
      const Course& course = courses_[i];
      const bool rivalled = HasWithin(course, [&](uint32_t owner) { return owner != i; });
      const bool odd = rivalled && course.likelihood->Surprise(course, planner_.LegsOf(i)) >= kOdd;
      if (rivalled && model.confusion > kLost) hops_[i]->objections.Add(Objection::kCloseCall);
      if (HasStrayWithin(course, left_overs)) hops_[i]->objections.Add(Objection::kStray);
      model.confusion += ((close_[i] || odd ? kAll : 0) - model.confusion) / kHopsRemembered;
    }
  }

  void Retire(Model& model) {
    // Learning changes the likelihoods that the courses point to, so this comes first.
    telling_.assign(hops_.size(), false);
    for (uint32_t i = 0; i < hops_.size(); ++i) {
      // Or else the error of leaving calls to nobody would soon seem usual.
      telling_[i] = due_[i] && (!planner_.LegsOf(i).empty() || !HasStrayWithin(courses_[i]));
    }
    for (uint32_t i = 0; i < hops_.size(); ++i) {
      OpenHop& hop = *hops_[i];
      const Course& course = courses_[i];
      if (!due_[i]) continue;
      if (course.reply.at.time != 0 && course.until != 0 && telling_[i])
        Learn(model, hop, course, planner_.LegsOf(i), clear_[i]);
      Release(hop);
    }
    Nanos oldest = host_->now;
    std::erase_if(model.hops, [&](Ref<OpenHop> ref) {
      const OpenHop* hop = host_->hops.Find(ref);
      if (hop == nullptr || !hop->plan.pending) return true;
      oldest = std::min(oldest, hop->read);
      return false;
    });
    model.calls = kept_;
    for (size_t i = 0; i < calls_.size(); ++i) {
      const Leg& leg = legs_[i];
      const bool stray = owners_[i] == Planner::kNobody;
      const bool given_up =
          leg.call.at.time < oldest ||
          (leg.answer.at.time != 0 && host_->now - leg.answer.at.time > kStrayAfter);
      if (stray && given_up) model.strays.Note(leg);
      if (stray ? !given_up : !due_[owners_[i]]) model.calls.push_back(calls_[i]->self);
    }
  }

  Host* host_ = nullptr;
  bool migrates_ = false;
  bool swamped_ = false;  // The model has met a crowd before it has learnt much.
  size_t in_hand_ = 0;    // Its hops, with those that are left out of this plan.
  std::vector<OpenHop*> hops_;
  std::vector<Progress> progress_;  // Of all in hand.
  std::vector<Course> courses_;
  std::vector<bool> due_;    // To be settled now.
  std::vector<bool> close_;  // By the margins kClose and kSafe.
  std::vector<bool> clear_;
  std::vector<bool> telling_;  // To be learnt from.
  std::vector<OpenCall*> calls_;
  std::vector<Ref<OpenCall>> kept_;  // Calls that are left out, or have only set a connection up.
  std::vector<Leg> legs_;
  std::vector<uint32_t> owners_;
  Planner planner_;
};

}  // namespace

void Reassign(Host& host, bool all) {
  thread_local Settlement settlement;
  host.processes.ForEach([&](Process& process) {
    Model* model = ModelOf(process);
    if (model == nullptr || (model->hops.empty() && model->calls.empty())) return;
    if (all || !StandsStill(host, *model)) settlement.Run(host, process, all);
    model->strays.Age(kFilingPeriod);
  });
}

}  // namespace stitch::slice
