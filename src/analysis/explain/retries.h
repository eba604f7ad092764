// A try that failed and was made again is lost time, wherever it was spent, and so is the pause
// before the next. That time goes to the call that failed.
#pragma once

#include "analysis/explain/failure_tracer.h"

namespace stitch {

class Retries {
 public:
  using Exchange = FailureTracer::Exchange;

  // Says whether the request has any. `exchanges` are as for FailureTracer::Trace.
  bool Find(const Request& request, std::span<const Exchange> exchanges);
  // The failed try that a step of that request's path was lost to, or null.
  const Exchange* LostTo(const Request& request, const Step& step) const;

 private:
  std::vector<const Exchange*> lost_to_;  // By node.
  // By node and call, if the next call is the next try.
  std::map<std::pair<uint32_t, uint32_t>, const Exchange*> before_a_pause_;
};

}  // namespace stitch
