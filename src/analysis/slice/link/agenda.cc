#include "analysis/slice/link/agenda.h"

#include <algorithm>

namespace stitch::slice {
namespace {

// The others are planned too if they weigh at most so many times as much as those that need it,
constexpr uint64_t kMostWaste = 4;
// plus as much as 64 requests with one call.
constexpr uint64_t kCheap = 256;
// Until then a request may well make a call beside one that is out.
constexpr Nanos kHangsAfter = 500 * kMillisecond;

// Each call may be traded for each other.
uint64_t WeightOf(const Progress& request) {
  return uint64_t{request.calls + 1} * (request.calls + 1);
}

}  // namespace

void Progress::Add(const Leg& leg) {
  ++calls;
  steps += leg.answer.at.time != 0 ? 2 : 1;
  last = std::max(last, LastStepOf(leg));
}

void SetAgenda(std::span<Progress> requests, Nanos now, Nanos stray) {
  uint64_t needed = 0, others = 0;
  Nanos earliest = stray;
  for (Progress& request : requests) {
    const bool needs = request.over || request.steps >= 2 * request.planned;
    request.part = needs ? Part::kPlanned : Part::kBystander;
    (needs ? needed : others) += WeightOf(request);
    if (needs) earliest = std::min(earliest, request.read);
  }
  const bool cheap = others <= kMostWaste * needed + kCheap;
  for (Progress& request : requests) {
    if (request.part == Part::kPlanned) continue;
    const bool waits = request.steps <= 2 * request.calls;
    if (cheap) {
      request.part = Part::kPlanned;
    } else if (earliest == kNever ||
               (waits && request.last < std::min(earliest, now - kHangsAfter))) {
      request.part = Part::kLeftOut;
    }
  }
}

}  // namespace stitch::slice
