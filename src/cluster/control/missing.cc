#include "cluster/control/missing.h"

#include <map>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/restores.h"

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
    if (tenure->succeeded_at() >= missing.from()) missing.set_to(tenure->succeeded_at());
    missing.set_reason(reason);
  }
  std::ranges::sort(list, {}, &pb::Missing::from);
  return list;
}

void NoteEarlierSuccessors(pb::ControlState& state) {
  std::map<std::string_view, std::vector<pb::Tenure*>> by_host;
  for (auto* tenures : {state.mutable_former(), state.mutable_roster()}) {
    for (pb::Tenure& tenure : *tenures) {
      if (!tenure.shares_name()) by_host[tenure.host()].push_back(&tenure);
    }
  }
  for (auto& [host, tenures] : by_host) {
    std::ranges::sort(tenures, {}, &pb::Tenure::first_window);
    for (pb::Tenure* ended : tenures) {
      if (ReasonOf(*ended).empty() || ended->succeeded_at() != 0) continue;
      const auto next = std::ranges::find_if(tenures, [&](const pb::Tenure* other) {
        return other->stream() != ended->stream() &&
               other->first_window() > ended->first_window() &&
               other->first_window() >= WindowOf(ended->end().progress());
      });
      if (next != tenures.end()) ended->set_succeeded_at(StartOf((*next)->first_window() + 1));
    }
  }
}

}  // namespace stitch
