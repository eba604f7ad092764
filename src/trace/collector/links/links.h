// Finds which request each call is for, and makes the Type::kServes events that say so.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>

#include "trace/collector/catalog.h"
#include "trace/collector/links/requests.h"
#include "trace/collector/links/trust.h"
#include "trace/event/serves.h"

namespace stitch::links {

// Pointers and ids count for a process once they have agreed with what the order of its events
// shows by itself: that a call is for the newest request or the next in line, or that a reply came
// straight after an answer. Other content counts for a server whose calls have nearly always
// repeated it.
class Links {
 public:
  explicit Links(const Catalog& catalog) : catalog_(catalog) {}

  // Takes any frame of HTTP, with the marks of the request that it begins if those are known.
  // Returns the link of the call that it begins, if there is one.
  std::optional<Event> Take(const Event& frame, bool accepted, const Marks* marks);

  // Whether a link that the kernel side has read from pointers counts. It follows `earlier`.
  bool Admit(const Event& link, std::span<const Event> earlier);

  Requests& requests() { return requests_; }
  // Call it once a second.
  void Tick(Nanos now);

 private:
  enum Reader : uint8_t { kPointers, kIds, kTasks };
  static Reader ReaderOf(Witness witness);

  struct Process {
    std::array<Trust, 3> trust;  // By Reader.
    uint32_t requests = 0;
    uint32_t named = 0;  // The turn of the last request that an id named.
    Nanos used = 0;
  };
  struct Server {
    std::array<Trust, kMarks> repeats;
    // The last that no request had, and the last that one had.
    std::array<std::array<uint64_t, 2>, kMarks> last{};
    Nanos used = 0;
  };
  struct Found {
    RequestName request;
    Witness by = Witness::kUniqueId;
    bool late = false;  // The request had been answered.
    Id thread = 0;      // That read the answer.
  };
  struct Call {
    Id socket = 0;
    uint32_t stream = 0;
    Found found;
  };

  void BeginRequest(const Event& frame, const Marks& marks);
  std::optional<Event> BeginCall(const Event& frame, const Marks& marks);
  void NoteAnswer(const Event& frame);
  void NoteReply(const Event& frame);
  Process& ProcessOf(const ThreadInfo& thread, Nanos now);
  std::optional<Found> FindById(const ThreadInfo& thread, const Marks& marks, Nanos now);
  std::optional<Found> FindByContent(const ThreadInfo& thread, const Event& frame,
                                     const Marks& marks);
  void Judge(const ThreadInfo& thread, Reader reader, bool agreed, Nanos now);
  Call& CallOn(Id socket) { return calls_[socket % calls_.size()]; }

  const Catalog& catalog_;
  Requests requests_;
  absl::flat_hash_map<Id, Process> processes_;
  absl::flat_hash_map<std::pair<Id, uint16_t>, Server> servers_;  // By caller and port.
  // A sample is enough for the checks, so an entry of these may take another's place.
  std::array<Call, 1 << 10> calls_;    // The last on each socket.
  std::array<Found, 1 << 8> answers_;  // What each thread has just read the answer for.
};

}  // namespace stitch::links
