// Typed calls, and the plumbing that turns an Error on any thread into a failed reply.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/core/error.h"
#include "base/runtime/runtime.h"
#include "cluster/results/results.pb.h"
#include "trace/protocol/rpc.h"

namespace stitch::results {

using Parts = std::vector<Bytes>;
// An empty error is success.
using Finished = std::function<void(std::string error)>;

template <typename RequestType, typename ReplyType>
struct Method {
  using Request = RequestType;
  using Reply = ReplyType;

  std::string_view name;
  Network::Lane lane = Network::Lane::kControl;
};

inline constexpr Network::Lane kBulk = Network::Lane::kBulk;
inline constexpr Method<wire::PublishRequest, wire::PublishReply> kPublish{"peer.results.publish"};
inline constexpr Method<wire::SurveyRequest, wire::Survey> kSurvey{"peer.results.survey"};
inline constexpr Method<wire::ReadRequest, wire::ReadReply> kRead{"peer.results.read", kBulk};
// The same call, for replies that are small and that a user waits for.
inline constexpr Method<wire::ReadRequest, wire::ReadReply> kReadReduced{kRead.name};
inline constexpr Method<wire::FindRequest, wire::Status> kFind{"peer.results.find"};
inline constexpr Method<wire::PutRequest, wire::PutReply> kPut{"peer.results.put",
                                                               Network::Lane::kCopies};
inline constexpr Method<wire::Status, wire::AuditReply> kAudit{"peer.results.audit"};
inline constexpr Method<wire::MeasureRequest, wire::MeasureReply> kMeasure{"peer.results.measure"};
inline constexpr Method<wire::OpenRequest, wire::TopologyReply> kOpen{"peer.results.open"};
inline constexpr Method<wire::LoadRequest, wire::RoundReply> kLoad{"peer.results.load"};
inline constexpr Method<wire::RoundRequest, wire::RoundReply> kRound{"peer.results.round"};
inline constexpr Method<wire::DeliverRequest, wire::Status> kDeliver{"peer.results.deliver", kBulk};
inline constexpr Method<wire::FinishRequest, wire::TopologyReply> kFinish{"peer.results.finish"};
inline constexpr Method<wire::StoreRequest, wire::PutReply> kStore{"peer.results.store"};

// A request or a reply.
template <typename Head>
struct Letter {
  Head head;
  Parts parts;
};

Message Failure(std::string_view error);

// Runs `work` off the loop, and gives `done` the Error that it threw.
void Attempt(Loop& loop, Loop::Pool pool, Task work, Finished done);

// An Error that `handler` throws becomes the reply.
template <typename M>
void Serve(Network& network, const M& method,
           std::function<void(Letter<typename M::Request>, const Network::Respond&)> handler) {
  network.Handle(method.name, [handler](Message message, const Network::Respond& respond) {
    Letter<typename M::Request> request{.parts = std::move(message.parts)};
    if (!request.head.ParseFromString(message.head)) return respond(Failure("a malformed call"));
    try {
      handler(std::move(request), respond);
    } catch (const Error& error) {
      respond(Failure(error.what()));
    }
  });
}

// A reply that did not come has an error too.
template <typename M>
void Call(Network& network, const std::string& address, const M& method,
          Letter<typename M::Request> request, Nanos timeout,
          std::function<void(Letter<typename M::Reply>)> done) {
  network.Call(address, method.lane, method.name, Pack(request.head, std::move(request.parts)),
               timeout, [address, done = std::move(done)](std::optional<Message> message) {
                 Letter<typename M::Reply> reply;
                 if (message && reply.head.ParseFromString(message->head)) {
                   reply.parts = std::move(message->parts);
                 } else {
                   reply.head.set_error("no answer");
                 }
                 if (!reply.head.error().empty()) {
                   reply.head.set_error(fmt::format("{}: {}", address, reply.head.error()));
                 }
                 done(std::move(reply));
               });
}

template <typename Head>
using Addressed = std::vector<std::pair<std::string, Letter<Head>>>;

// The same request for each address.
template <typename Head>
Addressed<Head> ToEach(const std::vector<std::string>& addresses, const Head& head,
                       const Parts& parts = {}) {
  Addressed<Head> requests;
  for (const std::string& address : addresses) requests.push_back({address, {head, parts}});
  return requests;
}

template <typename Head>
struct Replies {
  std::vector<Letter<Head>> each;  // In the order of the requests.
  std::string error;               // The first.
  std::string slowest;             // The address that answered last.
};

// Makes all the calls at once. With none, `done` is called before this returns.
template <typename M>
void CallAll(Network& network, const M& method, Addressed<typename M::Request> requests,
             Nanos timeout, std::function<void(Replies<typename M::Reply>)> done) {
  if (requests.empty()) return done({});
  struct Gathered {
    size_t left;
    decltype(done) finished;
    Replies<typename M::Reply> replies;
  };
  const auto all = std::make_shared<Gathered>(requests.size(), std::move(done));
  all->replies.each.resize(requests.size());
  for (size_t i = 0; i < requests.size(); ++i) {
    Call(network, requests[i].first, method, std::move(requests[i].second), timeout,
         [all, i, address = requests[i].first](Letter<typename M::Reply> reply) {
           all->replies.slowest = address;
           if (all->replies.error.empty()) all->replies.error = reply.head.error();
           all->replies.each[i] = std::move(reply);
           if (--all->left == 0) all->finished(std::move(all->replies));
         });
  }
}

}  // namespace stitch::results
