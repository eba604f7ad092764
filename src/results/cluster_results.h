#pragma once

#include <functional>
#include <memory>
#include <string>

#include "query/results.h"
#include "runtime/runtime.h"

namespace stitch {

// The whole cluster's results, by scatter and gather. It keeps no state, and merges on the calling
// thread, which must not be the loop's or one of its pools'.
class ClusterResults : public Results {
 public:
  // Blocks until `ready`, which itself waits as long as it is told, returns true, or gives up. A
  // simulation passes one that runs its world.
  using Wait = std::function<void(const std::function<bool(Nanos)>& ready)>;

  // `home` is the address of the stitcher whose view of the members and hosts is used.
  ClusterResults(Loop& loop, Network& network, std::string home, Wait wait = WaitAMinute);

  Extent GetExtent() override;
  // Throws UsageError for more than kMostWindows that have anything.
  std::vector<WindowInfo> Windows(WindowRange range) override;
  Summary Summarize(WindowRange range) override;
  std::vector<Bytes> Graphs(Window window, bool slow_only) override;
  std::optional<Bytes> Graph(RequestId id) override;
  Audit GetAudit() override;

  static constexpr size_t kMostWindows = 50'000;

 private:
  static void WaitAMinute(const std::function<bool(Nanos)>& ready) { ready(60 * kSecond); }

  template <typename F>
  auto Retrying(WindowRange windows, F answer);

  Loop& loop_;
  Network& network_;
  std::string home_;
  Wait wait_;
};

}  // namespace stitch
