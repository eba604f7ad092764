#include "query/export/attributes.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/core/number.h"
#include "query/answers/words.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

using Json = nlohmann::json;

// What is known of one exchange, from whichever end saw it. Texts are empty if unknown.
struct Facts {
  std::string protocol;
  bool tls = false;
  std::string operation;  // A verb, and then perhaps a space and what it is about.
  std::string code;
  int status = 0;  // HTTP's.
  bool succeeded = false;

  std::string verb() const { return operation.substr(0, operation.find(' ')); }
  std::string subject() const {
    return operation.substr(std::min(operation.size(), verb().size() + 1));
  }
  // Of a code such as "Redis error BUSY".
  Json bare_code() const { return code.empty() ? Json() : Json(code.substr(code.rfind(' ') + 1)); }
};

Facts FactsOf(const Json& own, const Json* callee) {
  const auto is_named = [](const Json& exchange) {
    return exchange.contains("operation") &&
           !IsEndpointId(exchange["operation"].get_ref<const std::string&>());
  };
  const Json& asked = callee != nullptr && !is_named(own) && is_named(*callee) ? *callee : own;
  const Json& spoken = callee != nullptr && !own.contains("protocol") ? *callee : own;
  const bool unseen =
      own["outcome"] == "replied" && !own.contains("code") && !own.contains("http_status");
  const Json& replied = callee != nullptr && unseen ? *callee : own;
  Facts facts{spoken.value("protocol", ""), spoken.value("tls", false),
              is_named(asked) ? asked.value("operation", "") : "", replied.value("code", ""),
              replied.value("http_status", 0)};
  if (facts.code.size() == 3) ParseNumber(facts.code, facts.status);
  facts.succeeded = facts.code.empty() && !own.value("failed", true);
  return facts;
}

// Nothing for a Unix socket.
std::pair<Json, Json> AddressAndPort(const Json& endpoint) {
  if (endpoint.is_null()) return {};
  const std::string text = endpoint;
  const size_t colon = text.rfind(':');
  const size_t bracket = text.starts_with('[') ? 1 : 0;
  return {text.substr(bracket, colon - 2 * bracket), std::stoi(text.substr(colon + 1))};
}

void SetEndpoint(otlp::Span& span, const std::string& prefix, const Json& endpoint) {
  const auto [address, port] = AddressAndPort(endpoint);
  SetAttribute(span, prefix + ".address", address);
  SetAttribute(span, prefix + ".port", port);
}

// A path is its route, as no other leaves a host. One that is known only by its id is "/**".
void DescribeHttp(otlp::Span& span, const Facts& facts, const Json& server) {
  const bool known = !facts.operation.empty() && facts.verb() != "OTHER";
  const std::string route = facts.subject().substr(0, facts.subject().find(" #"));
  const std::string path = route.empty() ? "/**" : route;
  const char* const scheme = facts.tls ? "https" : "http";
  SetAttribute(span, "http.request.method", known ? facts.verb() : "_OTHER");
  if (facts.protocol == "http2") SetAttribute(span, "network.protocol.version", "2");
  if (span.kind() == otlp::Span::SERVER) {
    SetAttribute(span, "url.scheme", scheme);
    SetAttribute(span, "url.path", path);
    if (!route.empty()) SetAttribute(span, "http.route", route);
    return;
  }
  const std::string authority = server.is_null() ? "localhost" : server.get<std::string>();
  SetAttribute(span, "url.full", fmt::format("{}://{}{}", scheme, authority, path));
  if (!route.empty()) SetAttribute(span, "url.template", route);
  if (!server.is_null()) return;
  SetAttribute(span, "server.address", authority);
  SetAttribute(span, "server.port", facts.tls ? 443 : 80);
}

void DescribeGrpc(otlp::Span& span, const Facts& facts) {
  SetAttribute(span, "rpc.system.name", "grpc");
  SetAttribute(span, "rpc.method",
               facts.operation.starts_with('/') ? facts.operation.substr(1) : "_OTHER");
  const bool told = facts.code.starts_with("gRPC ");
  SetAttribute(span, "rpc.status_code",
               told ? facts.bare_code() : Json(facts.succeeded ? "OK" : "UNKNOWN"));
  if (told) SetAttribute(span, "rpc.response.status_code", facts.bare_code());
}

void DescribeStore(otlp::Span& span, const Facts& facts, std::string_view system) {
  SetAttribute(span, "db.system.name", system);
  if (facts.code.find(" error ") != std::string::npos)
    SetAttribute(span, "db.response.status_code", facts.bare_code());
  if (facts.operation.empty()) return;
  SetAttribute(span, "db.operation.name",
               facts.operation == "other command" ? "_OTHER" : facts.verb());
  if (facts.subject().empty() || facts.operation == "other command") return;
  if (IdIfUnnamed(facts.operation) != 0)
    return SetAttribute(span, "db.query.summary", facts.operation);
  system == "mongodb" ? SetAttribute(span, "db.collection.name", facts.subject())
                      : SetAttribute(span, "db.query.text", facts.operation);
}

void DescribeKafka(otlp::Span& span, const Facts& facts) {
  SetAttribute(span, "messaging.system.name", "kafka");
  SetAttribute(span, "messaging.operation.name", facts.operation.empty() ? "_OTHER" : facts.verb());
  if (facts.verb() == "produce") SetAttribute(span, "messaging.operation.type", "send");
  if (!facts.subject().empty()) SetAttribute(span, "messaging.destination.name", facts.subject());
}

// Only AMQP delivers jobs on a connection that has no replies.
void DescribeJob(otlp::Span& span, const Facts& facts) {
  span.set_name(facts.operation.empty() ? "process" : "process " + facts.operation);
  SetAttribute(span, "messaging.system.name",
               facts.protocol == "push" ? "rabbitmq"
               : facts.protocol.empty() ? "_OTHER"
                                        : facts.protocol);
  SetAttribute(span, "messaging.operation.name", "process");
  SetAttribute(span, "messaging.operation.type", "process");
  if (!facts.operation.empty()) SetAttribute(span, "messaging.destination.name", facts.operation);
}

// A fault of the client is an error of the client's span alone.
void SetStatus(otlp::Span& span, const Json& own, const std::string& code) {
  const std::string outcome = own.at("outcome");
  SetAttribute(span, "stitch.outcome", outcome);
  const bool client = span.kind() == otlp::Span::CLIENT;
  if (!own.value("failed", false) && (!client || code.empty())) return;
  const bool broke = outcome != "replied" && outcome != "unknown";
  span.mutable_status()->set_code(otlp::Span::Status::ERROR);
  SetAttribute(span, "error.type", !code.empty() ? code : broke ? outcome : "_OTHER");
}

}  // namespace

void Describe(otlp::Span& span, const Json& own, const Json* callee, const std::string& otherwise) {
  static const std::map<std::string_view, std::string_view> stores = {{"postgres", "postgresql"},
                                                                      {"mysql", "mysql"},
                                                                      {"redis", "redis"},
                                                                      {"mongo", "mongodb"},
                                                                      {"memcached", "memcached"}};
  const Facts facts = FactsOf(own, callee);
  span.set_name(facts.operation.empty() ? otherwise : facts.operation);
  SetStatus(span, own, facts.code);
  // A job's client is its broker.
  SetEndpoint(span, "server", own[span.kind() == otlp::Span::CONSUMER ? "client" : "server"]);
  if (span.kind() == otlp::Span::CONSUMER) return DescribeJob(span, facts);
  if (span.kind() == otlp::Span::SERVER) {
    SetEndpoint(span, "network.peer", own["client"]);
    own.contains("forwarded_for") ? SetAttribute(span, "client.address", own["forwarded_for"])
                                  : SetEndpoint(span, "client", own["client"]);
  }
  if (facts.operation.starts_with('/') || facts.code.starts_with("gRPC "))
    return DescribeGrpc(span, facts);
  if (facts.status != 0) SetAttribute(span, "http.response.status_code", facts.status);
  if (facts.protocol.starts_with("http") || facts.protocol == "fastcgi")
    return DescribeHttp(span, facts, own["server"]);
  if (facts.protocol == "kafka") return DescribeKafka(span, facts);
  if (const auto store = stores.find(facts.protocol); store != stores.end())
    DescribeStore(span, facts, store->second);
}

}  // namespace stitch
