#include "trace/event/code.h"

#include <array>

namespace stitch {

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
  return std::to_string(number);
}

}  // namespace stitch
