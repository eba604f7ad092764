#include "trace/collector/calls/overlaps.h"

#include <algorithm>
#include <utility>

#include "trace/collector/bpf/records.h"

namespace stitch {
namespace {

constexpr Nanos kLongestDoubt = 10 * kMillisecond;

}  // namespace

void Overlaps::Begin(std::span<Event> events) { events_ = events; }

Overlaps::Last& Overlaps::LastOf(const Event& event) {
  return lasts_[(2 * event.object + (event.op == Op::kWrite ? 1 : 0)) % lasts_.size()];
}

bool Overlaps::Enter(size_t index) {
  Event& event = events_[index];
  const bool prompt = (event.flags & FLAG_PROMPT) != 0;
  event.flags &= ~FLAG_PROMPT;
  ThreadOf(event).in_transfer = true;
  Last& last = LastOf(event);
  return last.object == event.object && last.thread != 0 && CheckCounted(index, prompt, last);
}

bool Overlaps::Check(size_t index) {
  Event& event = events_[index];
  const uint8_t kind = event.flags;
  event.flags &= ~(FLAG_COUNTED | FLAG_SOCKET | FLAG_KERNEL_TLS | FLAG_PROMPT);
  if (event.value <= 0) return false;
  Last& last = LastOf(event);
  if (last.object != event.object) {
    last = {.object = event.object, .end = event.position, .counted = event.position};
    if ((kind & FLAG_KERNEL_TLS) != 0) event.flags |= kPositionUnsure;
  }
  if ((kind & FLAG_COUNTED) != 0) {
    const bool raced = CheckCounted(index, (kind & FLAG_PROMPT) != 0, last);
    last.thread = event.thread;
    last.time = event.time;
    return raced;
  }
  // The kernel adds the headers and tags of records to the call's bytes.
  const uint32_t end = event.position + event.value;
  if ((kind & FLAG_KERNEL_TLS) != 0 && static_cast<int32_t>(end - last.end) > 0) {
    event.position = last.end;
    event.value = static_cast<int32_t>(end - last.end);
  }
  CheckTcp(event, last);
  last.end = end;
  return false;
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

// A doubt lasts for the rest of these events: the call that their last ones have passed may show
// only when they have been sent.
bool Overlaps::CheckCounted(size_t index, bool prompt, Last& last) {
  Event& event = events_[index];
  const Thread& thread = ThreadOf(event);
  const Nanos free = thread.id == event.thread ? thread.free : 0;
  const bool raced = last.thread != event.thread && last.time > free;
  if (prompt) return raced;
  const Nanos begin = events_.front().time;
  if (raced && (last.doubted < begin || last.doubted > std::max(free, begin))) {
    last.doubted = std::max(free, begin);
    for (size_t at = index; at > 0 && events_[at - 1].time > free; --at) {
      Event& passed = events_[at - 1];
      if (passed.type == Type::kExit && passed.object == event.object && passed.op == event.op &&
          passed.value > 0)
        passed.flags |= kPositionUnsure;
    }
  }
  if (event.type == Type::kExit && last.doubted >= begin) event.flags |= kPositionUnsure;
  return raced;
}

}  // namespace stitch
