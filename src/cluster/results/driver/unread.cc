#include "cluster/results/driver/unread.h"

#include <algorithm>

#include "cluster/control/state.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {
namespace {

// No stream ends there. So a step that presumes it is linked again, whatever becomes of the stream.
constexpr uint64_t kNoEnd = UINT64_MAX;
// A stranger that has been silent for so long is taken to call only where traced hosts do.
constexpr Window kStrangerWindows = WindowOf(30 * kSecond);

// No root from `next` on was called in an earlier window.
Window EarliestCall(Window next) { return next - kHorizonWindows - kSkewWindows; }

// No join has seen it at work, so nobody knows what its calls would look like.
bool IsStranger(const Album::Page* page) {
  return page == nullptr ||
         (page->looks.portrait.guises.empty() && !page->called && page->entered == 0);
}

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

bool Unread::MayCallAnyone(const pb::Tenure& stranger, Window now) const {
  const Window first = stranger.first_window();
  const Window silent_since = std::max(first, context_.view.ProgressOf(stranger).complete_before);
  if (!context_.album.read() || now < silent_since + kStrangerWindows) return true;
  // If it has been missing from the cluster's start, no call to its callees may ever have shown.
  const Window data_from = context_.catalogs.sealed.data_from();
  return context_.album.Find(stranger.stream()) == nullptr &&
         (data_from == 0 || first <= data_from + kSkewWindows);
}

// A stream that has ended is missing no more, though its host may go on calling. The roll sees to
// that, but only if it has heard of the stream.
std::string Unread::TakeLooks(const wire::Stretch& step) {
  WireWriter out;
  for (auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(context_.view.state().roster(), id);
    if (tenure != nullptr) lacked.stream = tenure->stream();
    if (lacked.told || (tenure != nullptr && tenure->ending() == pb::NOT_ENDED)) continue;
    const Album::Page* page = context_.album.Find(lacked.stream);
    if (IsStranger(page)) {
      if (tenure != nullptr)
        lacked.windows += AsInterval({WindowsOf(step).begin, step.read_before()});
    } else if (page->MayCall()) {
      page->looks.Encode(out);
      lacked.told = true;
    }
  }
  return !std::exchange(stepped_, true) && carried_from_ != 0 ? context_.album.Callers()
                                                              : out.Take();
}

wire::Caution Unread::CautionFor(const wire::Stretch& step) {
  const auto& roster = context_.view.state().roster();
  const Window now = WindowsOf(step).begin;
  AddLacks(step, {0, kEndOfTime});
  wire::Caution caution;
  caution.set_carried_from(carried_from_);
  caution.set_looks(TakeLooks(step));
  for (auto& [id, lacked] : lacked_) {
    for (WindowSet* some : {&lacked.windows, &lacked.presumed})
      *some -= AsInterval({0, EarliestCall(now)});
  }
  std::erase_if(lacked_, [](const auto& one) {
    return one.second.windows.empty() && one.second.presumed.empty();
  });
  bool strangers = false;
  bool anyone_is_called = false;
  for (const auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(roster, id);
    if (tenure == nullptr || lacked.windows.empty()) continue;
    wire::Caution::Unread& unread = *caution.add_unread();
    unread.set_tenure(tenure->id());
    unread.set_stream(LotStreamOf(*tenure));
    for (const Interval run : lacked.windows) *unread.add_windows() = ToWire(AsRange(run));
    const Album::Page* page = context_.album.Find(tenure->stream());
    if (page != nullptr)
      unread.mutable_servers()->Assign(page->servers.begin(), page->servers.end());
    const bool calls_anyone = MayCallAnyone(*tenure, now);
    // One that has only served may be making its first call.
    if (IsStranger(page) || (calls_anyone && page->looks.portrait.guises.empty())) {
      unread.set_stranger(strangers = true);
      anyone_is_called |= calls_anyone;
    } else {
      const std::vector<Guise>& guises = page->looks.portrait.guises;
      unread.mutable_guises()->Assign(guises.begin(), guises.end());
    }
  }
  if (!strangers) return caution;
  for (const pb::Tenure& tenure : roster) {
    const Album::Page* page = context_.album.Find(tenure.stream());
    if (page != nullptr && page->IsEntrance(now)) continue;
    if (anyone_is_called || (page != nullptr && page->called))
      caution.add_strangers_callees(LotStreamOf(tenure));
  }
  return caution;
}

void Unread::NoteLinked(const wire::LinkReply& reply, wire::Stretch& step) {
  const Window end = step.read_before();
  for (const TenureId tenure : reply.doubted_for()) AddLack(step, tenure, {end - 1, end}, kNoEnd);
  if (reply.doubted_for_residue()) step.set_unfit(true);
}

void Unread::Learn(const wire::LinkReply& reply, Window end) {
  Album& album = context_.album;
  album.Add(reply.looks());
  for (int i = 1; i < reply.served_size(); i += 2)
    album.NoteServer(reply.served(i - 1), reply.served(i));
  for (const pb::Tenure& tenure : context_.view.state().roster()) {
    const StreamId lots = LotStreamOf(tenure);
    if (std::ranges::binary_search(reply.entered(), lots)) album.NoteEntered(tenure.stream(), end);
    if (std::ranges::binary_search(reply.called(), lots)) album.NoteCalled(tenure.stream());
  }
}

}  // namespace stitch::results
