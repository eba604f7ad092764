#include "query/export/spans.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "base/core/hash.h"
#include "query/answers/words.h"
#include "query/export/attributes.h"

namespace stitch {
namespace {

using Json = nlohmann::json;

constexpr Nanos kShownPart = 100;  // A blame row under this part of the latency gets no event.

std::string BigEndian(uint64_t value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// The first hop that the application put in a trace. A proxy in front may have started that, so
// that only the hops below the root show it.
const Json* FirstTracedHop(const Json& request) {
  for (const Json& hop : request["hops"]) {
    if (hop.contains("trace_id")) return &hop;
  }
  return nullptr;
}

std::string BytesOf(const Json& hop, const char* field) {
  return absl::HexStringToBytes(hop.value(field, ""));
}

std::string OwnTrace(RequestId id) { return BigEndian(id.window) + BigEndian(id.hash); }
// A hop's number is its index. A call's has its own index, from 1, above that.
std::string SpanId(RequestId id, uint64_t number) { return BigEndian(Mix(id.hash, number) | 1); }

// To the root of the request that the field `id` names. Its other fields begin with `prefix`.
void AddLink(otlp::Span& span, const Json& from, const std::string& prefix, const char* id,
             const char* role) {
  const Json other = from.value(id, Json());
  if (other.is_null()) return;
  const RequestId request = ParseId(other.get<std::string>()).value();
  otlp::Span::Link& link = *span.add_links();
  const std::string trace = BytesOf(from, (prefix + "trace_id").c_str());
  link.set_trace_id(trace.empty() ? OwnTrace(request) : trace);
  link.set_span_id(SpanId(request, 0));
  SetAttribute(link, "stitch.link", role);
  SetAttribute(link, "stitch.evidence", from[prefix + "evidence"]);
}

void AddLinks(otlp::Span& root, const Json& request) {
  SetAttribute(root, "stitch.queued_ns", request.value("queued_ns", Json()));
  AddLink(root, request, "producer_", "producer", "producer");
  for (const Json& job : request.value("jobs", Json::array())) AddLink(root, job, "", "id", "job");
}

void DescribeHop(otlp::Span& span, const Json& hop, bool is_job) {
  span.set_kind(is_job ? otlp::Span::CONSUMER : otlp::Span::SERVER);
  Describe(span, hop, nullptr, hop["tier"]);
  for (const char* field : {"endpoint", "unit", "evidence"})
    SetAttribute(span, std::string("stitch.") + field, hop.value(field, Json()));
  SetAttribute(span, "stitch.client.request_id", hop.value("request_id", Json()));
  if (!hop["tids"].empty()) SetAttribute(span, "thread.id", hop["tids"][0]);
}

// `callee` is null if no hop served it.
void DescribeCall(otlp::Span& span, const Json& call, const Json* callee) {
  const Json& peer = callee != nullptr ? (*callee)["tier"] : call["server"];
  span.set_kind(otlp::Span::CLIENT);
  Describe(span, call, callee, peer.is_null() ? "call" : peer.get<std::string>());
  SetAttribute(span, "peer.service", peer);
  SetAttribute(span, "service.peer.name", peer);
  SetAttribute(span, "stitch.evidence", call["evidence"]);
}

// A holder serves another request, or none, so it is an attribute and never a parent.
void AddBlame(otlp::Span& root, const Json& request) {
  SetAttribute(root, "stitch.request.id", request["id"]);
  SetAttribute(root, "stitch.certainty", request["certainty"]);
  SetAttribute(root, "stitch.complete", request["complete"]);
  SetAttribute(root, "stitch.origin", request["origin"]);
  if (const std::vector<std::string> doubts = request["doubts"]; !doubts.empty()) {
    SetAttribute(root, "stitch.doubts", fmt::to_string(fmt::join(doubts, ",")));
  }
  for (const auto& [tier, ns] : request["tiers"].items())
    SetAttribute(root, "stitch.tier_ns." + tier, ns);
  for (const Json& row : request["blame"]) {
    if (row["ns"].get<Nanos>() < request["latency_ns"].get<Nanos>() / kShownPart) break;
    otlp::Span::Event& event = *root.add_events();
    event.set_name("stitch.blame");
    event.set_time_unix_nano(root.start_time_unix_nano());
    for (const auto& [key, value] : row.items()) {
      if (!value.is_object()) {
        SetAttribute(event, "stitch." + key, value);
        continue;
      }
      for (const auto& [field, inner] : value.items())
        SetAttribute(event, "stitch.holder." + field, inner);
    }
  }
}

}  // namespace

otlp::Span& SpanBatch::NewSpan(const std::string& tier, const std::string& host, int64_t pid) {
  auto*& scope = resources_[{tier, host, pid}];
  if (scope == nullptr) {
    auto& resource = *message_.add_resource_spans();
    SetAttribute(*resource.mutable_resource(), "service.name", tier);
    SetAttribute(*resource.mutable_resource(), "host.name", host);
    if (pid != 0) SetAttribute(*resource.mutable_resource(), "process.pid", pid);
    scope = resource.mutable_scope_spans();
    scope->mutable_scope()->set_name("stitch");
  }
  ++spans_;
  return *scope->add_spans();
}

void SpanBatch::Add(std::string_view line) {
  const Json request = Json::parse(line);
  const Json& hops = request["hops"];
  const Json* traced = FirstTracedHop(request);
  if (traced != nullptr && !traced->value("sampled", true)) {
    if (!with_unsampled_) return void(++left_out_);
    traced = nullptr;
  }
  const RequestId id = ParseId(request["id"].get<std::string>()).value();
  const std::string trace = traced != nullptr ? BytesOf(*traced, "trace_id") : OwnTrace(id);
  const auto span_id = [&](uint64_t number) { return SpanId(id, number); };
  const auto call_number = [](uint64_t hop, uint64_t call) { return (call + 1) << 32 | hop; };
  const auto add = [&](const Json& hop, uint64_t number, Nanos offset,
                       Nanos length) -> otlp::Span& {
    otlp::Span& span =
        NewSpan(hop["tier"], hop["host"], hop["pid"].is_null() ? 0 : hop["pid"].get<int64_t>());
    span.set_trace_id(trace);
    span.set_span_id(span_id(number));
    span.set_start_time_unix_nano(request["start_ns"].get<Nanos>() + offset);
    span.set_end_time_unix_nano(span.start_time_unix_nano() + length);
    if (!request["final"]) SetAttribute(span, "stitch.provisional", true);
    return span;
  };
  std::map<uint64_t, const Json*> callees;
  for (size_t index = 0; const Json& hop : hops) {
    otlp::Span& span = add(hop, index++, hop["offset_ns"],
                           hop["end_mono_ns"].get<Nanos>() - hop["start_mono_ns"].get<Nanos>());
    DescribeHop(span, hop, hop["parent"].is_null() && request["origin"] == "job");
    if (hop["parent"].is_null()) {
      if (traced != nullptr) span.set_parent_span_id(BytesOf(*traced, "parent_span_id"));
      AddBlame(span, request);
      AddLinks(span, request);
    } else {
      const uint64_t call = call_number(hop["parent"], hop["call"]);
      span.set_parent_span_id(span_id(call));
      callees.emplace(call, &hop);
    }
  }
  for (size_t hop = 0; hop < hops.size(); ++hop) {
    for (size_t index = 0; const Json& call : hops[hop]["calls"]) {
      const uint64_t number = call_number(hop, index++);
      otlp::Span& span = add(hops[hop], number, call["offset_ns"], call["ns"]);
      span.set_parent_span_id(span_id(hop));
      DescribeCall(span, call, callees[number]);
    }
  }
}

}  // namespace stitch
