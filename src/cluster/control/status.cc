#include "cluster/control/status.h"

#include <fmt/core.h>

#include <map>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/missing.h"
#include "cluster/control/set_aside.h"

namespace stitch {
namespace {

// A healthy host is sliced to within a second of the clock, and sends several times a second.
constexpr Nanos kLate = 2 * kSecond;

std::string StateName(const pb::Tenure& tenure, const Peers& peers) {
  if (OutcomeOf(tenure) != pb::NOT_ENDED) return EndingName(OutcomeOf(tenure));
  const bool served =
      peers.IsUp(tenure.owner()) && (tenure.follower() == 0 || peers.IsUp(tenure.follower()));
  if (!served || tenure.whole_epoch() != tenure.epoch()) return "recovering";
  return IsBeingRetired(tenure) ? "retiring" : "open";
}

// A collector from before 0.4.0 does not tell, but each release had its own batches.
std::string VersionOf(const pb::Tenure& tenure, const pb::Mark& acknowledged) {
  const uint32_t batches = acknowledged.batch_version();
  const bool replay = tenure.replayed() || tenure.shift() != 0;
  if (!tenure.version().empty() || replay || batches == 0) return tenure.version();
  return fmt::format("0.{}.0", batches - 1);
}

void DescribeHost(const Control& control, const Peers& peers, const pb::Tenure& tenure,
                  pb::ClusterStatus::Host& host) {
  const pb::ControlState& state = control.state();
  host.set_host(tenure.host());
  host.set_id(Number(HostOf(tenure)));
  host.set_stream(tenure.stream());
  host.set_state(StateName(tenure, peers));
  host.set_owner(AddressOf(state, tenure.owner()));
  host.set_follower(AddressOf(state, tenure.follower()));
  host.set_copies(peers.CopiesAtHand(tenure));
  IngestTotals totals;
  const pb::Mark& acknowledged = peers.reports().AcknowledgedOf(tenure);
  AddToTotals(tenure, acknowledged, totals);
  host.set_missed_switches(acknowledged.missed_switches());
  host.set_version(VersionOf(tenure, acknowledged));
  host.set_blind(acknowledged.blind());
  host.set_acknowledged(totals.acknowledged);
  host.mutable_lost()->Assign(totals.lost.begin(), totals.lost.end());
  if (tenure.left_at() != 0) return host.set_progress(tenure.end().progress());

  const pb::Report& report = peers.reports().Of(tenure.id());
  const Progress progress = peers.ProgressOf(tenure);
  const Window sliced = tenure.gaps().empty()
                            ? progress.complete_before
                            : std::max(report.complete_before(), SlicedFrom(tenure));
  const bool finished = sliced == kEndOfTime;
  host.set_progress(StartOf(finished ? progress.data_before : sliced));
  const bool late = tenure.replayed() ? report.silence() > kLate || !report.active()
                                      : peers.Now() - host.progress() > kLate;
  // Nobody should retire a host for what its stitchers have yet to do.
  const bool kept_waiting = AwaitsDisk(tenure) || report.slowed() || host.state() == "recovering" ||
                            tenure.ending() != pb::NOT_ENDED;
  host.set_holds_up(
      StageOf(tenure) == pb::Tenure::PASSED ||
      (late && !kept_waiting && control.Lead(progress.complete_before) <= kSkewWindows));
  host.set_bytes_per_second(report.load());
  host.set_slowed(report.slowed() && !finished);
  if (tenure.ending() != pb::NOT_ENDED) return;
  host.set_pool(tenure.origin().pool());
  host.set_boot(tenure.origin().boot());
  host.set_overdue(StageOf(tenure) == pb::Tenure::PASSED &&
                   report.silence() >= control.options().wait_for_hosts);
  host.set_silent_for(report.silence() > kLate ? report.silence() : 0);
}

// A stream that it had open takes its state. Otherwise it gets a row with no stream.
void DescribeRefused(const pb::ControlState::Refused& refused, pb::ClusterStatus& status) {
  auto& hosts = *status.mutable_hosts();
  const auto open = std::ranges::find_if(hosts, [&](const pb::ClusterStatus::Host& host) {
    return HostId{host.id()} == HostOf(refused) && host.state() == "open";
  });
  pb::ClusterStatus::Host& host = open == hosts.end() ? *hosts.Add() : *open;
  if (host.id() == 0) host.set_host(refused.host());
  host.set_id(Number(HostOf(refused)));
  host.set_state("refused");
  host.set_holds_up(true);
  if (host.progress() == 0) host.set_progress(refused.since());
}

// How far the seal could move without more from any host.
Nanos FinalBacklog(const Control& control, const Peers& peers) {
  Window passed = kEndOfTime;
  Window data_before = 0;
  for (const pb::Tenure& tenure : control.state().roster()) {
    const Progress progress = peers.ProgressOf(tenure);
    const Window unsliced = progress.slowed ? progress.received_before : 0;
    passed = std::min(passed, std::max(progress.complete_before, unsliced));
    data_before = std::max({data_before, progress.data_before, unsliced});
  }
  if (data_before == 0) return 0;
  return StartOf(std::max<Window>(control.Lead(std::min(passed - kSkewWindows, data_before)), 0));
}

}  // namespace

pb::ClusterStatus DescribeCluster(const Control& control, const Peers& peers, Nanos now) {
  const pb::ControlState& state = control.state();
  pb::ClusterStatus status;
  status.set_cluster(state.cluster());
  status.set_now(now);
  status.set_clock_disputed(peers.clock().disputed());
  *status.mutable_missing() = ListMissing(state);
  for (const pb::SetAside& one : ListSetAside(state, peers.reports(), control.options().build))
    *status.add_set_aside() = one;
  status.set_epoch(state.epoch());
  status.set_copies(CopiesOf(state));
  status.set_meta_store_writable(control.reachable());
  status.set_final_backlog(FinalBacklog(control, peers));
  *status.mutable_sealing() = peers.sealing();
  status.set_stored_before(StartOf(control.seal().sealed_before()));
  status.set_final_before(StartOf(FinalBefore(control.seal())));
  const IngestTotals totals = peers.reports().Totals();
  status.set_acknowledged(totals.acknowledged);
  status.mutable_lost()->Assign(totals.lost.begin(), totals.lost.end());

  std::map<NodeId, uint32_t> owned;
  std::map<NodeId, uint32_t> followed;
  for (const pb::Tenure& tenure : state.roster()) {
    if (StageOf(tenure) == pb::Tenure::RETIRED) continue;
    DescribeHost(control, peers, tenure, *status.add_hosts());
    ++owned[tenure.owner()];
    ++followed[tenure.follower()];
  }
  for (const pb::Tenure& tenure : state.former()) {
    if (IsShown(tenure)) DescribeHost(control, peers, tenure, *status.add_hosts());
  }
  for (const pb::ControlState::Refused& refused : state.refused()) {
    if (!refused.given_up()) DescribeRefused(refused, status);
  }
  for (const pb::Member& member : state.members()) {
    const pb::Beat& beat = peers.BeatOf(member.id());
    pb::ClusterStatus::Node& node = *status.add_nodes();
    node.set_id(member.id());
    node.set_address(member.address());
    node.set_live(peers.IsUp(member.id()));
    if (node.live() && beat.meta_refuses_writes()) status.set_meta_store_writable(false);
    node.set_version(member.version());
    node.set_zone(member.zone());
    node.set_starved(member.starved());
    node.set_draining(member.draining());
    node.set_owned(owned[member.id()]);
    node.set_followed(followed[member.id()]);
    *node.mutable_usage() = beat.usage();
    *node.mutable_counters() = beat.counters();
    if (node.live()) *node.mutable_failing() = beat.failing();
    node.set_disk_full(beat.disk() != pb::DISK_OK && !beat.index_full());
  }
  return status;
}

}  // namespace stitch
