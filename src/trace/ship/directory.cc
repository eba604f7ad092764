#include "trace/ship/directory.h"

#include <set>

#include "base/core/hash.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kLeastPause = 100 * kMillisecond;
constexpr Nanos kTimeout = 1500 * kMillisecond;
constexpr Nanos kRefreshPeriod = 10 * kSecond;
constexpr Nanos kShunTime = 5 * kSecond;

}  // namespace

Nanos Jitter(Loop& loop, Nanos delay) {
  return delay - static_cast<Nanos>(loop.Random() % (delay / 2 + 1));
}

Directory::Directory(Loop& loop, Network& network, std::vector<std::string> seeds,
                     Listener listener)
    : loop_(loop),
      network_(network),
      seeds_(std::move(seeds)),
      listener_(std::move(listener)),
      nodes_(seeds_),
      backoff_(kLeastPause) {}

void Directory::Ask(uint64_t stream, Question question) {
  questions_[stream] = std::move(question);
  if (!busy_ && holds_ == 0) Schedule(0);
}

void Directory::Release() {
  if (--holds_ == 0 && !busy_) Schedule(0);
}

std::vector<std::string> Directory::Shuffled(size_t count, uint64_t shuffle) {
  std::vector<std::string> order = nodes_;
  std::erase_if(shunned_until_, [&](const auto& entry) { return entry.second < loop_.Steady(); });
  std::ranges::sort(order, {}, [&](const std::string& address) {
    const auto found = shunned_until_.find(address);
    return std::pair(found == shunned_until_.end() ? 0 : found->second,
                     HashBytes(address, shuffle));
  });
  order.resize(std::min(count, order.size()));
  return order;
}

void Directory::Shun(const std::string& address) {
  shunned_until_[address] = loop_.Steady() + kShunTime;
}

void Directory::NoteSilence(const std::string& address) {
  Shun(address);
  listener_.silent(address);
}

void Directory::Schedule(Nanos delay) {
  busy_ = true;
  loop_.After(delay, [this] { Call(); });
}

void Directory::Call() {
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  request.set_refuse_sealed(true);
  std::erase_if(questions_, [&](const auto& entry) {
    pb::OpenRequest::Stream stream;
    if (!entry.second.describe(stream)) return true;
    *request.add_streams() = std::move(stream);
    if (!entry.second.refuse_sealed) request.set_refuse_sealed(false);
    return false;
  });
  busy_ = !questions_.empty();
  singly_ &= busy_;
  if (!busy_) return;
  if (singly_) {
    auto& streams = *request.mutable_streams();
    streams.SwapElements(0, static_cast<int>(turn_++ % streams.size()));
    streams.DeleteSubrange(1, streams.size() - 1);
  }
  listener_.introduce(request);
  Send(request);
}

// The seal waits only for a stream that keeps asking, so a slow call is left to run beside the
// next.
void Directory::Send(const pb::OpenRequest& request) {
  const std::string address = calls_ == 0 && !first_choice_.empty() ? first_choice_ : Pick(1)[0];
  const uint64_t call = awaited_ = ++calls_;
  network_.Call(address, Network::Lane::kControl, kOpenMethod, Pack(request), kTimeout,
                [this, address, request, call](std::optional<Message> message) {
                  if (!message) NoteSilence(address);
                  if (call <= outdated_) return;
                  const auto reply = Unpack<pb::OpenReply>(message);
                  const bool answered = reply && Take(request, *reply);
                  if (answered) outdated_ = calls_;
                  if (awaited_ == 0 || (!answered && call != awaited_)) return;
                  awaited_ = 0;
                  backoff_ = answered ? kLeastPause : std::min(backoff_ * 3 / 2, kOpenPeriod);
                  Schedule(Jitter(loop_, backoff_));
                });
  loop_.After(kOpenPeriod, [this, address, call] {
    if (call != awaited_) return;
    awaited_ = 0;
    Shun(address);
    Call();
  });
}

// A stream that never moves asks nothing, while every stitcher that we know of may be replaced.
void Directory::RefreshAfter(Nanos delay) {
  loop_.After(Jitter(loop_, delay), [this] {
    pb::OpenRequest request;
    request.set_version(kIngestVersion);
    const std::string address = Pick(1)[0];
    network_.Call(address, Network::Lane::kControl, kOpenMethod, Pack(request), kTimeout,
                  [this, address](const std::optional<Message>& message) {
                    const auto reply = Unpack<pb::OpenReply>(message);
                    const bool told = reply && !reply->nodes().empty();
                    told ? Learn(*reply) : Shun(address);
                    RefreshAfter(told ? kRefreshPeriod : kOpenPeriod);
                  });
  });
}

void Directory::Remember(const std::string& address) {
  if (std::ranges::find(nodes_, address) == nodes_.end()) nodes_.push_back(address);
}

void Directory::Learn(const pb::OpenReply& reply) {
  if (reply.nodes().empty()) return;
  std::set<std::string> all(seeds_.begin(), seeds_.end());
  all.insert(reply.nodes().begin(), reply.nodes().end());
  nodes_.assign(all.begin(), all.end());
}

bool Directory::Take(const pb::OpenRequest& request, const pb::OpenReply& reply) {
  if (!std::exchange(ever_answered_, true)) RefreshAfter(kRefreshPeriod);
  Learn(reply);
  if (reply.status() == pb::OpenReply::REFUSED) {
    singly_ = !request.refuse_sealed();  // Those that insist are enrolled all or none.
    listener_.refused(reply);
  }
  if (reply.status() != pb::OpenReply::OK || reply.streams_size() != request.streams_size()) {
    return false;
  }
  for (int i = 0; i < reply.streams_size(); ++i) {
    const auto question = questions_.extract(request.streams(i).stream());
    if (question) question.mapped().answered(reply.streams(i));
  }
  return true;
}

}  // namespace stitch
