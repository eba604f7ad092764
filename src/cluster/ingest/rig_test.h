// A simulated cluster of ingest nodes with real shippers. A model stands in for the results plane:
// it seals what the owners can serve, gaps included, and keeps those records to compare with a
// plain run of the slicer.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "base/sim/world.h"
#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/ingest/ingest_node.h"
#include "trace/protocol/rpc.h"
#include "trace/ship/shipper.h"

namespace stitch {

// The first `count`, or those of STITCH_SEEDS=FIRST:COUNT.
inline auto Seeds(unsigned count) {
  unsigned first = 0;
  if (const char* seeds = std::getenv("STITCH_SEEDS")) std::sscanf(seeds, "%u:%u", &first, &count);
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

class Rig {
 public:
  struct Options {
    uint64_t seed = 1;
    int nodes = 3;
    int hosts = 4;
    int seconds = 20;
    int requests_per_second = 10;
    int plain_calls = 0;      // In each request. They make batches larger, and not records.
    bool full_speed = false;  // The streams are dated in the past, and sent at once.
    NodeOptions node;
  };
  struct Host {
    std::string name;
    StreamId stream = 0;
    std::vector<Bytes> batches;
    size_t offered = 0;
    Nanos lag = 0;  // It sends each batch so much later.
    Shipper* shipper = nullptr;

    uint64_t acknowledged() const { return shipper->counts().acknowledged; }
  };

  explicit Rig(Options options);

  sim::Machine& AddNode();
  // Starts a node again, with other options.
  void Start(sim::Machine& machine, NodeOptions options);
  sim::Machine& node(int index) { return *nodes_[index]; }
  int nodes() const { return nodes_.size(); }
  // Null unless the node is up and serves.
  IngestNode* IngestOf(const sim::Machine& machine) const;
  // The newest state that a running node has seen.
  const pb::ControlState& state() const { return state_; }
  const pb::Tenure& TenureOf(int host) const;
  sim::Machine& OwnerOf(int host) { return MachineOf(TenureOf(host).owner()); }
  sim::Machine& FollowerOf(int host) { return MachineOf(TenureOf(host).follower()); }
  Window sealed_before() const { return seal_.sealed_before(); }
  pb::NodeCounters Counters(const sim::Machine& machine);
  // Every node runs, and every tenure has two whole copies on nodes that have not restarted since.
  bool Whole() const;

  // Sends a request as a client would, and runs until it is answered.
  template <typename Reply, typename Request>
  Reply Ask(const sim::Machine& machine, std::string_view method, const Request& request,
            std::vector<Bytes> parts = {}, std::vector<Bytes>* reply_parts = nullptr) {
    std::optional<Reply> reply;
    network_->Call(machine.address(), Network::Lane::kBulk, method, Pack(request, std::move(parts)),
                   5 * kSecond, [&](auto message) {
                     reply = Unpack<Reply>(message).value_or(Reply());
                     if (message && reply_parts) *reply_parts = message->parts;
                   });
    world.RunUntil([&] { return reply.has_value(); }, 6 * kSecond);
    return *reply;
  }
  // How long it takes until each host has had more acknowledged than it has sent by now.
  Nanos TimeToResume(size_t first_host = 0);
  // Requests as the host's collector would first send them.
  pb::OpenRequest OpenRequestOf(int host) const;
  pb::AppendRequest AppendRequestOf(int host) const;
  // Runs until the host is retired.
  void Retire(int host);
  // Cuts every link of the node.
  void Isolate(const sim::Machine& machine);
  // Runs until all is sent, sealed and off the roster. Then checks that each batch was in exactly
  // one tenure, that the sealed records are those of a run without faults, and that the totals
  // agree.
  ::testing::AssertionResult Finish(Nanos limit = 120 * kSecond);

  sim::World world;
  std::deque<Host> hosts;
  std::map<std::string, std::string> stops;  // The message of each node that has stopped itself.
  std::map<TenureId, pb::Tenure> tenures;    // As last seen, also when off the roster.
  std::map<TenureId, std::map<Window, Bytes>> sealed;
  uint64_t slicer_memory = 0;  // Of the last node, now.
  uint64_t peak_memory = 0;    // Of batches and records, on any one node.
  uint64_t peak_disk = 0;

 private:
  struct Program;

  sim::Machine& MachineOf(NodeId id);
  // Looks less often than the world's, for conditions that take long to test.
  bool RunUntil(const std::function<bool()>& condition, Nanos limit);
  void AddHost();
  void Tick();
  void Observe(const IngestNode& ingest);
  void ObserveSeal();
  void TrySeal();
  void TrySupplement(sim::Machine& machine);
  ::testing::AssertionResult Check(const Host& host) const;

  const Options options_;
  sim::Machine& client_;
  std::optional<ClusterNetwork> network_;  // The client's.
  std::vector<sim::Machine*> nodes_;
  Nanos start_ = 0;
  pb::ControlState state_;
  pb::Seal seal_;
  std::map<std::string, std::vector<TenureWindow>> proposals_;  // By the seal's payload.
};

}  // namespace stitch
