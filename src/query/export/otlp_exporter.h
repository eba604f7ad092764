// Sends requests to an OpenTelemetry receiver. It is a client of the cluster like any other,
// so a slow or dead receiver costs the stitchers nothing: what is unsent simply stays stored.
#pragma once

#include <filesystem>
#include <functional>

#include "query/answers/question.h"
#include "query/export/post.h"

namespace stitch {

struct ExportCounts {
  uint64_t sent = 0;       // Spans that the receiver took.
  uint64_t rejected = 0;   // Spans that it refused for good.
  uint64_t unsampled = 0;  // Requests that were left out, as their applications asked.
  bool whole = true;       // Else some of what was asked for never left, and the log says why.
};

struct ExportOptions {
  bool follow = false;
  bool provisional = false;  // Whole requests go before they are final.
  bool unsampled = false;    // As for a SpanBatch.
  Nanos patience = 60 * kSecond;
  std::filesystem::path places{};  // The folder in which followers keep how far they have come.
  std::string id{};                // Of a follower. Empty: its receiver's headers stand for it.
  std::string cluster{};           // Its addresses, as they were given.
  size_t connections = 16;         // The most batches that are under way at once.
};

// Waits for so long, and returns true if the export should stop.
using Pause = std::function<bool(Nanos)>;

// Takes the parameters of "requests". With `follow` it goes on with each window as it becomes
// final, from where the same export last stopped, and waits for the receiver and the cluster for as
// long as it takes. Without, it throws Error when the receiver has failed for `patience`.
ExportCounts ExportOtlp(Answerer& answerer, Question question, const Receiver& receiver,
                        const ExportOptions& options, const Pause& pause);

}  // namespace stitch
