#include "tools/replay/replay.h"

#include <cmath>
#include <deque>
#include <map>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/program/process.h"
#include "query/offline/inputs.h"
#include "tools/replay/generation.h"
#include "trace/event/recording.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kPatience = 900 * kSecond;
// What is queued comes before a stream's end, so nothing is queued that the cluster would put off.
constexpr Nanos kMostLead = kMaxClockLead - 2 * kSecond;

// The last definition of each id.
template <typename Info>
std::vector<Info> Latest(const std::deque<Batch>& batches, std::vector<Info> Batch::* list) {
  std::map<Id, Info> by_id;
  for (const Batch& batch : batches) {
    for (const Info& info : batch.*list) by_id[info.id] = info;
  }
  std::vector<Info> all;
  all.reserve(by_id.size());
  for (auto& [id, info] : by_id) all.push_back(std::move(info));
  return all;
}

// One recording, with its next batch as it will be sent.
class Track {
 public:
  Track(const fs::path& path, Nanos alignment) : reader_(path), moved_(alignment) { Advance(); }

  void Shift(Nanos shift) { moved_ += shift; }
  // The new stream is ended by a batch of its own, with no events.
  void Rename(StreamId stream) { stream_ = stream; }

  bool Advance() {
    bytes_ = reader_.Next();
    if (!bytes_ && stream_ && !std::exchange(ending_, true))
      bytes_ = Bytes(EncodeBatch({header()}));
    return !done();
  }
  // Passes over the batches before `sequence`. The cluster slices the rest with a new slicer, so
  // the next batch then brings what they had defined and may still be in use.
  void SkipTo(uint64_t sequence) {
    std::deque<Batch> recent;
    for (Batch batch; !done() && header().sequence < sequence; Advance()) {
      DecodeBatch(bytes_->view(), batch);
      recent.push_back({batch.header, batch.threads, batch.objects});
      while (recent.front().header.progress < batch.header.begin - 2 * kDefinitionPeriod) {
        recent.pop_front();
      }
    }
    if (done() || ending_ || recent.empty()) return;
    Batch next;
    DecodeBatch(bytes_->view(), next);
    recent.push_back({next.header, next.threads, next.objects});
    next.threads = Latest(recent, &Batch::threads);
    next.objects = Latest(recent, &Batch::objects);
    try {
      bytes_ = Bytes(EncodeBatch(next));
    } catch (const Error& error) {
      Log("host {:?} goes on without its earlier names: {}", next.header.host, error.what());
    }
  }
  bool done() const { return !bytes_; }

  BatchHeader header() const {
    BatchHeader header = reader_.header();
    header.stream = stream_.value_or(header.stream);
    header.clock_offset += moved_;
    if (stream_) header.last = ending_;
    if (ending_) {
      ++header.sequence;
      header.first_event += std::exchange(header.events, 0);
      header.begin = header.progress;
    }
    return header;
  }
  bool ending() const { return ending_; }
  Nanos begin() const {
    return end() - (ending_ ? 0 : reader_.header().progress - reader_.header().begin);
  }
  Nanos end() const { return reader_.header().progress + reader_.header().clock_offset + moved_; }

  std::string Encode() const { return ReplaceBatchHeader(bytes_->view(), header()); }

 private:
  RecordingReader reader_;
  std::optional<Bytes> bytes_;
  Nanos moved_;
  std::optional<StreamId> stream_;
  bool ending_ = false;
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

std::vector<Track> OpenTracks(const std::vector<fs::path>& paths) {
  std::vector<Track> tracks;
  tracks.reserve(paths.size());
  const std::vector<Nanos> alignments = AlignRecordings(paths);
  for (size_t i = 0; i < paths.size(); ++i) tracks.emplace_back(paths[i], alignments[i]);
  return tracks;
}

Nanos FirstBegin(const std::vector<Track>& tracks) {
  Nanos start = INT64_MAX;
  for (const Track& track : tracks) {
    if (!track.done()) start = std::min(start, track.begin());
  }
  return start;
}

using Stream = pb::LookReply::Stream;

std::vector<StreamId> StreamsOf(const std::vector<Track>& tracks) {
  std::vector<StreamId> streams(tracks.size());
  std::ranges::transform(tracks, streams.begin(), [](const auto& t) { return t.header().stream; });
  return streams;
}

// Passes over what an earlier run has sent of the streams that it did not end.
void ResumeTracks(const ClusterAccess& cluster, std::vector<Track>& tracks) {
  ClusterClient client(cluster);
  const pb::LookReply found = Look(client, StreamsOf(tracks));
  for (int i = 0; i < std::ssize(tracks); ++i) {
    if (found.streams(i).state() != Stream::ENDED)
      tracks[i].SkipTo(found.streams(i).next_sequence());
  }
  if (std::ranges::count(found.streams(), Stream::GIVEN_UP, &Stream::state) > 0) {
    Log("the cluster had stopped waiting for this replay. Its events for times that are final by "
        "now will be `late`, and `stitch audit` counts them");
  }
}

// Passes over what an earlier run has sent. The rest keeps that run's times if the cluster still
// has its slicers, and otherwise starts now. Returns the shift, and whether others have gone on.
std::pair<Nanos, bool> ShiftTracks(const ClusterAccess& cluster, std::vector<Track>& tracks) {
  ClusterClient client(cluster);
  const Generation generation = FindGeneration(client, StreamsOf(tracks));
  std::optional<Nanos> shift;
  for (int i = 0; i < std::ssize(tracks); ++i) {
    const Stream& found = generation.found.streams(i);
    tracks[i].Rename(generation.streams[i]);
    tracks[i].SkipTo(found.state() == Stream::ENDED ? kMaxSequence : found.next_sequence());
    if (found.state() == Stream::OPEN) shift = found.shift();
  }
  // By whole seconds, so that the same requests share a window.
  if (!shift) shift = (WallClock() / kSecond + 1 - FirstBegin(tracks) / kSecond) * kSecond;
  for (Track& track : tracks) track.Shift(*shift);
  return {*shift, std::ranges::any_of(generation.found.streams(), &Stream::passed)};
}

void Drain(Sender& sender) {
  if (sender.Drain(kPatience)) return;
  throw Error("the cluster has acknowledged nothing for {} s. Run this again to resume",
              kPatience / kSecond);
}

}  // namespace

ReplayOutcome Replay(const ReplayOptions& options) {
  const std::vector<fs::path> paths = DistinctRecordings(options.paths);
  const uint64_t lost = Verify(paths);
  std::vector<Track> tracks = OpenTracks(paths);
  CatchStopSignals();
  if (!options.shift) ResumeTracks(options.cluster, tracks);
  const auto [shift, passed] =
      options.shift ? ShiftTracks(options.cluster, tracks) : std::pair<Nanos, bool>();
  Sender sender({.cluster = options.cluster,
                 .memory_bytes = uint64_t{128} << 20,
                 .shift = shift,
                 .interrupted = [] { return WaitForStop(0); }});
  Nanos origin = FirstBegin(tracks);

  const Nanos started = SteadyClock();
  const Nanos overdue_before = passed ? WallClock() : 0;
  Nanos paced_from = started;  // When `origin` was due.
  std::vector<BatchHeader> firsts;
  std::multimap<Nanos, Track*> due;  // A collector sends a batch when it ends.
  uint64_t sent_before = 0;          // Of the streams that an earlier run has closed.
  for (Track& track : tracks) {
    if (track.done()) {
      sent_before += track.header().first_event + track.header().events;
      continue;
    }
    firsts.push_back(track.header());
    due.emplace(track.end(), &track);
  }
  sender.Enroll(firsts);
  sender.Arrive();
  while (!due.empty()) {
    const auto [time, track] = *due.begin();
    const double wait = std::min(static_cast<double>(time - origin) / options.speed, 1e18);
    Nanos left = paced_from + std::llround(wait) - SteadyClock();
    // An earlier run has come this far, or would have. Other hosts' results wait for it meanwhile.
    if (left > 0 && (time < overdue_before || sender.Acknowledged(track->header()))) {
      origin = time;
      paced_from = SteadyClock();
      left = 0;
    }
    if (WaitForStop(std::max(left, time - kMostLead - WallClock()))) break;
    // A shifted replay whose streams have all ended is sent anew. So one stays open for as long as
    // this run can fail.
    if (due.size() == 1 && track->ending()) Drain(sender);
    due.erase(due.begin());
    sender.Send(track->Encode());
    if (track->Advance()) due.emplace(track->end(), track);
  }
  if (!due.empty()) sender.Leave();
  try {
    Drain(sender);
  } catch (const Error& error) {
    if (!options.shift || !due.empty()) throw;
    Log("every event has been delivered, but the end of the last stream may not have been: {}",
        error.what());
  }
  ReplayOutcome outcome{sender.counts(), SteadyClock() - started, !due.empty()};
  outcome.counts.sent += sent_before;
  outcome.counts.acknowledged += sent_before;
  outcome.counts.lost += lost;
  return outcome;
}

}  // namespace stitch
