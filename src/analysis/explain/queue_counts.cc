#include "analysis/explain/queue_counts.h"

#include <algorithm>

#include "analysis/explain/owner.h"
#include "analysis/graph/fields.h"
#include "trace/event/operation_name.h"

namespace stitch {
namespace {

void KeepFirst(auto& map, size_t most) {
  while (map.size() > most) map.erase(std::prev(map.end()));
}

}  // namespace

void MessageSample::Add(One one) {
  if (one.mark == 0 || (all_.size() == kMost && one >= all_.back())) return;
  all_.insert(std::ranges::upper_bound(all_, one), one);
  if (all_.size() > kMost) all_.pop_back();
}

void MessageSample::AddOnce(One one) {
  const auto known = std::ranges::find(all_, one.mark, &One::mark);
  known == all_.end() ? Add(one) : void(*known = std::min(*known, one));
}

uint64_t MessageSample::Distinct() const {
  if (all_.size() < kMost) return all_.size();
  return static_cast<uint64_t>(
      std::clamp((kMost - 1) * 0x1p64 / all_.back().mark, 1.0 * kMost, 1e15));
}

MessageSample& MessageSample::operator+=(const MessageSample& other) {
  for (const One one : other.all_) Add(one);
  return *this;
}

void MessageSample::Encode(WireWriter& out) const {
  out.Varint(all_.size());
  for (Nanos previous = 0; const auto [mark, time] : all_) {
    out.Fixed(mark);
    out.Signed(time / kMicrosecond - std::exchange(previous, time / kMicrosecond));
  }
}

MessageSample MessageSample::Decode(WireReader& in) {
  MessageSample sample;
  uint64_t microseconds = 0;
  for (size_t left = in.Count(); left > 0; --left) {
    const auto mark = in.Fixed<MessageMark>();
    sample.Add({mark, static_cast<Nanos>((microseconds += in.Signed()) * kMicrosecond)});
  }
  return sample;
}

QueueCounts::Queue& QueueCounts::At(const Route& route) {
  Queue& queue = queues_[route.id];
  // Not every collector may have sent its name.
  if (queue.name.empty() || (!route.name.empty() && IdIfUnnamed(queue.name) != 0))
    queue.name = EndpointName(route);
  return queue;
}

void QueueCounts::Trim() {
  KeepFirst(queues_, kMostQueues);
  for (auto& [id, queue] : queues_) {
    KeepFirst(queue.writers, kMostNames);
    KeepFirst(queue.producers, kMostNames);
    KeepFirst(queue.crews, kMostNames);
  }
}

void QueueCounts::Add(const Request& request, const Hop& hop, uint64_t weight) {
  const Hop& root = request.nodes.front().hop;
  for (const QueueNote& note : DecodeQueueNotes(hop.queue_notes)) {
    if (note.step != QueueNote::kPut || note.queue.id == 0) continue;
    auto& producers = At(note.queue).producers;
    producers[{std::string(root.tier), EndpointName(root.route)}] += weight * note.count;
    KeepFirst(producers, kMostNames);
  }
  KeepFirst(queues_, kMostQueues);
}

void QueueCounts::AddNotice(const Hop& notice) {
  const std::string tier(notice.tier);
  for (const QueueNote& note : DecodeQueueNotes(notice.queue_notes)) {
    if (note.queue.id == 0) continue;
    Queue& queue = At(note.queue);
    const Nanos time = WrappingSum(note.time, notice.clock_offset) / kMicrosecond * kMicrosecond;
    if (note.step == QueueNote::kPut) {
      queue.put += note.count;
      queue.writers[tier] += note.count;
      queue.puts.Add({note.mark, time});
      if (note.length != 0) queue.latest = std::max(queue.latest, {time, note.length});
      if (note.length == 1) queue.empty_at = std::max(queue.empty_at, time);
    } else if (note.step == QueueNote::kStart) {
      Crew& crew = queue.crews[tier];
      crew.started += note.count;
      const bool again = (note.bits & kMessageCameBefore) != 0;
      crew.again += again ? note.count : 0;
      again ? crew.repeated.AddOnce({note.mark, time}) : crew.starts.Add({note.mark, time});
    } else if (note.step == QueueNote::kPass) {
      queue.passed += note.count;
    } else if (note.step == QueueNote::kEmpty) {
      queue.latest = std::max(queue.latest, {time, 0});
      queue.empty_at = std::max(queue.empty_at, time);
    } else if (note.step == QueueNote::kWorkers) {
      Crew& crew = queue.crews[tier];
      crew.workers += note.count;
      crew.busy += note.busy;
      crew.held += note.length;
    }
  }
  Trim();
}

QueueCounts& QueueCounts::operator+=(const QueueCounts& other) {
  if (other.queues_.empty()) return *this;
  for (const auto& [id, its] : other.queues_) {
    Queue& own = At({id, its.name});
    own.put += its.put;
    own.passed += its.passed;
    own.empty_at = std::max(own.empty_at, its.empty_at);
    own.latest = std::max(own.latest, its.latest);
    own.puts += its.puts;
    for (const auto& [tier, count] : its.writers) own.writers[tier] += count;
    for (const auto& [key, count] : its.producers) own.producers[key] += count;
    for (const auto& [tier, crew] : its.crews) {
      Crew& sum = own.crews[tier];
      sum.started += crew.started;
      sum.workers += crew.workers;
      sum.busy += crew.busy;
      sum.held += crew.held;
      sum.starts += crew.starts;
      sum.again += crew.again;
      for (const MessageSample::One one : crew.repeated.all()) sum.repeated.AddOnce(one);
    }
  }
  Trim();
  return *this;
}

void QueueCounts::Encode(WireWriter& out) const {
  out.Varint(queues_.size());
  for (const auto& [id, queue] : queues_) {
    out.Fixed(id);
    out.String(queue.name);
    for (const uint64_t count : {queue.put, queue.passed, queue.latest.length}) out.Varint(count);
    out.Signed(queue.empty_at);
    out.Signed(queue.latest.time);
    queue.puts.Encode(out);
    out.Varint(queue.writers.size());
    for (const auto& [tier, count] : queue.writers) {
      out.String(tier);
      out.Varint(count);
    }
    out.Varint(queue.producers.size());
    for (const auto& [key, count] : queue.producers) {
      out.String(key.first);
      out.String(key.second);
      out.Varint(count);
    }
    out.Varint(queue.crews.size());
    for (const auto& [tier, crew] : queue.crews) {
      out.String(tier);
      for (const uint64_t count : {crew.started, crew.workers, crew.busy, crew.held})
        out.Varint(count);
      crew.starts.Encode(out);
      out.Varint(crew.again);
      crew.repeated.Encode(out);
    }
  }
}

QueueCounts QueueCounts::Decode(WireReader& in) {
  QueueCounts counts;
  const auto text = [&] { return std::string(in.String()); };
  for (size_t left = in.Count(); left > 0; --left) {
    Queue& queue = counts.At({in.Fixed<uint64_t>(), in.String()});
    for (uint64_t* count : {&queue.put, &queue.passed, &queue.latest.length}) *count = in.Varint();
    queue.empty_at = in.Signed();
    queue.latest.time = in.Signed();
    queue.puts = MessageSample::Decode(in);
    for (size_t more = in.Count(); more > 0; --more) queue.writers.insert({text(), in.Varint()});
    for (size_t more = in.Count(); more > 0; --more)
      queue.producers.insert({{text(), text()}, in.Varint()});
    for (size_t more = in.Count(); more > 0; --more) {
      queue.crews.insert({text(),
                          {in.Varint(), in.Varint(), in.Varint(), in.Varint(),
                           MessageSample::Decode(in), in.Varint(), MessageSample::Decode(in)}});
    }
  }
  counts.Trim();
  return counts;
}

}  // namespace stitch
