#include "analysis/slice/path/unawaited.h"

#include <algorithm>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr ptrdiff_t kMostDelays = 128;
constexpr Nanos kAlike = 16;  // Lengths that differ by no more than this part are one timer's.

uint64_t KeyOf(const Work& work, const Call& call) {
  return Mix(slice::KeyOf(call.server) + call.operation.id, Mix(work.process, work.operation));
}

}  // namespace

Awaiting AwaitingOf(const Host& host, const Work& work, const Call& call, Nanos time) {
  const bool ever_in_time = work.needed.MayHave(call.server);
  // A call that is answered in the end, and then replied to at once, was awaited after all.
  if (call.answered && call.end <= work.end && work.end - call.end < kLongWait)
    return Awaiting::kYes;
  const Nanos out = time - call.start;
  bool left_before = false;
  for (const Delay& known : host.path.delays) {
    if (known.key != KeyOf(work, call)) continue;
    left_before = true;
    // Its usual timer has just run out, or has yet to and no reply comes before that.
    const Nanos slack = known.length / kAlike;
    const bool for_timer = out <= known.length + slack &&
                           (!work.replied || work.end - call.start >= known.length - slack);
    if (known.length == 0 ? !ever_in_time : for_timer) return Awaiting::kNo;
  }
  // A time limit would as a rule fail the request or end the call, and be the exception.
  const bool left = !work.failed && (call.answered ? call.end > work.end : call.end >= work.end);
  return left_before || (left && !ever_in_time) ? Awaiting::kPerhaps : Awaiting::kYes;
}

bool IsUsualDelay(const Host& host, const Work& work, const Call& call, Nanos length) {
  return std::ranges::any_of(host.path.delays, [&](const Delay& known) {
    return known.key == KeyOf(work, call) &&
           std::abs(length - known.length) <= known.length / kAlike;
  });
}

void NoteDelayBeside(Host& host, const Work& work, const Call& call, Nanos length) {
  if (!IsUsualDelay(host, work, call, length))
    Remember(host.path.delays, {KeyOf(work, call), length}, kMostDelays);
}

void NoteLeftCall(Host& host, const Work& work, uint32_t call, std::span<const Share> shares) {
  const auto is_alike = [&](const Call& other) { return other.server == work.calls[call].server; };
  if (work.calls[call].size != 0 && std::ranges::count(shares, call, &Share::call) == 0 &&
      std::ranges::count_if(work.calls, is_alike) == 1)
    NoteDelayBeside(host, work, work.calls[call], 0);
}

}  // namespace stitch::slice
