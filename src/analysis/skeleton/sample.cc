#include "analysis/skeleton/sample.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "analysis/explain/hash_index.h"
#include "analysis/explain/profile.h"
#include "base/core/hash.h"

namespace stitch::linking {
namespace {

constexpr uint32_t kMostWeight = 20;
constexpr size_t kAimOneIn = 8;
// Of each class, if the aim allows it.
constexpr uint32_t kMostOfAClass = 16;

// A class for each doubling of the latency.
uint64_t ClassOf(Traits hop) {
  return Mix(uint64_t{hop.kind} << 8 | std::bit_width(static_cast<uint64_t>(hop.latency())));
}

// Of one request.
struct Rarest {
  uint32_t hops = 0;  // In the class.
  uint32_t mark = 0;  // A hash of the class, and then of the host.

  auto operator<=>(const Rarest&) const = default;
};

std::vector<Rarest> FindRarest(std::span<const Candidate> candidates,
                               std::span<const Callee> callees) {
  HashIndex<> sizes;
  for (const Candidate& one : candidates) ++sizes.Find(ClassOf(one.root), 0).first;
  for (const Callee& one : callees) ++sizes.Find(ClassOf(one.traits), 0).first;
  const auto rarity = [&](Traits hop) {
    const uint64_t own = ClassOf(hop);
    return Rarest{*sizes.Get(own), static_cast<uint32_t>(own << 12 | hop.place)};
  };
  std::vector<Rarest> rarest;
  rarest.reserve(candidates.size());
  for (const Candidate& one : candidates) rarest.push_back(rarity(one.root));
  for (const Callee& one : callees)
    rarest[one.request] = std::min(rarest[one.request], rarity(one.traits));
  return rarest;
}

// How many such requests one may count for, if `each` of every class are wanted. There are only a
// few weights, since each needs strata of its own.
uint32_t WeightOf(Rarest rarest, uint32_t each) {
  const uint32_t weight = rarest.hops / each;
  return weight >= kMostWeight ? kMostWeight : std::bit_floor(std::clamp(weight, 1U, 8U));
}

uint32_t AffordableOfEach(std::span<const Rarest> rarest, size_t aim) {
  uint32_t each = kMostOfAClass;
  for (; each > 1; each /= 2) {
    double chosen = 0;
    for (const Rarest one : rarest) chosen += 1.0 / WeightOf(one, each);
    if (chosen <= static_cast<double>(aim)) break;
  }
  return each;
}

struct Entry {
  uint64_t stratum = 0;
  uint64_t order = 0;
  uint32_t request = 0;
  uint32_t weight = 0;
};

}  // namespace

// Neighbours in a stratum have the same rarest class on the same host, and one of each few is
// drawn. So each host's part of a slow or failed class is nearly exact.
std::vector<Chosen> ChooseSample(std::span<const Candidate> candidates,
                                 std::span<const Callee> callees, size_t whole) {
  const std::vector<Rarest> rarest = FindRarest(candidates, callees);
  const uint32_t each = AffordableOfEach(rarest, std::max(whole, candidates.size() / kAimOneIn));
  std::vector<Entry> entries;
  entries.reserve(candidates.size());
  for (uint32_t request = 0; const auto& [root, origin, lot] : candidates) {
    const uint32_t weight = WeightOf(rarest[request], each);
    const uint64_t stratum = uint64_t{root.kind} << 32 | uint64_t(BandOf(root.latency())) << 16 |
                             static_cast<uint64_t>(origin) << 8 | weight;
    entries.push_back({stratum, uint64_t{rarest[request].mark} << 32 | lot >> 32, request, weight});
    ++request;
  }
  boost::sort::pdqsort_branchless(entries.begin(), entries.end(), [](auto& a, auto& b) {
    return (static_cast<__uint128_t>(a.stratum) << 64 | a.order) <
           (static_cast<__uint128_t>(b.stratum) << 64 | b.order);
  });

  std::vector<Chosen> chosen;
  for (std::span rest(entries); !rest.empty();) {
    const size_t size =
        std::ranges::upper_bound(rest, rest[0].stratum, {}, &Entry::stratum) - rest.begin();
    std::span stratum = rest.first(size);
    rest = rest.subspan(size);
    for (size_t draws = (size + stratum[0].weight - 1) / stratum[0].weight; draws > 0; --draws) {
      const std::span few = stratum.first(stratum.size() / draws);
      stratum = stratum.subspan(few.size());
      std::swap(few[0], few[Mix(few[0].order) % few.size()]);
      Chosen& drawn = chosen.emplace_back(few[0].request);
      drawn.alike.reserve(few.size() - 1);
      for (const Entry& other : few.subspan(1))
        drawn.alike.push_back(candidates[other.request].root.latency());
    }
  }
  std::ranges::sort(chosen, {}, &Chosen::request);
  return chosen;
}

}  // namespace stitch::linking
