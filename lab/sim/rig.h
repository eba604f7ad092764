// Whole stitchers and real shippers in a simulated world.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/core/error.h"
#include "base/sim/world.h"
#include "cluster/node/stitcher.h"
#include "cluster/results/cluster_results.h"
#include "lab/sim/chronicle.h"
#include "lab/sim/disk_operator.h"
#include "trace/ship/shipper.h"

namespace stitch::trials {

// A broken promise. It is no Error, so that nothing takes it for a query that failed.
struct Violation : std::logic_error {
  using std::logic_error::logic_error;
};

template <typename... Args>
void Require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

class Rig {
 public:
  struct Options {
    uint64_t seed = 1;
    int nodes = 3;
    int zones = 0;  // The stitchers take them in turn.
    Nanos duration = 15 * kSecond;
    bool replay = false;  // The streams are a year old, and are sent as fast as they are taken.
    uint64_t spool = 0;   // If set, hosts drop what does not fit into so many bytes.
    NodeOptions node{.partition_bytes = 1};  // The streams are small, and would all fit into one.
    std::function<void(sim::Machine&)> prepare = [](sim::Machine&) {};  // Each stitcher's machine.
    int hosts = 0;          // If set, they are those of FleetOf, and not the seed's few.
    bool wanders = false;   // They are those of WanderingWorkloadOf.
    Nanos clock_step = 0;   // If set, they are those of SteppingWorkloadOf.
    int late_starters = 0;  // So many hosts do not call the cluster until their `lag` is lowered.
    bool placed_front = false;  // Of wandering hosts, the gateways tell their network.
    bool ntp = false;           // The kernel of a stitcher whose clock is right says so.
  };
  struct Server {
    Stitcher& node() const { return machine.program<Stitcher>(); }
    bool ready() const { return machine.up() && !usurped && node().ready(); }

    sim::Machine& machine;
    std::string zone;
    bool draining = false;
    bool usurped = false;      // Another program runs at its address.
    bool disk_harmed = false;  // It was made to fail, filled or damaged.
    bool gone = false;         // It left the cluster.
    std::string stopped;       // Why it ended itself, if no fault of its disk explains that.
  };
  struct Host {
    Shipper& shipper() const { return machine.program<Shipper>(); }
    const std::string& name() const { return batches[0].header.host; }

    sim::Machine& machine;
    const std::vector<QueuedBatch>& batches;
    Nanos lag = 0;  // It sends only batches that are so old.
    size_t offered = 0;
  };

  // Returns once every host is on the roster. This thread's log is kept, while the rig lives.
  explicit Rig(const Options& options);
  ~Rig();

  Server& AddServer();
  // Starts its stitcher, in place of whatever runs there.
  void Start(Server& server);
  // The --disk of those that are started from now on.
  void SetDisk(uint64_t bytes) { options_.node.disk = bytes; }
  // Reads through a stitcher, from a machine that never fails. Calls run the world.
  ClusterResults Reader(const Server& home);
  // These ask some stitcher, again and again, until the thing is done.
  void Drain(Server& server, bool force = false, bool delete_oldest = false);
  void Retire(const Host& host);
  // Asks for the time, as a collector does. `told` is called if there is an answer.
  void AskTime(const Server& server, std::function<void(const pb::ClockReply&)> told);
  // As a live collector that opens its stream and is never heard of again.
  void OpenAndDie(const std::string& host);

  // Every stitcher says that everything has all its copies, so that a disk can be destroyed.
  bool Whole() const;
  // The same for all the disks of a zone.
  bool MayLose(const std::string& zone) const;
  // Null if none is ready.
  Server* AnyReady();
  bool Delivered() const;
  Nanos now() const { return sim::kEpoch + age_ + world.now(); }
  const std::string& log() const { return log_; }
  const Options& options() const { return options_; }

  sim::World world;
  const Workload& workload;
  Chronicle chronicle;
  std::deque<Server> servers;
  std::deque<Host> hosts;
  uint64_t dead_collectors = 0;
  // It may change the options of each run of a stitcher.
  std::function<void(Server&, NodeOptions&)> at_boot = [](Server&, NodeOptions&) {};

 private:
  sim::Machine& AddMachine(const std::string& address);
  void AddHost(const std::vector<QueuedBatch>& batches);
  void Feed(Host& host);
  void Administer(std::string_view method, const std::string& request);

  Options options_;
  const Nanos age_;
  sim::Machine& client_;
  std::optional<ClusterNetwork> readers_;
  std::string log_;
  DiskOperator disk_operator_{*this};
};

}  // namespace stitch::trials
