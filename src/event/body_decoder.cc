// Events of different threads and types alternate at random, so a branch on either would often be
// mispredicted. The loops here select with masks instead, and branch only on damage.
#include <array>
#include <cstring>
#include <span>

#include "base/compress.h"
#include "base/error.h"
#include "base/wire.h"
#include "event/body.h"
#include "event/body_format.h"
#include "event/definitions.h"

namespace stitch {
namespace {

using namespace body;

constexpr size_t kMaxRows = 2 * kMaxBatchEvents;  // Gap markers are rows too.
constexpr size_t kMaxTableBytes = 16 << 20;

[[noreturn]] void Malformed() { throw Error("the batch's columns disagree with each other"); }

struct Thread {
  Id id;
  uint32_t next;  // In the columns that are grouped by thread.
  uint32_t end;
};

// A Form, laid out for the inner loops.
struct alignas(64) Recipe {
  Event event;
  uint32_t any_object;
  uint32_t listed_object;
  uint32_t listed_value;
  uint32_t listed_position;
  uint8_t positioned;
  uint8_t track;
  uint8_t counted;
};

struct Row {
  uint32_t form;
  uint32_t object;
  int32_t value;
};

Recipe Prepare(Form form) {
  if (form.type > Type::kGap || form.op > Op::kUring) throw Error("unknown type of event");
  return {.event = {.value = form.value,
                    .type = form.type,
                    .op = form.op,
                    .flags = form.flags,
                    .syscall = form.syscall},
          .any_object = Mask(form.object != ObjectIs::kNone),
          .listed_object = Mask(form.object == ObjectIs::kListed),
          .listed_value = Mask(form.value_is_listed != 0),
          .listed_position = Mask(form.position == PositionIs::kListed),
          .positioned = form.position != PositionIs::kZero,
          .track = static_cast<uint8_t>(TrackOf(form.type, form.op)),
          .counted = form.type != Type::kGap};
}

size_t ReadCount(WireReader& in) {
  const size_t count = in.Count();
  if (count > kMaxRows + 1) Malformed();
  return count;
}

// Adds a 0 at the end, which is loaded and masked out once a column is used up.
void ReadVarints(std::string_view column, uint64_t bound, std::vector<uint32_t>& numbers) {
  numbers.resize(column.size() + 1);
  uint32_t* out = numbers.data();
  uint64_t number = 0;
  uint32_t shift = 0;
  uint64_t greatest = 0;
  for (const char byte : column) {
    const uint32_t more = Mask(byte < 0);
    number |= static_cast<uint64_t>(byte & 0x7f) << (shift & 63);
    greatest = std::max(greatest, number);
    *out = number;
    out += more + 1;
    number &= static_cast<int32_t>(more);
    shift = (shift + 7) & more;
  }
  if (shift != 0 || greatest >= bound) Malformed();
  *out++ = 0;
  numbers.resize(out - numbers.data());
}

template <typename Number>
void Widen(std::string_view column, uint64_t bound, WireReader& overflows,
           std::vector<Number>& numbers) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(column.data());
  numbers.resize(column.size());
  Number* __restrict const out = numbers.data();
  uint8_t greatest = 0;
  for (size_t i = 0; i < column.size(); ++i) greatest = bytes[i] > greatest ? bytes[i] : greatest;
  for (size_t i = 0; i < column.size(); ++i) out[i] = bytes[i];
  if (!column.empty() && greatest >= bound) Malformed();
  constexpr auto kMark = static_cast<char>(kOverflow);
  for (size_t at = column.find(kMark); at < column.size(); at = column.find(kMark, at + 1)) {
    const uint64_t rest = overflows.Varint();
    if (rest >= bound - kOverflow) Malformed();
    numbers[at] += rest;
  }
}

class Decoder {
 public:
  void Decode(std::string_view body, Batch& batch) {
    WireReader in(body);
    for (size_t column = 0; column < kColumns; ++column) {
      Decompress(in.String(), column == kTables ? kMaxTableBytes : 10 * kMaxRows, columns_[column]);
    }
    const size_t rows = columns_[kTimes].size();
    if (rows > kMaxRows || columns_[kThreads].size() != rows || columns_[kForms].size() != rows)
      Malformed();
    WireReader tables(columns_[kTables]);
    ReadDefinitions(tables, batch);
    ReadTables(tables, rows);
    WireReader overflows(columns_[kOverflows]);
    const BatchHeader& header = batch.header;
    Widen(columns_[kTimes], (header.progress - header.begin) / kTick + 1, overflows, ticks_);
    Widen(columns_[kThreads], threads_.size() + kRecentThreads, overflows, thread_codes_);
    Widen(columns_[kForms], recipes_.size(), overflows, forms_);
    ReadVarints(columns_[kObjects], object_ids_.size(), objects_);
    ReadVarints(columns_[kValues], uint64_t{1} << 32, values_);
    ReadVarints(columns_[kPositions], uint64_t{1} << 32, positions_);
    if (MakeRows() != header.events) throw Error("the batch's count of events is wrong");
    batch.events.resize(rows);
    Interleave();
    MakeEvents(header, batch.events.data());
    SetPositions(batch.events.data());
  }

 private:
  void ReadTables(WireReader& in, size_t rows) {
    threads_.resize(ReadCount(in));
    uint32_t next = 0;
    for (Thread& thread : threads_) {
      thread.id = in.Varint();
      thread.next = next;
      thread.end = next += std::min<uint64_t>(in.Varint(), rows + 1);
      if (next > rows) Malformed();
    }
    object_ids_.resize(ReadCount(in));
    if (next != rows || object_ids_.empty()) Malformed();
    for (Id& id : object_ids_) id = in.Varint();
    recipes_.resize(ReadCount(in));
    for (Recipe& recipe : recipes_) recipe = Prepare(in.Fixed<Form>());
  }

  // Returns how many of the rows are events.
  uint32_t MakeRows() {
    rows_.resize(forms_.size());
    const std::span rows(rows_);
    const std::span<const Recipe> recipes(recipes_);
    const std::span<const uint32_t> forms(forms_);
    const std::span<const uint32_t> objects(objects_);
    const std::span<const uint32_t> values(values_);
    uint32_t next_object = 0;
    uint32_t next_value = 0;
    uint32_t counted = 0;
    for (const Thread thread : threads_) {
      uint32_t last_object = 0;
      for (size_t i = thread.next; i < thread.end; ++i) {
        if (next_object >= objects.size() || next_value >= values.size()) Malformed();
        const Recipe& recipe = recipes[forms[i]];
        last_object ^= (last_object ^ objects[next_object]) & recipe.listed_object;
        const uint32_t value = recipe.event.value + (values[next_value] & recipe.listed_value);
        next_object -= recipe.listed_object;
        next_value -= recipe.listed_value;
        counted += recipe.counted;
        rows[i] = {forms[i], last_object & recipe.any_object, static_cast<int32_t>(value)};
      }
    }
    return counted;
  }

  // Finds each event's row, and replaces its thread's code with the id.
  void Interleave() {
    order_.resize(rows_.size());
    const std::span order(order_);
    const std::span codes(thread_codes_);
    const std::span threads(threads_);
    uint32_t last = 0;
    uint32_t other = 0;
    for (size_t i = 0; i < order.size(); ++i) {
      const uint32_t same = Mask(codes[i] == 0);
      const uint32_t back = Mask(codes[i] == 1);
      const uint32_t current =
          (last & same) | (other & back) | ((codes[i] - kRecentThreads) & ~(same | back));
      other = (other & same) | (last & ~same);
      last = current;
      codes[i] = threads[current].id;
      order[i] = threads[current].next++;
    }
    for (const Thread& thread : threads) {
      if (thread.next != thread.end) Malformed();
    }
  }

  void MakeEvents(const BatchHeader& header, Event* events) {
    positioned_.resize(rows_.size());
    const std::span positioned(positioned_);
    const std::span<const Row> rows(rows_);
    const std::span<const Recipe> recipes(recipes_);
    const std::span<const uint64_t> ticks(ticks_);
    const std::span<const uint32_t> order(order_);
    const std::span<const Id> threads(thread_codes_);
    const std::span<const Id> objects(object_ids_);
    const Nanos progress = header.progress;
    Nanos time = header.begin;
    for (size_t i = 0; i < rows.size(); ++i) {
      time += static_cast<Nanos>(ticks[i]) * kTick;
      if (time > progress) Malformed();
      const Row row = rows[order[i]];
      Event& event = events[i];
      std::memcpy(&event, &recipes[row.form].event, sizeof event);
      event.time = time;
      event.thread = threads[i];
      event.object = objects[row.object];
      event.value = row.value;
      positioned[i] = recipes[row.form].positioned;
    }
  }

  void SetPositions(Event* events) {
    uint32_t* const indexes = positioned_.data();
    size_t count = 0;
    for (size_t i = 0; i < rows_.size(); ++i) {
      const uint32_t positioned = indexes[i];
      indexes[count] = i;
      count += positioned;
    }
    predictions_.assign(object_ids_.size() * kTracks, 0);
    uint32_t next = 0;
    for (const uint32_t i : std::span(indexes, count)) {
      if (next >= positions_.size()) Malformed();
      const Row row = rows_[order_[i]];
      const Recipe& recipe = recipes_[row.form];
      uint32_t& prediction = predictions_[row.object * kTracks + recipe.track];
      const uint32_t position = prediction + (positions_[next] & recipe.listed_position);
      next -= recipe.listed_position;
      events[i].position = position;
      prediction = Predict(position, row.value);
    }
  }

  std::array<std::string, kColumns> columns_;
  std::vector<Thread> threads_;
  std::vector<Id> object_ids_;
  std::vector<Recipe> recipes_;
  std::vector<uint32_t> predictions_;
  std::vector<uint64_t> ticks_;
  std::vector<uint32_t> thread_codes_;
  std::vector<uint32_t> forms_;
  std::vector<uint32_t> objects_;
  std::vector<uint32_t> values_;
  std::vector<uint32_t> positions_;
  std::vector<Row> rows_;  // Grouped by thread.
  std::vector<uint32_t> order_;
  std::vector<uint32_t> positioned_;
};

}  // namespace

void DecodeBody(std::string_view body, Batch& batch) {
  thread_local Decoder decoder;
  decoder.Decode(body, batch);
}

}  // namespace stitch
