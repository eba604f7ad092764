#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "join/matcher.h"

namespace stitch::join {

// A hop that was pulled for one of this partition's requests.
struct Callee {
  PackedHop hop;
  CallId call = 0;
  Window window = 0;  // The one that holds the hop.
  uint32_t root = 0;  // Index in Puller::requests().
  bool open = false;
};

// One partition's part in the rounds of one run: docs/formats/join.md.
//
// Whoever holds a callee sends it to the root's partition and, at once, pulls the callee's own
// calls on the root's behalf. Each hop has one parent, so pulls never compete, in any order.
class Puller {
 public:
  Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher, PieceBuilders& pieces);

  // Each returns a message for each partition.
  std::vector<Bytes> Begin();
  std::vector<Bytes> Step(std::span<const Bytes> inbox);

  const Run& run() const { return run_; }
  const std::vector<Root>& requests() const { return requests_; }
  const std::vector<Callee>& callees() const { return callees_; }
  size_t MemoryBytes() const;

 private:
  // On whose behalf a pull is made.
  struct Errand {
    Window window = 0;
    uint32_t home = 0;  // The root's partition.
    uint32_t root = 0;
    uint8_t depth = 0;
    bool open_only = false;  // Under an open hop, which claims nothing.
    std::optional<Unmatched> unmatched;
  };
  struct Pull {
    TaggedCall call;
    Window call_window = 0;
    Errand errand;
  };
  struct Message {
    WireWriter pulls;
    WireWriter callees;
  };

  void Start(const Root& root);
  void PullCalls(PackedHop hop, Window window, Errand errand);
  void Send(const Pull& pull);
  void Serve(std::span<const Pull> pulls);
  bool ClaimChildren(const Pull& pull, CallId call);
  void FollowOpenHop(const Pull& pull, CallId call);
  void Deliver(const Callee& callee, uint32_t home);
  void Receive(const Bytes& message);
  std::vector<Bytes> EndRound();

  const size_t index_;
  const Run run_;
  Matcher& matcher_;
  PieceBuilders& pieces_;
  Buckets<Matcher::Child> children_;
  std::vector<Root> requests_;
  std::vector<Callee> callees_;
  std::vector<Bytes> received_;  // Keeps the callees' bytes.
  std::vector<Pull> queue_;
  std::vector<Message> outbox_;
};

}  // namespace stitch::join
