#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "cluster/results/cluster_results.h"
#include "cluster/results/store/inventory.h"
#include "query/answers/awaited.h"

namespace stitch::results {

// Lets a thread other than the loop's make calls and wait for them.
struct BlockingCalls {
  // Runs `start` on the loop, and returns what it passes to its callback.
  template <typename Result>
  Result Await(std::function<void(std::function<void(Result)>)> start) const {
    AwaitedAnswer::RequireWaiting();
    const auto promise = std::make_shared<std::promise<Result>>();
    std::future<Result> future = promise->get_future();
    loop.Post([start = std::move(start), promise] {
      start([promise](Result result) { promise->set_value(std::move(result)); });
    });
    const auto ready = [&](Nanos wait) {
      return future.wait_for(std::chrono::nanoseconds(wait)) == std::future_status::ready;
    };
    wait(ready);
    if (!ready(0)) throw Error("this stitcher is stopping");
    return future.get();
  }

  template <typename M>
  Replies<typename M::Reply> CallAll(const M& method, Addressed<typename M::Request> requests,
                                     Nanos timeout) const {
    auto replies = Await<Replies<typename M::Reply>>([=, &network = network](auto done) {
      stitch::CallAll(network, method, requests, timeout, std::move(done));
    });
    if (!replies.error.empty()) throw Error("{}", replies.error);
    return replies;
  }

  void Sleep(Nanos duration) const;

  Loop& loop;
  Network& network;
  ClusterResults::Wait wait;
};

// One survey of the cluster: a pair of catalogs, and who holds what they name. Any thread may read.
class Gatherer {
 public:
  struct Query {
    Category category = Category::kKept;
    uint32_t fields = 0;
    wire::ReadRequest::Reduction reduction = wire::ReadRequest::NONE;
    uint64_t hash = 0;
    std::span<const Window> spans;  // Of heads, for each range.
    const RequestFilter* filter = nullptr;
    size_t most = 0;
    // If set, it says which partitions are read for the part of a range that a span has.
    std::function<bool(size_t range, const EraSpan&, uint32_t partition)> is_wanted;
    std::span<const uint64_t> keys;
    bool supplements =
        false;  // Those that no rejoin takes are read in place of the windows' own results.

    // The first partition has the heads of them all, except in an overlay.
    bool one_partition() const { return reduction == wire::ReadRequest::HEADS; }
  };

  // Its seal is at least `known`. Later tries wait longer, and prefer other holders.
  Gatherer(BlockingCalls caller, const std::string& home, const wire::Catalog& known, int attempt);

  // Visits the entries of the windows by era, partition and window, whoever holds them. Throws
  // Error if any final ones cannot be had. Provisional ones may be missing.
  void Read(const Query& query, WindowRange windows,
            const std::function<void(const Entry&)>& visit) const;
  // The same for several ranges at once. `visit` is told which an entry is for.
  void ReadEach(const Query& query, std::span<const WindowRange> ranges,
                const std::function<void(size_t range, const Entry&)>& visit) const;

  // And which era and partition it is from.
  void ReadEach(
      const Query& query, std::span<const WindowRange> ranges,
      const std::function<void(size_t, const EraSpan&, uint32_t, const Entry&)>& visit) const;

  // The provisional windows whose heads no stitcher that answers holds.
  WindowSet OutOfReach(WindowRange windows) const;

  const Catalogs& catalogs() const { return catalogs_; }
  const wire::Survey& home() const { return home_; }

 private:
  struct Item {
    EraSpan span;  // Its windows are those still to be read.
    uint32_t partition = 0;
    size_t range = 0;
    std::vector<Entry> entries;
  };

  using Request = std::pair<std::string, Letter<wire::ReadRequest>>;

  std::vector<Letter<wire::ReadReply>> Send(const Query& query,
                                            Addressed<wire::ReadRequest> requests) const;
  void ReadAll(const Query& query, std::span<Item> items) const;
  // Nothing, once the item has no more that can be read.
  std::optional<Request> NextRead(const Query& query, Item& item) const;
  Inventory::Source Choose(const Query& query, const Series& series, WindowRange windows) const;
  Request RequestFor(const Query& query, const Series& series, Window begin,
                     const Inventory::Source& source, size_t range = 0) const;
  Bytes SummarizeSplit(const Query& query, const Series& series, WindowRange windows) const;
  [[noreturn]] void FailAsUnknown(const Series& series, WindowRange windows) const;
  void SkipMissing(const Series& series, EraSpan& span) const;

  BlockingCalls calls_;
  std::string home_address_;
  int attempt_;
  wire::Survey home_;
  Catalogs catalogs_;
  Inventory inventory_;
};

}  // namespace stitch::results
