#include "query/export/spans.h"

#include <absl/strings/escaping.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "base/core/hash.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

using Json = nlohmann::json;

constexpr Nanos kShownPart = 100;  // A blame row under this part of the latency gets no event.

std::string BigEndian(uint64_t value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// A null is left out.
template <typename Message>
void Set(Message& message, const std::string& key, const Json& value) {
  if (value.is_null()) return;
  otlp::Attribute& attribute = *message.add_attributes();
  attribute.set_key(key);
  if (value.is_string()) attribute.mutable_value()->set_text(value.get<std::string>());
  if (value.is_boolean()) attribute.mutable_value()->set_flag(value);
  if (value.is_number()) attribute.mutable_value()->set_number(value);
}

void SetEndpoint(otlp::Span& span, const std::string& side, const Json& endpoint) {
  if (endpoint.is_null()) return;
  const std::string text = endpoint;
  const size_t colon = text.rfind(':');
  const size_t bracket = text.starts_with('[') ? 1 : 0;
  Set(span, side + ".address", text.substr(bracket, colon - 2 * bracket));
  Set(span, side + ".port", std::stoi(text.substr(colon + 1)));
}

// The trace that the application itself put the request in. A proxy in front may have started it,
// so that only the hops below the root show it.
std::optional<std::string> OwnersTrace(const Json& request) {
  for (const Json& hop : request["hops"]) {
    if (hop.contains("trace_id")) return absl::HexStringToBytes(hop["trace_id"].get<std::string>());
  }
  return std::nullopt;
}

// A holder serves another request, or none, so it is an attribute and never a parent.
void AddBlame(otlp::Span& root, const Json& request) {
  Set(root, "stitch.request.id", request["id"]);
  Set(root, "stitch.complete", request["complete"]);
  for (const auto& [tier, ns] : request["tiers"].items()) Set(root, "stitch.tier_ns." + tier, ns);
  for (const Json& row : request["blame"]) {
    if (row["ns"].get<Nanos>() < request["latency_ns"].get<Nanos>() / kShownPart) break;
    otlp::Span::Event& event = *root.add_events();
    event.set_name("stitch.blame");
    event.set_time_unix_nano(root.start_time_unix_nano());
    for (const auto& [key, value] : row.items()) {
      if (!value.is_object()) {
        Set(event, "stitch." + key, value);
        continue;
      }
      for (const auto& [field, inner] : value.items()) Set(event, "stitch.holder." + field, inner);
    }
  }
}

}  // namespace

otlp::Span& SpanBatch::NewSpan(const std::string& tier, const std::string& host, int64_t pid) {
  auto*& scope = resources_[{tier, host, pid}];
  if (scope == nullptr) {
    auto& resource = *message_.add_resource_spans();
    Set(*resource.mutable_resource(), "service.name", tier);
    Set(*resource.mutable_resource(), "host.name", host);
    if (pid != 0) Set(*resource.mutable_resource(), "process.pid", pid);
    scope = resource.mutable_scope_spans();
    scope->mutable_scope()->set_name("stitch");
  }
  ++spans_;
  return *scope->add_spans();
}

void SpanBatch::Add(std::string_view line) {
  const Json request = Json::parse(line);
  const RequestId id = ParseId(request["id"].get<std::string>()).value();
  const auto span_id = [&](uint64_t hop) { return BigEndian(Mix(id.hash, hop) | 1); };
  const std::string trace =
      OwnersTrace(request).value_or(BigEndian(id.window) + BigEndian(id.hash));
  size_t index = 0;
  for (const Json& hop : request["hops"]) {
    otlp::Span& span =
        NewSpan(hop["tier"], hop["host"], hop["pid"].is_null() ? 0 : hop["pid"].get<int64_t>());
    const Nanos start = request["start_ns"].get<Nanos>() + hop["offset_ns"].get<Nanos>();
    span.set_trace_id(trace);
    span.set_span_id(span_id(index++));
    span.set_name(hop.value("endpoint", "").find('/') != std::string::npos
                      ? hop["endpoint"].get<std::string>()
                      : hop["tier"].get<std::string>());
    if (hop.value("failed", false)) span.mutable_status()->set_code(otlp::Span::Status::ERROR);
    for (const char* field : {"endpoint", "unit"})
      Set(span, std::string("stitch.") + field, hop.value(field, Json()));
    span.set_kind(otlp::Span::SERVER);
    span.set_start_time_unix_nano(start);
    span.set_end_time_unix_nano(start + hop["end_mono_ns"].get<Nanos>() -
                                hop["start_mono_ns"].get<Nanos>());
    Set(span, "stitch.evidence", hop["evidence"]);
    if (!hop["tids"].empty()) Set(span, "thread.id", hop["tids"][0]);
    SetEndpoint(span, "client", hop["client"]);
    SetEndpoint(span, "server", hop["server"]);
    if (hop["parent"].is_null()) {
      AddBlame(span, request);
    } else {
      span.set_parent_span_id(span_id(hop["parent"]));
    }
  }
}

}  // namespace stitch
