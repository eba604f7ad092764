#include "lab/fleet/renderer.h"

#include <array>
#include <numeric>

#include "lab/fleet/filler.h"
#include "lab/fleet/fleet.h"

namespace stitch::fleet {
namespace {

// A stable radix sort on bits 32 to 58, which hold a time within one batch.
void SortByTime(std::vector<uint64_t>& keys) {
  static_assert(kBatchLength < Nanos{1} << 27);
  thread_local std::vector<uint64_t> sorted;
  sorted.resize(keys.size());
  for (int shift = 32; shift < 59; shift += 9) {
    std::array<uint32_t, 512> places{};
    for (const uint64_t key : keys) ++places[key >> shift & 511];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
    for (const uint64_t key : keys) sorted[places[key >> shift & 511]++] = key;
    keys.swap(sorted);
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

Renderer::Renderer(std::string host, StreamId stream, HostClock clock)
    : header_{.stream = stream, .clock_offset = clock.offset, .host = std::move(host)},
      clock_(clock),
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
  keys.clear();
  for (size_t i = 0; i < events.size(); ++i) {
    if (events[i].time < end) {
      keys.push_back(static_cast<uint64_t>(events[i].time - begin_) << 32 | i);
    } else {
      waiting_.push_back(events[i]);
    }
  }
  SortByTime(keys);

  batch.threads.clear();
  batch.objects.clear();
  batch.events.clear();
  const uint32_t period = 1 + clock_.Mono(begin_) / kDefinitionPeriod;
  for (const uint64_t key : keys) {
    Event& event = batch.events.emplace_back(events[static_cast<uint32_t>(key)]);
    event.time = clock_.Mono(event.time);
    if (defined_in_[event.thread] != period) Define(event.thread, period, batch);
    if (defined_in_[event.object] != period) Define(event.object, period, batch);
    if (event.op == Op::kClose) objects_.erase(event.object);
    if (event.type == Type::kEnd) threads_.erase(event.thread);
  }

  header_.begin = clock_.Mono(std::exchange(begin_, end));
  header_.progress = clock_.Mono(end);
  header_.last = last;
  batch.header = header_;
  ++header_.sequence;
  header_.first_event += batch.events.size();
  return EncodeBatch(batch, files_);
}

void Renderer::Define(Id id, uint32_t period, Batch& batch) {
  defined_in_[id] = period;
  if (const auto it = threads_.find(id); it != threads_.end()) batch.threads.push_back(it->second);
  if (const auto it = objects_.find(id); it != objects_.end()) batch.objects.push_back(it->second);
}

}  // namespace stitch::fleet
