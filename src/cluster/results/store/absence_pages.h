// Final windows name the hosts that they lack for as long as they are kept, and every seal carries
// that record. So most of it is in packed pages, which are written once and unpacked when asked
// for.
#pragma once

#include "cluster/control/state.pb.h"
#include "cluster/results/results.pb.h"
#include "cluster/results/store/window_set.h"
#include "query/answers/results.h"

namespace stitch::results {

using AbsenceList = google::protobuf::RepeatedPtrField<wire::Absence>;

inline constexpr int kPageAbsences = 512;
// Beyond this, some megabytes, the oldest windows expire together with their page.
inline constexpr int kMaxAbsencePages = 1024;

// Its windows, but for those that a rejoin has given the host.
WindowSet StillAbsent(const wire::Absence& absence);

// Throws Error.
AbsenceList UnpackAbsences(std::string_view packed);
wire::AbsencePage PageOf(AbsenceList absences);

// Those of the catalog's final windows.
AbsencesIn FinalAbsences(const wire::Catalog& sealed, const AbsenceList& unsealed = {});
// The windows that were stored when the tenure came with events for them, until its supplement is.
WindowRange LateWindowsOf(const pb::Tenure& tenure);

}  // namespace stitch::results
