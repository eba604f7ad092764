#include "trace/collector/calls/overtaken.h"

#include <algorithm>

#include "trace/collector/bpf/records.h"

namespace stitch {
namespace {

constexpr size_t kFarthest = 4096;  // In events.

bool IsPast(uint32_t end, const Event& write) {
  return static_cast<int32_t>(end - write.position) > 0;
}

// The last of `events` is the write's exit. The entry passes no event of its own thread.
void MoveEntry(std::span<Event> events) {
  const Event& write = events.back();
  const auto is_own = [&](const Event& event) { return event.thread == write.thread; };
  const auto entry = std::find_if(events.rbegin() + 1, events.rend(), [&](const Event& event) {
    return is_own(event) && (event.type == Type::kEnter || event.type == Type::kExit);
  });
  if (entry == events.rend() || entry->type != Type::kEnter) return;
  const auto after_own = std::find_if(entry + 1, events.rend(), is_own).base();
  const auto moved = entry.base() - 1;
  const auto read = std::find_if(after_own, moved, [&](const Event& event) {
    return event.type == Type::kExit && event.op == Op::kRead && event.object == write.object &&
           event.value > 0 && IsPast(event.position + event.value, write);
  });
  moved->time = read->time;
  std::rotate(read, moved, moved + 1);
}

}  // namespace

void Overtaken::Mend(std::span<Event> events) {
  const Event& event = events.back();
  if ((event.flags & (FLAG_COUNTED | FLAG_SOCKET)) != FLAG_COUNTED || event.value <= 0) return;
  Read& read = last_reads_[event.object % last_reads_.size()];
  if (event.op == Op::kRead) {
    read = {event.object, event.position + event.value};
  } else if (read.object == event.object && IsPast(read.end, event)) {
    MoveEntry(events.last(std::min(events.size(), kFarthest)));
  }
}

}  // namespace stitch
