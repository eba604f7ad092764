// Chooses the requests whose paths are walked for a summary. All are counted, and all are stored.
//
// Requests are ranked by latency among their like. The slowest are all chosen, and each doubling of
// the rank adds as many again, so the requests beyond any percentile are known about equally well.
#pragma once

#include <utility>
#include <vector>

#include "analysis/explain/hash_index.h"
#include "analysis/explain/weight.h"
#include "analysis/graph/request.h"

namespace stitch {

class BlameSample {
 public:
  // Of so few, all are chosen.
  static constexpr size_t kFewRequests = 128;

  // Requests are numbered in the order in which they are added. Their paths are not read.
  void Add(const Request& request, bool has_stacks);

  // By number. The choice does not depend on that order. Within each band of each endpoint, the
  // weights make up the count and the latencies of all.
  std::vector<std::pair<uint32_t, Weight>> Choose();

 private:
  struct Candidate {
    uint64_t lot = 0;  // The least are drawn.
    Nanos latency = 0;
    uint32_t number = 0;
  };
  // The requests of one kind in one band.
  struct Stratum {
    uint64_t kind = 0;
    int band = 0;
    std::vector<Candidate> candidates;
  };

  static void Draw(std::vector<Candidate>& candidates, size_t count,
                   std::vector<std::pair<uint32_t, Weight>>& chosen);

  uint32_t requests_ = 0;
  HashIndex<> places_;  // In `strata_`.
  std::vector<Stratum> strata_;
};

}  // namespace stitch
