#include "lab/fleet/fleet.h"

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

#include "lab/fleet/planner.h"

namespace stitch::fleet {

Totals Simulate(const Options& options, std::ostream* truth, const Sink& sink) {
  Planner planner(options, truth);
  std::vector<Renderer> renderers;
  for (const Host& host : planner.hosts()) {
    renderers.emplace_back(host.name, HashBytes(host.name, Mix(options.seed, options.start)),
                           host.clock, options.live);
  }
  std::vector<Tape> tapes(renderers.size());
  boost::asio::thread_pool pool(options.threads);
  uint64_t bytes = 0;
  planner.RunUntil(kBatchLength);
  for (Nanos end = kBatchLength;; end += kBatchLength) {
    const bool last = planner.done() && end >= options.duration;
    std::vector<std::future<std::string>> rendering;
    for (size_t i = 0; i < tapes.size(); ++i) {
      std::swap(tapes[i], planner.hosts()[i].tape);
      rendering.push_back(boost::asio::post(pool, std::packaged_task<std::string()>([&, i] {
                                              return renderers[i].Render(tapes[i], end, last);
                                            })));
    }
    planner.RunUntil(end + kBatchLength);
    for (const auto& batch : rendering) batch.wait();
    std::vector<std::string> batches;
    for (auto& batch : rendering) bytes += batches.emplace_back(batch.get()).size();
    sink(std::move(batches), end);
    if (last) break;
  }
  Totals totals = planner.totals();
  totals.bytes = bytes;
  for (const Renderer& renderer : renderers) totals.events += renderer.events();
  return totals;
}

}  // namespace stitch::fleet
