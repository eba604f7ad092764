#pragma once

#include <vector>

#include "analysis/explain/call_adder.h"
#include "analysis/explain/retries.h"
#include "analysis/explain/summary_tables.h"

namespace stitch {

// Adds the blame of requests to tables, reusing its memory.
//
// Whatever it needs again, it finds by a hash of what decides it. So names are interned, and an
// owner put together, only the first time.
class RequestAdder {
 public:
  explicit RequestAdder(SummaryTables& tables) : tables_(tables) {}

  // Finds the request's sums. With `count`, it adds all that needs no path or segment.
  // `alike` is as for Summary::Count.
  void Enter(const Request& request, bool count, std::span<const Nanos> alike = {});
  // For the request that was entered last.
  void AddBlame(const Request& request, Weight weight);

 private:
  struct Visit {
    Stop stop;                         // Its route is 0 until it is needed.
    bool inferred = false;             // Some link between it and the root is.
    bool unawaited = false;            // Some call on that way may have been.
    uint32_t first_call = 0;           // In `callees_`.
    BandTable::Route* sums = nullptr;  // These two are set for the request's own nodes.
    TimeByKind* host_time = nullptr;
  };
  struct HostTime {
    NameId host = 0;
    TimeByKind time{};
  };
  // A step's time, or half of it, on its way to a row.
  struct Claim {
    uint64_t key = 0;  // It differs wherever the owner does.
    Nanos ns = 0;
    const Step* step = nullptr;
    const Visit* at = nullptr;
  };

  TrafficTable& TableOf(const Request& request);
  Visit& VisitOf(const Request& request, uint32_t node);
  void EnterNode(const Request& request, uint32_t node);
  void EnterOwnNodes(const Request& request, uint64_t times);
  bool ClearHostTimes(const Request& request);
  std::span<const Step> AddRetries(const Request& request, Weight weight, Nanos& left);
  uint32_t CalleeOfStep(const Step& step, const Segment& segment) const;
  void ListClaims(const Request& request, std::span<const Step* const> heavy, BandTable& band);
  Claim RareClaim(const Request& request, const Step& step);
  uint32_t RowOf(const Request& request, const Claim& claim, BandTable& band);
  BasicOwner<NameId> OwnerOfStep(const Request& request, const Step& step, const Visit& at);
  BasicPlace<NameId> PlaceOfStep(const Request& request, const Step& step);
  void AddSamples(const Request& request, Weight weight);

  SummaryTables& tables_;
  CallAdder calls_{tables_};
  Retries retries_;
  uint32_t serial_ = 0;  // These four are of the request in hand.
  TrafficTable* table_ = nullptr;
  BandTable* band_ = nullptr;
  uint64_t table_key_ = 0;
  // These only grow, and each request uses their first elements.
  std::vector<Visit> visits_;
  std::vector<HostTime> host_times_;
  std::vector<uint32_t> host_places_;  // By name: where a host may be in `host_times_`.
  std::vector<Step> unretried_;
  std::vector<const Step*> heavy_;
  std::vector<Claim> claims_;
  size_t claimed_ = 0;
  std::vector<uint32_t> callees_;  // The first node that serves each call, or kNone.
};

}  // namespace stitch
