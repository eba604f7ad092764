#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// Of all that stitchers read of each other's, and of the rules that they slice and join by. Each
// release has its own: see docs/formats/replication.md.
inline constexpr uint32_t kClusterFormat = 7;

inline constexpr Nanos kNoLimit = INT64_MAX;

struct HostIdentity;
namespace pb {
class Sealing;
}

// Signs the hosts' own certificates.
struct HostAuthority {
  Nanos expiry = 0;  // Of all that it signs.
  // Still trusted while a set is replaced. Their holders must get nothing that outlasts them.
  std::vector<std::string> replaced;
  // The key and the result are in PEM. Throws Error.
  std::function<std::string(const HostIdentity&, const std::string& public_key)> sign;
};

// A job of a stream's slicer, from that batch on.
struct SlicerJob {
  uint64_t stream = 0;
  uint64_t sequence = 0;
  uint64_t batches = 0;  // None if it only saves or ends the slicer.
};

// What ended the process's last run.
struct SlicerCrash {
  SlicerJob job;
  std::string cause;
  bool fatal = true;  // As in pb::Strike.
};

struct NodeOptions {
  std::string address;   // At which peers and collectors reach this node.
  uint64_t machine = 0;  // As in ClockRequest.
  bool lone = false;     // It has no etcd, so no other node can join it.
  std::string zone;      // Empty if it has none.
  // Of its machine, if it listens on a wildcard. They show whether two machines have one name.
  std::string host_name;
  std::string host_ip;
  uint64_t memory = uint64_t{2} << 30;
  uint64_t disk = uint64_t{20} << 30;
  int threads = 2;  // That run offloaded work other than the disk's.
  // Windows become final without a host that could send and does not for this long. Off, since only
  // an operator can say that a host which is cut off does not count: see
  // journal/cluster/stored-is-not-final.md.
  Nanos silence_limit = kNoLimit;
  // After so long they are stored without it, and stay provisional.
  Nanos wait_for_hosts = 90 * kSecond;
  // The same, once the waiting windows have filled a disk. A collector replaces a dead connection a
  // little sooner.
  Nanos shortest_wait = 15 * kSecond;
  // The stream of a host that was given up keeps its slicer for so long, in case it returns.
  Nanos keep_given_up = 24 * 3600 * kSecond;
  // How long batches are kept for the deep audit, if there is room, once nothing else needs them.
  Nanos raw_retention = 60 * kSecond;
  // How long results are kept, if there is room: every graph, and the slow ones with the summaries.
  Nanos keep_graphs = 6 * 3600 * kSecond;
  Nanos keep_summaries = 28 * 24 * 3600 * kSecond;
  // After so long, those are thinned to what their incidents need.
  Nanos thin_after = 24 * 3600 * kSecond;
  // The high marks of about so many ended streams are kept, so that a retry is known for one.
  uint64_t kept_departures = 1 << 16;
  // The join has a partition for so many bytes of records in a window, up to one on each node.
  uint64_t partition_bytes = 4 << 20;
  // And a linker for so many, in its window and in its residue.
  uint64_t linker_bytes = 16 << 20;
  // A stream is checkpointed early only once it has sent so much.
  uint64_t checkpoint_bytes = 1 << 20;
  // A preview samples only where a linker has more requests in a window.
  uint64_t whole_preview = 500;
  // Tests change these two, to stand for another release.
  uint32_t format = kClusterFormat;
  Nanos filing_shift = 0;
  std::string secret;                             // Becomes the cluster's, if that has none yet.
  std::string signing_key;                        // Likewise.
  std::function<HostAuthority()> host_authority;  // Throws Error if there is none.

  uint64_t build = 1;  // What one build has set aside, any other tries again.
  std::optional<SlicerCrash> crash;
  // Runs `work` on the calling thread, and returns its CPU time. If it crashes, or passes a
  // `cpu_limit` other than 0, the node is started again with that as its `crash`.
  std::function<Nanos(SlicerJob, Nanos cpu_limit, const std::function<void()>& work)> run_marked =
      [](SlicerJob, Nanos, const std::function<void()>& work) {
        work();
        return 0;
      };

  // Whether the kernel says that NTP keeps the wall clock right.
  std::function<bool()> clock_is_set = [] { return false; };

  // Of the whole process, whatever the budgets count: see base/heap/cap.h.
  std::function<bool()> memory_is_tight = [] { return false; };
  std::function<uint64_t()> overflow_bytes = [] { return 0; };
  std::function<void(uint64_t)> limit_overflow = [](uint64_t) {};

  // By the results plane, for each heartbeat. It leaves that empty unless this node coordinates.
  std::function<void(pb::Sealing&)> describe_sealing = [](pb::Sealing&) {};

  // Called once, when the node is a member, has read its disk and serves.
  std::function<void()> on_ready = [] {};
  // The process must end, with this message: the node was drained, or must not go on (`failed`).
  std::function<void(bool failed, const std::string& message)> on_stop;
  // Called just before that if starting the node again would end the same way.
  std::function<void()> on_misconfigured = [] {};
  // Likewise if it has started on a folder that was drained.
  std::function<void()> on_drained_folder = [] {};
  // Or if it should be started again at once, which repairs its logs.
  std::function<void()> on_damage = [] {};
  // Or at `host_ip`, since another machine has its name. Set only if `address` is made of that
  // name.
  std::function<void()> on_namesake;
};

}  // namespace stitch
