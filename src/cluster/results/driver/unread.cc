#include "cluster/results/driver/unread.h"

#include <algorithm>

#include "cluster/control/state.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {
namespace {

// No stream ends there. So a step that presumes it is linked again, whatever becomes of the stream.
constexpr uint64_t kNoEnd = UINT64_MAX;
// A host that has opened a stream, and sent next to nothing for so long, is as if untraced.
constexpr Window kStrangerWindows = WindowOf(30 * kSecond);

// No root from `next` on was called in an earlier window.
Window EarliestCall(Window next) { return next - kHorizonWindows - kSkewWindows; }

}  // namespace

Unread::Unread(Context& context, const Pending& pending, Window first, bool cold)
    : context_(context) {
  std::pair before(EndOf(context.catalogs.sealed), context.catalogs.sealed.digest());
  for (const wire::Stretch& stretch : pending.all()) {
    const WindowRange windows = WindowsOf(stretch);
    if (windows.begin >= first) break;
    if (stretch.unfit() || before != std::pair(windows.begin, stretch.follows()))
      carried_from_ = windows.begin;
    before = {windows.end, stretch.digest()};
    if (windows.end >= EarliestCall(first)) AddLacks(stretch, {0, first});
  }
  if (cold) carried_from_ = first;
}

void Unread::AddLacks(const wire::Stretch& stretch, WindowRange within) {
  for (const wire::Stretch::Lack& lack : stretch.lacks()) {
    const Interval windows = AsInterval(Overlap(FromWire(lack.windows()), within));
    for (int i = 0; i < lack.tenures_size(); ++i) {
      Lacked& lacked = lacked_[lack.tenures(i)];
      if (lack.presumed_ends().empty()) {
        lacked.windows += windows;
      } else if (const uint64_t end = lack.presumed_ends(i); end != kNoEnd) {
        if (std::exchange(lacked.presumed_end, end) != end)
          lacked.windows += std::exchange(lacked.presumed, {});
        lacked.presumed += windows;
      }
    }
  }
}

// It goes by the owner's word, since an owner may be further than the coordinator has heard.
void Unread::NotePushed(TenureId tenure, const wire::PushesReply::Tenure& told) {
  const auto found = lacked_.find(tenure);
  if (found == lacked_.end() || found->second.presumed.empty()) return;
  Lacked& lacked = found->second;
  if (told.complete_before() > lacked.presumed.begin()->lower())
    lacked.windows += std::exchange(lacked.presumed, {});
}

// Whether nobody knows what its calls look like.
bool Unread::IsStranger(const pb::Tenure& tenure, Window now) const {
  const join::Looks* looks = context_.album.Find(tenure.stream());
  if (looks != nullptr && looks->settled) return false;
  if (!context_.album.read()) return true;
  const Window first = tenure.first_window();
  const auto [complete_before, data_before] = context_.view.ProgressOf(tenure);
  // One that is idle has no more to tell.
  if (complete_before >= first + join::kSettlingWindows)
    return data_before > (looks != nullptr ? looks->heard + 1 : 0);
  // Those that the cluster began with were never untraced.
  const Window data_from = context_.catalogs.sealed.data_from();
  return now < first + kStrangerWindows || data_from == 0 ||
         first < data_from + join::kSettlingWindows;
}

wire::Caution Unread::CautionFor(const wire::Stretch& step) {
  const auto& roster = context_.view.state().roster();
  const Window now = WindowsOf(step).begin;
  AddLacks(step, {0, kEndOfTime});
  wire::Caution caution;
  caution.set_carried_from(carried_from_);
  bool strangers = false;
  for (auto at = lacked_.begin(); at != lacked_.end();) {
    const pb::Tenure* tenure = FindById(roster, at->first);
    auto& [windows, presumed, end] = at->second;
    for (WindowSet* some : {&windows, &presumed}) *some -= AsInterval({0, EarliestCall(now)});
    if (tenure == nullptr || (windows.empty() && presumed.empty())) {
      at = lacked_.erase(at);
      continue;
    }
    ++at;
    if (windows.empty()) continue;
    wire::Caution::Unread& unread = *caution.add_unread();
    unread.set_tenure(tenure->id());
    unread.set_stream(LotStreamOf(*tenure));
    for (const Interval run : windows) *unread.add_windows() = ToWire(AsRange(run));
    if (const join::Looks* looks = context_.album.Find(tenure->stream()))
      unread.mutable_guises()->Assign(looks->portrait.guises.begin(), looks->portrait.guises.end());
    unread.set_stranger(IsStranger(*tenure, now));
    strangers |= unread.stranger();
  }
  if (!strangers) return caution;
  for (const pb::Tenure& tenure : roster) {
    if (context_.album.IsEntrance(tenure.stream(), now)) caution.add_entrances(LotStreamOf(tenure));
  }
  return caution;
}

void Unread::NoteLinked(const wire::LinkReply& reply, wire::Stretch& step) {
  const Window end = step.read_before();
  for (const TenureId tenure : reply.doubted_for()) AddLack(step, tenure, {end - 1, end}, kNoEnd);
  if (reply.doubted_for_residue()) step.set_unfit(true);
  context_.album.Add(reply.looks());
  for (const pb::Tenure& tenure : context_.view.state().roster()) {
    if (std::ranges::binary_search(reply.entered(), LotStreamOf(tenure)))
      context_.album.NoteEntered(tenure.stream(), end);
  }
}

}  // namespace stitch::results
