// A batch is about 100 ms of one host's stream: the unit of sending, storing and retrying.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/hash.h"
#include "trace/event/event.h"

namespace stitch {

// One run of one collector. Random, so that a cloned image starts a stream of its own.
using StreamId = uint64_t;

enum class Loss : uint8_t {
  kRingFull,
  kRecursion,
  kTableFull,
  kSpoolFull,
  kUncleanEnd,
  kSpoolDamaged
};
// An unclean end loses an unknown number of events, so that entry counts ends.
inline constexpr std::array<std::string_view, 6> kLossNames = {
    "ring_full", "recursion", "table_full", "spool_full", "unclean_end", "spool_damaged"};
using LossCounts = std::array<uint64_t, kLossNames.size()>;

inline constexpr std::string_view kBatchMagic = "STB";
inline constexpr size_t kMaxBatchEvents = 1 << 17;
inline constexpr size_t kMaxBatchBytes = 3 << 20;
inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxStackBytes = 2048;
inline constexpr uint8_t kBatchVersion = 6;
// A definition is sent with an id's first use in each period of this length, and after a gap. So a
// reader may forget an id that has been quiet for longer.
inline constexpr Nanos kDefinitionPeriod = 10 * kSecond;

struct BatchHeader {
  StreamId stream = 0;
  uint64_t sequence = 0;     // From 0, with no holes.
  uint64_t first_event = 0;  // The sum of `events` over all earlier batches.
  uint32_t events = 0;       // Gap markers are not counted.
  bool last = false;         // The stream ends here.
  Nanos begin = 0;           // The previous batch's `progress`, or the stream's start.
  Nanos progress = 0;        // begin <= each event's time <= progress. Later events are no earlier.
  Nanos clock_offset = 0;    // Cluster time (Unix nanoseconds) less the host's monotonic time.
  LossCounts lost{};         // Since the stream began.
  std::string host;
  uint8_t version = kBatchVersion;  // Of the bytes that it was read from.
  // Switches and wakes that the kernel did not report, since the collector started. Unlike `lost`
  // they leave no gap: each concerns one thread, whose next event shows it.
  uint64_t missed_switches = 0;
  uint32_t epoch = 0;  // Of the cluster's clock, which `clock_offset` follows. 0 if unknown.
  uint32_t blind = 0;  // What the collector cannot see at present: see sight.h.

  bool operator==(const BatchHeader&) const = default;
};

struct Batch {
  BatchHeader header;
  // These apply before the batch's events. A later definition of an id replaces the earlier one.
  std::vector<ThreadInfo> threads;
  std::vector<ObjectInfo> objects;
  std::vector<Event> events;  // In time order.

  bool operator==(const Batch&) const = default;
};

// Most events say no more than that a thread is at work. These are *quiet*, and all others are
// *markers*:
//  - an entry and its exit with no event of their thread between, if the call is an Op::kOther or
//    reads or writes a file
//  - the exit alone of such a call or of a futex wake, if it follows a marker.
// An encoder may leave any of them a marker, and does so with a thread's first event in a batch or
// after a switch-out. This stands for a thread's quiet events in a row.
struct QuietRun {
  static constexpr uint32_t kWrote = 1;

  static constexpr QuietRun Of(uint32_t events) { return {events << 1}; }
  bool empty() const { return bits == 0; }
  uint32_t events() const { return bits >> 1; }
  bool wrote() const { return (bits & kWrote) != 0; }

  uint32_t bits = 0;
};

// A batch with its quiet events counted instead of listed.
struct MarkedBatch {
  struct Tail {
    Id thread = 0;
    QuietRun run;  // After its last marker.
  };

  Batch markers;               // Its header counts all events.
  std::vector<QuietRun> runs;  // For each marker: of its thread, just before it.
  std::vector<Tail> tails;     // For each thread.
  bool has_gaps = false;
};

// Whether `next` is the batch after `previous` in one stream.
inline bool Follows(const BatchHeader& next, const BatchHeader& previous) {
  return !previous.last && next.stream == previous.stream &&
         next.sequence == previous.sequence + 1 &&
         next.first_event == previous.first_event + previous.events &&
         next.begin >= previous.progress;
}

// A batch's events take the serial numbers from `first_event` on: each marker after the run before
// it, and then the tails. Sums of their checksums stand for sets of events. The terms of a sum over
// consecutive numbers cancel, so it costs the same for any count.
constexpr uint64_t ChecksumBefore(uint64_t stream_plus_serial) {
  // After one round, differences between neighbours still repeat.
  return Mix(Mix(stream_plus_serial));
}
constexpr uint64_t RangeChecksum(StreamId stream, uint64_t serial, uint64_t count) {
  return ChecksumBefore(stream + serial + count) - ChecksumBefore(stream + serial);
}
constexpr uint64_t EventChecksum(StreamId stream, uint64_t serial) {
  return RangeChecksum(stream, serial, 1);
}

// Which of a stream's ids were defined as files. It may forget some.
class KnownFiles {
 public:
  void Learn(const ObjectInfo& object) {
    Id& slot = ids_[object.id % ids_.size()];
    if (object.kind == ObjectKind::kFile) {
      slot = object.id;
    } else if (slot == object.id) {
      slot = 0;
    }
  }
  bool Has(Id id) const { return ids_[id % ids_.size()] == id; }

 private:
  std::array<Id, 4096> ids_{};
};

// Sets `events` in the header and rounds all times down to ticks. Throws Error past a limit above.
// `files` is carried from each batch of a stream to the next, which makes more events quiet.
std::string EncodeBatch(const Batch& batch, KnownFiles& files);
std::string EncodeBatch(const Batch& batch);

// Verifies the checksum of the whole batch and reads the header alone. Throws Error.
BatchHeader ReadBatchHeader(std::string_view bytes);

// The same, and returns the body.
std::string_view OpenBatch(std::string_view bytes, BatchHeader& header);

// Whether a batch with a sound checksum begins here, whatever follows it.
bool StartsWithBatch(std::string_view bytes);

// Reuses the memory of `batch`. Throws Error for anything but a well-formed batch, whose enums are
// in range and whose times are in order and within the header's. Ids may still be undefined.
void DecodeBatch(std::string_view bytes, Batch& batch);

// The same at a fraction of the cost. It does not unpack the quiet events, and so may accept a
// batch in which only they are malformed.
void DecodeBatch(std::string_view bytes, MarkedBatch& batch);

// The same body under another header, with the same `events`. Times move with `begin`.
std::string ReplaceBatchHeader(std::string_view bytes, const BatchHeader& header);

}  // namespace stitch
