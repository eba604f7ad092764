// Causes in plain words.
#pragma once

#include <string>
#include <vector>

#include "query/answers/finding.h"

namespace stitch {

std::string Count(double count);  // "0.25" or "1,200"
std::string Percent(double part);

// "ledger thread commit-3 on ledger-2 waiting on lock 0x7f3a, held by compactor (in fdatasync)"
std::string Describe(const Cause& cause);
inline std::string Describe(const Owner& owner) { return Describe(Cause{owner}); }

std::string Subject(const Finding& finding);   // "p99 of POST /pay"
std::string RiseText(const Finding& finding);  // "p99 rose 40 ms; 70% of it is ..."
std::string HangText(const Finding& finding);
// Where failures begin, as a clause. Empty if that is not known.
std::string FailureCause(const Failures& failures);

// Whether a cause rests on links that are not proven.
Evidence EvidenceOf(const Cause& cause);

// Of the rise: slower, more_calls, more_connections, in_a_row, mix or load. Empty if there is none.
std::string_view ChangeOf(const Finding& finding);

// What the first cause leaves open, each as a clause.
std::vector<std::string> CauseDoubts(const Finding& finding);

std::string RestartsText(const Restarts& restarts);

}  // namespace stitch
