#include "analysis/graph/queue_notes.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "base/core/error.h"

namespace stitch {

void QueueNote::Encode(WireWriter& out) const {
  out.Fixed(step);
  out.Fixed(bits);
  out.Fixed(queue.id);
  out.String(queue.name);
  out.Fixed(mark);
  out.Signed(time);
  out.Varint(std::max<Nanos>(held, 0));
  for (const uint32_t number : {count, length, busy}) out.Varint(number);
}

std::vector<QueueNote> DecodeQueueNotes(std::string_view notes) {
  std::vector<QueueNote> all;
  for (WireReader in(notes); !in.done();) {
    QueueNote& note = all.emplace_back();
    note.step = in.Fixed<QueueNote::Step>();
    if (note.step > QueueNote::kWorkers) throw Error("a hop's note of a queue is damaged");
    note.bits = in.Fixed<uint8_t>();
    note.queue = {in.Fixed<uint64_t>(), in.String()};
    note.mark = in.Fixed<MessageMark>();
    note.time = in.Signed();
    note.held = static_cast<Nanos>(std::min<uint64_t>(in.Varint(), kLongest));
    for (uint32_t* number : {&note.count, &note.length, &note.busy}) *number = in.Varint();
  }
  return all;
}

}  // namespace stitch
