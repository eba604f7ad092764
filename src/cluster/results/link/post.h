#pragma once

#include <functional>
#include <map>

#include "base/runtime/lifetime.h"
#include "cluster/results/context.h"
#include "cluster/results/link/link.pb.h"
#include "cluster/results/supply/errand.h"

namespace stitch::results {

inline constexpr Method<wire::LetterRequest, wire::Status> kLetter{"peer.results.letter", kBulk};

// Carries letters between the linkers of one era.
class Post {
 public:
  struct Round {
    uint64_t step = 0;
    uint32_t number = 0;
    auto operator<=>(const Round&) const = default;
  };
  struct Inbox {
    std::vector<Bytes> letters;  // By seat.
    bool asks = false;           // Some sender does.
  };

  // `fail` is called, in a task of its own, if a letter is lost or late.
  Post(Context& context, const wire::StartRequest& start, std::function<void(Setback)> fail);

  void Send(Round round, uint32_t seat, Bytes letter, bool asks, Rank rank, Nanos timeout);
  // Calls `next`, perhaps at once, when every letter that was sent for that step has arrived.
  void WhenDelivered(uint64_t step, Task next);
  // Calls `next`, perhaps at once, when there is a letter from every other linker.
  void Await(Round round, Nanos timeout, std::function<void(Inbox)> next);
  // Throws Error.
  void Receive(const Letter<wire::LetterRequest>& letter);

 private:
  struct Box {
    std::map<uint32_t, Bytes> letters;
    bool asks = false;
    std::function<void(Inbox)> next;
  };

  struct Sent {
    int under_way = 0;
    Task next;
  };

  void Open(Round round);

  Context& context_;
  const uint64_t era_;
  const uint32_t seat_;
  const std::vector<std::string> linkers_;
  const std::function<void(Setback)> fail_;
  Lifetime lifetime_;
  std::map<Round, Box> boxes_;
  std::map<uint64_t, Sent> sent_;  // By step.
};

}  // namespace stitch::results
