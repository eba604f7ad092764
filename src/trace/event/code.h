// The status or error code of a reply that was no success, with its protocol in the top bits.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace stitch {

using Code = uint32_t;  // 0 for none.

enum class CodeFamily : uint8_t {
  kHttp,
  kGrpc,
  kMongo,
  kKafka,
  kPostgres,
  kMysql,
  kRedis,
  kDns,
  kTls,
  kConnect,
  kMemcached
};
inline constexpr int kCodeNumberBits = 28;

// So HTTP's codes stand as they are.
constexpr Code MakeCode(CodeFamily family, uint32_t number) {
  return static_cast<Code>(family) << kCodeNumberBits | number;
}
constexpr CodeFamily FamilyOf(Code code) { return CodeFamily(code >> kCodeNumberBits); }
constexpr uint32_t NumberOf(Code code) { return code % (1 << kCodeNumberBits); }

// A TLS handshake that one end broke off. `alert` is 0 if it sent none that could be read.
constexpr Code CodeOfHandshake(bool by_client, uint8_t alert = 0) {
  return MakeCode(CodeFamily::kTls, (by_client ? 256 : 0) + alert);
}
constexpr bool IsByClient(Code handshake) { return NumberOf(handshake) >= 256; }
constexpr uint8_t AlertOf(Code handshake) { return NumberOf(handshake) % 256; }
// Also of a stream that its client cancels because its time is up.
inline constexpr Code kDeadlineExceeded = MakeCode(CodeFamily::kGrpc, 4);
// An attempt to connect that nothing answered, not even with a refusal.
inline constexpr Code kUnansweredConnect = MakeCode(CodeFamily::kConnect, 1);

// From five letters and digits, such as "40P01". 0 for any other text.
Code CodeOfSqlState(std::string_view state);
// From an error's first word. One that Redis itself does not use counts as "ERR".
Code CodeOfRedis(std::string_view error);

// Such as "503" or "gRPC UNAVAILABLE".
std::string CodeText(Code code);

}  // namespace stitch
