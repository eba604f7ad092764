#include "query/answers/window_requests.h"

namespace stitch {

WindowRequests::WindowRequests(std::vector<Bytes> graphs, const RequestFilter& filter)
    : graphs_(std::move(graphs)) {
  for (const Bytes& part : graphs_) {
    join::StoredRequests& stored = stored_.emplace_back(part.view());
    for (const RequestOutline& request : stored.Outlines()) {
      if (!filter.Passes(request)) continue;
      ++candidates_;
      if (!filter.selector.empty()) {
        const Request& whole = stored.Decode(request.index);
        if (!filter.selector.Passes(Exchange::Of(whole.nodes.front().hop)) ||
            !filter.selector.PassesHops(whole))
          continue;
      }
      list_.push_back({request, &stored});
    }
  }
}

}  // namespace stitch
