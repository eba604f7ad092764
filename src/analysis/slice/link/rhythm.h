// How a process's event loops pace their work: how many polls pass between an input and the call or
// reply that it leads to. Some loops act at once, some a fixed number of turns later, and some when
// a timer or a pool is done. It is learnt only from outputs that had a single candidate.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace stitch::slice {

enum class Output : uint8_t { kCall, kReply };
enum class Odds : uint8_t { kRemote, kPossible, kLikely };

// Where a request stands. Large values count as one.
struct Pace {
  size_t calls = 0;  // That it has made so far.
  size_t lag = 0;    // Polls since its last input.
};

class Rhythm {
 public:
  void Note(Output output, Pace pace);
  // Whether it has seen enough of what requests with this many calls do next.
  bool Knows(size_t calls) const;
  // That an input at this pace is what an output of this kind, made now, follows from.
  Odds OddsOf(Output output, Pace pace) const;
  // Whether a request with this many calls mostly has its reply before the loop polls again.
  bool RepliesAtOnce(size_t calls) const;
  // Whether a request with this many calls ever goes on to another.
  bool CallsAgain(size_t calls) const;
  // The same, but not by default.
  bool HasSeenCallAfter(size_t calls) const;

  // A request has made its `calls`-th call, or has followed that with another without waiting.
  void NoteCall(size_t calls);
  void NoteFanOut(size_t calls);
  Odds OddsOfFanOut(size_t calls) const;

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(stages_);
  }

 private:
  static constexpr size_t kStages = 8;
  static constexpr size_t kLags = 8;

  struct Stage {
    std::array<std::array<uint8_t, kLags>, 2> counts{};  // By Output.
    std::array<uint8_t, 2> totals{};
    uint8_t calls = 0;
    uint8_t fan_outs = 0;
  };

  std::array<Stage, kStages> stages_{};
};

}  // namespace stitch::slice
