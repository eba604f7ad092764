#pragma once

#include <span>
#include <vector>

#include "analysis/explain/failure_tracer.h"
#include "analysis/explain/summary_tables.h"
#include "analysis/explain/weight.h"

namespace stitch {

// Adds the calls of requests to tables, reusing its memory.
class CallAdder {
 public:
  explicit CallAdder(SummaryTables& tables) : tables_(tables) {}

  // Adds the first hop. `table_key` differs wherever the table does. This and AddCalls count it so
  // many `times`, and with 0 only find each hop's sums.
  void Begin(const Request& request, const Stop& first, TrafficTable& table, uint64_t table_key,
             uint64_t times);
  // Adds the calls of one node, after its parent's. `callees` has the node that served each, or
  // kNone, and `stop_of` gives a node's Stop.
  void AddCalls(uint32_t node, const uint32_t* callees, const auto& stop_of) {
    const Hop& hop = request_->nodes[node].hop;
    if (hop.queued.server && times_ > 0) AddWaitForConnection(stop_of(node), hop.queued);
    if (served_[node].sums == nullptr)
      AddFurtherHop({request_->nodes[node].parent, stop_of(request_->nodes[node].parent)},
                    {node, stop_of(node)});
    const std::span<const Call> calls = hop.calls;
    busy_until_ = INT64_MIN;
    for (size_t index = 0; index < calls.size(); ++index) {
      const uint32_t callee = callees[index];
      Add({node, stop_of(node)}, calls.first(index + 1),
          {callee, callee != kNone ? stop_of(callee) : Stop()});
    }
  }
  // Once all calls are added.
  void Finish() {
    if (troubled_) failures_.Trace(*request_, exchanges_, times_, table_->failures);
  }
  // Empty if all is fine with them.
  std::span<const FailureTracer::Exchange> troubled() const {
    return std::span(exchanges_).first(troubled_ ? exchanges_.size() : 0);
  }
  // These come after that, and need the hops' segments.
  void AddHindrances(Weight weight) {
    if (troubled_) failures_.AddHindrances(*request_, weight.requests);
  }
  void AddOwnTimes(Weight weight);
  void AddRelayedPeers();
  // What stands behind a wait is not the node's own time.
  void AddStep(const Step& step, Weight weight) {
    if (step.behind == kNone)
      served_[step.node].sums->on_path[static_cast<size_t>(step.kind)] += weight.Of(step.duration);
  }

 private:
  struct Served {
    CallSums* sums = nullptr;
    Fate fate = Fate::kUnseen;
  };
  struct End {
    uint32_t node = kNone;
    Stop stop;
  };

  void AddFurtherHop(const End& caller, const End& callee);
  void AddWaitForConnection(const Stop& caller, const Queued& queued);
  // The last of `calls`.
  void Add(const End& caller, std::span<const Call> calls, const End& callee);
  CallTable::value_type& RowOf(CallKey ending, const Stop& caller, const End& callee,
                               const Endpoint& peer, const Route& operation);
  Nanos Times(Nanos ns) const { return static_cast<Nanos>(ns * times_); }
  void AddTimes(Nanos duration, const Hop* served, CallSums& sums) const;
  void NoteAnswer(const End& caller, const Endpoint& address, const End& callee);

  SummaryTables& tables_;
  const Request* request_ = nullptr;
  TrafficTable* table_ = nullptr;
  uint64_t table_key_ = 0;
  uint64_t times_ = 1;
  Nanos busy_until_ = 0;        // When the last of the node's earlier calls ended.
  std::vector<Served> served_;  // By node, once it is counted.
  std::vector<FailureTracer::Exchange> exchanges_;
  bool troubled_ = false;  // One of those is not fine.
  FailureTracer failures_{tables_};
};

}  // namespace stitch
