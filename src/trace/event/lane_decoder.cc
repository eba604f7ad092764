#include "trace/event/lane_decoder.h"

namespace stitch::body {

size_t ReadCount(WireReader& in) {
  const size_t count = in.Count();
  if (count > kMaxRows + 1) Malformed();
  return count;
}

uint64_t LaneDecoder::Read(WireReader& in, std::span<Thread> threads, size_t rows) {
  uint32_t next = 0;
  for (Thread& thread : threads) {
    thread.next = next;
    thread.end = next += thread.rows;
  }
  ReadTables(ReadColumn(in, kMaxTableBytes, table_bytes_));
  uint64_t events = ReadForms(form_column_.Read(in, rows));
  objects_.Read(in, object_ids_.size(), rows);
  values_.Read(in, uint64_t{1} << 32, rows);
  positions_.Read(in, uint64_t{1} << 32, rows);
  runs_.Read(in, uint64_t{1} << 32, rows);
  for (const uint32_t bits : std::span(runs_.data(), runs_.end()))
    events += QuietRun{bits}.events();
  return events;
}

void LaneDecoder::ReadTables(WireReader in) {
  object_ids_.resize(ReadCount(in));
  if (object_ids_.empty()) Malformed();
  for (Id& id : object_ids_) id = in.Varint();
  recipes_.resize(ReadCount(in));
  for (Recipe& recipe : recipes_) recipe = Prepare(in.Fixed<Form>());
}

LaneDecoder::Recipe LaneDecoder::Prepare(const Form& form) const {
  if (form.type > kLastType || form.op > Op::kUring) throw Error("unknown type of event");
  if (form.object >= object_ids_.size()) Malformed();
  const auto has = [&](uint8_t bits) { return Mask((form.varies & bits) != 0); };
  return {.event = {.object = object_ids_[form.object],
                    .value = form.value,
                    .type = form.type,
                    .op = form.op,
                    .flags = form.flags,
                    .syscall = static_cast<uint16_t>(form.syscall)},
          .object = form.object,
          .varies = (form.varies & ~kRunListed) != 0,
          .track = static_cast<uint16_t>(TrackOf(form.type, form.op)),
          .listed_run = has(kRunListed),
          .other_object = has(kObjectListed | kObjectRepeated),
          .listed_object = has(kObjectListed),
          .listed_value = has(kValueListed),
          .any_position = has(kPositionListed | kPositionPredicted),
          .listed_position = has(kPositionListed)};
}

// Returns how many of the rows are events.
size_t LaneDecoder::ReadForms(SmallNumbers::Reader column) {
  const std::string_view bytes = column.bytes;
  const size_t rows = bytes.size();
  // A thread that runs past its end stays within this room, and is found out afterwards.
  uint32_t* __restrict const forms = Room(forms_, 2 * rows);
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
  if (!has_gaps()) return rows;
  return rows -
         std::count_if(forms, forms + rows, [&](uint32_t form) { return IsGap(recipes_[form]); });
}

void LaneDecoder::Vary(std::span<const Varying> all, std::span<Thread> threads, Event* events) {
  predictions_.assign(object_ids_.size() * kTracks, 0);
  uint32_t* const predictions = predictions_.data();
  const Recipe* const recipes = recipes_.data();
  const Id* const ids = object_ids_.data();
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
  if (objects != objects_.end() || values != values_.end() || positions != positions_.end() ||
      std::ranges::any_of(threads, [](const Thread& one) { return one.next != one.end; })) {
    Malformed();
  }
}

}  // namespace stitch::body
