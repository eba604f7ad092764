// Calls whose heads are protocol buffers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/core/error.h"
#include "base/runtime/runtime.h"

namespace stitch {

template <typename Head>
Message Pack(const Head& head, std::vector<Bytes> parts = {}) {
  return {head.SerializeAsString(), std::move(parts)};
}

// Nothing if there is no message, or its head is not a Head.
template <typename Head>
std::optional<Head> Unpack(const std::optional<Message>& message) {
  Head head;
  if (!message || !head.ParseFromString(message->head)) return std::nullopt;
  return head;
}

// A request that is not a Request gets an empty reply.
template <typename Request>
void Serve(Network& network, std::string_view method,
           std::function<void(Request, std::vector<Bytes> parts, Network::Respond)> handler) {
  network.Handle(method, [handler = std::move(handler)](Message message, Network::Respond respond) {
    Request request;
    if (!request.ParseFromString(message.head)) return respond({});
    handler(std::move(request), std::move(message.parts), std::move(respond));
  });
}

using Parts = std::vector<Bytes>;

// A method with its types, for the functions below. Its reply has a field `error`.
template <typename RequestType, typename ReplyType>
struct Method {
  using Request = RequestType;
  using Reply = ReplyType;

  std::string_view name;
  Network::Lane lane = Network::Lane::kControl;
};

// A request or a reply.
template <typename Head>
struct Letter {
  Head head;
  Parts parts;
};

// An Error that `handler` throws becomes the reply.
template <typename M>
void Serve(Network& network, const M& method,
           std::function<void(Letter<typename M::Request>, const Network::Respond&)> handler) {
  Serve<typename M::Request>(network, method.name, [handler](auto head, Parts parts, auto respond) {
    try {
      handler({std::move(head), std::move(parts)}, respond);
    } catch (const Error& error) {
      typename M::Reply reply;
      reply.set_error(error.what());
      respond(Pack(reply));
    }
  });
}

// A reply that did not come has an error too.
template <typename M>
void CallOne(Network& network, const std::string& address, const M& method,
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
    CallOne(network, requests[i].first, method, std::move(requests[i].second), timeout,
            [all, i, address = requests[i].first](Letter<typename M::Reply> reply) {
              all->replies.slowest = address;
              if (all->replies.error.empty()) all->replies.error = reply.head.error();
              all->replies.each[i] = std::move(reply);
              if (--all->left == 0) all->finished(std::move(all->replies));
            });
  }
}

}  // namespace stitch
