// The failures in a summary's bytes. The format is specified in docs/formats/summary.md.
#pragma once

#include "analysis/explain/call_codec.h"
#include "analysis/explain/failure_table.h"

namespace stitch {

void EncodeFailures(const FailureTable& table, NumberOfName number, WireWriter& out);
void MergeFailures(WireReader in, NameOfNumber name, FailureTable& table);

// How many hops failed, by their route and host. First hops with an error have a tier for a route.
using FailingHosts = std::map<std::pair<std::string_view, std::string_view>, uint64_t>;
// Up to version 6 there were no trails. This makes some that agree with what was stored.
void MergeFailures(const CallTable& calls, FailingHosts hosts, FailureTable& table);

}  // namespace stitch
