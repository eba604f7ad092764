#include <absl/container/flat_hash_map.h>

#include <array>
#include <numeric>

#include "base/compress.h"
#include "base/error.h"
#include "base/wire.h"
#include "event/body.h"
#include "event/body_format.h"
#include "event/definitions.h"

namespace stitch {
namespace {

using namespace body;

// Numbers keys in the order of their first use.
class Numbering {
 public:
  uint32_t Of(uint64_t key) {
    Cached& cached = cache_[key * 0x9e3779b97f4a7c15 >> 53];
    if (cached.number == UINT32_MAX || cached.key != key) [[unlikely]]
      cached = {key, LookUp(key)};
    return cached.number;
  }
  const std::vector<uint64_t>& keys() const { return keys_; }

 private:
  struct Cached {
    uint64_t key = 0;
    uint32_t number = UINT32_MAX;
  };

  [[gnu::noinline]] uint32_t LookUp(uint64_t key) {
    const auto [it, fresh] = numbers_.try_emplace(key, keys_.size());
    if (fresh) keys_.push_back(key);
    return it->second;
  }

  std::array<Cached, 2048> cache_;
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;
  std::vector<uint64_t> keys_;
};

// Finds the value that over half of all votes have, if there is one (Boyer and Moore).
struct Majority {
  void Vote(uint32_t vote) {
    value = lead == 0 ? vote : value;
    lead += vote == value ? 1 : -1;
  }

  uint32_t value = 0;
  int32_t lead = 0;
};

// Events that differ at most in object, position and a value that is not small.
struct Family {
  Majority object;
  Majority value;
  std::array<uint32_t, kVariations> forms{};  // By Form::varies: the form's number, plus 1.
};

uint64_t FamilyOf(const Event& event) {
  const uint64_t small = event.value >= -4095 && event.value <= 2 ? event.value + 4096 : 0;
  return small << 40 | uint64_t{event.syscall} << 24 | event.flags << 16 |
         static_cast<int>(event.op) << 8 | static_cast<int>(event.type);
}

class Encoder {
 public:
  explicit Encoder(const Batch& batch) : batch_(batch) { objects_.Of(0); }

  std::string Encode() {
    EncodeTimes();
    EncodeThreads();
    FindFamilies();
    EncodeForms();
    EncodeTables();
    WireWriter out;
    for (size_t column = 0; column < kColumns; ++column) {
      const std::string_view bytes = columns_[column].view();
      out.String(column == kTimes || column == kThreads ? CompressNoise(bytes) : Compress(bytes));
    }
    return out.Take();
  }

 private:
  template <typename Next>
  void PutAll(Column column, size_t count, Next next) {
    std::string bytes(count, '\0');
    char* const out = bytes.data();
    WireWriter overflows;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = next(i);
      out[i] = static_cast<char>(std::min<uint64_t>(number, kOverflow));
      if (number >= kOverflow) [[unlikely]]
        overflows.Varint(number - kOverflow);
    }
    columns_[column].Raw(bytes);
    columns_[kOverflows].String(overflows.view());
  }

  void EncodeTimes() {
    const Event* const events = batch_.events.data();
    const Nanos end = batch_.header.progress / kTick;
    Nanos previous = batch_.header.begin / kTick;
    PutAll(kTimes, batch_.events.size(), [&](size_t i) {
      const Nanos tick = events[i].time / kTick;
      if (tick < previous || tick > end) throw Error("an event's time is out of order");
      return tick - std::exchange(previous, tick);
    });
  }

  void EncodeThreads() {
    thread_of_.resize(batch_.events.size());
    for (size_t i = 0; i < thread_of_.size(); ++i)
      thread_of_[i] = threads_.Of(batch_.events[i].thread);
    counts_.resize(threads_.keys().size());
    for (const uint32_t thread : thread_of_) ++counts_[thread];
    uint32_t last = 0;
    PutAll(kThreads, thread_of_.size(), [&, threads = thread_of_.data()](size_t i) {
      return (threads[i] + 1) & Mask(threads[i] != std::exchange(last, threads[i]));
    });
  }

  void FindFamilies() {
    Numbering numbering;
    family_of_.resize(batch_.events.size());
    for (size_t i = 0; i < family_of_.size(); ++i) {
      const Event& event = batch_.events[i];
      const uint32_t number = family_of_[i] = numbering.Of(FamilyOf(event));
      Family& family = number == families_.size() ? families_.emplace_back() : families_[number];
      family.object.Vote(event.object);
      family.value.Vote(event.value);
    }
  }

  void EncodeForms() {
    std::vector<uint32_t> places(counts_.size());
    std::exclusive_scan(counts_.begin(), counts_.end(), places.begin(), 0U);
    last_listed_.resize(counts_.size());
    std::vector<uint32_t> grouped(family_of_.size());
    for (size_t i = 0; i < grouped.size(); ++i) {
      const Event& event = batch_.events[i];
      Family& family = families_[family_of_[i]];
      const bool plain = ((event.object ^ family.object.value) |
                          (event.value ^ family.value.value) | event.position) == 0;
      const uint8_t varies = plain ? 0 : Vary(event, family, last_listed_[thread_of_[i]]);
      if (family.forms[varies] == 0) [[unlikely]] {
        forms_.push_back({event.type, event.op, event.flags, varies, event.syscall,
                          objects_.Of(family.object.value),
                          static_cast<int32_t>(family.value.value)});
        family.forms[varies] = forms_.size();
      }
      grouped[places[thread_of_[i]]++] = family.forms[varies] - 1;
    }
    PutAll(kForms, grouped.size(), [forms = grouped.data()](size_t i) { return forms[i]; });
  }

  // Lists the fields that the family does not give, and returns Form::varies.
  uint8_t Vary(const Event& event, const Family& family, Id& last_listed) {
    uint8_t varies = 0;
    const uint32_t object = objects_.Of(event.object);
    if (event.object != family.object.value) {
      varies |= event.object == last_listed ? kObjectRepeated : kObjectListed;
      if (event.object != std::exchange(last_listed, event.object))
        columns_[kObjects].Varint(object);
    }
    if (const uint32_t value = event.value; value != family.value.value) {
      varies |= kValueListed;
      columns_[kValues].Varint(value);
    }
    if (event.position != 0) {
      if (predictions_.size() <= object * kTracks) predictions_.resize(2 * (object + 1) * kTracks);
      uint32_t& prediction = predictions_[object * kTracks + TrackOf(event.type, event.op)];
      varies |= event.position == prediction ? kPositionPredicted : kPositionListed;
      if (event.position != prediction) columns_[kPositions].Varint(event.position - prediction);
      prediction = Predict(event.position, event.value);
    }
    return varies;
  }

  void EncodeTables() {
    WireWriter& tables = columns_[kTables];
    WriteDefinitions(batch_, tables);
    tables.Varint(counts_.size());
    for (size_t thread = 0; thread < counts_.size(); ++thread) {
      tables.Varint(threads_.keys()[thread]);
      tables.Varint(counts_[thread]);
    }
    tables.Varint(objects_.keys().size());
    for (const uint64_t id : objects_.keys()) tables.Varint(id);
    tables.Varint(forms_.size());
    for (const Form& form : forms_) tables.Fixed(form);
  }

  const Batch& batch_;
  std::array<WireWriter, kColumns> columns_;
  Numbering threads_;
  Numbering objects_;
  std::vector<Family> families_;
  std::vector<Form> forms_;
  std::vector<uint32_t> thread_of_;  // By event.
  std::vector<uint32_t> family_of_;
  std::vector<uint32_t> counts_;  // By thread.
  std::vector<Id> last_listed_;
  std::vector<uint32_t> predictions_;  // By object and track.
};

}  // namespace

std::string EncodeBody(const Batch& batch) { return Encoder(batch).Encode(); }

}  // namespace stitch
