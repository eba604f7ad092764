#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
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

// An event's share of the columns that are grouped by thread.
struct Row {
  uint32_t form;
  uint32_t object;
  int32_t value;
};

class Encoder {
 public:
  explicit Encoder(const Batch& batch) : batch_(batch) { objects_.Of(0); }

  std::string Encode() {
    EncodeTimes();
    EncodeThreads();
    MakeRows();
    WriteDefinitions(batch_, columns_[kTables]);
    EncodeRows();
    WireWriter out;
    for (size_t column = 0; column < kColumns; ++column) {
      const std::string_view bytes = columns_[column].view();
      out.String(column == kTimes ? CompressNoise(bytes) : Compress(bytes));
    }
    return out.Take();
  }

 private:
  template <typename Next>
  void PutAll(Column column, size_t count, Next next) {
    std::string bytes(count, '\0');
    char* const out = bytes.data();
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = next(i);
      out[i] = static_cast<char>(std::min<uint64_t>(number, kOverflow));
      if (number >= kOverflow) [[unlikely]]
        columns_[kOverflows].Varint(number - kOverflow);
    }
    columns_[column].Raw(bytes);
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
    uint32_t other = 0;
    PutAll(kThreads, thread_of_.size(), [&, threads = thread_of_.data()](size_t i) {
      const uint32_t thread = threads[i];
      const uint32_t same = Mask(thread == last);
      const uint32_t back = Mask(thread == other);
      other = (other & same) | (last & ~same);
      last = thread;
      return ((1 & back) | ((thread + kRecentThreads) & ~back)) & ~same;
    });
  }

  void MakeRows() {
    std::vector<uint32_t> places(counts_.size());
    std::exclusive_scan(counts_.begin(), counts_.end(), places.begin(), 0U);
    std::vector<uint32_t> last_objects(counts_.size());
    std::vector<uint32_t> predictions(kTracks);
    rows_.resize(batch_.events.size());
    for (size_t i = 0; i < rows_.size(); ++i) {
      const Event& event = batch_.events[i];
      const uint32_t object = objects_.Of(event.object);
      uint32_t& last_object = last_objects[thread_of_[i]];
      if (object * kTracks == predictions.size()) predictions.resize(predictions.size() + kTracks);
      uint32_t& prediction = predictions[object * kTracks + TrackOf(event.type, event.op)];
      const bool small = event.value >= -4095 && event.value <= 2;
      const Form form{.type = event.type,
                      .op = event.op,
                      .flags = event.flags,
                      .object = object == 0             ? ObjectIs::kNone
                                : object == last_object ? ObjectIs::kThreadsLast
                                                        : ObjectIs::kListed,
                      .position = event.position == 0            ? PositionIs::kZero
                                  : event.position == prediction ? PositionIs::kPredicted
                                                                 : PositionIs::kListed,
                      .value_is_listed = !small,
                      .syscall = event.syscall,
                      .value = static_cast<int16_t>(small ? event.value : 0)};
      if (form.position == PositionIs::kListed) {
        columns_[kPositions].Varint(static_cast<uint32_t>(event.position - prediction));
      }
      prediction = event.position != 0 ? Predict(event.position, event.value) : prediction;
      last_object = object != 0 ? object : last_object;
      rows_[places[thread_of_[i]]++] = {forms_.Of(std::bit_cast<uint64_t>(form)), object,
                                        event.value};
    }
  }

  void EncodeRows() {
    WireWriter& tables = columns_[kTables];
    tables.Varint(counts_.size());
    for (size_t thread = 0; thread < counts_.size(); ++thread) {
      tables.Varint(threads_.keys()[thread]);
      tables.Varint(counts_[thread]);
    }
    PutAll(kForms, rows_.size(), [rows = rows_.data()](size_t i) { return rows[i].form; });
    for (const Row& row : rows_) {
      const auto form = std::bit_cast<Form>(forms_.keys()[row.form]);
      if (form.object == ObjectIs::kListed) columns_[kObjects].Varint(row.object);
      if (form.value_is_listed != 0) columns_[kValues].Varint(static_cast<uint32_t>(row.value));
    }
    tables.Varint(objects_.keys().size());
    for (const uint64_t id : objects_.keys()) tables.Varint(id);
    tables.Varint(forms_.keys().size());
    for (const uint64_t form : forms_.keys()) tables.Fixed(form);
  }

  const Batch& batch_;
  std::array<WireWriter, kColumns> columns_;
  Numbering threads_;
  Numbering objects_;
  Numbering forms_;
  std::vector<uint32_t> thread_of_;  // By event.
  std::vector<uint32_t> counts_;     // By thread.
  std::vector<Row> rows_;
};

}  // namespace

std::string EncodeBody(const Batch& batch) { return Encoder(batch).Encode(); }

}  // namespace stitch
