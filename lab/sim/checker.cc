#include "lab/sim/checker.h"

#include <fmt/ranges.h>

#include <numeric>
#include <set>

#include "analysis/graph/host_window.h"
#include "base/core/error.h"

namespace stitch::trials {
namespace {

constexpr Nanos kLookPeriod = 700 * kMillisecond;

// Returns the window's events in graphs.
Tally CheckGraphs(Results& results, const WindowInfo& info) {
  std::set<RequestId> ids;
  Tally events;
  for (const Bytes& graphs : results.Graphs(info.window, false)) {
    ForEachRequest(graphs.view(), [&](const Request& request) {
      Require(ids.insert(request.id).second, "window {} has a request twice", info.window);
      events += request.events;
      Nanos blame = 0;
      for (const Step& step : request.path) blame += step.duration;
      Require(blame == request.latency, "blame is {} ns of a latency of {}", blame,
              request.latency);
    });
  }
  Require(ids.size() == info.head.requests && events == info.head.ledger.in_graphs,
          "window {} has {} graphs, and its head says {}", info.window, ids.size(),
          info.head.requests);
  Require(ids.empty() || results.Graph(*ids.rbegin()), "a request cannot be found by its id");
  return events;
}

uint64_t RequestsAtGateways(Results& results, Window window) {
  uint64_t requests = 0;
  for (const Bytes& graphs : results.Graphs(window, false)) {
    ForEachRequest(graphs.view(), [&](const Request& one) {
      requests += one.origin == Origin::kOutside && one.nodes[0].hop.host.starts_with("gateway");
    });
  }
  return requests;
}

size_t Offered(const Rig::Host& host) { return host.offered; }

size_t Acknowledged(const Rig::Host& host) {
  const auto next = std::ranges::lower_bound(host.batches, host.shipper().counts().acknowledged, {},
                                             [](auto& batch) { return batch.header.first_event; });
  return std::min<size_t>(next - host.batches.begin(), host.offered);
}

// A window with no request and no event has the digest 0, whether or not it has a head.
uint64_t DigestIn(const std::map<Window, PieceHead>& heads, Window window) {
  return heads.contains(window) ? heads.at(window).digest : 0;
}

}  // namespace

uint64_t RequestsIn(const Summary& summary, const Traffic& traffic) {
  uint64_t requests = 0;
  for (const auto& [index, band] : summary.Read(traffic).bands) requests += band.requests;
  return requests;
}

uint64_t RequestsIn(const std::vector<WindowInfo>& windows) {
  uint64_t requests = 0;
  for (const WindowInfo& info : windows) requests += info.head.latencies.CountOf(Origin::kOutside);
  return requests;
}

void Checker::Watch(Nanos duration) {
  for (const Nanos end = rig_.now() + duration; rig_.now() < end;) {
    rig_.world.RunFor(std::min(rig_.world.Between(0, 2 * kLookPeriod), end - rig_.now()));
    CheckLimits();
    CheckNoStitcherGaveUp();
    if (least_silence > 0) CheckNobodyIsPassedEarly();
    const Rig::Server* home = rig_.AnyReady();
    if (home == nullptr) continue;
    CheckTheSealMoves(home->node().Status());
    try {
      ClusterResults results = rig_.Reader(*home);
      Look(results);
    } catch (const Error&) {
      continue;  // A fault may cost time.
    }
  }
}

void Checker::Look(Results& results) {
  const Extent before = results.GetExtent();
  CheckNothingIsFinalEarly(before.final_before);
  CheckOnlySilentHostsArePassed(before.stored_before());
  const std::vector<WindowInfo> windows = results.Windows(kAllTime);
  const Extent after = retention ? results.GetExtent() : before;
  Require(retention || !after.expired, "results expired");
  // A stitcher that is cut off from the rest may lag, so each answer speaks for itself.
  WindowRange final{after.expired ? after.windows.begin : 0, 0};
  for (const WindowInfo& info : windows) final.end = info.final ? info.window + 1 : final.end;
  CheckNothingIsFinalEarly(final.end);
  WindowRange stored = final;
  for (const WindowInfo& info : windows) stored.end = info.stored() ? info.window + 1 : stored.end;
  CheckFinalWindowsNeverChange(windows, stored, final.end);
  CheckNoRequestIsInvented(results, windows);
  if (windows.empty()) return;
  const WindowInfo& sample = windows[rig_.world.Random() % windows.size()];
  if (sample.window >= before.stored_before() || !sample.stored() || retention) return;
  try {
    CheckGraphs(results, sample);
  } catch (const Violation&) {
    // Its head and its graphs may be from either side of a rejoin.
    if (sample.final || results.KnownExtent()->rejoin_steps == before.rejoin_steps) throw;
  }
}

void Checker::CheckNothingIsFinalEarly(Window final_before) const {
  Require(StartOf(final_before) <= rig_.now() + 10 * kMillisecond, "the future is final");
  for (const Rig::Host& host : rig_.hosts) {
    if (host.offered == host.batches.size()) continue;
    const BatchHeader& unsent = host.batches[host.offered].header;
    if (retirement && (!rig_.chronicle.LatestOf(unsent.stream) ||
                       final_before <= rig_.chronicle.PassedBefore(unsent.stream, true)))
      continue;
    Require(StartOf(final_before) <= unsent.begin + unsent.clock_offset,
            "window {} is final before {} has passed it", final_before - 1, host.name());
  }
}

void Checker::CheckOnlySilentHostsArePassed(Window stored_before) const {
  for (const Rig::Host& host : rig_.hosts) {
    if (host.offered == host.batches.size()) continue;
    const BatchHeader& unsent = host.batches[host.offered].header;
    if (retirement && (!rig_.chronicle.LatestOf(unsent.stream) ||
                       stored_before <= rig_.chronicle.PassedBefore(unsent.stream, false)))
      continue;
    Require(StartOf(stored_before) <= unsent.begin + unsent.clock_offset,
            "window {} is stored before {} has passed it", stored_before - 1, host.name());
  }
}

// One that has a batch to send, and a way to send it, is refused and not silent.
void Checker::CheckNobodyIsPassedEarly() {
  for (const Rig::Host& host : rig_.hosts) {
    Silence& silence = silences_.try_emplace(&host, 0, 0, rig_.now(), rig_.now()).first->second;
    const size_t passed = rig_.chronicle.TimesPassed(host.batches[0].header.stream);
    Require(std::exchange(silence.passed, passed) == passed ||
                rig_.now() - silence.since >= least_silence,
            "{} was passed after {} ms of silence", host.name(),
            (rig_.now() - silence.since) / kMillisecond);
    const bool cut = std::ranges::any_of(
        rig_.world.blocked, [&](const auto& link) { return link.first == host.machine.address(); });
    const bool has_sent = std::exchange(silence.at, Acknowledged(host)) != Acknowledged(host);
    if (has_sent || (Acknowledged(host) < host.offered && !cut)) silence.since = silence.seen;
    silence.seen = rig_.now();
  }
}

// Nor does a stored one, unless a host has come back for it.
void Checker::CheckFinalWindowsNeverChange(const std::vector<WindowInfo>& windows,
                                           WindowRange stored, Window final_before) {
  const auto may_change = [&](Window window, Window final) {
    return window >= final && rig_.chronicle.WasDueForRejoin(window);
  };
  std::erase_if(digests_, [&](auto& one) { return may_change(one.first, seen_final_before_); });
  const Window cut = FirstCut();
  std::map<Window, uint64_t> digests;
  for (const WindowInfo& info : windows) {
    if (!info.stored() || info.window < stored.begin || may_change(info.window, final_before))
      continue;
    digests[info.window] = info.head.digest;
    const auto [seen, added] = digests_.try_emplace(info.window, info.head.digest);
    Require(seen->second == info.head.digest, "final window {} changed", info.window);
    Require(!added || info.window >= seen_before_ || may_change(info.window, seen_final_before_),
            "window {} was final and empty", info.window);
    Require(
        info.window >= cut || DigestIn(rig_.workload.reference, info.window) == info.head.digest,
        "final window {} differs from a clean run's", info.window);
  }
  for (const auto& [window, digest] : digests_) {
    Require(window < stored.begin || window >= stored.end || digests.contains(window) ||
                may_change(window, final_before),
            "final window {} vanished", window);
  }
  seen_before_ = std::max(seen_before_, stored.end);
  seen_final_before_ = std::max(seen_final_before_, final_before);
}

Window Checker::FirstCut() const {
  return retirement ? rig_.chronicle.FirstCut(rig_.workload) : kEndOfTime;
}

Nanos Checker::Passed(size_t (*batches)(const Rig::Host&)) const {
  Nanos sent = rig_.workload.end;
  for (const Rig::Host& host : rig_.hosts) {
    if (batches(host) == host.batches.size()) continue;
    const BatchHeader& unsent = host.batches[batches(host)].header;
    sent = std::min(sent, unsent.begin + unsent.clock_offset);
  }
  const Window stored = CompleteBefore(sent, 0) - 1 - kSkewWindows;
  // A rejoin reads the window after the one that it makes final, and that must be stored too.
  const Nanos passed =
      StartOf(stored - (rig_.chronicle.WasDueForRejoin(stored - 1) ? kSkewWindows : 0));
  return passed > rig_.workload.start + kSecond ? passed : 0;
}

void Checker::CheckTheSealMoves(const pb::ClusterStatus& status) {
  const Nanos final_before = status.final_before();
  if (final_before > moved_.first) moved_ = {final_before, rig_.now()};
  if (!progress_bound_) return;
  due_.emplace_back(rig_.now() + *progress_bound_, Passed(Offered));
  due_anyway_.emplace_back(rig_.now() + 2 * *progress_bound_, Passed(Acknowledged));
  if (overload && std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::slowed) &&
      rig_.now() - moved_.second < *progress_bound_) {
    for (auto& [by, before] : due_) by = std::max(by, moved_.second + *progress_bound_);
  }
  for (auto* due : {&due_, &due_anyway_}) {
    for (; !due->empty() && due->front().first <= rig_.now(); due->pop_front()) {
      Require(final_before >= due->front().second,
              "the seal is {} ms short of what every host had {} long ago: {}",
              (due->front().second - final_before) / kMillisecond,
              due == &due_ ? "offered" : "delivered", status.ShortDebugString());
    }
  }
}

void Checker::CheckNoRequestIsInvented(Results& results,
                                       const std::vector<WindowInfo>& windows) const {
  const auto& reference = rig_.workload.reference;
  // A stream's end cuts its requests short, in an earlier window. So from there only sums compare.
  const Window cut = FirstCut();
  uint64_t left = 0;
  for (const auto& [window, head] : reference) left += window >= cut ? head.requests : 0;
  for (const WindowInfo& info : windows) {
    const uint64_t made = reference.contains(info.window) ? reference.at(info.window).requests : 0;
    uint64_t shown = info.head.latencies.CountOf(Origin::kOutside);
    // Its callees are rightly taken for those of a client that is not traced.
    if ((shown > made || info.window >= cut) &&
        (rig_.options().late_starters > 0 || rig_.chronicle.GaveUpAStranger(rig_.workload)))
      shown = RequestsAtGateways(results, info.window);
    const uint64_t most = info.window < cut ? made : left;
    Require(shown <= most, "window {} shows {} requests of {}", info.window, shown, most);
    if (info.window >= cut) left -= shown;
  }
}

void Checker::CheckFinalWindowsFollowFromTheRoster() const {
  const std::map<Window, PieceHead> reference = rig_.chronicle.Reference(rig_.workload);
  for (const auto& [window, digest] : digests_) {
    Require(DigestIn(reference, window) == digest || rig_.chronicle.FollowsExpiredInput(window),
            "final window {} differs from a clean run's of the same tenures", window);
  }
}

void Checker::Conclude(Nanos limit) {
  const Nanos deadline = rig_.now() + limit;
  std::string summary;
  for (size_t i = 0; i < rig_.servers.size();) {
    const Rig::Server& server = rig_.servers[i];
    try {
      if (!server.gone) {
        if (!rig_.Delivered()) throw Error("batches are not acknowledged");
        ClusterResults results = rig_.Reader(server);
        const Audit audit = results.GetAudit();
        if (!audit.caught_up) throw Error("windows are not sealed");
        Look(results);
        CheckEventsAreCountedOnce(audit);
        CheckEventsHaveOneOwner(results, audit);
        if (retirement) CheckSupplementsHoldWhatIsLate(results, audit);
        const std::string own = results.Summarize(kAllTime).Encode();
        Require(retention || summary.empty() || own == summary, "stitchers' summaries differ");
        summary = own;
      }
      ++i;
    } catch (const Error& error) {
      Require(rig_.now() < deadline, "no recovery: {}", error.what());
      Watch(kSecond);
    }
  }
  if (retirement) CheckFinalWindowsFollowFromTheRoster();
  CheckNoStitcherGaveUp();
  Require(!summary.empty(), "no stitcher is left");
}

void Checker::CheckEventsAreCountedOnce(const Audit& audit) const {
  uint64_t acknowledged = 0;
  for (const Rig::Host& host : rig_.hosts) acknowledged += host.shipper().counts().acknowledged;
  const Tally& sent = rig_.workload.events;
  Require(acknowledged == sent.count && audit.acknowledged == sent.count,
          "of {} events, collectors count {} as acknowledged and the cluster {}", sent.count,
          acknowledged, audit.acknowledged);
  Require(audit.settled.arrived == sent, "{} events were booked, which are not the {} sent",
          audit.settled.arrived.count, sent.count);
  // Only the roster knows how a stream ended.
  LossCounts lost = audit.lost;
  const uint64_t unclean_ends = std::exchange(lost[static_cast<size_t>(Loss::kUncleanEnd)], 0);
  Require(unclean_ends <= rig_.dead_collectors, "{} streams ended uncleanly", unclean_ends);
  Require(lost == audit.settled.lost, "the ledger's losses are not the streams'");
}

void Checker::CheckEventsHaveOneOwner(Results& results, const Audit& audit) const {
  Tally owned = audit.settled.in_graphs;
  for (const Tally& unmatched : audit.settled.unmatched) owned += unmatched;
  Require(owned == rig_.workload.events, "graphs and unmatched sets own {} events, not the {} sent",
          owned.count, rig_.workload.events.count);
  if (retention) return;
  Tally in_graphs;
  const std::vector<WindowInfo> windows = results.Windows(kAllTime);
  uint64_t requests = 0;
  for (const WindowInfo& info : windows) {
    Require(info.final, "window {} stays provisional", info.window);
    in_graphs += CheckGraphs(results, info);
    requests += info.head.requests;
  }
  Ledger booked;
  for (const WindowInfo& info : windows) booked += info.head.ledger;
  const auto lost = [](const Ledger& one) { return std::reduce(one.lost.begin(), one.lost.end()); };
  Require(booked.arrived.count + audit.in_supplements.arrived == audit.acknowledged &&
              lost(booked) + audit.in_supplements.lost == lost(audit.settled),
          "windows and supplements do not add up to the audit");
  Require(requests > 0 && in_graphs == audit.settled.in_graphs, "graphs are missing");
  Require(RequestsIn(results.Summarize(kAllTime), kAllTraffic) == requests,
          "the summary lacks requests");
}

void Checker::CheckSupplementsHoldWhatIsLate(Results& results, const Audit& audit) const {
  const Extent extent = results.GetExtent();
  const Window from = retention ? std::max(extent.graphs_from, extent.windows.begin) : 0;
  const WindowRange kept{from, kEndOfTime};
  std::multiset<HopId> held;
  Tally late;
  std::vector<LateWindow> all = results.LateWindows(kept);
  if (retention) {
    for (const auto& [window, records] : rig_.chronicle.Records(rig_.workload, true)) {
      if (window < from) all.push_back({.window = window, .records = records});
    }
  }
  for (const LateWindow& one : all) {
    const HostWindow window = HostWindow::Decode(one.records.view());
    for (const Tally& unmatched : window.ledger.unmatched) late += unmatched;
    window.ForEachHop([&, hop = Hop()](PackedHop packed, bool open) mutable {
      if (open) return;
      packed.Decode(hop);
      late += hop.events;
      held.insert(IdOf(hop));
    });
  }
  const Tally& counted = audit.settled.unmatched[static_cast<size_t>(Unmatched::kLate)];
  Require(late == counted || rig_.chronicle.CutARejoinShort(),
          "supplements hold or held {} events, and {} are late", late.count, counted.count);
  if (!rig_.chronicle.NoneBrokeOff(rig_.workload)) return;
  for (const WindowInfo& info : results.Windows(kept)) {
    for (const Bytes& graphs : results.Graphs(info.window, false)) AddHopsOf(graphs, held);
  }
  if (retention && results.GetExtent().graphs_from != extent.graphs_from)
    throw Error("graphs expired while they were read");
  std::multiset<HopId> made;
  for (const Bytes& graphs : rig_.workload.graphs) AddHopsOf(graphs, made);
  for (const HopId& hop : made) {
    const bool may_have_expired = WindowOf(std::get<1>(hop)) < from + kSkewWindows;
    Require(held.count(hop) == 1 || (held.count(hop) == 0 && may_have_expired),
            "the hop of {} that began at {} is held {} times", std::get<0>(hop), std::get<1>(hop),
            held.count(hop));
  }
}

void Checker::CheckNoStitcherGaveUp() const {
  for (const Rig::Server& server : rig_.servers) {
    Require(!server.ready() || !server.node().Status().results_lost(),
            "{} says that results are lost", server.machine.address());
    Require(server.stopped.empty(), "{} ended itself: {}", server.machine.address(),
            server.stopped);
  }
}

void Checker::CheckLimits() const {
  for (const Rig::Server& server : rig_.servers) {
    sim::FakeDisk& disk = server.machine.disk();
    if (disk.UsedBytes() <= rig_.options().node.disk) continue;
    std::map<std::string, uint64_t> kinds;
    for (const Disk::Entry& file : disk.List()) {
      kinds[file.name.substr(0, file.name.rfind('-'))] += file.size;
    }
    throw Violation(fmt::format("{} uses {} bytes of disk, which is over its limit: {}",
                                server.machine.address(), disk.UsedBytes(), kinds));
  }
}

}  // namespace stitch::trials
