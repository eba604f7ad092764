#include "analysis/join/assembler.h"

#include <algorithm>

#include "analysis/join/blame.h"
#include "analysis/join/graphs.h"

namespace stitch::join {
namespace {

// A piece keeps its slowest requests for long, and a few that stand for the rest.
constexpr size_t kSlowOneIn = 100;
constexpr size_t kLeastSlow = 4;
constexpr size_t kTypical = 2;
// A smaller piece has few hops for its labels, and many of its requests are among the slowest.
// Packing it anew takes a millisecond at most.
constexpr size_t kStoredAsItCameBytes = 256 << 10;

struct Rank {
  Nanos latency = 0;
  uint64_t hash = 0;
  uint32_t request = 0;

  auto operator<=>(const Rank&) const = default;
};

std::vector<uint32_t> KeptForLong(std::vector<Rank> ranks) {
  const auto at = [&](size_t index) { return ranks.begin() + std::min(index, ranks.size()); };
  const size_t slow = kLeastSlow + ranks.size() / kSlowOneIn;
  std::ranges::partial_sort(ranks, at(slow), std::greater());
  std::ranges::partial_sort(at(slow), at(slow + kTypical), ranks.end(), {}, &Rank::hash);
  std::vector<uint32_t> kept;
  std::ranges::transform(at(0), at(slow + kTypical), std::back_inserter(kept), &Rank::request);
  std::ranges::sort(kept);
  return kept;
}

Bytes StoreTheRest(std::span<const uint32_t> kept, Window window, const Forest& forest,
                   std::span<const std::string_view> bundles, std::span<const Unserved> unserved) {
  if (kept.size() == forest.size()) return {};
  if (forest.bytes() >= kStoredAsItCameBytes) return StoreAllBut(kept, window, bundles, unserved);
  std::vector<uint32_t> rest;
  for (uint32_t request = 0; request < forest.size(); ++request) {
    if (!std::ranges::binary_search(kept, request)) rest.push_back(request);
  }
  return StoreOnly(rest, window, forest, unserved);
}

}  // namespace

void AssembleRequests(std::span<const Bytes> parcels, Window window, const Run& run,
                      const TracedServers& servers, PieceBuilder& piece) {
  std::vector<std::string_view> bundles;
  std::ranges::transform(parcels, std::back_inserter(bundles), &Bytes::view);
  Forest forest(bundles);
  Blamer blamer;
  std::vector<Unserved> unserved;
  std::vector<Rank> ranks;
  ranks.reserve(forest.size());
  for (uint32_t index = 0; index < forest.size(); ++index) {
    Tree& tree = forest.Link(index);
    for (const PackedHop hop : tree.left_out) piece.Book(hop, Unmatched::kOverLimit);
    for (uint32_t node = 0; const Node& caller : blamer.DecodeHops(tree).nodes) {
      for (Tree::CallRef ref{node++}; const Call& call : caller.hop.calls) {
        if (!blamer.HasCallee(ref) && WroteBytes({call.link, call.size}) &&
            servers.Contains(call.server, window, run.Visible(window))) {
          tree.lost.push_back(ref);
          unserved.push_back({index, ref});
        }
        ++ref.call;
      }
    }
    const Request& request = blamer.Blame(tree, window);
    piece.Add(request, tree.Fingerprint());
    ranks.emplace_back() = {request.latency, tree.hash, index};
  }
  const std::vector<uint32_t> kept = KeptForLong(std::move(ranks));
  piece.SetGraphs(StoreOnly(kept, window, forest, unserved),
                  StoreTheRest(kept, window, forest, bundles, unserved));
}

}  // namespace stitch::join
