#include "analysis/slice/link/agenda.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace stitch::slice {
namespace {

// The others are planned too if they weigh at most so many times as much as those that need it,
constexpr uint64_t kMostWaste = 4;
// plus as much as 64 requests with one call.
constexpr uint64_t kCheap = 256;
// Until then a request may well make a call beside one that is out.
constexpr Nanos kHangsAfter = 500 * kMillisecond;
// A process may plan this much more at each tick: as much as 64 requests with 7 calls,
constexpr uint64_t kAllowance = 4096;
// but none that has been without a step for so long.
constexpr Nanos kRestsAfter = 10 * kSecond;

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

void SpendAllowance(std::span<Progress> requests, Nanos now) {
  std::vector<std::pair<Nanos, size_t>> by_rest;
  for (size_t i = 0; i < requests.size(); ++i) {
    const Nanos rest = now - std::max(requests[i].read, requests[i].last);
    if (requests[i].part != Part::kPlanned && rest < kRestsAfter) by_rest.emplace_back(rest, i);
  }
  std::ranges::sort(by_rest);
  uint64_t spent = 0;
  for (const auto& [rest, index] : by_rest) {
    spent += WeightOf(requests[index]);
    if (spent > kAllowance) break;
    requests[index].part = Part::kPlanned;
  }
}

}  // namespace stitch::slice
