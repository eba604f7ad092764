#include "cluster/results/late/apartness.h"

#include "cluster/control/life.h"
#include "cluster/results/driver/unread.h"
#include "cluster/results/store/window_set.h"

namespace stitch::results {
namespace {

// The linkers save their state where a gap begins, and also so often. A rejoin may have to begin in
// the middle of a gap, if its start has expired or became final while its host was retired.
constexpr Window kWindowsBetweenStates = 256;

}  // namespace

// A tenure's first gap is of windows that were joined before it was known.
bool IsAwaited(const pb::Tenure& tenure, const pb::Gap& gap) {
  return !IsGivenUp(tenure) && gap.opened_in() != tenure.id();
}

bool KeepApartIfNeeded(const Context& context, wire::LinkRequest& request) {
  const WindowRange windows = FromWire(request.windows());
  bool apart = !context.catalogs.sealed.rejoin_due().empty();
  bool saves_state = RoundUp(windows.begin, kWindowsBetweenStates) < windows.end;
  for (const pb::Tenure& tenure : context.view.state().roster()) {
    for (const pb::Gap& gap : tenure.gaps()) {
      if (!IsAwaited(tenure, gap)) continue;
      apart |= gap.begin() < request.read_before();
      const Window first_touched = gap.begin() - kSkewWindows;
      saves_state |= windows.begin <= first_touched && first_touched < windows.end;
    }
  }
  if (!apart) return false;
  AddPeers(context.album, context.view.state(), *request.mutable_peers());
  request.set_saves_state(saves_state);
  request.mutable_placement()->set_apart(true);
  return true;
}

}  // namespace stitch::results
