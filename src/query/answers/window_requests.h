#pragma once

#include <list>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "analysis/explain/entry_latencies.h"
#include "analysis/explain/selector.h"
#include "analysis/explain/summary.h"
#include "analysis/join/graphs.h"

namespace stitch {

using RequestOutline = join::StoredRequests::Outline;

struct RequestFilter {
  bool Passes(const RequestOutline& request) const {
    return request.latency >= least && (!entry || request.entry == *entry) &&
           origin.value_or(request.origin) == request.origin;
  }
  // Only lists ask this, of the requests that they have read.
  bool IsAtTheFront(const RequestOutline& request) const {
    return front.empty() || front.contains(request.entry);
  }
  PeakKeys KeysOfPeaks() const { return {selector, entry, origin}; }
  bool operator==(const RequestFilter&) const = default;

  Nanos least = 0;
  std::optional<std::string> entry;
  Selector selector;  // WindowRequests applies it, and Passes does not.
  std::optional<Origin> origin;
  std::set<std::string, std::less<>> front{};
};

// Graphs of one window that have the requests which pass a filter, and perhaps others.
struct Picked {
  static constexpr uint64_t kUncounted = uint64_t{1} << 32;

  std::vector<Bytes> graphs;
  // How many more passed but for the selector. Graphs that an index ruled out add kUncounted.
  uint64_t left_out = 0;
  bool whole = false;  // Only the slow graphs were read, but no other can pass.
};

// At most one string of graphs, which is a copy if few pass.
Picked PickFrom(const Bytes& graphs, const RequestFilter& filter);

// The requests of one window that pass a filter. None is decoded until it is asked for.
class WindowRequests {
 public:
  struct One : RequestOutline {
    // Valid until the next call for any request of the window.
    const Request& Decode() const { return stored->Decode(index); }

    // These count it for all that it stands for.
    void AddTo(Summary& summary) const;
    void AddTo(Summary& summary, EntryLatencies& latencies) const;

    join::StoredRequests* stored = nullptr;
  };

  WindowRequests(Picked picked, const RequestFilter& filter);
  WindowRequests(std::vector<Bytes> graphs, const RequestFilter& filter)
      : WindowRequests(Picked{std::move(graphs)}, filter) {}
  WindowRequests(WindowRequests&&) = default;

  std::vector<One>& list() { return list_; }
  // How many passed but for the selector, by their weights.
  size_t candidates() const { return candidates_; }

 private:
  std::vector<Bytes> graphs_;
  std::list<join::StoredRequests> stored_;
  std::vector<One> list_;
  size_t candidates_ = 0;
};

}  // namespace stitch
