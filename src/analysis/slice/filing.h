// Files hops, notices and the ledger in windows of cluster time.
#pragma once

#include <deque>
#include <string>
#include <tuple>
#include <vector>

#include "analysis/graph/host_window.h"
#include "analysis/slice/path/hop_builder.h"
#include "analysis/slice/slicer.h"
#include "analysis/slice/vigil.h"

namespace stitch::slice {

class Filing {
 public:
  explicit Filing(Host& host) : host_(host), builder_(host) {}

  void Begin(Window first) { next_ = first; }
  // What another release takes over, and what follows once this one has.
  static auto Carried(auto& self) {
    return std::tie(self.host_name_, self.clock_offset_, self.next_, self.writers_);
  }
  void TakeOver();
  void Follow(const BatchHeader& header);
  void set_shift(Nanos shift) { shift_ = shift; }

  // Files the hops that were closed a moment ago, while their work is still in the cache.
  void FileSettledHops();
  // Files the hops that are closed, or that have been quiet for long enough.
  void FileClosedHops();
  // Makes room for more work, giving up what matters least: first the wait for more of replies,
  // then
  // work for no known request, then the largest requests and the newest. The oldest stay.
  void Shed();
  // Closes and files every hop, and leaves no work behind.
  void FileEverything(Unmatched reason);

  // Appends the windows that the host's time has left far enough behind, or all of them.
  void EmitDue(std::vector<SlicedWindow>& out);
  void EmitAll(std::vector<SlicedWindow>& out);

  // The host's events are missing for this time, which begins no earlier than `host.now`.
  void NoteAbsence(Interval gap);
  void BookLoss(Nanos time, const LossCounts& lost);

  // Before EmitAll, at the stream's end. `runs_on` tells whether anything that it traced does.
  void NoteEnd(bool closed, bool runs_on);

  // The end of the window that what happens at `time` is filed in, on the host's clock.
  Nanos WindowEnd(Nanos time) const { return StartOf(WindowAt(time) + 1) - clock_offset_; }
  Nanos clock_offset() const { return clock_offset_; }
  Window next_window() const { return next_; }
  size_t MemoryBytes() const;

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(next_, writers_, host_name_, clock_offset_, parts_, last_parts_);
    archive(stream_, epoch_, vigil_, taken_over_);
  }

 private:
  Window WindowAt(Nanos time) const { return std::max(next_, WindowOf(time + clock_offset_)); }
  void FileFirstClosed(size_t count);
  void File(OpenHop& open);
  void FileTrail(Hop& trail);
  void Stamp(Hop& hop) const;
  void AddNotices(HostWindowWriter& writer, Nanos until);
  void Attend(HostWindowWriter& writer);
  void Emit(std::vector<SlicedWindow>& out);
  HostWindowWriter& WriterOf(Window window);

  Host& host_;
  HopBuilder builder_;
  Window next_ = 0;
  std::deque<HostWindowWriter> writers_;  // From `next_` on.
  std::string host_name_;
  Nanos clock_offset_ = 0;
  Nanos shift_ = 0;
  // Hops, calls and segments filed since the last window was emitted, and in the stretch before.
  size_t parts_ = 0;
  size_t last_parts_ = 0;
  StreamId stream_ = 0;
  uint32_t epoch_ = 0;
  Vigil vigil_;
  bool ending_ = false;
  bool closed_ = false;
  Nanos taken_over_ = -1;  // From another release.
};

}  // namespace stitch::slice
