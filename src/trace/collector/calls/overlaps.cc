#include "trace/collector/calls/overlaps.h"

#include <algorithm>
#include <utility>

#include "trace/collector/bpf/records.h"

namespace stitch {
namespace {

// From its bytes to its exit a call takes well under these, unless it is interrupted. One that
// wakes a thread or is preempted is known to the kernel side as under way.
constexpr Nanos kPipesReturn = 10 * kMicrosecond;
constexpr Nanos kSocketsReturn = 50 * kMicrosecond;
constexpr Nanos kSharedSocketsReturn = 2 * kMillisecond;  // Once two threads have met on it.
constexpr Nanos kBurstGap = 50 * kMicrosecond;
constexpr Nanos kLongestDoubt = 10 * kMillisecond;

}  // namespace

void Overlaps::Begin(std::span<Event> events) {
  first_serial_ += events_.size();
  events_ = events;
  if (earlier_.size() < events.size()) earlier_.resize(events.size());
}

Overlaps::Last& Overlaps::LastOf(const Event& event) {
  return lasts_[(2 * event.object + (event.op == Op::kWrite ? 1 : 0)) % lasts_.size()];
}

void Overlaps::Enter(size_t index) {
  const Event& event = events_[index];
  Last& last = LastOf(event);
  if (last.object != event.object || last.longest_return == 0) return;
  // Only an entry ends the doubt, so that it lasts for a call that was preempted meanwhile.
  if (event.time - last.doubted > last.longest_return) last.doubted = 0;
  CheckCounted(index, last);
}

void Overlaps::Check(size_t index) {
  Event& event = events_[index];
  const uint8_t kind = event.flags;
  event.flags &= ~(FLAG_COUNTED | FLAG_SOCKET | FLAG_KERNEL_TLS);
  if (event.value <= 0) return;
  Last& last = LastOf(event);
  const uint32_t end = event.position + event.value;
  if (last.object != event.object) {
    last = {event.object, event.thread, 0, 0, event.position, event.position};
    if ((kind & FLAG_KERNEL_TLS) != 0) event.flags |= kPositionUnsure;
  }
  if ((kind & FLAG_COUNTED) != 0) {
    if (last.longest_return == 0)
      last.longest_return = (kind & FLAG_SOCKET) != 0 ? kSocketsReturn : kPipesReturn;
    CheckCounted(index, last);
    if (last.doubted != 0) event.flags |= kPositionUnsure;
  } else {
    // The kernel adds the headers and tags of records to the call's bytes.
    if ((kind & FLAG_KERNEL_TLS) != 0 && static_cast<int32_t>(end - last.end) > 0) {
      event.position = last.end;
      event.value = static_cast<int32_t>(end - last.end);
    }
    CheckTcp(event, last);
  }
  last.end = end;
}

// While the socket has moved more bytes than exits have told of, a call is under way. If that stays
// so, they were bytes that no call moved.
void Overlaps::CheckTcp(Event& event, Last& last) {
  const bool follows = event.position == last.end;
  if (!follows) last.doubted = event.time;
  if (follows && event.time - last.doubted > kLongestDoubt) last.counted = event.position;
  if (!follows || last.counted != event.position) event.flags |= kPositionUnsure;
  last.counted += event.value;
}

// Only time can tell. A call that was interrupted may have been passed by a whole burst of others.
void Overlaps::CheckCounted(size_t index, Last& last) {
  const Event& event = events_[index];
  const Nanos gap = event.time - std::exchange(last.time, event.time);
  const uint64_t before = std::exchange(last.serial, first_serial_ + index);
  earlier_[index] = gap < std::max(kBurstGap, last.longest_return) ? before : 0;
  if (std::exchange(last.thread, event.thread) == event.thread || gap >= last.longest_return)
    return;
  if (last.longest_return == kSocketsReturn) last.longest_return = kSharedSocketsReturn;
  last.doubted = event.time;
  for (uint64_t serial = last.serial; serial >= first_serial_;) {
    Event& passed = events_[serial - first_serial_];
    if (passed.type == Type::kExit) passed.flags |= kPositionUnsure;
    serial = std::exchange(earlier_[serial - first_serial_], 0);
  }
}

}  // namespace stitch
