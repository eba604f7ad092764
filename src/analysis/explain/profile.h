// What a summary knows about some of its requests. Names are views into it.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "analysis/explain/call_table.h"
#include "analysis/explain/failure_table.h"
#include "analysis/explain/histogram.h"
#include "analysis/explain/owner.h"
#include "analysis/explain/servers.h"

namespace stitch {

// The requests that entered at one tier, or at any, with one endpoint, or with any.
struct Traffic {
  std::optional<std::string_view> entry;
  std::optional<std::string_view> endpoint;
  std::optional<Origin> origin = Origin::kOutside;
  uint64_t keyed_id = 0;  // Summary::Merge gives this id the endpoint's name.

  bool Has(std::string_view its_entry, std::string_view its_endpoint) const {
    return entry.value_or(its_entry) == its_entry &&
           (!endpoint || IsCalled(its_endpoint, *endpoint));
  }
  bool Has(Origin its_origin) const { return origin.value_or(its_origin) == its_origin; }
  auto operator<=>(const Traffic&) const = default;
};
inline constexpr Traffic kAllTraffic{.origin = std::nullopt};

// A band is four of the histogram's buckets: a quarter of a doubling.
constexpr int BandOf(Nanos latency) { return Histogram::BucketOf(latency) / 4; }

template <typename Name>
struct BasicRow {
  BasicOwner<Name> owner;
  Nanos ns = 0;
  Example example;
  Nanos inferred = 0;  // The part of `ns` that is reached through a link which is not proven.
};

// The least few hashes of a set of connections. Two such samples tend to meet if the sets do.
struct ConnectionSample {
  static constexpr uint32_t kEmpty = UINT32_MAX;
  static constexpr uint32_t kQueue = 0;  // Stands for the way by which jobs come.

  void Add(uint32_t hash) {
    if (hash >= hashes.back() || Has(hash)) return;
    hashes.back() = hash;
    std::ranges::sort(hashes);
  }
  bool Has(uint32_t hash) const { return hash != kEmpty && std::ranges::count(hashes, hash) > 0; }
  bool empty() const { return hashes[0] == kEmpty; }

  std::array<uint32_t, 6> hashes = {kEmpty, kEmpty, kEmpty, kEmpty, kEmpty, kEmpty};
};

// Hops that were still open at the end of `window`, all in one wait.
template <typename Name>
struct BasicOpenWait {
  BasicOwner<Name> owner;  // The route holds its own tier alone.
  Window window = 0;
  uint64_t hops = 0;
  Nanos ns = 0;  // The sum of their ages.
  Nanos longest = 0;
  ConnectionSample arrived;  // What they came in on,
  ConnectionSample awaited;  // and where they await a reply.
};
using OpenWait = BasicOpenWait<std::string_view>;

// Hosts report at different times, so a wait from so few windows ago may well be open still.
inline constexpr Window kOpenWindows = 2 * kSecond / kWindowLength;

// Where a thread was seen while requests spent time at `place`.
struct SampleKey {
  Place place;
  bool of_holder = false;
  Kind doing = Kind::kUnknown;  // If it is the holder's.
  std::string_view stack;       // Empty for those that were too rare to keep.
  // As in an Owner. The holder is kept only for its own samples.
  uint64_t lock = 0;
  std::string_view label{};
  std::string_view holder{};

  auto operator<=>(const SampleKey&) const = default;
};
struct SampleSum {
  void Add(const SampleSum& other) {
    ns += other.ns;
    segments += other.segments;
  }

  Nanos ns = 0;
  uint64_t segments = 0;
};
struct Sampled : SampleSum {
  Sampled& operator+=(const Sampled& other) {
    Add(other);
    for (const auto& [index, sum] : other.bands) bands[index].Add(sum);
    return *this;
  }

  std::map<int, SampleSum> bands;  // By the request's. They lack what an older version summed.
};
using Samples = std::map<SampleKey, Sampled>;

struct Profile {
  struct Band {
    uint64_t requests = 0;
    uint64_t incomplete = 0;
    uint64_t unwalked = 0;                         // As in BandTable.
    std::map<std::string_view, uint64_t> hops;     // By route.
    std::vector<BasicRow<std::string_view>> rows;  // They add up to the requests' latencies.
  };
  struct Endpoint {
    struct Calls {
      uint64_t hops = 0;
      uint64_t untraced_calls = 0;
    };
    struct Band {
      uint64_t requests = 0;
      std::map<std::string_view, Calls> routes;
    };

    Nanos Percentile(double percentile) const { return latencies.Percentile(percentile, slowest); }

    Histogram latencies;
    Nanos slowest = INT64_MAX;
    uint64_t failed = 0;
    FailureTable failures;
    // By the callee's route. And to untraced peers, on the critical path, by the caller's.
    std::map<std::string_view, uint64_t> calls;
    std::map<std::string_view, uint64_t> untraced_calls;
    CallTable table;
    Samples samples;
    std::map<int, Band> bands;
  };

  using Endpoints = std::map<std::string_view, Endpoint>;  // The empty name has those with none.

  static const Endpoint& Among(const Endpoints& all, std::string_view endpoint) {
    static const Endpoint none;
    const auto at = all.find(endpoint);
    return at == all.end() ? none : at->second;
  }
  Nanos Percentile(double percentile) const { return latencies.Percentile(percentile, slowest); }
  const Endpoint& Of(std::string_view endpoint) const { return Among(endpoints, endpoint); }

  std::map<std::string_view, uint64_t> entries;  // Requests by entry, whichever was asked for.
  Histogram latencies;
  Nanos slowest = INT64_MAX;  // No request that ended took longer.
  std::map<int, Band> bands;
  Endpoints endpoints;
  std::set<std::string_view> stacks;  // Every one that was sampled, whatever the traffic.
  std::vector<OpenWait> open;         // Each owner's latest, whatever the traffic.
  // The same, of streams that may hang after their heads or be feeds. They count no hops.
  std::vector<OpenWait> streams;
  const Servers* servers = nullptr;  // Whatever the traffic.
  // Some of it is from an older version, which counted only the hops on the critical path.
  bool counts_path_only = false;
};

// Who answered a tier's calls to an address in the range, or else in the baseline.
inline std::optional<Server> ServerAt(const Profile& range, const Profile& baseline,
                                      std::string_view caller, std::string_view address) {
  for (const Servers* servers : {range.servers, baseline.servers}) {
    if (servers == nullptr || address.empty()) continue;
    if (const std::optional<Server> server = servers->At(caller, address)) return server;
  }
  return std::nullopt;
}

class Summary;

struct Period {
  double PerSecond(double count) const {
    if (count == 0) return 0;
    return count / part_read * kSecond /
           StartOf(std::max<Window>(busy > 0 ? busy + stall : windows.end - windows.begin, 1));
  }
  // Only for latencies and numbers of failures.
  const Profile::Endpoints& Counts() const { return counts.empty() ? profile.endpoints : counts; }
  const Profile::Endpoint& CountsOf(std::string_view endpoint) const {
    return Profile::Among(Counts(), endpoint);
  }

  WindowRange windows;
  Profile profile;
  Window busy = 0;  // How many of them lie between its first request and its last, if not all.
  // If its requests were picked by a tier or host. Open waits cannot be picked one by one.
  std::string_view through_tier{};
  std::string_view through_host{};
  const Summary* whole = nullptr;  // Set if it has requests that the profile leaves out.
  Window final_before = 0;         // Every host has reported the waits of earlier windows.
  bool hang_is_over = false;       // What was open at its end is known to have ended since.
  double part_read = 1;            // Of its requests. The profile has only those.
  Profile::Endpoints counts{};  // From heads, if they tell more endpoints apart than the profile.
  Window stall = 0;  // For how long before the first of `busy` its requests came, and none ended.
};

}  // namespace stitch
