#pragma once

#include <functional>

#include "cluster/results/calls.h"
#include "cluster/results/context.h"

namespace stitch::results {

// Sends the coordinator's catalogs to every node, and passes on what they say in reply. So no other
// node need call all the rest while nothing goes wrong.
class Publisher {
 public:
  // `want` gets the floors that the nodes want.
  Publisher(Context& context, std::function<void(const wire::Floors&)> want)
      : context_(context), want_(std::move(want)) {}

  // For the coordinator only.
  void Poke();

 private:
  void Hear(const std::vector<std::string>& addresses, const Replies<wire::PublishReply>& replies);

  Context& context_;
  std::function<void(const wire::Floors&)> want_;
  std::pair<uint64_t, uint64_t> versions_;  // Of the catalogs that were sent last.
  Nanos due_ = 0;
  uint64_t conditions_ = 0;
  wire::Forecast forecast_;
  int cramped_ = 0;  // Nodes.
};

}  // namespace stitch::results
