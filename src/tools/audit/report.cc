#include "tools/audit/report.h"

#include "query/answers/json_writer.h"

namespace stitch {

std::string Describe(const OwnedEvents& events, bool as_json) {
  const std::string stream = fmt::format("{:016x}", events.stream);
  const std::string request = events.request ? IdText(*events.request) : "";
  if (!as_json) {
    return fmt::format("{} {} {}+{} {}{}\n", Printable(events.host), stream, events.first,
                       events.count, request, events.reason);
  }
  std::string line;
  JsonWriter json(line);
  json.Line([&] {
    json.Field("host", events.host)
        .Field("stream", stream)
        .Field("first", events.first)
        .Field("count", events.count)
        .Optional("request", request)
        .Optional("reason", events.reason);
  });
  return line;
}

std::string Describe(const DeepAudit& audit, WindowRange range, bool as_json) {
  std::string out;
  if (as_json) {
    JsonWriter json(out);
    json.Line([&] {
      json.Field("from_ns", StartOf(range.begin))
          .Field("to_ns", StartOf(range.end))
          .Field("events", audit.events)
          .Field("in_graphs", audit.in_graphs)
          .Object("unmatched",
                  [&] {
                    for (const auto& [reason, count] : audit.unmatched) json.Field(reason, count);
                  })
          .Field("open", audit.open)
          .Field("without_owner", audit.without_owner)
          .Field("with_several_owners", audit.with_several_owners)
          .Field("hops_not_in_log", audit.hops_not_in_log)
          .Field("windows_differing", audit.windows_differing)
          .Field("passed", audit.passed());
    });
    return out;
  }
  const auto row = [&](uint64_t count, std::string_view what) {
    if (count > 0) out += fmt::format("{:>15}  {}\n", CountText(count), what);
  };
  out = fmt::format("{}: {} events in {}\n", audit.passed() ? "Passed" : "FAILED",
                    CountText(audit.events), RangeText(range));
  row(audit.in_graphs, "in one request's graph");
  for (const auto& [reason, count] : audit.unmatched)
    row(count, fmt::format("unmatched: {}", reason));
  row(audit.open, "still open");
  row(audit.without_owner, "WITH NO OWNER");
  row(audit.with_several_owners, "WITH SEVERAL OWNERS");
  row(audit.hops_not_in_log, "HOPS OF FINAL GRAPHS ARE NOT IN THE RAW LOG");
  row(audit.windows_differing, "WINDOWS' LEDGERS DIFFER FROM THE RAW LOG OR THE GRAPHS");
  if (audit.hops_not_in_log + audit.windows_differing > 0) {
    out +=
        "A stream that ended before every stitcher's last start, and whose batches are gone, can "
        "cause this too.\n";
  }
  return out;
}

}  // namespace stitch
