#include "cluster/results/driver/unread.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "cluster/control/state.h"
#include "cluster/results/supply/lots.h"

namespace stitch::results {
namespace {

// A stranger that has been silent for so long is taken to call only where traced hosts do.
constexpr Window kStrangerWindows = WindowOf(30 * kSecond);

// No root from `next` on was called in an earlier window.
Window EarliestCall(Window next) { return next - kHorizonWindows - kSkewWindows; }

// No join has seen it at work, so nobody knows what its calls would look like.
bool IsStranger(const Album::Page* page) {
  return page == nullptr ||
         (!HasCalled(page->looks.portrait) && !page->called && page->entered == 0);
}

}  // namespace

void TellAlbum(Context& context, std::span<const wire::LinkReply> replies, Window end) {
  Album& album = context.album;
  absl::flat_hash_set<StreamId> entered;
  absl::flat_hash_set<StreamId> called;
  for (const wire::LinkReply& reply : replies) {
    album.Add(reply.looks());
    for (int i = 1; i < reply.served_size(); i += 2)
      album.NoteServer(reply.served(i - 1), reply.served(i));
    entered.insert(reply.entered().begin(), reply.entered().end());
    called.insert(reply.called().begin(), reply.called().end());
  }
  for (const pb::Tenure& tenure : context.view.state().roster()) {
    if (entered.contains(LotStreamOf(tenure))) album.NoteEntered(tenure.stream(), end);
    if (called.contains(LotStreamOf(tenure))) album.NoteCalled(tenure.stream());
  }
}

bool Unread::MayCallAnyone(const pb::Tenure& stranger, Window now) const {
  const Window first = stranger.first_window();
  const Progress progress = context_.view.ProgressOf(stranger);
  const Window silent_since = std::max(first, progress.complete_before);
  if (!context_.album.read() || now < silent_since + kStrangerWindows) return true;
  // If it has been missing from the cluster's start, no call to its callees may ever have shown.
  const Window data_from = context_.catalogs.sealed.data_from();
  return context_.album.Find(stranger.stream()) == nullptr && progress.received_before == 0 &&
         (data_from == 0 || first <= data_from + kSkewWindows);
}

// A stream that is not awaited is missing no more, though its host may go on calling. The roll sees
// to that, but only if it has heard of the stream.
std::string Unread::TakeLooks(WindowRange step) {
  WireWriter out;
  for (auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(context_.view.state().roster(), id);
    if (tenure != nullptr) lacked.stream = tenure->stream();
    if (lacked.told ||
        (tenure != nullptr && context_.view.ProgressOf(*tenure).complete_before != kEndOfTime))
      continue;
    const Album::Page* page = context_.album.Find(lacked.stream);
    if (IsStranger(page)) {
      if (tenure != nullptr) lacked.windows += AsInterval(step);
    } else if (page->MayCall()) {
      page->looks.Encode(out);
      lacked.told = true;
    }
  }
  return !std::exchange(stepped_, true) && carried_from_ != 0 ? context_.album.Callers()
                                                              : out.Take();
}

wire::Caution Unread::CautionFor(const Lacks& lacks, WindowRange step) {
  const auto& roster = context_.view.state().roster();
  const Window now = step.begin;
  for (const auto& [tenure, windows] : lacks) lacked_[tenure].windows += windows;
  wire::Caution caution;
  caution.set_carried_from(carried_from_);
  caution.set_looks(TakeLooks(step));
  for (auto& [id, lacked] : lacked_) lacked.windows -= AsInterval({0, EarliestCall(now)});
  std::erase_if(lacked_, [](const auto& one) { return one.second.windows.empty(); });
  bool strangers = false;
  bool anyone_is_called = false;
  for (const auto& [id, lacked] : lacked_) {
    const pb::Tenure* tenure = FindById(roster, id);
    if (tenure == nullptr) continue;
    wire::Caution::Unread& unread = *caution.add_unread();
    unread.set_stream(LotStreamOf(*tenure));
    for (const Interval run : lacked.windows) *unread.add_windows() = ToWire(AsRange(run));
    const Album::Page* page = context_.album.Find(tenure->stream());
    if (page != nullptr) {
      const std::vector<Guise>& guises = page->looks.portrait.guises;
      unread.mutable_servers()->Assign(page->servers.begin(), page->servers.end());
      unread.mutable_guises()->Assign(guises.begin(), guises.end());
    }
    const bool calls_anyone = MayCallAnyone(*tenure, now);
    // One that has only served may be making its first call.
    if (IsStranger(page) || (calls_anyone && !HasCalled(page->looks.portrait))) {
      unread.set_stranger(strangers = true);
      anyone_is_called |= calls_anyone;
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

}  // namespace stitch::results
