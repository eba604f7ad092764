// Values as people read them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "analysis/graph/request.h"
#include "base/core/time.h"

namespace stitch {

inline constexpr std::string_view kOnlyRequests =
    "Background work is covered only if it comes from a queue that stitch follows.";

// A traced name as valid UTF-8 that cannot steer a terminal: other bytes become \xNN.
std::string Printable(std::string_view name);
// The name that Printable shows so, or else the text itself.
std::string FromPrintable(std::string_view text);

// Undoes a URL's %NN escapes, and throws UsageError for a bad one. A plus stays a plus.
std::string Unescape(std::string_view text);

std::string DurationText(Nanos duration);  // "39.8 ms"
std::string TimeText(Nanos time);          // RFC 3339 in UTC, to the millisecond.
std::string RangeText(WindowRange range);  // As --range takes it.
std::string CountText(uint64_t count);     // "1,234,567"
std::string AgeText(Nanos age);            // "15 min"

bool IsEndpointId(std::string_view endpoint);
// An opaque id is called an endpoint, since it says nothing by itself.
std::string EndpointText(std::string_view endpoint);

// Empty for Segment::kNoSyscall.
std::string SyscallName(uint16_t number);

std::string TraceText(const TraceId& trace);  // 32 hex digits.
std::optional<TraceId> ParseTrace(std::string_view text);

std::string IdText(RequestId id);
std::optional<RequestId> ParseId(std::string_view text);

}  // namespace stitch
