#include "trace/collector/calls/overlaps.h"

#include <utility>

#include "trace/collector/bpf/records.h"

namespace stitch {
namespace {

// From its bytes to its exit a call takes well under this, unless it is interrupted. One that wakes
// a thread or is preempted is known to the kernel side as under way.
constexpr Nanos kLongestReturn = 10 * kMicrosecond;
constexpr Nanos kBurstGap = 50 * kMicrosecond;
constexpr Nanos kLongestDoubt = 10 * kMillisecond;

}  // namespace

void Overlaps::Begin(std::span<Event> events) {
  first_serial_ += events_.size();
  events_ = events;
  if (earlier_.size() < events.size()) earlier_.resize(events.size());
}

void Overlaps::Check(size_t index) {
  Event& event = events_[index];
  const uint8_t kind = event.flags;
  event.flags &= ~(FLAG_COUNTED | FLAG_TCP | FLAG_KERNEL_TLS);
  if (event.value <= 0) return;
  Last& last = lasts_[(2 * event.object + (event.op == Op::kWrite ? 1 : 0)) % lasts_.size()];
  const uint32_t end = event.position + event.value;
  if (last.object != event.object) {
    last = {event.object, event.thread, 0, 0, event.position, event.position};
    if ((kind & FLAG_KERNEL_TLS) != 0) event.flags |= kPositionUnsure;
  }
  if ((kind & FLAG_COUNTED) != 0) {
    CheckCounted(index, last);
  } else {
    // The kernel adds the headers and tags of records to the call's bytes.
    if ((kind & FLAG_KERNEL_TLS) != 0 && static_cast<int32_t>(end - last.end) > 0) {
      event.position = last.end;
      event.value = static_cast<int32_t>(end - last.end);
    }
    CheckTcp(event, last);
  }
  last.thread = event.thread;
  last.time = event.time;
  last.end = end;
  last.serial = first_serial_ + index;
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
  Event& event = events_[index];
  const Nanos gap = event.time - last.time;
  earlier_[index] = gap < kBurstGap ? last.serial : 0;
  if (event.thread == last.thread || gap >= kLongestReturn) return;
  for (uint64_t serial = first_serial_ + index; serial >= first_serial_;) {
    events_[serial - first_serial_].flags |= kPositionUnsure;
    serial = std::exchange(earlier_[serial - first_serial_], 0);
  }
}

}  // namespace stitch
