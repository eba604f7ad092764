#include "cluster/control/missing.h"

#include <map>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/restores.h"
#include "cluster/control/same_host.h"

namespace stitch {
namespace {

constexpr size_t kUncleanEnd = static_cast<size_t>(Loss::kUncleanEnd);

// Empty if the number of all its events is known.
std::string ReasonOf(const pb::Tenure& tenure) {
  if (IsGivenUp(tenure)) return EndingName(OutcomeOf(tenure));
  if (tenure.ending() == pb::NOT_ENDED || WentOn(tenure)) return "";
  if (IsDeath(tenure.ending()) || LostAt(tenure.end())[kUncleanEnd] > 0)
    return EndingName(pb::UNCLEAN_END);
  const bool given_up = tenure.ending() == pb::SILENT || tenure.ending() == pb::RETIRED;
  return given_up ? EndingName(tenure.ending()) : "";
}

}  // namespace

google::protobuf::RepeatedPtrField<pb::Missing> ListMissing(const pb::ControlState& state) {
  std::map<StreamId, const pb::Tenure*> latest;
  for (const auto* tenures : {&state.former(), &state.roster()}) {
    for (const pb::Tenure& tenure : *tenures) latest[tenure.stream()] = &tenure;
  }
  auto list = ListRestores(state);
  for (const auto& [stream, tenure] : latest) {
    const std::string reason = ReasonOf(*tenure);
    if (reason.empty()) continue;
    pb::Missing& missing = *list.Add();
    missing.set_host(tenure->host());
    const Nanos progress =
        IsGivenUp(*tenure) ? tenure->gaps().rbegin()->heard_until() : tenure->end().progress();
    missing.set_from(progress != 0 ? progress : StartOf(SlicedFrom(*tenure)));
    missing.set_to(SucceededAt(*tenure, missing.from()));
    missing.set_reason(reason);
  }
  std::ranges::sort(list, {}, &pb::Missing::from);
  return list;
}

void NoteEarlierSuccessors(pb::ControlState& state) {
  HostIndex hosts(state.former());
  for (const pb::Tenure& tenure : state.roster()) hosts.Add(tenure);
  for (auto* tenures : {state.mutable_former(), state.mutable_roster()}) {
    for (pb::Tenure& ended : *tenures) {
      if (ReasonOf(ended).empty() || ended.succeeded_at() != 0) continue;
      Window next = kEndOfTime;
      for (const pb::Tenure* other : hosts.TenuresOf(ended)) {
        if (other->stream() != ended.stream() && other->first_window() > ended.first_window() &&
            other->first_window() >= WindowOf(ended.end().progress()))
          next = std::min(next, other->first_window());
      }
      if (next != kEndOfTime) ended.set_succeeded_at(StartOf(next + 1));
    }
  }
}

}  // namespace stitch
