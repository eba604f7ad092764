// Makes the events of event/queue.h. This is the only place where a message's digest can enter a
// batch, and it is keyed here.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "trace/collector/queues/talk.h"

namespace stitch::queues {

class Steps {
 public:
  static constexpr size_t kMostHeld = 4096;  // Messages that all processes have taken.

  // See secret.h. With none, messages get no marks.
  void UseSecret(const std::string& secret);

  // From that time on, the process's writes to pipes are seen.
  void WatchPipes(Id process, Nanos from) { watched_[process % watched_.size()] = from; }

  // `transfer` showed it, on a thread of `process`.
  void Add(const Event& transfer, Id process, Id queue, Talk& talk, std::vector<Event>& events);
  // A process that fetches has written `size` bytes to a pipe, which begin with `bytes`.
  void AddPipeWrite(const Event& transfer, uint32_t size, Id process, std::string_view bytes,
                    std::vector<Event>& events);

 private:
  struct Held {
    Id process = 0;
    Id queue = 0;
    MessageMark mark = 0;
    uint8_t bits = 0;
    std::vector<uint64_t> ids;
  };

  MessageMark MarkOf(const Message& message) const;

  std::array<Nanos, 256> watched_{};
  std::string secret_;
  std::string key_;
  std::deque<Held> held_;              // The oldest first.
  absl::flat_hash_map<Id, Id> feeds_;  // Pipes that have carried a message, and its queue.
};

}  // namespace stitch::queues
