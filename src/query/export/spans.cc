#include "query/export/spans.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "base/core/hash.h"
#include "base/core/number.h"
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

std::string NameOf(const Json& exchange, const std::string& otherwise) {
  const std::string operation = exchange.value("operation", "");
  return operation.empty() || IsEndpointId(operation) ? otherwise : operation;
}

// From a hop or a call. As in OpenTelemetry's conventions, a fault of the client is an error of
// the client's span alone.
void SetStatus(otlp::Span& span, const Json& exchange, const std::string& code) {
  constexpr std::string_view kGrpc = "gRPC ";
  if (int status = 0; code.size() == 3 && ParseNumber(code, status)) {
    Set(span, "http.response.status_code", status);
  } else if (code.starts_with(kGrpc)) {
    Set(span, "rpc.response.status_code", code.substr(kGrpc.size()));
  }
  const std::string outcome = exchange.at("outcome");
  Set(span, "stitch.outcome", outcome);
  const bool client = span.kind() == otlp::Span::CLIENT;
  if (!exchange.value("failed", false) && (!client || code.empty())) return;
  const bool broke = outcome != "replied" && outcome != "unknown";
  span.mutable_status()->set_code(otlp::Span::Status::ERROR);
  Set(span, "error.type", !code.empty() ? code : broke ? outcome : "_OTHER");
}

void DescribeHop(otlp::Span& span, const Json& hop) {
  span.set_kind(otlp::Span::SERVER);
  span.set_name(NameOf(hop, hop["tier"]));
  SetStatus(span, hop, hop.value("code", ""));
  for (const char* field : {"endpoint", "unit", "evidence"})
    Set(span, std::string("stitch.") + field, hop.value(field, Json()));
  if (!hop["tids"].empty()) Set(span, "thread.id", hop["tids"][0]);
  SetEndpoint(span, "client", hop["client"]);
  SetEndpoint(span, "server", hop["server"]);
}

// `callee` is null if no hop served it.
void DescribeCall(otlp::Span& span, const Json& call, const Json* callee) {
  const Json& peer = callee != nullptr ? (*callee)["tier"] : call["server"];
  const std::string where = peer.is_null() ? "call" : peer.get<std::string>();
  span.set_kind(otlp::Span::CLIENT);
  span.set_name(NameOf(call, callee != nullptr ? NameOf(*callee, where) : where));
  // Only the callee's collector may have seen the reply's status.
  const bool unseen = callee != nullptr && call["outcome"] == "replied" && !call.contains("code");
  SetStatus(span, call, (unseen ? *callee : call).value("code", ""));
  Set(span, "peer.service", peer);
  Set(span, "stitch.evidence", call["evidence"]);
  SetEndpoint(span, "server", call["server"]);
}

// A holder serves another request, or none, so it is an attribute and never a parent.
void AddBlame(otlp::Span& root, const Json& request) {
  Set(root, "stitch.request.id", request["id"]);
  Set(root, "stitch.certainty", request["certainty"]);
  Set(root, "stitch.complete", request["complete"]);
  Set(root, "stitch.origin", request["origin"]);
  if (const std::vector<std::string> doubts = request["doubts"]; !doubts.empty()) {
    Set(root, "stitch.doubts", fmt::to_string(fmt::join(doubts, ",")));
  }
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
  const Json& hops = request["hops"];
  const Json* traced = FirstTracedHop(request);
  if (traced != nullptr && !traced->value("sampled", true)) {
    if (!with_unsampled_) return void(++left_out_);
    traced = nullptr;
  }
  const RequestId id = ParseId(request["id"].get<std::string>()).value();
  const std::string trace =
      traced != nullptr ? BytesOf(*traced, "trace_id") : BigEndian(id.window) + BigEndian(id.hash);
  // A hop's number is its index. A call's has its own index, from 1, above that.
  const auto span_id = [&](uint64_t number) { return BigEndian(Mix(id.hash, number) | 1); };
  const auto call_number = [](uint64_t hop, uint64_t call) { return (call + 1) << 32 | hop; };
  const auto add = [&](const Json& hop, uint64_t number, Nanos offset,
                       Nanos length) -> otlp::Span& {
    otlp::Span& span =
        NewSpan(hop["tier"], hop["host"], hop["pid"].is_null() ? 0 : hop["pid"].get<int64_t>());
    span.set_trace_id(trace);
    span.set_span_id(span_id(number));
    span.set_start_time_unix_nano(request["start_ns"].get<Nanos>() + offset);
    span.set_end_time_unix_nano(span.start_time_unix_nano() + length);
    if (!request["final"]) Set(span, "stitch.provisional", true);
    return span;
  };
  std::map<uint64_t, const Json*> callees;
  for (size_t index = 0; const Json& hop : hops) {
    otlp::Span& span = add(hop, index++, hop["offset_ns"],
                           hop["end_mono_ns"].get<Nanos>() - hop["start_mono_ns"].get<Nanos>());
    DescribeHop(span, hop);
    if (hop["parent"].is_null()) {
      if (traced != nullptr) span.set_parent_span_id(BytesOf(*traced, "parent_span_id"));
      AddBlame(span, request);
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
