#include "query/answers/remote.h"

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <thread>

#include "base/core/access_log.h"
#include "base/system/system.h"
#include "query/answers/ask_codec.h"
#include "query/answers/awaited.h"
#include "query/answers/results.h"

namespace stitch {
namespace {

constexpr size_t kThreads = 4;
constexpr size_t kMaxWaiting = 64;
constexpr Nanos kAskTimeout = 30 * kSecond;
// The stitcher gives up a little sooner, so that it can say so.
static_assert(QueryService::kPatience < kAskTimeout);
// One that runs out of time may be short of CPU. If two do, it is the question.
constexpr int kMostOverdue = 2;
// Long enough for the cluster to get over a node's death.
constexpr Nanos kPatience = 15 * kSecond;
// For so long only another cluster must have answered before it passes for a successor.
constexpr Nanos kLoyalty = 60 * kSecond;

EncodedAnswer AnswerBy(Nanos deadline, Answerer& answerer, const pb::AskRequest& request) {
  const auto overdue = [deadline] { return SteadyClock() >= deadline; };
  const AwaitedAnswer awaited(overdue);
  EncodedAnswer answer = AnswerEncoded(answerer, request);
  if (answer.head.status() == pb::AskReply::UNAVAILABLE && overdue()) {
    answer.head.set_overdue(true);
    answer.head.set_error("it found no answer in time: a shorter range may help");
  }
  return answer;
}

class ClusterAnswerer : public Answerer {
 public:
  explicit ClusterAnswerer(const ClusterAccess& cluster)
      : given_(cluster.addresses),
        addresses_(given_),
        network_(OpenClientNetwork(*loop_, cluster)) {}
  ~ClusterAnswerer() override { loop_->Stop(); }

  Page Ask(const Question& question) override {
    const pb::AskRequest request = EncodeQuestion(question);
    const Nanos deadline = SteadyClock() + kPatience;
    while (true) {
      Round round;
      for (size_t left = addresses_.size(); left > 0 && round.overdue < kMostOverdue; --left) {
        if (auto page = AskOne(request, round)) return std::move(*page);
        current_ = (current_ + 1) % addresses_.size();
      }
      if (!round.reached || round.overdue >= kMostOverdue || SteadyClock() > deadline) {
        const std::string text = "no stitcher answered" + round.troubles;
        if (round.unknown) throw ResultsUnknown(*round.unknown, text);
        throw Error("{}", text);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  }

 private:
  struct Round {
    bool reached = false;  // A node is there, so waiting may help.
    int overdue = 0;
    std::string troubles;
    std::optional<WindowRange> unknown;
  };

  // Addresses are reused, so a command keeps to the cluster that first answered it, or to one that
  // was rebuilt in its place. It learns the members, since the given ones may be drained.
  bool KeepsTo(const pb::AskReply& reply) {
    if (reply.cluster() == 0) return true;
    const auto known = [this](const std::string& at) {
      return std::ranges::count(addresses_, at) > 0;
    };
    if (cluster_ != 0 && reply.cluster() != cluster_) {
      if (current_ >= given_.size()) return false;
      if (!usurped_since_) usurped_since_ = SteadyClock();
      if (std::ranges::none_of(reply.members(), known) &&
          SteadyClock() - *usurped_since_ < kLoyalty)
        return false;
      Log("going over to the cluster at {}", addresses_[current_]);
    }
    cluster_ = reply.cluster();
    usurped_since_.reset();
    const std::string current = addresses_[current_];
    addresses_ = given_;
    if (!known(current)) addresses_.push_back(current);
    current_ = std::ranges::find(addresses_, current) - addresses_.begin();
    std::ranges::remove_copy_if(reply.members(), std::back_inserter(addresses_), known);
    return true;
  }

  std::optional<Page> AskOne(const pb::AskRequest& request, Round& round) {
    const std::string address = addresses_[current_];
    std::promise<std::optional<Message>> done;
    std::string trouble;
    loop_->Post([&] {
      network_->Call(address, Network::Lane::kBulk, kAskMethod, {request.SerializeAsString()},
                     kAskTimeout, [&](std::optional<Message> message) {
                       if (!message) trouble = network_->Trouble(address);
                       done.set_value(std::move(message));
                     });
    });
    const std::optional<Message> message = done.get_future().get();
    pb::AskReply reply;
    const bool replied = message && reply.ParseFromString(message->head);
    if (replied && !KeepsTo(reply)) {
      trouble = "it is of another cluster";
    } else if (replied) {
      if (reply.status() != pb::AskReply::UNAVAILABLE) return DecodeAnswer(reply, message->parts);
      round.overdue += reply.overdue();
      round.reached = true;
      trouble = reply.error();
      if (reply.unknown_begin() < reply.unknown_end())
        round.unknown = {reply.unknown_begin(), reply.unknown_end()};
    }
    round.troubles += fmt::format("\n  {}: {}", address, trouble);
    return std::nullopt;
  }

  const std::vector<std::string> given_;
  std::vector<std::string> addresses_;  // Those, and then the other members.
  uint64_t cluster_ = 0;
  std::optional<Nanos> usurped_since_;
  size_t current_ = 0;
  std::unique_ptr<SystemLoop> loop_ = StartLoop();
  std::unique_ptr<SystemNetwork> network_;
};

}  // namespace

// Shared with the handler, which the network keeps for longer than the service lives.
// Questions that read many graphs have threads of their own, so that they hold up no verdict.
struct QueryService::State {
  struct Lane {
    std::atomic<size_t> waiting = 0;
    boost::asio::thread_pool threads{kThreads};
  };

  Lane& LaneOf(const pb::AskRequest& request) {
    const auto selects = [](const auto& parameter) {
      return parameter.name() == "host" || parameter.name() == "tier";
    };
    return lanes[request.name() == "requests" ||
                 std::ranges::any_of(request.parameters(), selects)];
  }

  std::array<Lane, 2> lanes;
  AccessLog log;
};

QueryService::QueryService(Loop& loop, Network& network, Answerer& answerer,
                           std::function<Cluster()> cluster, Nanos patience)
    : state_(std::make_shared<State>()) {
  network.Handle(kAskMethod, [state = state_, &loop, &answerer, patience,
                              cluster = std::move(cluster)](Message request, auto send) {
    const auto respond = [send, from = cluster()](EncodedAnswer answer) {
      answer.head.set_cluster(from.id);
      answer.head.mutable_members()->Assign(from.members.begin(), from.members.end());
      send({answer.head.SerializeAsString(), std::move(answer.parts)});
    };
    pb::AskRequest asked;
    if (!asked.ParseFromString(request.head)) asked.Clear();
    if (request.caller)
      state->log.Note(fmt::format("{} asks {:?}", request.caller->who, asked.name().substr(0, 64)));
    State::Lane& lane = state->LaneOf(asked);
    if (lane.waiting >= kMaxWaiting) {
      EncodedAnswer refusal;
      refusal.head.set_error("too many questions are waiting");
      return respond(refusal);
    }
    ++lane.waiting;
    boost::asio::post(lane.threads, [&waiting = lane.waiting, &loop, &answerer, asked, respond,
                                     deadline = SteadyClock() + patience] {
      loop.Post([respond, answer = AnswerBy(deadline, answerer, asked)] { respond(answer); });
      --waiting;
    });
  });
}

QueryService::~QueryService() {
  for (State::Lane& lane : state_->lanes) {
    lane.threads.stop();
    lane.threads.join();
  }
}

std::unique_ptr<Answerer> AskCluster(const ClusterAccess& cluster) {
  return std::make_unique<ClusterAnswerer>(cluster);
}

}  // namespace stitch
