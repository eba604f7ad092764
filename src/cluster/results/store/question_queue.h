#pragma once

#include <array>
#include <deque>
#include <list>
#include <map>

#include "cluster/results/calls.h"
#include "cluster/results/context.h"

namespace stitch::results {

// Runs a holder's reads for questions, a few at a time and with the CPU that fresh windows leave.
// Stored blocks never change, so those who ask the same share one reply, for a while.
class QuestionQueue {
 public:
  explicit QuestionQueue(Context& context) : context_(context) {}

  // The request's `patience_ns` says when nobody waits for it any more.
  void Read(wire::ReadRequest request, const Network::Respond& respond);

 private:
  struct Job {
    wire::ReadRequest request;
    Nanos deadline = 0;
    std::vector<Network::Respond> callers;
  };
  using Jobs = std::map<std::string, Job>;  // By the request's bytes.
  // Reads of graphs have one of their own, so that they hold up no verdict.
  struct Lane {
    std::deque<Jobs::iterator> waiting;
    int running = 0;
  };
  struct Cached {
    std::string request;
    Message reply;
    size_t bytes = 0;
  };

  void RunNext(Lane& lane);
  void Finish(Jobs::iterator job, const Message& reply);
  void Remember(const std::string& request, const Message& reply);

  Context& context_;
  Jobs jobs_;
  std::array<Lane, 2> lanes_;
  std::list<Cached> cache_;  // The latest used first.
  std::map<std::string_view, std::list<Cached>::iterator> cached_;
  size_t cached_bytes_ = 0;
};

}  // namespace stitch::results
