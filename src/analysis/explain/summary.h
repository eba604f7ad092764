#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "analysis/explain/profile.h"
#include "analysis/explain/weight.h"
#include "analysis/graph/request.h"

namespace stitch {

struct SummaryTables;

// Mergeable sums of blame by origin, entry tier, endpoint, latency bucket and cause, and of all
// calls. Its encoded size is bounded: light causes are folded into coarser ones, so that the sums
// stay exact.
class Summary {
 public:
  Summary();
  Summary(Summary&&) noexcept;
  Summary& operator=(Summary&&) noexcept;
  ~Summary();

  void Add(const Request& request);
  // The same in two steps, for a preview. There a request also counts for others of its endpoint,
  // fate and band, whose latencies are `alike`.
  void Count(const Request& request, std::span<const Nanos> alike = {});
  void AddBlame(const Request& request, Weight weight);
  // A hop that is still open at the end of `window`.
  void AddOpenHop(Window window, const Hop& hop);
  // Adds the open hops of another.
  void AddOpenHopsOf(const Summary& other);
  // Adds the output of Encode, or what it tells of some traffic. Throws Error if it is damaged.
  void Merge(std::string_view encoded, const Traffic& only = kAllTraffic);

  std::string Encode() const;
  // Valid until the summary changes.
  Profile Read(const Traffic& traffic = {}) const;
  // It tells only so many entry tiers and endpoints apart. The others' requests are nameless.
  bool MayLack(const Traffic& traffic) const;
  uint64_t RequestsOf(const Traffic& traffic) const;
  const SummaryTables& tables() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stitch
