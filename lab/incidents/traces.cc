#include "lab/incidents/traces.h"

#include "analysis/slice/connections.h"
#include "lab/incidents/story.h"

namespace stitch::stories {
namespace {

constexpr Window kProvisional = 4;

void InTurn(size_t count, const std::function<void(size_t)>& work) {
  for (size_t index = 0; index < count; ++index) work(index);
}

Hop AsOf(Nanos now, Hop hop) {
  while (hop.end - hop.segments.back().duration >= now) {
    hop.end -= hop.segments.back().duration;
    hop.segments.pop_back();
  }
  hop.segments.back().duration -= hop.end - now;
  hop.end = now;
  hop.status = Status::kUnknown;
  hop.outcome = Outcome::kUnknown;
  hop.code = hop.flags = 0;
  std::erase_if(hop.calls, [&](const Call& call) { return call.start >= now; });
  for (Call& call : hop.calls) {
    if (call.end <= now) continue;
    call.end = now;
    call.answered = false;
    call.outcome = Outcome::kUnknown;
    call.status = Status::kUnknown;
    call.code = 0;
  }
  return hop;
}

}  // namespace

Traces::Traces(Nanos length, std::optional<linking::Sampling> preview)
    : settled_(WindowOf(kEpoch)),
      end_(WindowOf(kEpoch + length) + kSkewWindows),
      preview_(preview),
      linker_(InTurn, {.preview = preview}) {}

void Traces::File(const Hop& hop) {
  const StreamId stream = HashBytes(hop.host, 0);
  const auto window_of = [](Nanos time) { return WindowOf(kEpoch + time); };
  const Window last = window_of(hop.end);
  if (last < end_) writers_[{last, stream}].AddHop(hop);
  for (const Call& call : hop.calls) {
    if (call.size == 0 || window_of(call.start) >= end_) continue;
    writers_[{window_of(call.start), stream}].AddUse(
        {call.link.connection, ConnectionUse::kCalledByServer});
  }
  for (Window window = window_of(hop.start); window < std::min(last, end_); ++window) {
    HostWindowWriter& writer = writers_[{window, stream}];
    const Nanos until = StartOf(window + 1) - kEpoch;
    writer.AddUse({hop.link.connection, ConnectionUse::kServing});
    for (const Call& call : hop.calls) {
      if (call.size != 0 && call.start < until) writer.AddOpenCall(call.link, call.size);
    }
    const Nanos now = until + kEmitDelay;
    if (now - hop.start < slice::kStuckAfter) continue;
    Hop open = now < hop.end ? AsOf(now, hop) : hop;
    if (now >= hop.end) open.flags |= kHopSetUp;
    writer.AddOpenHop(open);
  }
}

void Traces::AdvanceTo(Nanos time) {
  for (const Window end = WindowOf(kEpoch + time); settled_ < end; ++settled_) {
    while (!writers_.empty() && writers_.begin()->first.window <= settled_ + kSkewWindows) {
      auto lot = writers_.extract(writers_.begin());
      linker_.Add({lot.key(), Bytes(lot.mapped().Finish()), preview_});
    }
    for (const Piece& piece : linker_.Settle({settled_, settled_ + 1}, false)) Add(piece);
  }
}

Extent Traces::GetExtent() {
  return {.windows = {WindowOf(kEpoch), settled_},
          .final_before = settled_ - (live_ ? kProvisional : 0),
          .graphs_from = WindowOf(kEpoch),
          .live = live_};
}

}  // namespace stitch::stories
