// Where the whole time of the requests at one percentile goes. docs/commands.md has the method.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "analysis/explain/narrow.h"
#include "analysis/explain/summary.h"

namespace stitch {

struct Cost : Cause {
  double gain = 0;  // How much sooner those requests would end without it, at most.
};

class Breakdown {
 public:
  // The period must outlive this.
  Breakdown(const Period& period, double percentile);

  // Sums tell neither what ran in parallel, nor what was asked for at one percentile. So some whole
  // requests are needed too, of these latencies.
  bool Wants(Nanos latency) const { return typical_.parts.contains(BandOf(latency)); }

  // Largest first. Names are valid as long as this is.
  std::vector<Cost> Costs(std::span<const Request> sample);

 private:
  void NameLightPeers(std::span<const Request> sample);
  std::vector<Cause> ByOperation(const Cause& cause, const Profile& sample) const;
  std::vector<Located> ByFunction(const Cause& cause, bool of_holder) const;

  const Period& period_;
  Typical typical_;
  Summary of_sample_;
  std::set<std::string, std::less<>> names_;
};

}  // namespace stitch
