// Counters and histograms of endpoints and edges, from which Prometheus can work out error budgets.
#pragma once

#include <map>
#include <mutex>
#include <valarray>

#include "query/answers/question.h"
#include "query/http/exposition.h"

namespace stitch {

// Each window is added once, when it is stored. A preview is never read, since its counts may fall.
class Counters {
 public:
  static constexpr size_t kMostSeries = 200;  // Of endpoints, and of edges.

  // `status` is the cluster's, or lacks "now_ns" for recordings. Throws Error.
  void Write(Answerer& answerer, const Exposition::Json& status, Exposition& out);

 private:
  using Names = std::pair<std::string, std::string>;
  using Values = std::valarray<double>;
  struct Series {
    Values values;
    Nanos used = 0;
  };

  void Update(Answerer& answerer, const Exposition::Json& status);
  void Add(Answerer& answerer, Nanos from, Nanos to);

  const Nanos started_ = SteadyClock();
  std::mutex mutex_;
  Nanos counted_until_ = 0;
  std::array<std::map<Names, Series>, 2> series_;  // Endpoints, then edges.
};

}  // namespace stitch
