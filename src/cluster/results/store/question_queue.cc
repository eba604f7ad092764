#include "cluster/results/store/question_queue.h"

#include "cluster/results/store/reduction.h"

namespace stitch::results {
namespace {

constexpr int kJobsOfALane = 2;
constexpr uint64_t kCacheShare = 128;  // Of the node's memory.
constexpr size_t kLeastCached = 64;    // Larger replies than that allows are not.
constexpr size_t kBytesOfAnItem = 256;
// Under a quota, CPU that seems free may be what the join needs next. So while the newest live
// result is older than is usual, a read of graphs is followed by a rest.
constexpr Nanos kUsualAge = 1500 * kMillisecond;
constexpr Nanos kLiveAge = 30 * kSecond;
constexpr int kRestForAJob = 4;
constexpr Nanos kLongestRest = 250 * kMillisecond;

bool AnswersAge(const Context& context) {
  const auto& [sealed, provisional] = context.catalogs;
  const Nanos age = context.view.Now() - StartOf(std::max(EndOf(sealed), EndOf(provisional)));
  return age > kUsualAge && age < kLiveAge && !context.view.state().roster().empty();
}

// The slow graphs of a few windows are as little work as a summary.
bool IsLong(const wire::ReadRequest& request) {
  const bool few_slow = FromWire(request.series()).category == Category::kKept &&
                        request.windows().end() - request.windows().begin() <= kSpanFactor;
  return (request.fields() & (kGraphFields | Bit(Field::kIndex))) != 0 && !few_slow &&
         request.reduction() != wire::ReadRequest::FIND;
}

}  // namespace

void QuestionQueue::Read(wire::ReadRequest request, const Network::Respond& respond) {
  const Nanos deadline = context_.loop.Steady() + request.patience_ns();
  request.clear_patience_ns();
  std::string key = request.SerializeAsString();
  if (const auto found = cached_.find(key); found != cached_.end()) {
    cache_.splice(cache_.begin(), cache_, found->second);
    return respond(found->second->reply);
  }
  Lane& lane = lanes_[IsLong(request)];
  const auto [job, added] = jobs_.try_emplace(std::move(key), std::move(request));
  job->second.deadline = std::max(job->second.deadline, deadline);
  job->second.callers.push_back(respond);
  if (!added) return;
  lane.waiting.push_back(job);
  RunNext(lane);
}

void QuestionQueue::RunNext(Lane& lane) {
  while (lane.running < kJobsOfALane && !lane.waiting.empty()) {
    const Jobs::iterator job = lane.waiting.front();
    lane.waiting.pop_front();
    if (context_.loop.Steady() >= job->second.deadline) {
      Finish(job, Failure("it is too busy to read results in time"));
      continue;
    }
    ++lane.running;
    const auto reply = std::make_shared<Message>();
    Attempt(
        context_.loop,
        {.rank = Rank::kQuestion, .kind = Demand::kRead, .window = &lane - lanes_.data()},
        [&store = context_.store, request = job->second.request, reply] {
          *reply = ReplyOf(Reduce(store, request));
        },
        [this, &lane, job, reply, began = context_.loop.Steady()](const std::string& error) {
          if (error.empty()) Remember(job->first, *reply);
          Finish(job, error.empty() ? *reply : Failure(error));
          const Task next = [this, &lane] {
            --lane.running;
            RunNext(lane);
          };
          if (&lane == lanes_.data() || !AnswersAge(context_)) return next();
          const Nanos took = context_.loop.Steady() - began;
          context_.loop.After(std::min(kRestForAJob * took, kLongestRest), next);
        });
  }
}

void QuestionQueue::Finish(Jobs::iterator job, const Message& reply) {
  const auto finished = jobs_.extract(job);
  for (const Network::Respond& respond : finished.mapped().callers) respond(reply);
}

void QuestionQueue::Remember(const std::string& request, const Message& reply) {
  const size_t room = context_.budget.tight() ? 0 : context_.budget.memory_limit() / kCacheShare;
  const size_t bytes =
      request.size() + SizeOf(reply.parts) + kBytesOfAnItem * (1 + reply.parts.size());
  if (bytes <= room / kLeastCached) {
    cache_.push_front({request, reply, bytes});
    cached_[cache_.front().request] = cache_.begin();
    cached_bytes_ += bytes;
  }
  for (; cached_bytes_ > room; cache_.pop_back()) {
    cached_bytes_ -= cache_.back().bytes;
    cached_.erase(cache_.back().request);
  }
}

}  // namespace stitch::results
