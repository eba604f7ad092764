// The calls in a summary's bytes. The format is specified in docs/formats/summary.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "analysis/explain/summary_tables.h"

namespace stitch {

// Names are stored as numbers, which the summary gives out and looks up.
using NumberOfName = absl::FunctionRef<uint64_t(std::string_view)>;
using NameOfNumber = absl::FunctionRef<std::string_view(uint64_t)>;

void EncodeKey(const CallKey& key, NumberOfName number, WireWriter& out);
CallKey DecodeKey(WireReader& in, NameOfNumber name);
void EncodeCalls(const CallTable& table, NumberOfName number, WireWriter& out);
void MergeCalls(WireReader in, NameOfNumber name, CallTable& table);

// Up to version 4 a table counted only hops, and which of them failed.
struct OlderCounts {
  std::map<NameId, uint64_t> hops;    // By route.
  std::map<NameId, uint64_t> failed;  // By the first name of a failure.
};
void MergeCalls(const OlderCounts& counts, const Names& names, CallTable& table);

}  // namespace stitch
