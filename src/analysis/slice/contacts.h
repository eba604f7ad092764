// Which of a host's processes serve, and every connection that any of them uses as a client. No
// rule of framing or linking has a say in this, so it holds where those fail.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/graph/attendance.h"

namespace stitch {
class HostWindowWriter;
}

namespace stitch::slice {

class Contacts {
 public:
  // With the threads that the batch defines.
  void Follow(const BatchHeader& header, std::span<const ThreadInfo> threads);
  // The thread has moved some bytes of a connection.
  void NoteRead(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now);
  void NoteWrite(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now) {
    if (!socket.accepted) NoteCall(socket, thread, now, false);
  }

  // A process that takes jobs from a queue counts as a server.
  void NoteWorker(const ThreadInfo& thread, Nanos now) {
    servers_.Note(thread.process, WindowOf(now + clock_offset_));
  }

  // Another release has handed over the socket, whose last user was the thread. Those that were
  // accepted come first.
  void NoteCarried(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now);

  // Adds the connections that were used up to the end of `window`.
  void Tell(Window window, bool blind, HostWindowWriter& writer);
  // Whether one of its servers has made a call, as of that.
  bool calls_out() const { return !guises_.entries.empty(); }
  // If it is due in that window. It always is in the stream's `last`.
  std::optional<Portrait> TakePortrait(Window window, bool last);

  size_t MemoryBytes() const;

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(stream_, host_, clock_offset_, calls_, recent_calls_, servers_, addresses_, names_,
            guises_, networks_, of_containers_, told_);
  }

 private:
  // A set that forgets what it has not met for longest.
  struct Recent {
    struct Entry {
      uint32_t key = 0;
      Window first = 0;
      Window last = 0;
    };

    // Returns whether it is new.
    bool Note(uint32_t key, Window now, size_t most = 4096);
    bool Has(uint32_t key) const;

    std::vector<Entry> entries;  // By key.
  };
  struct Used {
    uint64_t connection = 0;
    Window window = 0;
    Id process = 0;
    uint32_t pid = 0;
    Endpoint local;
    Endpoint remote;
    bool answered = false;
  };

  // The places in `calls_`. It follows from that, and is made only once that is long.
  using Index = absl::flat_hash_map<std::tuple<uint64_t, Window, Id>, uint32_t>;

  void NoteCall(const ObjectInfo& socket, const ThreadInfo& thread, Nanos now, bool answered);
  void NoteNetwork(const Endpoint& own, const ThreadInfo& thread, Window window);
  // Returns the call's guise.
  Guise NoteServersCall(const Used& call, TracedName process);

  StreamId stream_ = 0;
  std::string host_;
  Nanos clock_offset_ = 0;
  std::vector<Used> calls_;
  std::array<uint32_t, 512> recent_calls_{};  // Places in that, by socket.
  Recent servers_;                            // Processes that have read an accepted connection.
  Recent addresses_;                          // The guises of their addresses, with any port.
  Recent names_;
  Recent guises_;
  Recent networks_;       // Of all its own addresses,
  Recent of_containers_;  // and of those that containers have used.
  Window told_ = 0;
  Index index_;
};

}  // namespace stitch::slice
