#include "cluster/control/reports.h"

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/state.h"

namespace stitch {
namespace {

// A host that is no further behind the middle one is not late.
constexpr Window kUsualSpread = 1;

}  // namespace

Reports::Reports(Control& control, Task on_progress)
    : control_(control), on_progress_(std::move(on_progress)) {
  control.OnState([this] {
    for (const pb::Tenure& tenure : control_.log().just_left()) {
      reports_.erase(tenure.id());
      active_in_.erase(tenure.id());
    }
  });
}

void Reports::Note(const pb::Report& report) {
  const pb::Tenure* tenure = FindById(control_.state().roster(), report.tenure());
  if (!tenure) return;
  pb::Report& known = reports_[report.tenure()];
  if (report.epoch() >= known.epoch()) {
    known.set_epoch(report.epoch());
    known.set_whole(report.whole());
    known.set_active(report.active());
    known.set_ending(report.ending());
    const bool has_sent = known.acknowledged().next_sequence() > 0;
    proposals_ += IsPassed(*tenure) && report.silence() < known.silence();
    if (report.silence() < known.silence() && has_sent && !tenure->replayed())
      on_return_(known.silence() - report.silence(), known.complete_before());
    known.set_silence(report.silence());
    known.set_slowed(report.slowed());
    proposals_ += report.stage() != known.stage() && report.stage() == pb::Tenure::RETIRING;
    known.set_stage(report.stage());
    known.set_unsliced(report.unsliced());
    known.set_events_aside(report.events_aside());
    known.set_overcame(report.overcame());
    if (report.load() != 0) known.set_load(report.load());
    proposals_ += (report.whole() && tenure->whole_epoch() != report.epoch()) ||
                  (report.ending() != pb::NOT_ENDED && tenure->ending() == pb::NOT_ENDED);
  }
  if (uint64_t& epoch = active_in_[tenure->id()]; report.active() && report.epoch() > epoch) {
    epoch = report.epoch();
    if (report.acknowledged().next_sequence() < known.acknowledged().next_sequence()) {
      RecordLostMark(tenure->id(), known.acknowledged());
    }
  }
  // An ending is proposed at exactly its owner's mark.
  if (report.acknowledged().next_sequence() >= known.acknowledged().next_sequence() ||
      (report.epoch() == known.epoch() && report.ending() != pb::NOT_ENDED)) {
    *known.mutable_acknowledged() = report.acknowledged();
  }
  known.set_roster_revision(std::max(known.roster_revision(), report.roster_revision()));
  known.set_data_before(std::max(known.data_before(), report.data_before()));
  if (report.complete_before() > known.complete_before()) {
    known.set_complete_before(report.complete_before());
    on_progress_();
  }
}

// Its collector may be dead, and then only this node's memory knows how much was lost.
void Reports::RecordLostMark(TenureId id, const pb::Mark& mark) {
  const auto record = [id, mark](Control::Edit& edit) {
    pb::Tenure* tenure = FindById(*edit.state.mutable_roster(), id);
    const bool news = tenure && tenure->ending() == pb::NOT_ENDED &&
                      tenure->reached().next_sequence() < mark.next_sequence();
    if (news) *tenure->mutable_reached() = mark;
    return news;
  };
  control_.Update(record, [](bool) {});
}

const pb::Report& Reports::Of(TenureId tenure) const {
  const auto at = reports_.find(tenure);
  return at == reports_.end() ? pb::Report::default_instance() : at->second;
}

Progress Reports::ProgressOf(const pb::Tenure& tenure) const {
  const pb::Report& report = Of(tenure.id());
  // What an earlier owner had sliced cannot be had meanwhile, so it is like a late host.
  const Window most = AwaitsDisk(tenure) ? control_.seal().read_before() : kEndOfTime;
  const Window sliced = std::max(std::min(report.complete_before(), most), tenure.first_window());
  Window passed = SkipGaps(tenure, sliced, control_.seal());
  // An owner that has yet to hear of a gap's end or start would give the join the wrong records.
  if (!tenure.gaps().empty())
    passed = std::min(passed, FirstChangedWindow(tenure, report.roster_revision()));
  // It is back, and its gap is about to be closed. Its own new windows must not carry the join past
  // it meanwhile.
  if (report.active() && report.epoch() == tenure.epoch() && tenure.ending() == pb::NOT_ENDED &&
      !IsBeingRetired(tenure) && HasGoneOn(tenure, report.acknowledged().progress())) {
    passed = std::min(passed, control_.seal().read_before());
  }
  // If no other host goes on, the windows of its tail must still be stored.
  const bool has_tail =
      (HasOpenGap(tenure) || tenure.has_set_aside()) && report.acknowledged().next_sequence() > 0;
  const Window tail_end = has_tail ? WindowOf(report.acknowledged().progress()) + 1 : 0;
  return {passed,
          std::max(report.data_before(), tail_end),
          report.slowed(),
          std::min(CompleteBefore(report.acknowledged().progress(), 0), most),
          report.acknowledged().next_sequence(),
          report.acknowledged().last() ? report.acknowledged().progress() : 0};
}

const pb::Mark& Reports::AcknowledgedOf(const pb::Tenure& tenure) const {
  if (tenure.ending() != pb::NOT_ENDED) return tenure.end();
  const pb::Mark& reported = Of(tenure.id()).acknowledged();
  return reported.next_sequence() > tenure.start().next_sequence() ? reported : tenure.start();
}

bool Reports::KnowsEveryMark() const {
  return std::ranges::all_of(control_.state().roster(), [&](const pb::Tenure& tenure) {
    const pb::Report& report = Of(tenure.id());
    return tenure.ending() != pb::NOT_ENDED ||
           (report.active() && report.epoch() == tenure.epoch());
  });
}

IngestTotals Reports::Totals() const {
  IngestTotals totals = DepartedTotals(control_.state());
  for (const pb::Tenure& tenure : control_.state().roster()) {
    AddToTotals(tenure, AcknowledgedOf(tenure), totals);
  }
  return totals;
}

pb::Overview Reports::Summarize() const {
  const auto& roster = control_.state().roster();
  std::vector<Window> all;
  for (const pb::Tenure& tenure : roster) all.push_back(ProgressOf(tenure).complete_before);
  std::vector<Window> open = all;
  std::erase(open, kEndOfTime);
  pb::Overview overview;
  if (open.empty()) return overview;
  const auto middle = open.begin() + open.size() / 2;
  std::ranges::nth_element(open, middle);
  Window passed = *middle;
  for (const Window window : open) {
    if (window >= *middle - kUsualSpread) passed = std::min(passed, window);
  }
  overview.set_passed(passed);
  overview.set_roster_revision(control_.state().roster_revision());
  for (int i = 0; i < roster.size(); ++i) {
    if (all[i] >= passed) continue;
    overview.add_late(roster[i].id());
    overview.add_late_windows(passed - all[i]);
  }
  return overview;
}

Progress Reports::LeastProgressOf(const pb::Tenure& tenure) const {
  const Progress reported = ProgressOf(tenure);
  if (FirstChangedWindow(tenure, overview_.roster_revision()) != kEndOfTime) return reported;
  Window passed = overview_.passed();
  const int at = std::ranges::lower_bound(overview_.late(), tenure.id()) - overview_.late().begin();
  if (at < std::min(overview_.late_size(), overview_.late_windows_size()) &&
      overview_.late(at) == tenure.id()) {
    passed -= overview_.late_windows(at);
  }
  // Any window that it has passed may have records.
  return passed > reported.complete_before ? Progress{passed, passed} : reported;
}

}  // namespace stitch
