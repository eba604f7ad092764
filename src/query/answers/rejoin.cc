#include "query/answers/rejoin.h"

#include <ranges>

#include "analysis/graph/doubts.h"
#include "analysis/graph/link_time.h"
#include "analysis/join/graphs.h"
#include "analysis/skeleton/local_linker.h"

namespace stitch {
namespace {

// The lots that are made here need streams of their own. Real ones have random ids.
constexpr StreamId kStoredHops = 1;
constexpr StreamId kFirstOfServers = 2;
// A host window names no more.
constexpr size_t kServersInALot = 64;

uint64_t KeyOf(std::string_view host, const Endpoint& server) {
  return ServerKey(AsKnownTo(host, server));
}

void ForEachLateHop(std::span<const LateWindow> late,
                    const std::function<void(const Hop&)>& visit) {
  Hop hop;
  for (const LateWindow& one : late) {
    HostWindow::Decode(one.records.view()).ForEachHop([&](PackedHop packed, bool) {
      packed.Decode(hop);
      visit(hop);
    });
  }
}

void RunEach(size_t count, const std::function<void(size_t)>& work) {
  for (size_t i = 0; i < count; ++i) work(i);
}

}  // namespace

size_t RejoinedWindow::MemoryBytes() const {
  constexpr size_t kBytesForAnId = 48;
  size_t bytes = sizeof *this + 2 * summary.size() + kBytesForAnId * replaced.size();
  for (const Bytes& some : graphs) bytes += some.size();
  return bytes;
}

Rejoin::Rejoin(WindowRange wanted, std::vector<LateWindow> late, bool others_absent)
    : wanted_(wanted), late_(std::move(late)), others_absent_(others_absent) {
  ForEachLateHop(late_, [&](const Hop& hop) {
    late_connections_.insert(hop.link.connection);
    for (const Call& call : hop.calls) late_connections_.insert(call.link.connection);
    NoteCalls(hop);
  });
  for (const LateWindow& one : late_) {
    for (WireReader in(HostWindow::Decode(one.records.view()).open_calls); !in.done();)
      late_connections_.insert(CallRange::Decode(in).link.connection);
  }
  late_connections_.erase(0);
  // A late host may be the only one that calls an absent one.
  if (others_absent_)
    perhaps_absent_.insert(std::views::keys(called_).begin(), std::views::keys(called_).end());
}

void Rejoin::NoteCalls(const Hop& hop) {
  for (const Call& call : hop.calls)
    called_.try_emplace(KeyOf(hop.host, call.server), hop.host, call.server);
}

bool Rejoin::MeetsLateHops(const Request& request) const {
  const auto is_late = [&](const Call& call) {
    return late_connections_.contains(call.link.connection);
  };
  return late_connections_.contains(request.nodes[0].hop.link.connection) ||
         std::ranges::any_of(request.nodes, [&](const Node& node) {
           return std::ranges::any_of(node.hop.calls, is_late);
         });
}

void Rejoin::NoteCallers(const Request& request) {
  const auto note = [&](const Hop& caller, uint32_t call) {
    traced_servers_.insert(KeyOf(caller.host, caller.calls[call].server));
  };
  const std::string_view entry = request.nodes[0].hop.tier;
  if (request.origin == Origin::kOutside && !entries_.contains(entry)) entries_.emplace(entry);
  for (const Node& node : OwnNodes(request)) {
    traced_addresses_.insert(ServerKey({node.hop.server.address}));
    if (node.parent != kNone) note(request.nodes[node.parent].hop, node.call);
  }
  const bool lacks_callee = request.doubts.Has(Doubt::kMissingCallee);
  for (const Step& step : request.path) {
    const Hop& hop = request.nodes[step.node].hop;
    const uint32_t call = hop.segments[step.segment].call;
    if (call == kNone) continue;
    if (step.kind == Kind::kExternal) {
      perhaps_absent_.erase(KeyOf(hop.host, hop.calls[call].server));
    } else if (lacks_callee) {
      note(hop, call);
    }
  }
}

void Rejoin::TakeApart(const Request& request) {
  const Window filed = request.id.window;
  for (const Node& node : request.nodes) {
    const Hop& hop = node.hop;
    const auto window_of = [&](Nanos time) {
      return std::clamp(WindowOf(WrappingSum(time, hop.clock_offset)), filed - kHorizonWindows,
                        filed + kSkewWindows);
    };
    const Window window = node.parent == kNone ? filed : window_of(hop.end);
    if (node.followed) {
      parts_[window].AddTrail(hop);
      continue;
    }
    node.open ? parts_[filed + kSkewWindows].AddOpenHop(hop) : parts_[window].AddHop(hop);
    NoteCalls(hop);
    for (const Call& call : hop.calls) {
      for (Window open = window_of(call.start); open < window && call.size > 0; ++open)
        parts_[open].AddOpenCall(link_time::StampedOpen(call, hop.clock_offset), call.size);
    }
  }
  const Hop& root = request.nodes[0].hop;
  if (request.origin == Origin::kInternal) parts_[filed].AddUse({root.link.connection});
  if (request.origin == Origin::kUnknown)
    doubtful_callers_.insert(GuiseOf(root.host, root.client, root.server));
}

void Rejoin::AddStored(Window window, std::string_view graphs) {
  ForEachRequest(graphs, [&](const Request& request) {
    NoteCallers(request);
    const bool meets = MeetsLateHops(request);
    if (meets) TakeApart(request);
    if (!IsWanted(window)) return;
    if (meets) return void(windows_[window].replaced.insert(request.id.hash));
    kept_.try_emplace(window, window).first->second.Add(request, 0);
  });
}

// The join would ask every host whether it made the call. Here only stored requests can tell.
void Rejoin::DoubtLateRoots() {
  ForEachLateHop(late_, [&](const Hop& hop) {
    const bool from_a_server = !IsNextDoor(hop.client, hop.server) &&
                               traced_addresses_.contains(ServerKey({hop.client.address}));
    if ((from_a_server || others_absent_) && !entries_.contains(hop.tier))
      doubtful_callers_.insert(GuiseOf(hop.host, hop.client, hop.server));
  });
}

std::vector<LateWindow> Rejoin::MakeLots() {
  std::vector<LateWindow> lots = late_;
  Window first = parts_.empty() ? wanted_.begin : std::min(wanted_.begin, parts_.begin()->first);
  for (const LateWindow& one : late_) first = std::min(first, one.window);
  // A root is of unknown origin if its caller looks like a stream that was not watching.
  parts_[first].SetAttendance(
      {.stream = kStoredHops,
       .portrait = Portrait{.guises = {doubtful_callers_.begin(), doubtful_callers_.end()}}});
  for (auto& [window, writer] : parts_)
    lots.push_back({window, kStoredHops, Bytes(writer.Finish())});

  // A call is `external` unless its server has been seen lately, for which a set-up hop will do.
  traced_servers_.merge(perhaps_absent_);
  std::erase_if(called_, [&](const auto& one) { return !traced_servers_.contains(one.first); });
  HostWindowWriter writer;
  StreamId stream = kFirstOfServers;
  for (size_t count = 0; const auto& [host, server] : std::views::values(called_)) {
    writer.AddOpenHop({.flags = kHopSetUp, .host = host, .server = server});
    ++count;
    if (count % kServersInALot != 0 && count < called_.size()) continue;
    const Bytes records(writer.Finish());
    for (Window window = first; window < wanted_.end; window += kHorizonWindows / 2)
      lots.push_back({window, stream, records});
    ++stream;
  }
  return lots;
}

std::map<Window, RejoinedWindow> Rejoin::Finish() {
  DoubtLateRoots();
  linking::LocalLinker linker(RunEach);
  // What still waits at the end is flushed into the last window, which must not be a wanted one.
  WindowRange all{wanted_.begin, wanted_.end + 1};
  std::map<std::pair<Window, StreamId>, int> seen;
  for (const LateWindow& lot : MakeLots()) {
    all = {std::min(all.begin, lot.window), std::max(all.end, lot.window + 1)};
    // Two tenures of a stream may share a window.
    const StreamId stream = lot.stream + seen[{lot.window, lot.stream}]++;
    linker.Add({{lot.window, stream}, lot.records});
  }
  std::map<Window, Summary> summaries;
  const auto add = [&](const Piece& piece) {
    if (!IsWanted(piece.window)) return;
    RejoinedWindow& window = windows_[piece.window];
    window.head += piece.head;
    if (!piece.summary.empty()) summaries[piece.window].Merge(piece.summary.view());
    for (const Bytes& graphs : {piece.slow_graphs, piece.other_graphs}) {
      if (!graphs.empty()) window.graphs.push_back(graphs);
    }
  };
  std::ranges::for_each(linker.Settle(all, true), add);
  for (auto& [window, builder] : kept_) add(builder.Finish());
  for (auto& [window, summary] : summaries) windows_[window].summary = summary.Encode();
  return std::move(windows_);
}

}  // namespace stitch
