#include "analysis/explain/blame_sample.h"

#include <algorithm>
#include <span>

#include "analysis/explain/summary_tables.h"

namespace stitch {
namespace {

// The slowest of each kind that are all chosen: so many, or one in so many if that is more.
constexpr size_t kLeastSlow = 24;
constexpr size_t kSlowOneIn = 100;
// Past this part of a kind the chances fall no further. A median's rise is a small difference of
// large sums, and needs more requests than a tail's.
constexpr size_t kTailOneIn = 8;

}  // namespace

// Failures and stacks are rare, and would be rarer still in a sample. So those that have either are
// kinds of their own.
void BlameSample::Add(const Request& request, bool has_stacks) {
  const Hop& root = request.nodes.front().hop;
  const bool failed = FateOfRequest(root) >= Fate::kRefused;
  const uint64_t kind = HashOfFields(HashBytes(root.tier), root.route.id,
                                     Quad(request.origin, failed, has_stacks, 0));
  const int band = BandOf(request.latency);
  const auto [place, added] = places_.Find(Mix(kind + band), strata_.size());
  if (added) strata_.push_back({kind, band});
  strata_[place].candidates.emplace_back() = {Mix(request.id.hash), request.latency, requests_++};
}

std::vector<std::pair<uint32_t, Weight>> BlameSample::Choose() {
  std::ranges::sort(strata_, std::greater(),
                    [](const Stratum& of) { return std::pair(of.kind, of.band); });
  std::vector<std::pair<uint32_t, Weight>> chosen;
  for (auto first = strata_.begin(), end = first; first != strata_.end(); first = end) {
    size_t all = 0;
    for (; end != strata_.end() && end->kind == first->kind; ++end) all += end->candidates.size();
    const size_t slow = std::max(kLeastSlow, all / kSlowOneIn);
    for (size_t slower = 0; Stratum & stratum : std::span(first, end)) {
      const size_t size = stratum.candidates.size();
      const size_t rank = std::min(slower + size / 2, all / kTailOneIn) + 1;
      Draw(stratum.candidates, std::min(size, (size * slow + rank - 1) / rank), chosen);
      slower += size;
    }
  }
  std::ranges::sort(chosen, {}, [](const auto& one) { return one.first; });
  return chosen;
}

void BlameSample::Draw(std::vector<Candidate>& candidates, size_t count,
                       std::vector<std::pair<uint32_t, Weight>>& chosen) {
  const std::span drawn = std::span(candidates).first(count);
  const auto lot = [](const Candidate& one) { return std::pair(one.lot, one.latency); };
  std::ranges::nth_element(candidates, candidates.begin() + count, {}, lot);
  std::ranges::sort(drawn, {}, lot);
  const auto total = [](std::span<const Candidate> some) {
    __int128 ns = 0;
    for (const Candidate& one : some) ns += one.latency;
    return ns;
  };
  __int128 own_left = total(drawn);
  __int128 others_left = total(candidates) - own_left;
  for (size_t index = 0; const Candidate& one : drawn) {
    Weight weight{static_cast<uint32_t>((candidates.size() + index++) / count)};
    if (one.latency > 0) {
      weight.others = static_cast<Nanos>(others_left * one.latency / own_left);
      weight.ratio = static_cast<double>(weight.others) / static_cast<double>(one.latency);
    }
    own_left -= one.latency;
    others_left -= weight.others;
    chosen.emplace_back(one.number, weight);
  }
}

}  // namespace stitch
