#pragma once

#include <vector>

#include "explain/summary_tables.h"

namespace stitch {

// Adds the blame of requests to bands, reusing its memory.
class RequestAdder {
 public:
  void Add(const Request& request, BandTable& band, SummaryTables& tables);

 private:
  // A node that the path reaches, or that it waits for.
  struct Visit {
    NameId route = 0;  // 0 if it is no such node.
    NameId host = 0;
    uint32_t host_time = 0;  // In `host_times_`.
    NameId last_id = 0;      // Of `last_name`, since most steps are one thread's.
    std::string_view last_name;
    BandTable::Route* sums = nullptr;  // If it is on the path.
  };
  struct HostTime {
    NameId host = 0;
    TimeByKind time{};
  };
  // The steps of one request that have one owner, as far as a short look back finds them.
  struct Part {
    uint64_t hash = 0;
    Nanos ns = 0;
    BasicOwner<NameId> owner;
    uint32_t row = 0;
  };

  Visit& Name(const Request& request, uint32_t node, SummaryTables& tables);
  void EnterPath(Visit& visit, BandTable& band);
  void AddHeavyStep(const Request& request, const Step& step, const BandTable& band,
                    SummaryTables& tables);
  void AddPart(const BandTable& band, const BasicOwner<NameId>& owner, Nanos ns);
  void AddParts(RequestId id, BandTable& band, SummaryTables& tables);

  std::vector<Visit> visits_;
  std::vector<HostTime> host_times_;
  std::vector<Part> parts_;
};

}  // namespace stitch
