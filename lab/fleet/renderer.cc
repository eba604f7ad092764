#include "lab/fleet/renderer.h"

#include <array>
#include <numeric>

#include "lab/fleet/filler.h"
#include "lab/fleet/fleet.h"

#include "trace/event/cadence.h"

namespace stitch::fleet {
namespace {

// A stable radix sort on bits 32 to 58, which hold a time within one batch. Few keys differ in the
// lowest of those bits alone, so an insertion sort sees to them.
void SortByTime(std::vector<uint64_t>& keys) {
  static_assert(kBatchLength < Nanos{1} << 27);
  thread_local std::vector<uint64_t> sorted;
  sorted.resize(keys.size());
  std::array<uint32_t, 1024> low{};
  std::array<uint32_t, 1024> high{};
  for (const uint64_t key : keys) {
    ++low[key >> 39 & 1023];
    ++high[key >> 49 & 1023];
  }
  std::exclusive_scan(low.begin(), low.end(), low.begin(), 0U);
  std::exclusive_scan(high.begin(), high.end(), high.begin(), 0U);
  for (const uint64_t key : keys) sorted[low[key >> 39 & 1023]++] = key;
  for (const uint64_t key : sorted) keys[high[key >> 49 & 1023]++] = key;
  for (size_t i = 1; i < keys.size(); ++i) {
    for (size_t j = i; j > 0 && keys[j] < keys[j - 1]; --j) std::swap(keys[j], keys[j - 1]);
  }
}

template <typename Info>
void Learn(std::vector<Info>& infos, absl::flat_hash_map<Id, Info>& known,
           std::vector<uint32_t>& periods) {
  for (Info& info : infos) {
    if (periods.size() <= info.id) periods.resize(info.id + 1);
    known[info.id] = std::move(info);
  }
  infos.clear();
}

}  // namespace

Renderer::Renderer(std::string host, StreamId stream, HostClock clock, bool live)
    : header_{.stream = stream, .clock_offset = clock.offset, .host = std::move(host)},
      clock_(clock),
      live_(live),
      random_(stream) {}

std::string Renderer::Render(Tape& tape, Nanos end, bool last) {
  thread_local std::vector<Event> events;
  thread_local std::vector<uint64_t> keys;
  thread_local Batch batch;
  Learn(tape.threads, threads_, defined_in_);
  Learn(tape.objects, objects_, defined_in_);
  events = waiting_;
  events.insert(events.end(), tape.events.begin(), tape.events.end());
  for (const Work& work : tape.work) Fill(work, random_, events);
  tape.events.clear();
  tape.work.clear();

  waiting_.clear();
  keys.resize(events.size());
  uint64_t* next_key = keys.data();
  uint64_t index = 0;
  for (const Event& event : events) {
    if (event.time < end) {
      *next_key++ = static_cast<uint64_t>(event.time - begin_) << 32 | index;
    } else {
      waiting_.push_back(event);
    }
    ++index;
  }
  keys.resize(next_key - keys.data());
  SortByTime(keys);

  batch.threads = std::exchange(unsent_.threads, {});
  batch.objects = std::exchange(unsent_.objects, {});
  batch.events.resize(unsent_.events.size() + keys.size());
  Event* next = std::ranges::copy(std::exchange(unsent_.events, {}), batch.events.data()).out;
  const uint32_t period = 1 + clock_.Mono(begin_) / kDefinitionPeriod;
  for (const uint64_t key : keys) {
    const Event& event = events[static_cast<uint32_t>(key)];
    *next = event;
    (next++)->time = clock_.Mono(event.time);
    if (defined_in_[event.thread] != period) Define(event.thread, period, batch);
    if (defined_in_[event.object] != period) Define(event.object, period, batch);
    if (event.op == Op::kClose) objects_.erase(event.object);
    if (event.type == Type::kEnd) threads_.erase(event.thread);
  }

  if (std::exchange(begin_, end) == 0) header_.begin = clock_.Mono(0);
  header_.progress = clock_.Mono(end);
  // Drift must not make a busy host's batch too short.
  const bool busy = batch.events.size() >= kBusyBatchEvents;
  if (live_ && !last && !busy && header_.sequence > 0 &&
      header_.progress < WindowDueAfter(header_.begin, header_.clock_offset)) {
    unsent_ = batch;
    return "";
  }
  header_.last = last;
  batch.header = header_;
  ++header_.sequence;
  header_.begin = header_.progress;
  header_.first_event += batch.events.size();
  return EncodeBatch(batch, files_);
}

void Renderer::Define(Id id, uint32_t period, Batch& batch) {
  defined_in_[id] = period;
  if (const auto it = threads_.find(id); it != threads_.end()) batch.threads.push_back(it->second);
  if (const auto it = objects_.find(id); it != objects_.end()) batch.objects.push_back(it->second);
}

}  // namespace stitch::fleet
