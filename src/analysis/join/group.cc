#include "analysis/join/group.h"

#include <algorithm>

namespace stitch::join {
namespace {

// A piece keeps its slowest requests for long, and a few that stand for the rest.
constexpr size_t kSlowOneIn = 100;
constexpr size_t kLeastSlow = 4;
// A small piece keeps fewer, or a quiet cluster would keep nearly every request.
constexpr size_t kFewSlowOneIn = 8;
constexpr size_t kSmallPiece = 64;
constexpr Window kSmallTypicalOneIn = 16;

}  // namespace

void Group::KeepForLong(std::vector<Rank> ranks, Window window, std::vector<uint32_t>& kept) {
  const auto at = [&](size_t index) { return ranks.begin() + std::min(index, ranks.size()); };
  const size_t slow =
      std::min(kLeastSlow, 1 + ranks.size() / kFewSlowOneIn) + ranks.size() / kSlowOneIn;
  const size_t typical =
      ranks.size() >= kSmallPiece || window % kSmallTypicalOneIn == 0 ? kTypical : 0;
  std::ranges::partial_sort(ranks, at(slow), std::greater());
  std::ranges::partial_sort(at(slow), at(slow + typical), ranks.end(), {}, &Rank::hash);
  std::ranges::transform(at(0), at(slow + typical), std::back_inserter(kept), &Rank::request);
}

void Group::Add(uint32_t index, const Request& request, const Tree& tree, PieceBuilder& piece,
                std::span<const Nanos> alike) {
  piece.Add(request, FingerprintOf(tree), alike);
  all_.push_back(index);
  ranks_[static_cast<size_t>(tree.origin)].emplace_back() = {request.latency, tree.hash, index};
  piece_ = &piece;
}

void Group::Store(Window window, const Forest& forest, const Findings& findings) {
  if (all_.empty()) return;
  std::vector<uint32_t> kept;
  for (std::vector<Rank>& ranks : ranks_) KeepForLong(std::move(ranks), window, kept);
  std::ranges::sort(kept);
  std::vector<uint32_t> rest;
  std::ranges::set_difference(all_, kept, std::back_inserter(rest));
  piece_->SetGraphs(StoreRequests(kept, window, forest, findings),
                    rest.empty() ? Bytes() : StoreRequests(rest, window, forest, findings));
}

}  // namespace stitch::join
