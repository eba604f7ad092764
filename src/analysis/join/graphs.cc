#include "analysis/join/graphs.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "analysis/graph/fields.h"
#include "analysis/join/blame.h"
#include "analysis/join/columns.h"
#include "analysis/join/piece.h"
#include "base/core/lz4_block.h"
#include "base/core/version.h"

namespace stitch {
namespace join {
namespace {

constexpr uint8_t kOldestVersion = 2;
constexpr std::string_view kWhat = "a block of stored requests";

// Those of some requests, which are numbered by their place in the list.
Findings Renumbered(const Findings& findings, std::span<const uint32_t> requests) {
  Findings renumbered;
  for (uint32_t number = 0; number < requests.size(); ++number) {
    for (const Unserved& one : findings.UnservedOf(requests[number])) {
      renumbered.unserved.push_back({number, one.call});
    }
    const Origin origin = findings.OriginOf(requests[number]);
    if (origin != Origin::kOutside) renumbered.origins.emplace_back(number, origin);
    if (!findings.weights.empty())
      renumbered.weights.push_back(findings.WeightOf(requests[number]));
  }
  return renumbered;
}

struct Stored {
  explicit Stored(std::string_view graphs) : in(graphs) {
    version = ReadVersion(in, kOldestVersion, kGraphsVersion, kWhat);
    rules = version > 3 ? in.Fixed<BlameRules>() : BlameRules{version};
    if (rules < BlameRules::kVersion2 || rules > kPresentRules) throw Error("{} is damaged", kWhat);
    window = in.Signed();
    const auto number = [&] { return static_cast<uint32_t>(in.Varint()); };
    others.resize(version > 2 ? 0 : in.Count());
    std::ranges::generate(others, number);
    findings.unserved.resize(in.Count());
    for (Unserved& one : findings.unserved) one = {number(), {number(), number()}};
    findings.origins.resize(version > 4 ? in.Count() : 0);
    const size_t origins = version > 6 ? kOriginNames.size() : static_cast<size_t>(Origin::kJob);
    for (uint32_t request = 0; auto& one : findings.origins) {
      const uint64_t step = in.Varint();
      one = {request += step / origins, static_cast<Origin>(step % origins)};
    }
    findings.weights.resize(version > 6 ? in.Count() : 0);
    std::ranges::generate(findings.weights, number);
  }

  // Once only. The forest is valid as long as this is.
  Forest Open(std::string_view name = "") {
    std::string_view bundles;
    if (version >= 5 && !name.empty()) {
      std::vector<bool> taken;
      bundles = plain = BundlesWithName(in.rest(), name, taken);
      KeepFindings(taken);
    } else if (version > 2) {
      bundles = plain = BundlesFromColumns(in.rest(), version);
    } else if (const size_t size = in.Varint(); size > 0) {
      DecompressLz4(in.rest(), size, kWhat, plain);
      bundles = plain;
    } else {
      bundles = in.rest();
    }
    Forest forest({&bundles, 1});
    if (version <= 3) forest.BreakTiesByFingerprint();
    if (rules < BlameRules::kVersion5) forest.HashChecksums();
    return forest;
  }
  bool Has(uint32_t request) const { return !std::ranges::binary_search(others, request); }

  void KeepFindings(const std::vector<bool>& taken) {
    std::vector<uint32_t> kept;
    for (uint32_t request = 0; request < taken.size(); ++request) {
      taken[request] ? kept.push_back(request)
                     : void(left_out[static_cast<size_t>(findings.OriginOf(request))] +=
                            findings.WeightOf(request));
    }
    findings = Renumbered(findings, kept);
  }

  WireReader in;
  uint8_t version = 0;
  BlameRules rules = kPresentRules;
  Window window = 0;
  std::vector<uint32_t> others;  // In version 2: requests that are here, but count elsewhere.
  Findings findings;
  std::string plain;
  std::array<uint64_t, kOriginNames.size()> left_out{};
};

}  // namespace

Origin Findings::OriginOf(uint32_t request) const {
  const auto found = std::ranges::lower_bound(origins, std::pair(request, Origin::kOutside));
  return found != origins.end() && found->first == request ? found->second : Origin::kOutside;
}

std::span<const Unserved> Findings::UnservedOf(uint32_t request) const {
  return std::ranges::equal_range(unserved, request, {}, &Unserved::request);
}

const Request& Findings::Blame(uint32_t request, Tree& tree, Window window, Blamer& blamer) const {
  const std::vector<Node>& nodes = blamer.DecodeHops(tree).nodes;
  for (const auto& [ignored, call] : UnservedOf(request)) {
    if (call.node >= nodes.size() || call.call >= nodes[call.node].hop.calls.size()) {
      throw Error("{} is damaged", kWhat);
    }
    tree.lost.push_back(call);
  }
  tree.origin = OriginOf(request);
  return blamer.Blame(tree, window);
}

Bytes StoreRequests(std::span<const uint32_t> requests, Window window, const Forest& forest,
                    const Findings& findings, BlameRules rules) {
  const Findings renumbered = Renumbered(findings, requests);
  WireWriter out;
  out.Fixed(kGraphsVersion);
  out.Fixed(rules);
  out.Signed(window);
  out.Varint(renumbered.unserved.size());
  for (const auto& [request, call] : renumbered.unserved) {
    for (const uint32_t field : {request, call.node, call.call}) out.Varint(field);
  }
  out.Varint(renumbered.origins.size());
  for (uint32_t previous = 0; const auto& [request, origin] : renumbered.origins) {
    const uint32_t step = request - std::exchange(previous, request);
    out.Varint(step * kOriginNames.size() + static_cast<size_t>(origin));
  }
  out.Varint(renumbered.weights.size());
  for (const uint32_t weight : renumbered.weights) out.Varint(weight);
  forest.Copy(requests, out);
  return Bytes(out.Take());
}

struct StoredRequests::State {
  State(std::string_view graphs, std::string_view name)
      : stored(graphs), forest(stored.Open(name)) {}

  Stored stored;
  Forest forest;
  Blamer blamer{stored.rules};
  Hop root{};
};

StoredRequests::StoredRequests(std::string_view graphs, std::string_view name)
    : state_(graphs.empty() ? nullptr : new State(graphs, name)) {}
StoredRequests::~StoredRequests() = default;

uint64_t StoredRequests::LeftOut(std::optional<Origin> origin) const {
  if (!state_) return 0;
  const auto& counts = state_->stored.left_out;
  return origin ? counts[static_cast<size_t>(*origin)] : std::reduce(counts.begin(), counts.end());
}

std::vector<StoredRequests::Outline> StoredRequests::Outlines() const {
  std::vector<Outline> outlines;
  if (!state_) return outlines;
  auto& [stored, forest, blamer, root] = *state_;
  outlines.reserve(forest.size());
  PackedHop::Path path;
  for (uint32_t index = 0; index < forest.size(); ++index) {
    if (!stored.Has(index)) continue;
    forest.root(index).DecodeTimes(root, path);
    outlines.push_back({index,
                        {stored.window, forest.HashOf(index)},
                        WrappingSum(root.start, root.clock_offset),
                        root.end - root.start,
                        root.tier,
                        stored.findings.OriginOf(index),
                        stored.findings.WeightOf(index)});
  }
  return outlines;
}

const Request& StoredRequests::Decode(uint32_t index) {
  auto& [stored, forest, blamer, root] = *state_;
  return stored.findings.Blame(index, forest.Link(index), stored.window, blamer);
}

bool StoredRequests::Passes(uint32_t index, const Selector& selector) {
  auto& [stored, forest, blamer, root] = *state_;
  if (selector.is_of_root()) {
    PackedHop::Path path;
    forest.root(index).DecodeTimes(root, path);
    if (!selector.Passes(Exchange::Of(root))) return false;
  }
  if (!selector.is_of_hops()) return true;
  // A hop's first label is its place, which has those names.
  const auto is_named = [&](const std::optional<std::string>& name) {
    return !name || forest.AnyHop(index, [&](const PackedHop& hop) {
      const std::string_view place = hop.labels()[WireReader(hop.references()).Varint()].text;
      return place.find(*name) != place.npos;
    });
  };
  return is_named(selector.host) && is_named(selector.tier) &&
         selector.PassesHops(blamer.DecodeHops(forest.Link(index)));
}

Bytes StoredRequests::Copy(std::span<const uint32_t> indexes) {
  auto& [stored, forest, blamer, root] = *state_;
  for (const uint32_t index : indexes) forest.Link(index);
  return StoreRequests(indexes, stored.window, forest, stored.findings, stored.rules);
}

bool StoredRequests::has_present_rules() const {
  return !state_ || state_->stored.rules == kPresentRules;
}

}  // namespace join

void ForEachRequest(std::string_view graphs, const std::function<void(const Request&)>& visit) {
  join::StoredRequests requests(graphs);
  for (const auto& outline : requests.Outlines()) visit(requests.Decode(outline.index));
}

std::optional<std::string> FindRequest(std::string_view graphs, RequestId id) {
  if (graphs.empty()) return std::nullopt;
  join::Stored stored(graphs);
  if (stored.window != id.window) return std::nullopt;
  join::Forest forest = stored.Open();
  for (uint32_t request = 0; request < forest.size(); ++request) {
    if (forest.HashOf(request) == id.hash && stored.Has(request)) {
      forest.Link(request);
      return std::string(
          join::StoreRequests({&request, 1}, id.window, forest, stored.findings, stored.rules)
              .view());
    }
  }
  return std::nullopt;
}

}  // namespace stitch
