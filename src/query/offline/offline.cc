#include "query/offline/offline.h"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <map>

#include "analysis/skeleton/local_linker.h"
#include "analysis/slice/slicer.h"
#include "base/core/error.h"
#include "query/answers/unwatched.h"
#include "query/offline/inputs.h"
#include "query/offline/spilled_results.h"
#include "query/offline/workers.h"
#include "trace/event/recording.h"

namespace stitch {
namespace offline {
namespace {

using Lot = linking::LocalLinker::Lot;

constexpr Window kWindowsPerStep = 2;

// One recording on its way through a slicer.
class Stream {
 public:
  Stream(const std::filesystem::path& path, Nanos move)
      : reader_(path),
        move_(move),
        next_(NextBatch(reader_, move_)),
        first_(WindowAt(header().begin)),
        slicer_(first_) {}

  // Slices until every window before `end` is complete.
  std::vector<Lot> SliceUntil(Window end, bool preview) {
    std::vector<SlicedWindow> windows;
    while (next_ && slicer_.next_window() < end) {
      slicer_.Push(next_->view(), windows);
      bytes_ += next_->size();
      next_ = NextBatch(reader_, move_);
    }
    std::vector<Lot> lots;
    lots.reserve(windows.size());
    for (const SlicedWindow& one : windows)
      lots.emplace_back(linking::LotId{one.window, header().stream}, one.records, preview);
    return lots;
  }

  bool ended() const { return !next_; }
  Window next_window() const { return slicer_.next_window(); }
  // Once it has ended.
  Watched watched() const { return {first_, WindowAt(header().progress)}; }
  uint64_t bytes() const { return bytes_; }
  const BatchHeader& header() const { return reader_.header(); }

 private:
  Window WindowAt(Nanos time) const { return WindowOf(time + header().clock_offset + move_); }

  RecordingReader reader_;
  Nanos move_;
  std::optional<Bytes> next_;
  Window first_;
  Slicer slicer_;
  uint64_t bytes_ = 0;
};

// A line on the terminal that appears only if the work takes a while, and is erased after it.
class Progress {
 public:
  explicit Progress(const std::vector<std::filesystem::path>& files) : files_(files.size()) {
    for (const std::filesystem::path& file : files) total_ += file_size(file);
  }
  ~Progress() {
    if (shown_) std::fputs("\r\033[K", stderr);
  }

  void Show(uint64_t done) {
    if (SteadyClock() < next_ || !isatty(STDERR_FILENO)) return;
    next_ = SteadyClock() + 100 * kMillisecond;
    shown_ = true;
    fmt::print(stderr, "\rStitching {} recordings, {} MB: {}%", files_, total_ / 1'000'000,
               100 * done / total_);
  }

 private:
  size_t files_;
  uint64_t total_ = 0;
  Nanos next_ = SteadyClock() + kSecond / 2;
  bool shown_ = false;
};

// The first window that an unfinished stream has not completed.
std::optional<Window> FirstIncomplete(const std::deque<Stream>& streams) {
  std::optional<Window> first;
  for (const Stream& stream : streams) {
    if (!stream.ended()) first = std::min(first.value_or(INT64_MAX), stream.next_window());
  }
  return first;
}

void NoteUnwatched(const std::deque<Stream>& streams, SpilledResults& results) {
  std::map<std::string, std::vector<Watched>> by_host;
  for (const Stream& stream : streams) by_host[stream.header().host].push_back(stream.watched());
  for (const auto& [host, all] : by_host) {
    for (const Watched& one : all) {
      const std::optional<WindowRange> windows = UnwatchedAfter(*one.last, all);
      if (!windows) results.AddStopped({host, *one.last});
      if (windows && windows->begin < windows->end) results.AddUnwatched(host, *windows);
    }
  }
}

void Stitch(std::deque<Stream>& streams, Progress& progress,
            std::optional<linking::Sampling> preview, SpilledResults& results) {
  linking::LocalLinker linker(InParallel, {.preview = preview});
  std::optional<Window> incomplete = FirstIncomplete(streams);
  const Window first = *incomplete;
  Window frontier = first;
  const auto settle = [&](Window end, bool everything) {
    for (const Piece& piece : linker.Settle({frontier, end}, everything)) results.Add(piece);
    frontier = end;
  };
  while (incomplete) {
    // Linking takes one thread, so the next windows are sliced meanwhile.
    std::vector<std::vector<Lot>> sliced(1 + streams.size());
    InParallel(sliced.size(), [&](size_t job) {
      if (job > 0) {
        sliced[job] =
            streams[job - 1].SliceUntil(*incomplete + kWindowsPerStep, preview.has_value());
      } else if (const Window end = linker.steps().EndBefore(*incomplete - kSkewWindows);
                 end > frontier) {
        settle(end, false);
      }
    });
    for (std::vector<Lot>& lots : sliced) {
      for (Lot& lot : lots) linker.Add(std::move(lot));
    }
    incomplete = FirstIncomplete(streams);
    uint64_t done = 0;
    for (const Stream& stream : streams) done += stream.bytes();
    progress.Show(done);
  }

  Window end = frontier + 1;
  uint64_t events = 0;
  LossCounts lost{};
  for (const Stream& stream : streams) {
    end = std::max(end, stream.next_window());
    events += stream.header().first_event + stream.header().events;
    for (size_t i = 0; i < lost.size(); ++i) lost[i] += stream.header().lost[i];
  }
  settle(end, true);
  results.Complete({first, end}, events, lost);
  NoteUnwatched(streams, results);
}

}  // namespace
}  // namespace offline

std::unique_ptr<Results> StitchRecordings(const std::vector<std::string>& paths,
                                          std::optional<linking::Sampling> preview) {
  const std::vector<std::filesystem::path> files = DistinctRecordings(paths);
  const std::vector<Nanos> moves = AlignRecordings(files);
  std::deque<offline::Stream> streams;
  for (size_t i = 0; i < files.size(); ++i) streams.emplace_back(files[i], moves[i]);
  offline::Progress progress(files);
  auto results = std::make_unique<offline::SpilledResults>();
  offline::Stitch(streams, progress, preview, *results);
  return results;
}

}  // namespace stitch
