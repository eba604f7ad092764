// What went into and out of each queue, as a head has it. Sums do not depend on the order of their
// parts.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "analysis/graph/queue_notes.h"
#include "analysis/graph/request.h"

namespace stitch {

// Of some messages, those with the least marks. So the puts and the starts of two times keep the
// same messages, however far apart they are, and pairs of them give a fair sample of waits.
class MessageSample {
 public:
  static constexpr size_t kMost = 32;
  struct One {
    auto operator<=>(const One&) const = default;

    MessageMark mark = 0;
    Nanos time = 0;  // Cluster time, in whole microseconds.
  };

  void Add(One one);
  // Keeps only the first time of each mark.
  void AddOnce(One one);
  // How many different ones were added that way. It is an estimate if the sample is full.
  uint64_t Distinct() const;
  MessageSample& operator+=(const MessageSample& other);
  std::span<const One> all() const { return all_; }

  void Encode(WireWriter& out) const;
  static MessageSample Decode(WireReader& in);

 private:
  std::vector<One> all_;
};

class QueueCounts {
 public:
  // The workers of one tier.
  struct Crew {
    uint64_t started = 0;
    // These three are summed over the ends of windows.
    uint64_t workers = 0;
    uint64_t busy = 0;
    uint64_t held = 0;     // Messages that they have fetched and not begun.
    MessageSample starts;  // But for those of the next two.
    uint64_t again = 0;    // Of `started`, those that were redelivered.
    MessageSample repeated;
  };
  // A time at which the queue's length was seen.
  struct Sight {
    auto operator<=>(const Sight&) const = default;

    Nanos time = 0;  // 0 for never.
    uint64_t length = 0;
  };
  struct Queue {
    std::string name;  // As EndpointName gives it.
    uint64_t put = 0;
    uint64_t passed = 0;  // Taken with no job.
    Nanos empty_at = 0;   // When it was last seen to be so, or 0.
    Sight latest;
    MessageSample puts;
    std::map<std::string, uint64_t> writers;  // Puts by tier.
    // Those of requests, by their entry tier and endpoint.
    std::map<std::pair<std::string, std::string>, uint64_t> producers;
    std::map<std::string, Crew> crews;
  };

  // Beyond these, the least keys are kept.
  static constexpr size_t kMostQueues = 256;
  static constexpr size_t kMostNames = 32;  // In each table of a queue.

  // The messages that one of its hops has put, `weight` times.
  void Add(const Request& request, const Hop& hop, uint64_t weight);
  void AddNotice(const Hop& notice);
  QueueCounts& operator+=(const QueueCounts& other);

  // By id.
  const std::map<uint64_t, Queue>& all() const { return queues_; }

  void Encode(WireWriter& out) const;
  static QueueCounts Decode(WireReader& in);

 private:
  Queue& At(const Route& queue);
  void Trim();

  std::map<uint64_t, Queue> queues_;
};

}  // namespace stitch
