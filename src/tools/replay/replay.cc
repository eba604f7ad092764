#include "tools/replay/replay.h"

#include <cmath>
#include <map>

#include "base/core/error.h"
#include "base/program/process.h"
#include "query/offline/inputs.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPatience = 900 * kSecond;

// One recording, with its next batch as it will be sent.
class Track {
 public:
  Track(const fs::path& path, Nanos alignment) : reader_(path), moved_(alignment) { Advance(); }

  void Shift(Nanos shift, uint64_t salt) {
    moved_ += shift;
    stream_ = Mix(reader_.header().stream, salt);
  }

  bool Advance() { return (bytes_ = reader_.Next()).has_value(); }

  BatchHeader header() const {
    BatchHeader header = reader_.header();
    header.stream = stream_.value_or(header.stream);
    header.clock_offset += moved_;
    return header;
  }
  Nanos begin() const { return reader_.header().begin + reader_.header().clock_offset + moved_; }
  Nanos end() const { return begin() + (reader_.header().progress - reader_.header().begin); }

  std::string Encode() const { return ReplaceBatchHeader(bytes_->view(), header()); }

  // Instead of the next batch.
  std::string EncodeEarlyEnd() const {
    Batch batch{header()};
    batch.header.progress = batch.header.begin;
    batch.header.last = true;
    return EncodeBatch(batch);
  }

 private:
  RecordingReader reader_;
  std::optional<Bytes> bytes_;
  Nanos moved_;
  std::optional<StreamId> stream_;
};

// A stream that broke off halfway would hold up the cluster's windows, so all is read once first.
// Returns the events that the collectors lost.
uint64_t Verify(const std::vector<fs::path>& paths) {
  uint64_t lost = 0;
  for (const fs::path& path : paths) {
    RecordingReader reader(path);
    while (reader.Next()) continue;
    LossCounts counts = reader.header().lost;
    counts[static_cast<size_t>(Loss::kUncleanEnd)] = 0;
    for (const uint64_t count : counts) lost += count;
  }
  return lost;
}

std::vector<Track> OpenTracks(const std::vector<fs::path>& paths, bool shift) {
  std::vector<Track> tracks;
  tracks.reserve(paths.size());
  const std::vector<Nanos> alignments = AlignRecordings(paths);
  for (size_t i = 0; i < paths.size(); ++i) tracks.emplace_back(paths[i], alignments[i]);
  if (!shift) return tracks;
  const Nanos now = WallClock();
  // By whole seconds, so that the same requests share a window.
  const Nanos start = std::ranges::min_element(tracks, {}, &Track::begin)->begin();
  for (Track& track : tracks) track.Shift((now / kSecond + 1 - start / kSecond) * kSecond, now);
  return tracks;
}

}  // namespace

ReplayOutcome Replay(const ReplayOptions& options) {
  Sender sender({.cluster = options.cluster, .memory_bytes = uint64_t{128} << 20});
  const std::vector<fs::path> paths = DistinctRecordings(options.paths);
  const uint64_t lost = Verify(paths);
  std::vector<Track> tracks = OpenTracks(paths, options.shift);
  Nanos origin = std::ranges::min_element(tracks, {}, &Track::begin)->begin();

  const Nanos started = SteadyClock();
  Nanos paced_from = started;  // When `origin` was due.
  std::vector<BatchHeader> firsts;
  std::multimap<Nanos, Track*> due;  // A collector sends a batch when it ends.
  for (Track& track : tracks) {
    firsts.push_back(track.header());
    due.emplace(track.end(), &track);
  }
  sender.Enroll(firsts);
  CatchStopSignals();
  while (!due.empty()) {
    const auto [time, track] = *due.begin();
    const double wait = std::min(static_cast<double>(time - origin) / options.speed, 1e18);
    Nanos left = paced_from + std::llround(wait) - SteadyClock();
    // An earlier run has come this far.
    if (left > 0 && sender.Acknowledged(track->header())) {
      origin = time;
      paced_from = SteadyClock();
      left = 0;
    }
    if (WaitForStop(left)) break;
    due.erase(due.begin());
    sender.Send(track->Encode());
    if (track->Advance()) due.emplace(track->end(), track);
  }
  for (const auto& [time, track] : due) sender.Send(track->EncodeEarlyEnd());
  if (!sender.Drain(kPatience)) {
    throw Error("the cluster has acknowledged nothing for {} s. Run this again to go on",
                kPatience / kSecond);
  }
  ReplayOutcome outcome{sender.counts(), SteadyClock() - started, !due.empty()};
  outcome.counts.lost += lost;
  return outcome;
}

}  // namespace stitch
