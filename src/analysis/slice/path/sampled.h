#pragma once

#include <span>
#include <vector>

#include "analysis/slice/host.h"
#include "analysis/slice/path/share.h"

namespace stitch::slice {

// Gives the shares of one path their stacks and reasons. A sample counts only for the stretch in
// which it was taken, so a holder's is from within its hold. An owner's whole time is then split as
// its samples are.
class SampledTime {
 public:
  struct Seen {
    Owner owner;
    bool of_holder = false;
    Reason reason = Reason::kNone;
    Id stack = 0;
    Nanos weight = 0;
    Nanos at_most = 0;  // How much sleep those samples can stand for.
  };

  explicit SampledTime(Samples& samples) : samples_(samples) {}

  // Only the samples that end during the path count.
  void Begin(Interval path) {
    threads_ = 0;
    seen_.clear();
    if (const auto during = samples_.Between(path.begin, path.end); !during.empty())
      Prepare(during);
  }

  // The path has this stretch.
  void Note(Nanos begin, Nanos end, const Owner& owner) {
    if (threads_ == 0) return;
    // In a queue, the actor is the thread that was busy with something else.
    if (owner.holder != owner.actor && MayHaveSample(owner.actor, owner.kind, begin, end, false))
      NoteThread(owner.actor, begin, end, owner, false);
    if (owner.holder != 0 && MayHaveSample(owner.holder, owner.doing, begin, end, true))
      NoteThread(owner.holder, begin, end, owner, true);
  }
  // The owner's holder is a group, for which this thread had the stretch.
  void NoteMember(Id thread, Nanos begin, Nanos end, const Owner& owner) {
    if (MayHaveSample(thread, owner.doing, begin, end, true))
      NoteThread(thread, begin, end, owner, true);
  }

  // It has so many samples that were noted for another path.
  void Add(Seen seen, size_t count);
  std::span<const Seen> seen() const { return seen_; }

  // Splits the shares from `first` on, which are the sums of the stretches since the last call.
  void Split(std::vector<Share>& shares, size_t first) {
    if (!seen_.empty()) SplitShares(shares, first);
  }

 private:
  // A time in which a thread has no sample. A path has many stretches for each sample.
  struct Lull {
    Id thread = 0;
    uint32_t path = 0;
    Nanos after = 0;
    Nanos until = 0;
  };

  static uint64_t Bit(Id thread) { return uint64_t{1} << thread % 64; }
  bool MayHaveSample(Id thread, Kind kind, Nanos begin, Nanos end, bool of_holder) const {
    const Lull& lull = lulls_[thread % lulls_.size()];
    return (threads_ & Bit(thread)) != 0 && kind != Kind::kRunqueue && kind != Kind::kThrottled &&
           (of_holder || kind != Kind::kUnknown) &&
           (lull.thread != thread || lull.path != path_ || begin <= lull.after || end > lull.until);
  }

  void Prepare(std::span<const Sample> during);

  void NoteThread(Id thread, Nanos begin, Nanos end, Owner owner, bool of_holder);
  void SplitShares(std::vector<Share>& shares, size_t first);

  Samples& samples_;
  uint64_t threads_ = 0;  // A bit for each that may have a sample.
  Interval ends_;         // Of the first sample and the last.
  Nanos grain_ = 0;       // Of a stretch's samples on a CPU, one in so long counts.
  std::vector<Seen> seen_;
  uint32_t path_ = 0;              // Counts those with samples.
  std::array<Lull, 128> lulls_{};  // The last one found, by thread.
};

}  // namespace stitch::slice
