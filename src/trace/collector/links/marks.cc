#include "trace/collector/links/marks.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/core/hash.h"

namespace stitch::links {
namespace {

// A shorter value is rather a placeholder, such as "-" or "unknown".
constexpr size_t kShortestId = 8;

// The id is what follows `after` in the header's value, up to `until`.
struct IdHeader {
  std::string_view name;
  Mark mark;
  std::string_view after;
  char until = ',';
};

constexpr IdHeader kIdHeaders[] = {{"traceparent", kTrace, "-", '-'},
                                   {"b3", kTrace, "", '-'},
                                   {"x-b3-traceid", kTrace},
                                   {"uber-trace-id", kTrace, "", ':'},
                                   {"x-amzn-trace-id", kTrace, "Root=", ';'},
                                   {"x-cloud-trace-context", kTrace, "", '/'},
                                   {"x-datadog-trace-id", kTrace},
                                   {"x-request-id", kRequestId},
                                   {"x-correlation-id", kRequestId}};

constexpr std::string_view kUserHeaders[] = {"cookie", "authorization"};

// For the low bits of a name's first letter, a bit for those of its second.
constexpr auto kStarts = [] {
  std::array<uint32_t, 32> starts{};
  const auto add = [&](std::string_view name) { starts[name[0] & 31] |= 1U << (name[1] & 31); };
  for (const IdHeader& header : kIdHeaders) add(header.name);
  for (const std::string_view name : kUserHeaders) add(name);
  return starts;
}();

bool IsNamed(std::string_view name, std::string_view known) {
  return name.size() == known.size() &&
         absl::EqualsIgnoreCase({name.data(), name.size()}, {known.data(), known.size()});
}

}  // namespace

bool Marks::MayMatter(std::string_view start) {
  return start.size() < 2 || (kStarts[start[0] & 31] >> (start[1] & 31) & 1) != 0;
}

void Marks::NoteHeader(std::string_view name, std::string_view value) {
  if (std::ranges::any_of(kUserHeaders, [&](auto known) { return IsNamed(name, known); })) {
    // HTTP/2 may send each cookie by itself, and a proxy then joins them.
    for (size_t at = 0; at < value.size();) {
      const std::string_view part = value.substr(at, value.find("; ", at) - at);
      hashes_[kUser] += HashBytes(part, kUser);
      at += part.size() + 2;
    }
    return;
  }
  for (const IdHeader& header : kIdHeaders) {
    if (!IsNamed(name, header.name)) continue;
    const size_t start = value.find(header.after);
    if (start == value.npos) return;
    std::string_view id = value.substr(start + header.after.size());
    id = id.substr(0, id.find(header.until));
    if (id.size() < kShortestId || id.find_first_not_of("0-") == id.npos) return;
    // Of several formats the standard one counts, since services are likeliest to pass it on.
    const bool standard = &header == kIdHeaders;
    if (standard || hashes_[header.mark] == 0) hashes_[header.mark] = HashBytes(id, header.mark);
    // A proxy passes its caller's span on too, which tells the requests of one trace apart.
    if (standard) hashes_[kSpan] = HashBytes(value, kSpan);
    return;
  }
}

void Marks::NoteTarget(std::string_view method, std::string_view target) {
  if (target.empty()) return;
  hashes_[kTarget] = HashBytes(target, HashBytes(method));
  if (hashes_[kUser] != 0) hashes_[kTargetAndUser] = Mix(hashes_[kTarget], hashes_[kUser]);
}

}  // namespace stitch::links
