#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "trace/event/batch.h"
#include "trace/event/window.h"

namespace stitch {

struct SlicedWindow {
  Window window = 0;
  Bytes records;  // From HostWindowWriter.
};

// Cuts one stream into hops. The output depends only on `first` and the batches, however often the
// slicer is saved and restored, and no batch can make it fail or grow without bound.
//
// A hop is filed in the window of its end, or in the earliest that is not yet emitted.
class Slicer {
 public:
  // Events from before `first` are unmatched as late, and booked in it. `lost_before` is the loss
  // that an earlier slicer of this stream has booked.
  explicit Slicer(Window first, const LossCounts& lost_before = {}, uint64_t damaged_events = 0);
  ~Slicer();

  // Another release than the one that wrote the checkpoint reads only its Carry.
  enum class As : uint8_t { kThisRelease, kAnotherRelease };
  static std::unique_ptr<Slicer> Restore(std::string_view checkpoint, As as = As::kThisRelease);
  std::string Checkpoint(As readable = As::kAnotherRelease) const;

  // Takes the next batch, which has passed ReadBatchHeader, and appends the windows that it
  // completes, in order. Windows with nothing in them are left out. The stream's last batch
  // completes them all.
  void Push(std::string_view batch, std::vector<SlicedWindow>& out);

  // Before the first batch of one that begins in mid-stream: it slices nothing until the batches
  // have reached that window, and then knows what they define from the start. 0 holds nothing.
  void HoldUntil(Window window);
  bool holds() const;

  // Ends a stream that sent no last batch. What is open closes as truncated.
  void Truncate(std::vector<SlicedWindow>& out);

  // Every window before this one is complete. After the end, no later one has anything.
  Window next_window() const;

  // For tests, to stand for a release with other rules: it files hops as if they ended so much
  // later. A checkpoint does not keep this.
  void ShiftFiling(Nanos shift);

  // Aborts if its state contradicts itself. This is slow, and for tests.
  void CheckInvariants() const;

  // Roughly what it holds now. It costs nothing to ask.
  size_t MemoryBytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stitch
