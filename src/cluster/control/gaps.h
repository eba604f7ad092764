// A gap is a run of windows that the join stores without a stream, because that was silent or not
// known yet. The stream's one slicer makes records for them all the same, and those become a
// supplement. So each record is read once: by the join, or for a supplement. Pure.
//
//   windows   | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
//   records    join    supplement      join
//                     ^ fell silent   ^ the join had read so far when it was heard again
#pragma once

#include "cluster/control/view.h"

namespace stitch {

inline Window SlicedFrom(const pb::Tenure& tenure) {
  return tenure.sliced_from() != 0 ? tenure.sliced_from() : tenure.first_window();
}

inline bool HasOpenGap(const pb::Tenure& tenure) {
  return !tenure.gaps().empty() && tenure.gaps().rbegin()->end() == kEndOfTime;
}

// Whether a stream that is at this progress has sent more since its open gap began.
inline bool HasGoneOn(const pb::Tenure& tenure, Nanos progress) {
  return HasOpenGap(tenure) && !tenure.has_set_aside() &&
         WindowOf(progress) > WindowOf(tenure.gaps().rbegin()->heard_until());
}

// Where the join goes on reading the tenure after one of its gaps. While it is set aside, nobody
// knows how far its records reach.
inline Window ReadAgainFrom(const pb::Tenure& tenure, const pb::Gap& gap) {
  return tenure.has_set_aside() && &gap == &*tenure.gaps().rbegin() ? kEndOfTime : gap.end();
}

// The gap that has the window, or null.
const pb::Gap* GapAt(const pb::Tenure& tenure, Window window);

// How far the join need not wait for a tenure whose slicer has completed the windows before
// `sliced`.
Window SkipGaps(const pb::Tenure& tenure, Window sliced, const pb::Seal& seal);

// The first window that the join must read otherwise than it did at that revision of the roster.
// kEndOfTime if there is none.
Window FirstChangedWindow(const pb::Tenure& tenure, uint64_t roster_revision);
Window FirstChangedWindow(const pb::ControlState& state, uint64_t roster_revision);

using SupplementedList = google::protobuf::RepeatedPtrField<pb::Supplemented>;

// The first window of its gaps that no supplement accounts for. kEndOfTime if there is none.
Window FirstUnsupplemented(const pb::Tenure& tenure, const SupplementedList& supplemented);
// The tenure's records of earlier windows are no longer needed.
inline Window FirstNeededWindow(const pb::Tenure& tenure, const pb::Seal& seal) {
  return std::min(seal.sealed_before(), FirstUnsupplemented(tenure, seal.supplemented()));
}
// The next windows of its gaps that can go to a supplement, which may be none.
WindowRange DueForSupplement(const pb::Tenure& tenure, Window sliced, const pb::Seal& seal);

// Earlier windows are final.
inline Window FinalBefore(const pb::Seal& seal) {
  return seal.has_awaited_from() ? std::min(seal.awaited_from(), seal.sealed_before())
                                 : seal.sealed_before();
}

// These four change `state`, which has the tenure, and must be stored only while the seal is
// `seal`. No window that the stored results have read changes sides.
void OpenGap(Progress progress, Nanos heard_until, const pb::Seal& seal, pb::Tenure& tenure,
             pb::ControlState& state);
void CloseGap(const pb::Seal& seal, pb::Tenure& tenure, pb::ControlState& state);
// For its open gap. Returns false if that has been noted.
bool NoteGivenUp(const pb::Seal& seal, pb::Tenure& tenure, pb::ControlState& state);
// Those whose windows and supplements are stored. Returns whether there were any.
bool DropFilledGaps(const pb::Seal& seal, pb::Tenure& tenure);

// For a new tenure, whose `first_window` is where its stream begins: the windows that the stored
// results have read already are its first gap.
void BeginBehindSeal(const pb::Seal& seal, pb::Tenure& tenure);

}  // namespace stitch
