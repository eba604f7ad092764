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
  uint32_t next;  // In the column of forms.
  uint32_t end;
  uint32_t last_listed;
};

// A Form, laid out for the inner loops.
struct alignas(64) Recipe {
  Event event;
  uint32_t object;
  uint32_t varies;  // 1 or 0.
  uint32_t track;
  uint32_t other_object;  // This and the rest are masks.
  uint32_t listed_object;
  uint32_t listed_value;
  uint32_t any_position;
  uint32_t listed_position;
};

// An event that is not a plain copy of its form.
struct Varying {
  uint32_t row;
  uint32_t form;
  uint32_t thread;
};

Recipe Prepare(const Form& form, std::span<const Id> objects) {
  if (form.type > Type::kGap || form.op > Op::kUring) throw Error("unknown type of event");
  if (form.object >= objects.size()) Malformed();
  const auto has = [&](uint8_t bits) { return Mask((form.varies & bits) != 0); };
  return {.event = {.object = objects[form.object],
                    .value = form.value,
                    .type = form.type,
                    .op = form.op,
                    .flags = form.flags,
                    .syscall = static_cast<uint16_t>(form.syscall)},
          .object = form.object,
          .varies = form.varies != 0,
          .track = TrackOf(form.type, form.op),
          .other_object = has(kObjectListed | kObjectRepeated),
          .listed_object = has(kObjectListed),
          .listed_value = has(kValueListed),
          .any_position = has(kPositionListed | kPositionPredicted),
          .listed_position = has(kPositionListed)};
}

constexpr uint32_t Select(uint32_t mask, uint32_t chosen, uint32_t otherwise) {
  return otherwise ^ ((otherwise ^ chosen) & mask);
}

size_t ReadCount(WireReader& in) {
  const size_t count = in.Count();
  if (count > kMaxRows + 1) Malformed();
  return count;
}

void ReadVarints(std::string_view column, uint64_t bound, std::vector<uint32_t>& numbers) {
  numbers.resize(column.size());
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
  numbers.resize(out - numbers.data());
}

// A column of a byte for each number, whose overflows come in order.
class ByteColumn {
 public:
  ByteColumn(std::string_view bytes, WireReader& overflows)
      : bytes_(bytes.data()), overflows_(&overflows) {}

  uint64_t operator[](size_t i) const {
    const auto byte = static_cast<uint8_t>(bytes_[i]);
    if (byte == kOverflow) [[unlikely]]
      return Overflow(*overflows_);
    return byte;
  }

 private:
  [[gnu::noinline]] static uint64_t Overflow(WireReader& in) {
    return kOverflow + std::min(in.Varint(), uint64_t{1} << 54);
  }

  const char* bytes_;
  WireReader* overflows_;
};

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
    WireReader long_gaps(overflows.String());
    WireReader many_threads(overflows.String());
    WireReader many_forms(overflows.String());
    const ByteColumn ticks(columns_[kTimes], long_gaps);
    const ByteColumn codes(columns_[kThreads], many_threads);
    if (ReadForms({columns_[kForms], many_forms}, rows) != batch.header.events) {
      throw Error("the batch's count of events is wrong");
    }
    ReadVarints(columns_[kObjects], object_ids_.size(), objects_);
    ReadVarints(columns_[kValues], uint64_t{1} << 32, values_);
    ReadVarints(columns_[kPositions], uint64_t{1} << 32, positions_);
    batch.events.resize(rows);
    Vary(CopyForms(ticks, codes, batch), batch.events.data());
  }

 private:
  void ReadTables(WireReader& in, size_t rows) {
    threads_.resize(ReadCount(in));
    uint32_t next = 0;
    for (Thread& thread : threads_) {
      thread.id = in.Varint();
      thread.last_listed = 0;
      thread.next = next;
      thread.end = next += std::min<uint64_t>(in.Varint(), rows + 1);
      if (next > rows) Malformed();
    }
    object_ids_.resize(ReadCount(in));
    if (next != rows || object_ids_.empty()) Malformed();
    for (Id& id : object_ids_) id = in.Varint();
    recipes_.resize(ReadCount(in));
    for (Recipe& recipe : recipes_) recipe = Prepare(in.Fixed<Form>(), object_ids_);
  }

  // Returns how many of the rows are events.
  size_t ReadForms(ByteColumn column, size_t rows) {
    // A thread that runs past its end stays within this room, and is found out afterwards.
    forms_.resize(2 * rows);
    uint32_t* __restrict const forms = forms_.data();
    const std::string_view bytes = columns_[kForms];
    std::copy_n(reinterpret_cast<const uint8_t*>(bytes.data()), rows, forms);
    std::fill_n(forms + rows, rows, 0);
    constexpr auto kMark = static_cast<char>(kOverflow);
    for (size_t at = bytes.find(kMark); at < rows; at = bytes.find(kMark, at + 1)) {
      forms[at] = std::min<uint64_t>(column[at], recipes_.size());
    }
    const uint32_t count = recipes_.size();
    uint32_t unknown = 0;
    for (size_t i = 0; i < rows; ++i) unknown |= Mask(forms[i] >= count);
    if (unknown != 0) Malformed();
    const auto is_gap = [](const Recipe& recipe) { return recipe.event.type == Type::kGap; };
    if (std::ranges::none_of(recipes_, is_gap)) return rows;
    return rows - std::count_if(forms, forms + rows,
                                [&](uint32_t form) { return is_gap(recipes_[form]); });
  }

  [[gnu::noinline]] std::span<const Varying> CopyForms(ByteColumn ticks, ByteColumn codes,
                                                       Batch& batch) {
    varying_.resize(std::max(varying_.size(), batch.events.size()));
    Varying* varying = varying_.data();
    const std::span events(batch.events);
    const std::span threads(threads_);
    const Recipe* const recipes = recipes_.data();
    const uint32_t* const forms = forms_.data();
    const Nanos progress = batch.header.progress;
    uint64_t time = batch.header.begin;
    uint64_t current = 0;
    for (size_t i = 0; i < events.size(); ++i) {
      time += ticks[i] * kTick;
      const uint64_t code = codes[i];
      current = __builtin_unpredictable(code == 0) ? current : code - 1;
      if (time > static_cast<uint64_t>(progress) || current >= threads.size()) Malformed();
      Thread& thread = threads[current];
      const uint32_t form = forms[thread.next++];
      const Id id = thread.id;
      const Recipe& recipe = recipes[form];
      *varying = {static_cast<uint32_t>(i), form, static_cast<uint32_t>(current)};
      varying += recipe.varies;
      std::memcpy(&events[i].thread, &recipe.event.thread, sizeof(Event) - sizeof(Nanos));
      events[i].time = static_cast<Nanos>(time);
      events[i].thread = id;
    }
    for (const Thread& thread : threads) {
      if (thread.next != thread.end) Malformed();
    }
    return {varying_.data(), varying};
  }

  [[gnu::noinline]] void Vary(std::span<const Varying> all, Event* events) {
    predictions_.assign(object_ids_.size() * kTracks, 0);
    uint32_t* const predictions = predictions_.data();
    Thread* const threads = threads_.data();
    const Recipe* const recipes = recipes_.data();
    const Id* const ids = object_ids_.data();
    // Each event takes at most one entry of each column, so with this room none is overrun.
    const std::array sizes{objects_.size(), values_.size(), positions_.size()};
    for (auto* column : {&objects_, &values_, &positions_}) column->resize(all.size());
    const uint32_t* objects = objects_.data();
    const uint32_t* values = values_.data();
    const uint32_t* positions = positions_.data();
    for (const Varying varying : all) {
      const Recipe& recipe = recipes[varying.form];
      uint32_t& last = threads[varying.thread].last_listed;
      last = Select(recipe.listed_object, *objects, last);
      const uint32_t object = Select(recipe.other_object, last, recipe.object);
      const auto value =
          static_cast<int32_t>(Select(recipe.listed_value, *values, recipe.event.value));
      uint32_t& prediction = predictions[object * kTracks + recipe.track];
      const uint32_t position =
          (prediction + (*positions & recipe.listed_position)) & recipe.any_position;
      objects += recipe.listed_object & 1;
      values += recipe.listed_value & 1;
      positions += recipe.listed_position & 1;
      prediction = Select(recipe.any_position, Predict(position, value), prediction);
      Event& event = events[varying.row];
      event.object = ids[object];
      event.position = position;
      event.value = value;
    }
    const std::array<size_t, 3> used{static_cast<size_t>(objects - objects_.data()),
                                     static_cast<size_t>(values - values_.data()),
                                     static_cast<size_t>(positions - positions_.data())};
    if (used != sizes) Malformed();
  }

  std::array<std::string, kColumns> columns_;
  std::vector<Thread> threads_;
  std::vector<Id> object_ids_;
  std::vector<Recipe> recipes_;
  std::vector<uint32_t> predictions_;
  std::vector<uint32_t> forms_;
  std::vector<uint32_t> objects_;
  std::vector<uint32_t> values_;
  std::vector<uint32_t> positions_;
  std::vector<Varying> varying_;
};

}  // namespace

void DecodeBody(std::string_view body, Batch& batch) {
  thread_local Decoder decoder;
  decoder.Decode(body, batch);
}

}  // namespace stitch
