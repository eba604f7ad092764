#pragma once

#include <vector>

#include "analysis/explain/summary_tables.h"

namespace stitch {

// Adds the blame of requests to tables, reusing its memory.
class RequestAdder {
 public:
  explicit RequestAdder(SummaryTables& tables) : tables_(tables) {}

  void Add(const Request& request);

 private:
  // A node that the path reaches, or that it waits for.
  struct Visit {
    NameId route = 0;  // 0 if it is no such node.
    uint32_t route_number = 0;
    NameId host = 0;
    uint32_t host_time = 0;            // In `host_times_`.
    bool inferred = false;             // Some link between it and the root is.
    BandTable::Route* sums = nullptr;  // If it is on the path.
    std::string_view last_name;        // Most steps are one thread's.
    uint64_t last_hash = 0;
  };
  struct HostTime {
    NameId host = 0;
    TimeByKind time{};
  };
  // A step's time, or half of it, on its way to a row.
  struct Claim {
    uint64_t owner = 0;  // Its hash.
    Nanos ns = 0;
    const Step* step = nullptr;
    const Visit* at = nullptr;
  };
  // The time that one row has of this request.
  struct Part {
    uint32_t row = 0;
    Nanos ns = 0;
    Nanos inferred = 0;
  };

  TrafficTable& TableOf(const Request& request);
  Visit& VisitOf(const Request& request, uint32_t node);
  void EnterPath(const Request& request, uint32_t node, BandTable& band);
  void AddHeavyStep(const Request& request, const Step& step, const BandTable& band);
  void AddClaim(const Hop& hop, const Step& step, Visit& at, Nanos ns, const BandTable& band);
  void AddRareClaim(const Request& request, const Step& step, Visit& at, Nanos ns);
  void AddPart(const Request& request, const Claim& claim, BandTable& band);
  BasicOwner<NameId> OwnerOfStep(const Request& request, const Step& step, const Visit& at);
  BasicPlace<NameId> PlaceOfStep(const Request& request, const Step& step);
  void AddSamples(const Request& request, TrafficTable& table);
  void AddFailure(const Request& request, TrafficTable& table);

  SummaryTables& tables_;
  std::vector<Visit> visits_;
  std::vector<HostTime> host_times_;
  std::vector<Claim> claims_;
  std::vector<Part> parts_;
  bool sampled_ = false;  // Some hop on this request's path has stacks.
};

}  // namespace stitch
