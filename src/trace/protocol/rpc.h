// Calls whose heads are protocol buffers.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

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

}  // namespace stitch
