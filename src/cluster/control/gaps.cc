#include "cluster/control/gaps.h"

#include "cluster/control/state.h"

namespace stitch {
namespace {

uint64_t NextRevision(pb::ControlState& state) {
  state.set_roster_revision(state.roster_revision() + 1);
  return state.roster_revision();
}

}  // namespace

const pb::Gap* GapAt(const pb::Tenure& tenure, Window window) {
  for (const pb::Gap& gap : tenure.gaps()) {
    if (gap.begin() <= window && window < gap.end()) return &gap;
  }
  return nullptr;
}

Window SkipGaps(const pb::Tenure& tenure, Window sliced, const pb::Seal& seal) {
  for (const pb::Gap& gap : tenure.gaps()) {
    if (gap.begin() <= std::max(sliced, seal.sealed_before()))
      sliced = std::max(sliced, ReadAgainFrom(tenure, gap));
  }
  return sliced;
}

Window FirstChangedWindow(const pb::Tenure& tenure, uint64_t roster_revision) {
  if (tenure.id() > roster_revision) return tenure.first_window();
  for (const pb::Gap& gap : tenure.gaps()) {
    if (gap.opened_in() > roster_revision) return gap.begin();
    if (gap.given_up_in() > roster_revision) return std::min(gap.given_up_from(), gap.end());
    if (gap.closed_in() > roster_revision) return gap.end();
  }
  return kEndOfTime;
}

Window FirstChangedWindow(const pb::ControlState& state, uint64_t roster_revision) {
  Window first = kEndOfTime;
  if (state.roster_revision() == roster_revision) return first;
  for (const pb::Tenure& tenure : state.roster())
    first = std::min(first, FirstChangedWindow(tenure, roster_revision));
  return first;
}

Window FirstUnsupplemented(const pb::Tenure& tenure, const SupplementedList& supplemented) {
  const bool sent_nothing = tenure.has_end() && tenure.ending() != pb::COPIES_LOST &&
                            tenure.end().next_sequence() == 0 && !AwaitsDisk(tenure);
  if (tenure.gaps().empty() || sent_nothing) return kEndOfTime;
  const pb::Supplemented* done = FindById(supplemented, tenure.id());
  for (const pb::Gap& gap : tenure.gaps()) {
    const Window first = std::max(gap.begin(), done ? done->before() : 0);
    if (first < ReadAgainFrom(tenure, gap)) return first;
  }
  return kEndOfTime;
}

WindowRange DueForSupplement(const pb::Tenure& tenure, Window sliced, const pb::Seal& seal) {
  const Window first = FirstUnsupplemented(tenure, seal.supplemented());
  const pb::Gap* gap = GapAt(tenure, first);
  if (gap == nullptr) return {};
  // An open gap may yet be closed where the stored results have stopped reading.
  const Window sure_before = gap->end() == kEndOfTime ? seal.read_before() : gap->end();
  return {first, std::max(first, std::min(sliced, sure_before))};
}

void OpenGap(Progress progress, Nanos heard_until, const pb::Seal& seal, pb::Tenure& tenure,
             pb::ControlState& state) {
  Window begin = std::max(progress.complete_before, seal.read_before());
  if (!tenure.gaps().empty()) begin = std::max(begin, tenure.gaps().rbegin()->end());
  pb::Gap& gap = *tenure.add_gaps();
  gap.set_begin(begin);
  gap.set_end(kEndOfTime);
  gap.set_opened_in(NextRevision(state));
  gap.set_heard_until(heard_until);
}

void CloseGap(const pb::Seal& seal, pb::Tenure& tenure, pb::ControlState& state) {
  pb::Gap& gap = *tenure.mutable_gaps()->rbegin();
  gap.set_end(std::max(gap.begin(), seal.read_before()));
  gap.set_closed_in(NextRevision(state));
}

bool NoteGivenUp(const pb::Seal& seal, pb::Tenure& tenure, pb::ControlState& state) {
  pb::Gap& gap = *tenure.mutable_gaps()->rbegin();
  if (gap.given_up_in() != 0) return false;
  gap.set_given_up_from(
      std::max(WindowOf(tenure.given_up_at()) + 1 + kSkewWindows, seal.read_before()));
  gap.set_given_up_in(NextRevision(state));
  return true;
}

bool DropFilledGaps(const pb::Seal& seal, pb::Tenure& tenure) {
  const int before = tenure.gaps_size();
  if (before == 0 || tenure.has_set_aside()) return false;
  // An empty gap still tells that a join which has gone past it meanwhile is void.
  EraseIf(*tenure.mutable_gaps(), [needed = FirstNeededWindow(tenure, seal)](const pb::Gap& gap) {
    return std::max(gap.end(), gap.begin() + 1) <= needed;
  });
  return tenure.gaps_size() != before;
}

void BeginBehindSeal(const pb::Seal& seal, pb::Tenure& tenure) {
  const Window begin = std::max(tenure.first_window(), WindowOf(tenure.start().progress()));
  tenure.set_first_window(std::max(tenure.first_window(), seal.read_before()));
  if (begin >= seal.read_before()) return;
  tenure.set_sliced_from(std::max<Window>(begin, 1));
  pb::Gap& gap = *tenure.add_gaps();
  gap.set_begin(tenure.sliced_from());
  gap.set_end(seal.read_before());
  gap.set_opened_in(tenure.id());
  gap.set_closed_in(tenure.id());
}

}  // namespace stitch
