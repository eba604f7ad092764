// Checksums and compression stop random bytes at the door. So a fuzzer's input describes sound
// data, and then the damage to do to it.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <string>
#include <vector>

#include "trace/event/batch.h"

namespace stitch::fuzz {

// The batches of one stream, well formed but with any events at all. The last is marked so.
std::vector<Batch> ArbitraryStream(FuzzedDataProvider& input, int most_batches, int most_events);

// Overwrites, inserts or cuts bytes, a few times.
void Damage(FuzzedDataProvider& input, std::string& bytes);

}  // namespace stitch::fuzz
