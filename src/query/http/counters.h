// Counters and histograms of endpoints and edges, from which Prometheus can work out error budgets.
#pragma once

#include <map>
#include <mutex>
#include <valarray>
#include <vector>

#include "query/answers/question.h"
#include "query/http/exposition.h"

namespace stitch {

// Each window is added once, when it is stored. A preview is never read, since its counts may fall.
// What a host's return adds to stored windows is counted when that is joined.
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

  // Whether it is of an edge, and its names.
  using Key = std::pair<bool, Names>;
  using Sums = std::vector<std::pair<Key, Values>>;

  // The busiest first.
  static Sums Read(Answerer& answerer, Nanos from, Nanos to);
  void Count(Key key, const Values& values, Nanos at);
  void CountWhatWasAdded(Answerer& answerer);
  void Update(Answerer& answerer, const Exposition::Json& status);

  const Nanos started_ = SteadyClock();
  std::mutex mutex_;
  Nanos counted_until_ = 0;
  std::array<std::map<Names, Series>, 2> series_;  // Endpoints, then edges.
  // What it has counted from this time on may still grow. The revision is the extent's.
  Nanos provisional_from_ = 0;
  std::map<Key, Values> provisional_;
  uint64_t revision_ = 0;
};

}  // namespace stitch
