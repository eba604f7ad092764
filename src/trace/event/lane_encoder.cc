#include "trace/event/lane_encoder.h"

#include <array>
#include <utility>

#include "trace/event/columns.h"
#include "trace/event/numbering.h"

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
  std::array<uint32_t, kVariations> forms{};  // Their numbers, plus 1.
};

// Small values are errors, and 0 to 2. A key holds them biased, above the event's kind.
constexpr uint32_t kValueBias = 4096;
constexpr int kValueShift = 48;

constexpr int kCompanionsShift = 24;  // A byte that KindOf leaves free.

uint64_t FamilyKey(const Event& event, uint64_t companions) {
  const uint32_t biased = static_cast<uint32_t>(event.value) + kValueBias;
  return KindOf(event) | companions << kCompanionsShift |
         uint64_t{biased & Mask(biased <= kValueBias + 2)} << kValueShift;
}

// As a row has them: see kSwapped.
struct Places {
  explicit Places(const Event& event) {
    const uint32_t difference = (event.object ^ event.position) & Mask(event.type == Type::kTask);
    object = event.object ^ difference;
    position = event.position ^ difference;
  }

  uint32_t object, position;
};

class LaneEncoder {
 public:
  LaneEncoder(const Event* events, std::span<const Row> rows) : events_(events), rows_(rows) {}

  void Encode(std::span<const uint32_t> starts, std::span<const Companions> companions,
              WireWriter& out) {
    thread_local std::vector<uint32_t> scratch;
    const size_t count = rows_.size();
    uint32_t* const forms = Room(scratch, 5 * count);
    const Lists first = {forms + count, forms + 2 * count, forms + 3 * count, forms + 4 * count};
    Vote();
    const Lists end = List(starts, forms, first);
    WriteTables(companions, out);
    WriteSmallNumbers(count, [=](size_t i) { return forms[i]; }, Texture::kRepetitive, out);
    WriteVarints({first.objects, end.objects}, Texture::kNoisy, out);
    WriteVarints({first.values, end.values}, Texture::kRepetitive, out);
    WriteVarints({first.positions, end.positions}, Texture::kNoisy, out);
    WriteVarints({first.runs, end.runs}, Texture::kNoisy, out);
  }

 private:
  struct Lists {
    uint32_t *objects, *values, *positions, *runs;
  };

  [[gnu::always_inline]] Family& FamilyOf(const Event& event, uint32_t companions) {
    return families_[keys_.Of(FamilyKey(event, companions), [&] { AddFamily(event); })];
  }

  [[gnu::noinline]] void AddFamily(const Event& event) {
    families_.push_back({{Places(event).object},
                         {static_cast<uint32_t>(event.value)},
                         TrackOf(event.type, event.op)});
  }

  [[gnu::always_inline]] uint32_t NumberOf(Id object) {
    return objects_.Of(object, [&] { predictions_.emplace_back(); });
  }

  void Vote() {
    for (size_t i = 0; i < rows_.size(); i += kRowsPerVote) {
      const Event& event = events_[rows_[i].event];
      Family& family = FamilyOf(event, rows_[i].companions);
      family.object.Vote(Places(event).object);
      family.value.Vote(event.value);
    }
  }

  // Returns the ends of the lists. `forms` are grouped by thread.
  [[gnu::noinline]] Lists List(std::span<const uint32_t> starts, uint32_t* forms, Lists next) {
    struct Thread {
      uint32_t place;
      uint32_t last_listed = 0;
    };
    std::vector<Thread> threads;
    threads.reserve(starts.size());
    for (const uint32_t start : starts) threads.push_back({start});
    NumberOf(0);
    for (const Row row : rows_) {
      const Event& event = events_[row.event];
      const auto [object, position] = Places(event);
      const int32_t value = event.value;
      Family& family = FamilyOf(event, row.companions);
      Thread& thread = threads[row.thread];
      const uint32_t other_value = static_cast<uint32_t>(value) != family.value.value;
      const uint32_t other_object = object != family.object.value;
      uint32_t varies = other_value * kValueListed | uint32_t{!row.run.empty()} * kRunListed;
      *next.values = value;
      next.values += other_value;
      *next.runs = row.run.bits;
      next.runs += !row.run.empty();
      if ((other_object | position) != 0) {
        const uint32_t number = NumberOf(object);
        const uint32_t repeated = other_object & (number == thread.last_listed);
        thread.last_listed = Select(-other_object, number, thread.last_listed);
        varies |= other_object * kObjectListed + repeated * (kObjectRepeated - kObjectListed);
        *next.objects = number;
        next.objects += other_object - repeated;
        if (position != 0) {
          const uint32_t surprise = position - std::exchange(predictions_[number][family.track],
                                                             Predict(position, value));
          varies |= surprise != 0 ? kPositionListed : kPositionPredicted;
          *next.positions = surprise;
          next.positions += surprise != 0;
        }
      }
      uint32_t& form = family.forms[varies];
      if (form == 0) [[unlikely]]
        form = AddForm(event, row.companions, family, varies);
      forms[thread.place++] = form - 1;
    }
    return next;
  }

  [[gnu::noinline]] uint32_t AddForm(const Event& event, uint16_t companions, const Family& family,
                                     uint8_t varies) {
    if (event.type == Type::kTask) varies |= kSwapped;
    forms_.push_back({event.type, event.op, event.flags, varies, event.syscall, companions,
                      NumberOf(family.object.value), static_cast<int32_t>(family.value.value)});
    return forms_.size();
  }

  void WriteTables(std::span<const Companions> companions, WireWriter& out) const {
    WireWriter tables;
    tables.Varint(objects_.keys().size());
    for (const uint64_t id : objects_.keys()) tables.Varint(id);
    tables.Varint(forms_.size());
    for (const Form& form : forms_) tables.Fixed(form);
    for (const Companions& some : companions) {
      tables.Varint(uint64_t{some.detail} << 2 | uint64_t{some.frame} << 1 | uint64_t{some.entry});
      tables.Varint(some.note);
    }
    WriteColumn(tables.view(), Texture::kRepetitive, out);
  }

  const Event* events_;
  std::span<const Row> rows_;
  Numbering<Id> objects_;
  std::vector<std::array<uint32_t, kTracks>> predictions_;  // By object.
  Numbering<uint64_t> keys_;
  std::vector<Family> families_;
  std::vector<Form> forms_;
};

}  // namespace

void EncodeLane(const Event* events, std::span<const Row> rows, std::span<const uint32_t> starts,
                std::span<const Companions> companions, WireWriter& out) {
  LaneEncoder(events, rows).Encode(starts, companions, out);
}

}  // namespace stitch::body
