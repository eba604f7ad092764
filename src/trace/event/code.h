// The status or error code of a reply that was no success, with its protocol in the top bits.
#pragma once

#include <cstdint>
#include <string>

namespace stitch {

using Code = uint32_t;  // 0 for none.

enum class CodeFamily : uint8_t { kHttp, kGrpc, kMongo, kKafka };
inline constexpr int kCodeNumberBits = 28;

// So HTTP's codes stand as they are.
constexpr Code MakeCode(CodeFamily family, uint32_t number) {
  return static_cast<Code>(family) << kCodeNumberBits | number;
}
constexpr CodeFamily FamilyOf(Code code) { return CodeFamily(code >> kCodeNumberBits); }
constexpr uint32_t NumberOf(Code code) { return code % (1 << kCodeNumberBits); }

// Such as "503" or "gRPC UNAVAILABLE".
std::string CodeText(Code code);

}  // namespace stitch
