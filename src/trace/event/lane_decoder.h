// Reads what lane_encoder.h wrote. All methods throw Error.
#pragma once

#include <cstring>
#include <span>

#include "trace/event/columns.h"

namespace stitch::body {

class LaneDecoder {
 public:
  struct Thread {
    Id id;
    uint32_t rows;
    uint32_t next = 0;  // In the column of forms.
    uint32_t end = 0;
    uint32_t last_listed = 0;
  };
  struct Place {
    Nanos time;
    uint32_t thread;  // An index in `threads`.
  };

  // Fills `events` and `runs` with as many rows as the threads have together. `place_of` is asked
  // about each row in turn. Returns how many events the rows and their runs stand for.
  template <typename PlaceOf>
  uint64_t Decode(WireReader& in, std::span<Thread> threads, PlaceOf place_of,
                  std::span<Event> events, QuietRun* runs) {
    const uint64_t count = Read(in, threads, events.size());
    Vary(CopyForms(threads.data(), place_of, events, runs), threads, events.data());
    return count;
  }

  // Whether a row of the last lane may be a gap marker.
  bool has_gaps() const { return std::ranges::any_of(recipes_, IsGap); }

 private:
  // A Form, laid out for the inner loops.
  struct alignas(64) Recipe {
    Event event;
    uint32_t object;
    uint16_t varies;  // 1 or 0.
    uint16_t track;
    uint32_t listed_run;  // This and the rest are masks.
    uint32_t other_object;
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

  static bool IsGap(const Recipe& recipe) { return recipe.event.type == Type::kGap; }
  uint64_t Read(WireReader& in, std::span<Thread> threads, size_t rows);
  void ReadTables(WireReader in);
  Recipe Prepare(const Form& form) const;
  size_t ReadForms(SmallNumbers::Reader column);
  void Vary(std::span<const Varying> all, std::span<Thread> threads, Event* events);

  template <typename PlaceOf>
  [[gnu::noinline]] std::span<const Varying> CopyForms(Thread* threads, PlaceOf place_of,
                                                       std::span<Event> events, QuietRun* runs) {
    Varying* varying = Room(varying_, events.size());
    const Recipe* const recipes = recipes_.data();
    const uint32_t* const forms = forms_.data();
    const uint32_t* run = runs_.data();
    for (uint32_t i = 0; i < events.size(); ++i) {
      const Place place = place_of(i);
      Thread& thread = threads[place.thread];
      const uint32_t form = forms[thread.next++];
      const Id id = thread.id;
      const Recipe& recipe = recipes[form];
      *varying = {i, form, place.thread};
      varying += recipe.varies;
      const uint32_t listed_run = recipe.listed_run;
      runs[i].bits = *run & listed_run;
      run += listed_run & 1;
      std::memcpy(&events[i].thread, &recipe.event.thread, sizeof(Event) - sizeof(Nanos));
      events[i].time = place.time;
      events[i].thread = id;
    }
    if (run != runs_.end()) Malformed();
    return {varying_.data(), varying};
  }

  std::string table_bytes_;
  std::vector<Id> object_ids_;
  std::vector<Recipe> recipes_;
  SmallNumbers form_column_;
  std::vector<uint32_t> forms_;
  Varints objects_;
  Varints values_;
  Varints positions_;
  Varints runs_;
  std::vector<uint32_t> predictions_;
  std::vector<Varying> varying_;
};

// The length of a table.
size_t ReadCount(WireReader& in);

}  // namespace stitch::body
