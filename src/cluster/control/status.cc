#include "cluster/control/status.h"

#include <map>

namespace stitch {
namespace {

std::string StateName(const pb::Tenure& tenure) {
  if (tenure.ending() != pb::NOT_ENDED) return EndingName(tenure.ending());
  if (tenure.whole_epoch() != tenure.epoch()) return "recovering";
  return tenure.retiring() ? "retiring" : "open";
}

void DescribeHost(const Control& control, const Peers& peers, const pb::Tenure& tenure,
                  pb::ClusterStatus::Host& host) {
  const pb::ControlState& state = control.state();
  host.set_host(tenure.host());
  host.set_stream(tenure.stream());
  host.set_state(StateName(tenure));
  host.set_owner(AddressOf(state, tenure.owner()));
  host.set_follower(AddressOf(state, tenure.follower()));
  host.set_copies(std::ranges::count_if(
      tenure.holders(), [&](const auto& holder) { return TrustedMember(state, holder); }));
  const Progress progress = peers.ProgressOf(tenure);
  const bool finished = progress.complete_before == kEndOfTime;
  host.set_progress(StartOf(finished ? progress.data_before : progress.complete_before));
  host.set_holds_up(control.Lead(progress.complete_before) <= kSkewWindows);
  IngestTotals totals;
  AddToTotals(tenure, peers.AcknowledgedOf(tenure), totals);
  host.set_acknowledged(totals.acknowledged);
  host.mutable_lost()->Assign(totals.lost.begin(), totals.lost.end());
  host.set_bytes_per_second(peers.ReportOf(tenure.id()).load());
}

}  // namespace

pb::ClusterStatus DescribeCluster(const Control& control, const Peers& peers, Nanos now) {
  const pb::ControlState& state = control.state();
  pb::ClusterStatus status;
  status.set_answered_by(control.self());
  status.set_now(now);
  status.set_epoch(state.epoch());
  status.set_copies(CopiesOf(state));
  status.set_meta_store_reachable(control.reachable());
  status.set_final_before(StartOf(control.seal().sealed_before()));
  const IngestTotals totals = peers.Totals();
  status.set_acknowledged(totals.acknowledged);
  status.mutable_lost()->Assign(totals.lost.begin(), totals.lost.end());

  std::map<NodeId, uint32_t> owned;
  std::map<NodeId, uint32_t> followed;
  for (const pb::Tenure& tenure : state.roster()) {
    DescribeHost(control, peers, tenure, *status.add_hosts());
    ++owned[tenure.owner()];
    ++followed[tenure.follower()];
  }
  for (const pb::Member& member : state.members()) {
    const pb::Beat& beat = peers.BeatOf(member.id());
    pb::ClusterStatus::Node& node = *status.add_nodes();
    node.set_id(member.id());
    node.set_address(member.address());
    node.set_live(member.live() && peers.Hears(member.id()));
    node.set_draining(member.draining());
    node.set_owned(owned[member.id()]);
    node.set_followed(followed[member.id()]);
    *node.mutable_usage() = beat.usage();
    *node.mutable_counters() = beat.counters();
    node.set_disk_full(beat.disk() != pb::DISK_OK);
  }
  return status;
}

}  // namespace stitch
