#include "query/answers/window_requests.h"

namespace stitch {

WindowRequests::WindowRequests(std::vector<Bytes> graphs, const RequestFilter& filter)
    : graphs_(std::move(graphs)) {
  for (const Bytes& part : graphs_) {
    join::StoredRequests& stored = stored_.emplace_back(part.view());
    for (const RequestOutline& request : stored.Outlines()) {
      if (filter.Passes(request)) list_.push_back({request, &stored});
    }
  }
}

}  // namespace stitch
