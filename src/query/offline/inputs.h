// Prepares recordings for stitching or replay.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "trace/event/recording.h"

namespace stitch {

// FindRecordings, with each stream once, however many copies of its file were given. It lifts this
// process's limit on open files, so that all can be read side by side. Throws Error, also for two
// different files of one stream.
std::vector<std::filesystem::path> DistinctRecordings(const std::vector<std::string>& paths);

// What to add to each recording's `clock_offset`, so that hosts that talked to each other agree on
// the time. All is 0 while they are within 200 ms of each other. Otherwise the hosts
// that differ from the majority are moved, and each move is logged. Throws Error, also for two
// recordings that are seen to have traced the same process at the same time.
std::vector<Nanos> AlignRecordings(const std::vector<std::filesystem::path>& recordings);

// The reader's next batch, with `move` added to its `clock_offset`.
std::optional<Bytes> NextBatch(RecordingReader& reader, Nanos move);

}  // namespace stitch
