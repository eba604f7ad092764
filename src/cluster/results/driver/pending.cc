#include "cluster/results/driver/pending.h"

#include <algorithm>
#include <set>

#include "analysis/graph/fields.h"

namespace stitch::results {
namespace {

// Each stretch keeps a residue on disk and a place in the seal, and a join that repairs can stop
// only at the end of one. So they grow to this length, and more once there are many.
constexpr Window kLongStretch = 8;
constexpr size_t kManyStretches = 32;

const pb::Tenure* FindTenure(const pb::ControlState& state, TenureId id) {
  const auto found = std::ranges::lower_bound(state.roster(), id, {}, &pb::Tenure::id);
  return found != state.roster().end() && found->id() == id ? &*found : nullptr;
}

std::set<TenureId> TenuresLacking(const wire::Stretch& stretch) {
  std::set<TenureId> tenures;
  for (const auto& lack : stretch.lacks()) {
    tenures.insert(lack.tenures().begin(), lack.tenures().end());
  }
  return tenures;
}

// What is left of a stretch can be shown, but its ledger is of all its windows.
wire::Stretch Cut(wire::Stretch stretch, WindowRange windows) {
  const WindowRange before = WindowsOf(stretch);
  windows = Overlap(before, windows);
  *stretch.mutable_era()->mutable_windows() = ToWire(windows);
  if (windows.begin != before.begin || windows.end != before.end) stretch.set_unfit(true);
  if (windows.end != before.end) stretch.set_useless(true);
  return stretch;
}

void Append(wire::Stretch& stretch, const wire::Stretch& step) {
  stretch.mutable_era()->mutable_windows()->set_end(WindowsOf(step).end);
  stretch.set_read_before(step.read_before());
  stretch.set_digest(step.digest());
  stretch.set_drained(step.drained());
  if (stretch.data_from() == 0) stretch.set_data_from(step.data_from());
  Ledger ledger = LedgerOf(stretch);
  SetLedger(stretch, ledger += LedgerOf(step));

  std::map<TenureId, WindowSet> unread;
  std::set<std::tuple<TenureId, uint64_t, Window, Window>> presumed;
  for (const wire::Stretch* some : {static_cast<const wire::Stretch*>(&stretch), &step}) {
    for (const auto& lack : some->lacks()) {
      const WindowRange windows = FromWire(lack.windows());
      for (int i = 0; i < lack.tenures_size(); ++i) {
        if (lack.presumed_ends().empty()) {
          unread[lack.tenures(i)] += AsInterval(windows);
        } else {
          presumed.emplace(lack.tenures(i), lack.presumed_ends(i), windows.begin, windows.end);
        }
      }
    }
  }
  stretch.clear_lacks();
  for (const auto& [tenure, end, first, last] : presumed)
    AddLack(stretch, tenure, {first, last}, end);
  for (const auto& [tenure, windows] : unread) {
    for (const Interval run : windows) AddLack(stretch, tenure, AsRange(run));
  }
}

}  // namespace

void AddLack(wire::Stretch& stretch, TenureId tenure, WindowRange windows,
             std::optional<uint64_t> presumed_end) {
  if (Empty(windows)) return;
  auto& lacks = *stretch.mutable_lacks();
  const auto found = std::ranges::find_if(lacks, [&](const wire::Stretch::Lack& lack) {
    return lack.windows().begin() == windows.begin && lack.windows().end() == windows.end &&
           lack.presumed_ends().empty() == !presumed_end;
  });
  wire::Stretch::Lack& lack = found != lacks.end() ? *found : *lacks.Add();
  *lack.mutable_windows() = ToWire(windows);
  lack.add_tenures(tenure);
  if (presumed_end) lack.add_presumed_ends(*presumed_end);
}

void SetLedger(wire::Stretch& stretch, const Ledger& ledger) {
  WireWriter out;
  EncodeLedger(ledger, out);
  stretch.set_ledger(out.Take());
}

Lacking::Lacking(const Catalogs& catalogs) {
  const WindowRange all{EndOf(catalogs.sealed), EndOfPending(catalogs.provisional)};
  unjoined_ += AsInterval(all);
  for (const wire::Stretch& stretch : catalogs.provisional.pending()) {
    const WindowRange windows = Overlap(WindowsOf(stretch), all);
    unjoined_ -= AsInterval(windows);
    by_revision_[stretch.roster_revision()] += AsInterval(windows);
    for (const auto& lack : stretch.lacks()) {
      for (const TenureId tenure : lack.tenures()) {
        lacks_[tenure] += AsInterval(Overlap(FromWire(lack.windows()), windows));
      }
    }
  }
}

WindowSet Lacking::Of(TenureId tenure) const {
  WindowSet windows = unjoined_;
  if (const auto found = lacks_.find(tenure); found != lacks_.end()) windows += found->second;
  for (const auto& [revision, some] : by_revision_) {
    if (tenure > revision) windows += some;
  }
  return windows;
}

void Pending::Reset(const wire::Catalog& sealed) {
  all_.assign(sealed.pending().begin(), sealed.pending().end());
  Trim(sealed);
  ++version_;
}

void Pending::Trim(const wire::Catalog& sealed) {
  sealed_before_ = EndOf(sealed);
  sealed_digest_ = sealed.digest();
  std::erase_if(all_, [&](const auto& one) { return WindowsOf(one).end <= sealed_before_; });
  if (!all_.empty()) all_[0] = Cut(std::move(all_[0]), {sealed_before_, kEndOfTime});
}

void Pending::Add(wire::Stretch step, Window fixed) {
  step = Cut(std::move(step), {sealed_before_, kEndOfTime});
  const WindowRange windows = WindowsOf(step);
  if (Empty(windows)) return;
  ++version_;
  std::vector<wire::Stretch> later;
  for (wire::Stretch& stretch : std::exchange(all_, {})) {
    const WindowRange own = WindowsOf(stretch);
    if (own.end > windows.end) later.push_back(Cut(stretch, {windows.end, kEndOfTime}));
    if (own.begin < windows.begin) all_.push_back(Cut(std::move(stretch), {0, windows.begin}));
  }
  if (!all_.empty() && windows.begin > fixed && CanExtend(all_.size() - 1, step)) {
    Append(all_.back(), step);
  } else {
    all_.push_back(std::move(step));
  }
  std::ranges::move(later, std::back_inserter(all_));
}

// A stretch ends wherever the missing hosts change: the seal stops there, or a repair begins or
// ends. Those that follow are short at first, since a repair mostly ends soon after.
bool Pending::CanExtend(size_t index, const wire::Stretch& step) const {
  const std::set<TenureId> lacking = TenuresLacking(step);
  const auto alike = [&](const wire::Stretch& other) {
    return other.era().id() == step.era().id() && other.kind() == step.kind() &&
           TenuresLacking(other) == lacking;
  };
  const wire::Stretch& last = all_[index];
  if (index == 0 || !alike(last) || !alike(all_[index - 1]) || last.drained() ||
      WindowsOf(last).end != WindowsOf(step).begin || last.unfit() != step.unfit() ||
      last.useless() || last.whole_in() != step.whole_in() || last.together() != step.together() ||
      last.roster_revision() != step.roster_revision() || last.lost_size() != step.lost_size()) {
    return false;
  }
  const auto length = [](const wire::Stretch& one) {
    return WindowsOf(one).end - WindowsOf(one).begin;
  };
  const auto most = kLongStretch * static_cast<Window>(1 + all_.size() / kManyStretches);
  return length(last) < std::min(most, 2 * length(all_[index - 1]));
}

void Pending::Review(const ClusterView& view, Window stale_from, Window final_before) {
  outdated_ = false;
  verdicts_.clear();
  std::pair before(sealed_before_, sealed_digest_);
  for (wire::Stretch& stretch : all_) {
    const Verdict verdict = ReviewLacks(stretch, view);
    outdated_ |= verdict == Verdict::kStale;
    const bool follows = before == std::pair(WindowsOf(stretch).begin, stretch.follows());
    const bool straddles = verdict == Verdict::kWaiting && WindowsOf(stretch).begin < final_before;
    const bool stands =
        follows && !stretch.unfit() && !straddles && WindowsOf(stretch).end <= stale_from;
    verdicts_.push_back(stands ? verdict : Verdict::kStale);
    before = {WindowsOf(stretch).end, stretch.digest()};
  }
}

Pending::Verdict Pending::ReviewLacks(wire::Stretch& stretch, const ClusterView& view) {
  const pb::ControlState& state = view.state();
  for (const pb::Tenure& tenure : state.roster()) {
    const WindowRange windows{std::max(tenure.first_window(), WindowsOf(stretch).begin),
                              stretch.read_before()};
    if (Empty(windows)) continue;
    if (tenure.id() > stretch.roster_revision()) AddLack(stretch, tenure.id(), windows);
    // It may have read batches that no longer count.
    if (tenure.ending() == pb::COPIES_LOST &&
        std::ranges::count(stretch.lost(), tenure.id()) == 0) {
      GiveUp(stretch.era().id(), WindowsOf(stretch).end);
    }
  }
  stretch.set_roster_revision(state.roster_revision());

  const auto judge = [&](const wire::Stretch::Lack& lack, int index) {
    const bool presumed = !lack.presumed_ends().empty();
    const pb::Tenure* tenure = FindTenure(state, lack.tenures(index));
    // One that has left the roster has nothing that is not sealed.
    if (tenure == nullptr) return presumed ? Verdict::kStale : Verdict::kSound;
    const auto [complete_before, data_before, slowed, received] = view.ProgressOf(*tenure);
    const WindowRange windows = FromWire(lack.windows());
    if (presumed && complete_before == kEndOfTime) {
      if (tenure->ending() == pb::NOT_ENDED) return Verdict::kWaiting;
      return tenure->end().next_sequence() == lack.presumed_ends(index) ? Verdict::kSound
                                                                        : Verdict::kStale;
    }
    if (windows.begin < (presumed ? complete_before : std::min(complete_before, data_before))) {
      return Verdict::kStale;
    }
    return complete_before < windows.end ? Verdict::kWaiting : Verdict::kSound;
  };
  Verdict worst = Verdict::kSound;
  auto& lacks = *stretch.mutable_lacks();
  for (auto lack = lacks.begin(); lack != lacks.end();) {
    for (int i = lack->tenures_size() - 1; i >= 0; --i) {
      const Verdict verdict = judge(*lack, i);
      worst = std::max(worst, verdict);
      if (verdict != Verdict::kSound) continue;
      ++version_;
      lack->mutable_tenures()->erase(lack->tenures().begin() + i);
      if (lack->presumed_ends().empty()) continue;
      lack->mutable_presumed_ends()->erase(lack->presumed_ends().begin() + i);
    }
    lack = lack->tenures().empty() ? lacks.erase(lack) : std::next(lack);
  }
  return worst;
}

size_t Pending::Sound() const {
  return std::ranges::find_if(verdicts_, [](Verdict one) { return one != Verdict::kSound; }) -
         verdicts_.begin();
}

Window Pending::SoundEnd() const {
  const size_t sound = Sound();
  return sound == 0 ? sealed_before_ : WindowsOf(all_[sound - 1]).end;
}

std::optional<Pending::Stale> Pending::FirstStale(Window before) const {
  size_t index = std::ranges::find(verdicts_, Verdict::kStale) - verdicts_.begin();
  if (index == all_.size()) return std::nullopt;
  const Window begin = index == 0 ? sealed_before_ : WindowsOf(all_[index - 1]).end;
  if (begin >= before) return std::nullopt;
  Stale stale{{begin, begin}, index == Sound()};
  for (; index < all_.size() && verdicts_[index] == Verdict::kStale; ++index) {
    stale.windows.end = WindowsOf(all_[index]).end;
  }
  return stale;
}

const wire::Stretch* Pending::EndingAt(Window window) const {
  const auto found =
      std::ranges::find(all_, window, [](const auto& one) { return WindowsOf(one).end; });
  return found == all_.end() ? nullptr : &*found;
}

wire::Stretch* Pending::Find(uint64_t era, Window end) {
  const wire::Stretch* found = EndingAt(end);
  return found != nullptr && found->era().id() == era ? &all_[found - all_.data()] : nullptr;
}

void Pending::NoteWhole(uint64_t era, Window end, uint64_t epoch, bool apart) {
  wire::Stretch* stretch = Find(era, end);
  if (stretch == nullptr) return;
  stretch->set_whole_in(epoch);
  stretch->set_together(!apart);
  ++version_;
}

void Pending::GiveUp(uint64_t era, Window end) {
  wire::Stretch* stretch = Find(era, end);
  if (stretch == nullptr || stretch->useless()) return;
  stretch->set_unfit(true);
  stretch->set_useless(true);
  ++version_;
}

}  // namespace stitch::results
