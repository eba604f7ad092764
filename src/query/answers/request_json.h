#pragma once

#include "analysis/explain/owner.h"
#include "query/answers/json_writer.h"

namespace stitch {

// Where an owner's thread and its holder were, if that is known.
struct Functions {
  std::string_view own;
  std::string_view holder;
};

// The fields of a blame row, but for its time.
void WriteOwner(JsonWriter& json, const Owner& owner, const Functions& functions = {});

enum class Detail : uint8_t {
  kBrief,  // Only the number of hops, and the largest row of blame.
  kBlame,
  kCalls,  // Also each hop's calls.
  kSpans,  // Also the links between requests and their jobs, both ways.
  kWaterfall,
};

// The fields of a request.
void WriteRequest(JsonWriter& json, const Request& request, bool final, Detail detail);
std::string RequestLine(const Request& request, bool final, Detail detail);
// About the most that its line takes at kWaterfall, while that grows or becomes a file.
uint64_t WaterfallMemory(const Request& request);

}  // namespace stitch
