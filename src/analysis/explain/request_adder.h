#pragma once

#include <vector>

#include "analysis/explain/summary_tables.h"

namespace stitch {

// Adds the blame of requests to bands, reusing its memory.
class RequestAdder {
 public:
  explicit RequestAdder(SummaryTables& tables) : tables_(tables) {}

  void Add(const Request& request, BandTable& band);

 private:
  // A node that the path reaches, or that it waits for.
  struct Visit {
    NameId route = 0;  // 0 if it is no such node.
    NameId host = 0;
    uint32_t host_time = 0;            // In `host_times_`.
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
  };

  Visit& VisitOf(const Request& request, uint32_t node);
  void EnterPath(Visit& visit, BandTable& band);
  void AddHeavyStep(const Request& request, const Step& step, const BandTable& band);
  void AddClaim(const Hop& hop, const Step& step, Visit& at, Nanos ns, const BandTable& band);
  void AddPart(const Request& request, const Claim& claim, BandTable& band);
  void AddRow(const Hop& hop, const Step& step, const Visit& at, BandTable& band);

  SummaryTables& tables_;
  std::vector<Visit> visits_;
  std::vector<HostTime> host_times_;
  std::vector<Claim> claims_;
  std::vector<Part> parts_;
};

}  // namespace stitch
