// Ships one or many streams to a cluster, from a thread of its own.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/system/security.h"
#include "trace/event/batch.h"
#include "trace/ship/presence.h"
#include "trace/ship/shipper.h"

namespace stitch {

// Any thread may call any method, but one stream's batches must be handed over in order. Methods
// that wait throw Error once the cluster has refused a stream for good, or if no stitcher
// has ever answered after half a minute. Neither happens to live streams, but any method
// throws once another collector is found to send the same events.
class Sender {
 public:
  struct Options {
    ClusterAccess cluster;
    uint64_t cluster_id = 0;  // As in Shipper::Options.
    // Batches that the cluster does not take at once wait here, and outlive the process: the next
    // Sender on this folder finishes their streams. Empty: they wait in memory only.
    std::filesystem::path spool;
    uint64_t spool_bytes = uint64_t{512} << 20;
    uint64_t memory_bytes = uint64_t{16} << 20;  // For all streams together.
    // The batches' times are this machine's CLOCK_MONOTONIC, and the Sender sets `clock_offset`.
    bool live = false;
    const Presence* presence = nullptr;  // Of a live collector. It must outlive the Sender.
    Nanos shift = 0;                     // Of a replay: see OpenRequest.
    std::string host;                    // As in Shipper::Options.
    // While this is true, methods that wait throw Error once nothing is acknowledged for 5 s.
    std::function<bool()> interrupted = [] { return false; };
  };

  // Does not wait for the cluster. Throws Error if the spool cannot be used.
  explicit Sender(const Options& options);
  // Abandons what is neither acknowledged nor spooled. Call Drain first.
  ~Sender();

  // Puts streams on the roster, so that no window seals without them, and waits until that is done.
  // Takes the header of each one's first batch. Optional: a first batch does the same for its
  // stream.
  void Enroll(const std::vector<BatchHeader>& firsts);

  // The same for a live stream that is about to begin. It waits only a moment, until the spool and
  // the cluster know of the stream, so that even a death before the first batch is counted.
  void Begin(const BatchHeader& first);

  // Whether the cluster is known to have this batch. Its first answer to a batch tells how far an
  // earlier process came.
  bool Acknowledged(const BatchHeader& header);

  // Hands over an encoded batch, waiting for room. A batch marked `last` closes its stream.
  void Send(std::string batch);
  // The same for several in turn, with one wait for the Sender's thread in place of one for each.
  void Send(std::vector<std::string> batches);

  // The same, but never waits. With no room it drops the batch and returns false: the caller then
  // sends its definitions again, and goes on numbering as if nothing had happened. The Sender adds
  // the gap, counts the loss and renumbers what follows. A batch marked `last` is never dropped.
  // `define_again` is called, on this thread, if the definitions are needed although it is kept.
  bool Offer(std::string batch, const std::function<void()>& define_again = [] {});

  // No more will be handed over. The streams that are not closed hold up no window for long, and a
  // later process can go on with them. Call Drain next.
  void Leave();
  // Takes back an earlier run's Leave, even where no batch is due for a long time.
  void Arrive();

  // Waits until all is acknowledged, and returns true; or until nothing has been for `patience`,
  // and returns false with the rest in the spool. A live Sender does so even after a failure, since
  // a stream that it leaves open holds up final results, and throws only then.
  bool Drain(Nanos patience);

  ShipCounts counts() const;

  // As in Shipper, for BatchIsDue. It never waits.
  Nanos clock_offset() const;

  // Of a live Sender: the cluster's secret, or nothing if no stitcher has told it yet.
  std::string secret() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Where this user's programs keep what must outlast them.
std::filesystem::path StateFolder();

// Where a collector keeps its spool unless told otherwise.
std::filesystem::path DefaultSpool(const std::string& host);

// Makes the folder, as a Sender would. Throws Error.
void MakeSpool(const std::filesystem::path& folder);

// If there is no such folder yet, it takes the place of one beside it in which a collector of the
// same processes and cluster has run: under the host's former name.
void FollowRename(const std::filesystem::path& spool, const Presence& presence,
                  const std::vector<std::string>& cluster);

}  // namespace stitch
