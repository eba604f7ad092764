#include "analysis/slice/filing.h"

#include <algorithm>

#include "analysis/graph/doubts.h"
#include "analysis/graph/link_time.h"
#include "analysis/slice/exchange/gaps.h"
#include "analysis/slice/exchange/lifetime.h"
#include "analysis/slice/exchange/tidy.h"
#include "analysis/slice/link/counts.h"
#include "analysis/slice/link/one_way.h"
#include "analysis/slice/link/reassign.h"
#include "analysis/slice/link/resolvers.h"
#include "analysis/slice/link/streaming.h"
#include "analysis/slice/path/called_off.h"
#include "analysis/slice/path/stuck.h"
#include "analysis/slice/path/transfers.h"
#include "analysis/slice/queues/hand_overs.h"
#include "analysis/slice/queues/notices.h"
#include "analysis/slice/upkeep.h"
#include "analysis/slice/work/jobs.h"
#include "trace/event/endpoint.h"

namespace stitch::slice {
namespace {

// The next few replies may still show that some of a closed hop's work was another's.
constexpr Nanos kSettlingTime = 2 * kMillisecond;
// More windows than this are open at once only when the mapping to cluster time jumps.
constexpr Window kMaxOpenWindows = 8;
// A clock that moves by more between two batches was stepped.
constexpr Nanos kLargestSlew = kWindowLength / 2;
constexpr uint32_t kEpochAdrift = UINT32_MAX;  // As ClusterClock::kAdrift.
constexpr size_t kPartsOfALargeHop = 1024;
// A part is about this many bytes of a window. The limit is some 200,000 ordinary hops.
constexpr size_t kBytesPerPart = 10;
constexpr size_t kMaxParts = 1 << 22;

}  // namespace

void Filing::Follow(const BatchHeader& header) {
  const Nanos begin = header.begin + header.clock_offset;
  bool was_adrift = false;
  if (!vigil_.watching()) {
    // A slicer that starts in the middle of a stream lacks the definitions of its sockets.
    const bool blind = host_name_.empty() && header.sequence > 0;
    vigil_.Begin(std::max(begin + (blind ? kDefinitionPeriod : 0), StartOf(next_)));
  } else if (std::abs(header.clock_offset - clock_offset_) > kLargestSlew) {
    vigil_.Pause({header.begin + clock_offset_, begin});
    // A host that was only adrift has stepped alone, and over windows in which others were at work.
    if (header.epoch != epoch_ && epoch_ != kEpochAdrift && WindowOf(begin) > next_)
      WriterOf(next_).SetAttendance({.stream = stream_, .steps_to = WindowOf(begin)});
    was_adrift = epoch_ == kEpochAdrift;
  }
  host_.blind = vigil_.BeginsAfter(WindowOf(begin));
  stream_ = header.stream;
  NoteStream(host_, stream_);
  // This batch ends the windows from before the step.
  epoch_ = was_adrift ? kEpochAdrift : header.epoch;
  host_name_ = header.host;
  clock_offset_ = header.clock_offset;
}

void Filing::TakeOver() {
  taken_over_ = host_.now;
  // A stream that never sends again must still tell the join whose calls are missing. So its
  // watch is not empty.
  stream_ = HashBytes(host_name_);
  if (!host_name_.empty()) vigil_.Begin(std::max(host_.now + clock_offset_ - 1, StartOf(next_)));
}

HostWindowWriter& Filing::WriterOf(Window window) {
  const size_t index = std::clamp<Window>(window - next_, 0, kMaxOpenWindows - 1);
  if (index >= writers_.size()) writers_.resize(index + 1);
  return writers_[index];
}

size_t Filing::MemoryBytes() const {
  return writers_.size() * std::max(parts_, last_parts_) * kBytesPerPart +
         host_.contacts.MemoryBytes();
}

void Filing::Stamp(Hop& hop) const {
  hop.host = host_name_;
  hop.clock_offset = clock_offset_;
  hop.doubts.Remove(Doubt::kCarried);
  if (hop.start < taken_over_) hop.doubts.Add(Doubt::kCarried);
}

void Filing::NoteAbsence(Interval gap) {
  vigil_.Pause({gap.begin + clock_offset_, gap.end + clock_offset_});
}

void Filing::NoteEnd(bool closed, bool runs_on) {
  ending_ = true;
  closed_ = closed;
  if (!closed || runs_on) vigil_.End(host_.now + clock_offset_);
}

void Filing::BookLoss(Nanos time, const LossCounts& lost) {
  if (lost != LossCounts{}) WriterOf(WindowAt(time)).ledger() += {.lost = lost};
}

void Filing::File(OpenHop& open) {
  SettleLinks(host_, open);
  SettleHop(host_, open);
  AdoptLookups(host_, open);
  if (WasCalledOff(open)) LeaveBackgroundJobs(host_, open);
  const std::optional<Writing> reply = TakeReply(host_, open);
  std::optional<HopNotes> notes;
  if (host_.queues.find() != nullptr || open.socket == 0) [[unlikely]]
    notes.emplace(host_, open);
  Hop* hop = builder_.Take(open);
  if (hop == nullptr) return;
  hop->queue_notes = {};
  if (notes) notes->AddTo(*hop);
  parts_ += 8 + hop->calls.size() * 4 + builder_.segments().count;
  if (parts_ > kMaxParts) return Unmatch(host_, Unmatched::kOverLimit, hop->events);
  Stamp(*hop);
  const Window window =
      std::min(WindowOf(hop->end + clock_offset_ + shift_), next_ + kMaxOpenWindows - 1);
  WriterOf(window).AddHop(*hop, builder_.segments());
  for (Window earlier = next_; earlier < window; ++earlier) {
    if (WindowOf(hop->start + clock_offset_) <= earlier) {
      WriterOf(earlier).AddUse({hop->link.connection, ConnectionUse::kServing});
    }
    // A caller that gave up on it looks there for its callee.
    if (StartOf(earlier + 1) + kEmitDelay - (hop->start + clock_offset_) >= kStuckAfter) {
      const uint8_t flags = std::exchange(hop->flags, hop->flags | kHopSetUp);
      WriterOf(earlier).AddOpenHop(*hop, builder_.segments());
      hop->flags = flags;
    }
    for (const Call& call : hop->calls) {
      if (call.size > 0 && WindowOf(call.start + clock_offset_) <= earlier) {
        WriterOf(earlier).AddOpenCall(link_time::StampedOpen(call, clock_offset_), call.size);
      }
    }
  }
  if (reply) FileTrail(builder_.AsTrail(*reply));
}

void Filing::FileTrail(Hop& trail) {
  Stamp(trail);
  trail.queue_notes = {};
  WriterOf(WindowOf(trail.end + clock_offset_)).AddTrail(trail, builder_.segments());
}

void Filing::FileSettledHops() {
  const auto recent = std::ranges::find_if(
      host_.closed, [&](const Closed& closed) { return host_.now - closed.time < kSettlingTime; });
  FileFirstClosed(recent - host_.closed.begin());
}

void Filing::FileClosedHops() {
  for (const Writing& message : TakeMessages(host_)) {
    if (Hop* trail = builder_.TrailOf(message)) FileTrail(*trail);
  }
  Reassign(host_, false);
  FindOneWayMessages(host_);
  ClaimForStalls(host_);
  const size_t earlier = host_.closed.size();
  TendJobs(host_);
  host_.hops.ForEach([&](OpenHop& hop) {
    CloseIfLost(host_, hop);
    if (!IsTended(host_, hop) && !hop.closed) CloseIfQuiet(host_, hop);
  });
  // In order of time, the hops' paths read each timeline from front to back.
  const auto quiet = std::span(host_.closed).subspan(earlier);
  for (Closed& closed : quiet) closed.time = host_.hops.Find(closed.hop)->end;
  std::ranges::sort(quiet);
  FileFirstClosed(host_.closed.size());
}

void Filing::FileFirstClosed(size_t count) {
  std::vector<Closed>& closed = host_.closed;
  const auto hop_at = [&](size_t index) -> const OpenHop& {
    return *host_.hops.Find(closed[std::min(index, closed.size() - 1)].hop);
  };
  const auto job_of = [&](size_t index) -> const Job& {
    return *host_.jobs.Find(hop_at(index).job);
  };
  for (size_t i = 0; i < count; ++i) {
    // Each level of a hop's work is fetched one hop sooner than the next.
    Prefetch(hop_at(i + 4));
    Prefetch(job_of(i + 3));
    for (const Ref<Job> child : job_of(i + 2).children) Prefetch(*host_.jobs.Find(child));
    for (const Ref<Job> child : job_of(i + 1).children) {
      for (const Ref<OpenCall> call : host_.jobs.Find(child)->calls)
        Prefetch(*host_.calls.Find(call));
    }
    OpenHop& hop = *host_.hops.Find(closed[i].hop);
    hop.plan.held = hop.plan.pending;
    if (hop.plan.held) continue;
    File(hop);
  }
  closed.erase(closed.begin(), closed.begin() + count);
}

void Filing::Shed() {
  constexpr size_t kEighthsKept = 7;
  Reassign(host_, true);
  host_.hops.ForEach([&](OpenHop& hop) {
    const bool quiet = !hop.streaming && host_.now - std::max(hop.end, hop.hung_up) > kSettlingTime;
    if (quiet && (!hop.serving || hop.hung_up != 0)) CloseHop(host_, hop);
  });
  FileFirstClosed(host_.closed.size());
  if (!Overflowing(host_, kEighthsKept)) return;
  std::vector<Job*> tree;
  // The lightest and oldest trees come first, and those of requests before the others.
  std::vector<std::tuple<bool, size_t, Nanos, Ref<Job>>> roots;
  host_.jobs.ForEach([&](Job& root) {
    if (root.parent) return;
    CollectTree(host_, root, tree);
    size_t parts = 0;
    for (const Job* job : tree) parts += 1 + job->calls.size() + job->slices.size();
    roots.emplace_back(!root.hop, parts / kPartsOfALargeHop, root.start, root.self);
  });
  std::ranges::sort(roots);
  for (; !roots.empty() && Overflowing(host_, kEighthsKept); roots.pop_back()) {
    Job& root = *host_.jobs.Find(std::get<Ref<Job>>(roots.back()));
    OpenHop* hop = host_.hops.Find(root.hop);
    if (hop != nullptr) {
      hop->doubts.Add(Doubt::kEndUnseen);
      const bool shows_nothing = hop->serving && root.children.empty();
      CloseHop(host_, *hop);
      host_.closed.clear();
      if (!shows_nothing) {
        File(*hop);
        continue;
      }
      host_.hops.Remove(*hop);
    }
    Tally events = RemoveJob(host_, root);
    Unmatch(host_, Unmatched::kOverLimit, events);
  }
}

void Filing::FileEverything(Unmatched reason) {
  TellAllStarts(host_);
  Reassign(host_, true);
  host_.hops.ForEach([&](OpenHop& hop) {
    if ((hop.serving || (hop.streaming && !hop.closed)) && hop.hung_up == 0)
      hop.doubts.Add(Doubt::kEndUnseen);
    CloseHop(host_, hop);
    File(hop);
  });
  host_.closed.clear();
  host_.jobs.ForEach([&](Job& job) {
    Tally events = RemoveJob(host_, job);
    Unmatch(host_, reason, events);
  });
}

void Filing::AddNotices(HostWindowWriter& writer, Nanos until) {
  host_.calls.ForEach([&](const OpenCall& open) {
    Call call = open.call;
    call.link.position += open.drift;
    if (!OnlySetsUp(open) && call.start < until)
      writer.AddOpenCall(link_time::StampedOpen(call, clock_offset_), call.size);
  });
  const auto add = [&](Hop& hop, const OpenHop* open = nullptr) {
    Stamp(hop);
    const std::string note = open != nullptr ? NoteOfJob(host_, *open) : "";
    hop.queue_notes = note;
    writer.AddOpenHop(hop, builder_.segments());
  };
  for (const Stuck& stuck : FindStuckHops(host_)) add(builder_.Peek(stuck), stuck.hop);
  size_t streams_left = 16;  // Answers name only the oldest of an endpoint.
  // The join forgets an answered call after one window, unless it is told that the callee is open.
  host_.hops.ForEach([&](OpenHop& hop) {
    if (hop.start < until) writer.AddUse({hop.link.connection, ConnectionUse::kServing});
    if (IsLate(host_, hop)) add(builder_.PeekLate(hop), &hop);
    if (streams_left == 0 || !HangsOrIdles(host_, hop)) return;
    Hop& stream = builder_.Peek(Stuck{&hop});
    stream.doubts.Add(Doubt::kSubscription);
    add(stream);
    --streams_left;
  });
  for (const Unread& request : FindUnreadRequests(host_)) add(builder_.Peek(request));
}

void Filing::Attend(HostWindowWriter& writer) {
  Contacts& contacts = host_.contacts;
  contacts.Tell(next_, vigil_.BeginsAfter(next_), writer);
  const bool gone = ending_ && vigil_.watching();
  const bool jumps = WindowAt(host_.now) > next_ + kMaxOpenWindows;
  const bool missed = (contacts.calls_out() && !jumps) || vigil_.has_news();
  std::vector<TimeSpan> watches = vigil_.Take(next_, gone || !contacts.calls_out());
  if (writer.empty() && (watches.empty() || !missed)) return;
  writer.SetAttendance({stream_, epoch_, gone, closed_ && !gone, std::move(watches),
                        contacts.TakePortrait(next_, ending_)});
}

void Filing::Emit(std::vector<SlicedWindow>& out) {
  HostWindowWriter& writer = WriterOf(next_);
  writer.ledger() += std::exchange(host_.ledger, {});
  for (uint32_t number = 0; const auto& [tier, notes] : TakeNotices(host_)) {
    Hop notice{.link = {0, number++},
               .flags = kHopSetUp,
               .tier = tier,
               .start = host_.now,
               .end = host_.now};
    notice.queue_notes = notes;
    Stamp(notice);
    writer.AddOpenHop(notice);
  }
  Attend(writer);
  if (!writer.empty()) out.push_back({next_, Bytes(writer.Finish())});
  // The buffers go to the back, to be used again.
  writers_.push_back(std::move(writer));
  writers_.pop_front();
  ++next_;
  last_parts_ = std::exchange(parts_, 0);
}

void Filing::EmitDue(std::vector<SlicedWindow>& out) {
  const Window due = WindowOf(host_.now + clock_offset_ - kEmitDelay);
  const Window stop = std::min(due, next_ + kMaxOpenWindows);
  while (next_ < stop) {
    AddNotices(WriterOf(next_), StartOf(next_ + 1) - clock_offset_);
    Emit(out);
  }
  next_ = std::max(next_, due);
}

void Filing::EmitAll(std::vector<SlicedWindow>& out) {
  const auto pending = [&] {
    return host_.ledger != Ledger() || !std::ranges::all_of(writers_, &HostWindowWriter::empty);
  };
  // So far the join hears how the stream's watch ended, even if nothing else is left to say.
  const Window last = std::min(WindowAt(host_.now), next_ + kMaxOpenWindows);
  const bool followed = !host_name_.empty();
  while (pending() || (followed && next_ <= last)) Emit(out);
  next_ = std::max(next_, WindowOf(host_.now + clock_offset_) + 1);
}

}  // namespace stitch::slice
