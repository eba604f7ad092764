// Sets what one host served against what the other hosts of its tier did, over the same time.
#pragma once

#include <array>

#include "query/answers/asked.h"
#include "query/answers/finding.h"
#include "query/answers/graph_sample.h"

namespace stitch {

class Canary {
 public:
  // `asked` has a host and a range. Its traffic's endpoint is one that the host itself serves, or
  // that of the requests that call it. Throws NotFound if it is neither, or the host has no peer.
  Canary(Results& results, const Extent& extent, const Asked& asked);

  // Its baseline is the peers. Names are views into this.
  Finding Compare() const;

 private:
  struct Served {
    Nanos latency = 0;
    Fate fate = Fate::kFine;
    Code code = 0;
  };
  struct Side {
    Summary sums;
    std::map<std::string, std::vector<Served>> by_endpoint{{"", {}}};  // "" has all, in order.
    uint64_t seen = 0;                                                 // Of which those are some.
  };

  void ChooseTier(const Sites& sites);
  void Add(const Request& request);
  Incident Test(const std::string& endpoint, const Gauge& gauge) const;
  std::optional<Incident> Clearest(std::initializer_list<Gauge> gauges) const;
  Period PeriodOf(const Side& side, const Traffic& traffic) const;

  Asked asked_;
  GraphSample sample_;
  std::string tier_;
  size_t peers_ = 0;
  std::optional<Launch> launch_;
  bool by_caller_ = false;  // Some hops count for the endpoint of their request.
  Side own_;
  Side others_;
  std::string note_;
};

}  // namespace stitch
