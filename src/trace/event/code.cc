#include "trace/event/code.h"

#include <algorithm>
#include <array>

#include "base/core/number.h"

namespace stitch {
namespace {

constexpr std::string_view kStateLetters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr size_t kStateSize = 5;

// Their places are stored.
constexpr auto kRedisErrors = std::to_array<std::string_view>(
    {"ERR",        "ASK",     "BUSY",     "CLUSTERDOWN", "CROSSSLOT", "EXECABORT", "LOADING",
     "MASTERDOWN", "MISCONF", "MOVED",    "NOAUTH",      "NOGROUP",   "NOPERM",    "NOREPLICAS",
     "NOSCRIPT",   "OOM",     "READONLY", "TRYAGAIN",    "WRONGPASS", "WRONGTYPE", "MAXCLIENTS"});

std::string SqlState(uint32_t number) {
  std::string state(kStateSize, '0');
  for (size_t at = kStateSize; at-- > 0; number /= kStateLetters.size())
    state[at] = kStateLetters[number % kStateLetters.size()];
  return state;
}

// Those of RFC 8446 that end a handshake.
std::string AlertName(uint8_t alert) {
  constexpr std::pair<uint8_t, const char*> kNames[] = {
      {40, "handshake_failure"},       {42, "bad_certificate"},
      {43, "unsupported_certificate"}, {44, "certificate_revoked"},
      {45, "certificate_expired"},     {46, "certificate_unknown"},
      {47, "illegal_parameter"},       {48, "unknown_ca"},
      {49, "access_denied"},           {50, "decode_error"},
      {51, "decrypt_error"},           {70, "protocol_version"},
      {71, "insufficient_security"},   {80, "internal_error"},
      {112, "unrecognized_name"},      {116, "certificate_required"},
      {120, "no_application_protocol"}};
  const auto known = std::ranges::find(kNames, alert, &std::pair<uint8_t, const char*>::first);
  return known != std::end(kNames) ? known->second : std::to_string(alert);
}

// They are numbered as in its binary protocol.
std::string MemcachedError(uint32_t number) {
  constexpr std::pair<uint32_t, const char*> kNames[] = {
      {0x03, "too large"},     {0x04, "bad command"},  {0x81, "unknown command"},
      {0x82, "out of memory"}, {0x84, "server error"}, {0x85, "busy"}};
  const auto known = std::ranges::find(kNames, number, &std::pair<uint32_t, const char*>::first);
  return known != std::end(kNames) ? known->second : std::to_string(number);
}

}  // namespace

Code CodeOfSqlState(std::string_view state) {
  uint32_t number = 0;
  if (state.size() != kStateSize || !ParseNumber(state, number, kStateLetters.size())) return 0;
  return MakeCode(CodeFamily::kPostgres, number);
}

Code CodeOfRedis(std::string_view error) {
  const size_t place = std::ranges::find(kRedisErrors, error) - kRedisErrors.begin();
  return MakeCode(CodeFamily::kRedis, place % kRedisErrors.size());
}

std::string CodeText(Code code) {
  constexpr std::array kGrpc = {"OK",
                                "CANCELLED",
                                "UNKNOWN",
                                "INVALID_ARGUMENT",
                                "DEADLINE_EXCEEDED",
                                "NOT_FOUND",
                                "ALREADY_EXISTS",
                                "PERMISSION_DENIED",
                                "RESOURCE_EXHAUSTED",
                                "FAILED_PRECONDITION",
                                "ABORTED",
                                "OUT_OF_RANGE",
                                "UNIMPLEMENTED",
                                "INTERNAL",
                                "UNAVAILABLE",
                                "DATA_LOSS",
                                "UNAUTHENTICATED"};
  const uint32_t number = NumberOf(code);
  if (FamilyOf(code) == CodeFamily::kGrpc && number < kGrpc.size())
    return std::string("gRPC ") + kGrpc[number];
  if (FamilyOf(code) == CodeFamily::kMongo) return "MongoDB error " + std::to_string(number);
  if (FamilyOf(code) == CodeFamily::kKafka)
    return "Kafka error " + std::to_string(static_cast<int16_t>(number));
  if (FamilyOf(code) == CodeFamily::kPostgres) return "PostgreSQL error " + SqlState(number);
  if (FamilyOf(code) == CodeFamily::kMysql) return "MySQL error " + std::to_string(number);
  if (FamilyOf(code) == CodeFamily::kRedis && number < kRedisErrors.size())
    return std::string("Redis error ").append(kRedisErrors[number]);
  if (FamilyOf(code) == CodeFamily::kMemcached) return "memcached error: " + MemcachedError(number);
  if (FamilyOf(code) == CodeFamily::kTls)
    return AlertOf(code) == 0 ? "a broken TLS handshake" : "TLS alert " + AlertName(AlertOf(code));
  if (code == kUnansweredConnect) return "no answer";
  if (FamilyOf(code) == CodeFamily::kDns) {
    constexpr std::array kDns = {"NOERROR", "FORMERR", "SERVFAIL", "NXDOMAIN", "NOTIMP", "REFUSED"};
    return "DNS " + (number < kDns.size() ? kDns[number] : "error " + std::to_string(number));
  }
  return std::to_string(number);
}

}  // namespace stitch
