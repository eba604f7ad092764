#pragma once

#include <functional>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/explain/culprit_counts.h"
#include "analysis/explain/launches.h"
#include "analysis/explain/profile.h"
#include "analysis/explain/queue_counts.h"
#include "analysis/explain/sites.h"

namespace stitch {

// A tier at which requests entered, or nothing for all of them together.
using EntryFilter = std::optional<std::string_view>;

// How some requests ended.
struct Outcomes : Fates {
  void Add(Nanos latency, Fate fate = Fate::kFine, Code code = 0, bool left = false) {
    histogram.Add(latency);
    slowest = std::max(slowest, latency);
    Count(fate, code, left);
  }
  Outcomes& operator+=(const Outcomes& other);

  Histogram histogram;
  Nanos slowest = 0;
};

// Latencies by origin, entry tier and endpoint, since percentiles of unlike requests do not mix.
// What names no origin is of requests from outside.
class EntryLatencies {
 public:
  struct Endpoint : Outcomes {
    uint64_t id = 0;
    std::string name;  // As EndpointName gives it.
    CulpritCounts culprits{};
  };
  struct Entry : Outcomes {
    Entry& operator+=(const Entry& other);
    uint64_t WithEndpoints() const;  // How many of its requests are in one of `endpoints`.

    std::string name;
    std::vector<Endpoint> endpoints;  // By id. Some of its requests may be in none.
    bool full = false;                // It has met their limit, so their counts may be short.
    CulpritCounts culprits{};
  };
  // An empty one wants none.
  using Wanted = std::function<bool(std::string_view entry, const Endpoint&)>;

  // Further ones, by the order of their names, share the empty name. So a sum does not depend on
  // the order of its parts.
  static constexpr size_t kMostNames = 256;
  static constexpr size_t kMostEndpoints = 4096;  // Of each entry. A collector names half as many.
  static constexpr size_t kMostEndpointsOfOld = 64;  // In what 0.2.0 stored.

  void Add(std::string_view entry, Nanos latency, const Route& route = {}, Fate fate = Fate::kFine,
           Code code = 0, Origin origin = Origin::kOutside, bool left = false,
           std::span<const Nanos> alike = {});
  // `alike` is as for Summary::Count.
  void Add(const Request& request, std::span<const Nanos> alike = {}) {
    const Hop& root = request.nodes.front().hop;
    Add(root.tier, request.latency, root.route, FateOfRequest(root), root.code, request.origin,
        WasLeft(root), alike);
    sites_.Add(request, 1 + alike.size());
    for (const Node& node : request.nodes) {
      if (node.hop.first_of_program) [[unlikely]]
        launches_.Add(request, node);
      if (node.hop.not_listening != 0) [[unlikely]]
        openings_.Add(request, node);
      if (!node.hop.queue_notes.empty() && !node.open) [[unlikely]]
        queues_.Add(request, node.hop, 1 + alike.size());
    }
  }
  void AddQueueNotice(const Hop& notice) { queues_.AddNotice(notice); }
  // The summary must be of the same requests.
  void SetCulprits(const Summary& summary);
  EntryLatencies& operator+=(const EntryLatencies& other);
  // If it has that endpoint only by its id.
  void NameEndpoint(const Route& route);
  // One that wants no endpoint gets no sites either.
  void KeepEndpoints(const Wanted& wanted);
  const Launches& launches() const { return launches_; }
  const Launches& openings() const { return openings_; }  // Of listeners.
  const QueueCounts& queues() const { return queues_; }
  Sites TakeSites() { return std::exchange(sites_, {}); }
  void PutSites(Sites sites) { sites_ = std::move(sites); }
  // The requests of one origin, or of all, as if they were from outside.
  EntryLatencies Only(std::optional<Origin> origin) const;

  uint64_t CountOf(Origin origin) const;
  Outcomes OutcomesOf(const Traffic& traffic) const;
  // Of one entry tier and origin. Null if it has no such requests.
  const CulpritCounts* CulpritsOf(const Traffic& traffic) const;
  Histogram Of(EntryFilter entry) const { return OutcomesOf({entry}).histogram; }
  Nanos SlowestOf(EntryFilter entry) const { return OutcomesOf({entry}).slowest; }
  // Whether one of the limits may have kept some of its requests from counting as its own.
  bool MayLack(const Traffic& traffic) const;
  // By name.
  const std::vector<Entry>& entries(Origin origin = Origin::kOutside) const {
    return entries_[static_cast<size_t>(origin)];
  }

  // Those of the traffic's origin.
  auto EntriesOf(const Traffic& traffic) const {
    const std::span<const std::vector<Entry>> all = entries_;
    return (traffic.origin ? all.subspan(static_cast<size_t>(*traffic.origin), 1) : all) |
           std::views::join;
  }

  void Encode(WireWriter& out) const;
  static EntryLatencies Decode(WireReader& in);

 private:
  static Entry& At(std::vector<Entry>& entries, std::string_view entry);

  std::array<std::vector<Entry>, kOriginNames.size()> entries_;  // By origin.
  Sites sites_;
  Launches launches_;
  Launches openings_;
  QueueCounts queues_;
};

}  // namespace stitch
