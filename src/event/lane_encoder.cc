#include "event/lane_encoder.h"

#include <array>

#include "event/columns.h"
#include "event/numbering.h"

namespace stitch::body {
namespace {

// One row in so many votes on what is usual in its family.
constexpr size_t kRowsPerVote = 7;

// Finds the value that over half of all votes have, if there is one (Boyer and Moore).
struct Majority {
  void Vote(uint32_t vote) {
    value = Select(Mask(lead == 0), vote, value);
    lead += vote == value ? 1 : -1;
  }

  uint32_t value = 0;
  int32_t lead = 0;
};

// Events that differ at most in object, position and a value that is not small.
struct Family {
  Majority object;
  Majority value;
  uint32_t track = 0;
  std::array<uint32_t, kVariations> forms{};  // By Form::varies: the form's number, plus 1.
};

uint64_t FamilyKey(const Event& event) {
  const uint32_t shifted = static_cast<uint32_t>(event.value) + 4096;
  const uint64_t small = shifted & Mask(shifted <= 4096 + 2);
  return small << 40 | uint64_t{event.syscall} << 24 | event.flags << 16 |
         static_cast<int>(event.op) << 8 | static_cast<int>(event.type);
}

struct Thread {
  uint32_t next;  // In the column of forms.
  Id last_listed;
};

// A column of numbers in the making. There is always room for one more.
struct List {
  void AddIf(bool wanted, uint32_t number) {
    *next = number;
    next += wanted;
  }

  uint32_t* next;
};

class LaneEncoder {
 public:
  LaneEncoder(const Event* events, std::span<const Row> rows) : events_(events), rows_(rows) {
    objects_.Of(0);
    for (size_t i = 0; i < rows.size(); i += kRowsPerVote) {
      const Event& event = events[rows[i].event];
      Family& family = FamilyOf(event);
      family.object.Vote(event.object);
      family.value.Vote(event.value);
    }
  }

  void Encode(std::span<const uint32_t> starts, WireWriter& out) {
    thread_local std::vector<uint32_t> scratch;
    const size_t count = rows_.size();
    uint32_t* const forms = Room(scratch, 5 * count);
    std::vector<Thread> threads;
    for (const uint32_t start : starts) threads.push_back({start, 0});
    const Lists first = {
        {forms + count}, {forms + 2 * count}, {forms + 3 * count}, {forms + 4 * count}};
    const Lists last = Describe(threads.data(), forms, first);

    WriteTables(out);
    WriteSmallNumbers(count, [forms](size_t i) { return forms[i]; }, Texture::kRepetitive, out);
    WriteVarints({first.objects.next, last.objects.next}, Texture::kRepetitive, out);
    WriteVarints({first.values.next, last.values.next}, Texture::kRepetitive, out);
    WriteVarints({first.positions.next, last.positions.next}, Texture::kRepetitive, out);
    WriteVarints({first.runs.next, last.runs.next}, Texture::kNoisy, out);
  }

 private:
  struct Lists {
    List objects;
    List values;
    List positions;
    List runs;
  };

  Family& FamilyOf(const Event& event) {
    const uint32_t number = numbering_.Of(FamilyKey(event));
    if (number == families_.size()) [[unlikely]]
      AddFamily(event);
    return families_[number];
  }

  [[gnu::noinline]] void AddFamily(const Event& event) {
    families_.push_back({.object = {event.object},
                         .value = {static_cast<uint32_t>(event.value)},
                         .track = TrackOf(event.type, event.op)});
  }

  [[gnu::noinline]] void AddForm(const Event& event, Family& family, uint8_t varies) {
    forms_.push_back({event.type, event.op, event.flags, varies, event.syscall,
                      objects_.Of(family.object.value), static_cast<int32_t>(family.value.value)});
    family.forms[varies] = forms_.size();
  }

  // Gives each row a form, and lists the fields that the form does not give.
  [[gnu::noinline]] Lists Describe(Thread* threads, uint32_t* forms, Lists lists) {
    for (const Row row : rows_) {
      const Event& event = events_[row.event];
      Family& family = FamilyOf(event);
      Thread& thread = threads[row.thread];
      const Id id = event.object;
      const uint32_t value = event.value;
      const uint32_t position = event.position;
      const uint32_t object = objects_.Of(id);
      if (predictions_.size() <= object * kTracks) [[unlikely]]
        predictions_.resize(2 * (object + 1) * kTracks);
      uint32_t& prediction = predictions_[object * kTracks + family.track];
      const uint32_t surprise = position - prediction;
      const uint32_t other_object = Mask(id != family.object.value);
      const uint32_t placed = Mask(position != 0);
      const uint32_t varies =
          ((id == thread.last_listed ? kObjectRepeated : kObjectListed) & other_object) |
          (value != family.value.value ? kValueListed : 0) |
          ((surprise == 0 ? kPositionPredicted : kPositionListed) & placed) |
          (row.run.empty() ? 0 : kRunListed);
      thread.last_listed = Select(other_object, id, thread.last_listed);
      prediction = Select(placed, Predict(position, static_cast<int32_t>(value)), prediction);
      lists.objects.AddIf(varies & kObjectListed, object);
      lists.values.AddIf(varies & kValueListed, value);
      lists.positions.AddIf(varies & kPositionListed, surprise);
      lists.runs.AddIf(varies & kRunListed, row.run.bits);
      if (family.forms[varies] == 0) [[unlikely]]
        AddForm(event, family, varies);
      forms[thread.next++] = family.forms[varies] - 1;
    }
    return lists;
  }

  void WriteTables(WireWriter& out) const {
    WireWriter tables;
    tables.Varint(objects_.keys().size());
    for (const uint64_t id : objects_.keys()) tables.Varint(id);
    tables.Varint(forms_.size());
    for (const Form& form : forms_) tables.Fixed(form);
    WriteColumn(tables.view(), Texture::kRepetitive, out);
  }

  const Event* events_;
  std::span<const Row> rows_;
  Numbering numbering_;  // Of families.
  Numbering objects_;
  std::vector<Family> families_;
  std::vector<Form> forms_;
  std::vector<uint32_t> predictions_;  // By object and track.
};

}  // namespace

void EncodeLane(const Event* events, std::span<const Row> rows, std::span<const uint32_t> starts,
                WireWriter& out) {
  LaneEncoder(events, rows).Encode(starts, out);
}

}  // namespace stitch::body
