#include "analysis/join/assembler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/join/blame.h"
#include "analysis/join/graphs.h"

namespace stitch::join {
namespace {

// A piece keeps its slowest requests for long, and a few that stand for the rest.
constexpr size_t kSlowOneIn = 100;
constexpr size_t kLeastSlow = 4;
constexpr size_t kTypical = 2;
// A small piece keeps fewer, or a quiet cluster would keep nearly every request.
constexpr size_t kFewSlowOneIn = 8;
constexpr size_t kSmallPiece = 64;
constexpr Window kSmallTypicalOneIn = 16;
// Who calls whom shows in a sample.
constexpr uint32_t kLearnFromFirst = 128;
constexpr uint32_t kLearnOneIn = 32;

struct Rank {
  Nanos latency = 0;
  uint64_t hash = 0;
  uint32_t request = 0;

  auto operator<=>(const Rank&) const = default;
};

void KeepForLong(std::vector<Rank> ranks, Window window, std::vector<uint32_t>& kept) {
  const auto at = [&](size_t index) { return ranks.begin() + std::min(index, ranks.size()); };
  const size_t slow =
      std::min(kLeastSlow, 1 + ranks.size() / kFewSlowOneIn) + ranks.size() / kSlowOneIn;
  const size_t typical =
      ranks.size() >= kSmallPiece || window % kSmallTypicalOneIn == 0 ? kTypical : 0;
  std::ranges::partial_sort(ranks, at(slow), std::greater());
  std::ranges::partial_sort(at(slow), at(slow + typical), ranks.end(), {}, &Rank::hash);
  std::ranges::transform(at(0), at(slow + typical), std::back_inserter(kept), &Rank::request);
}

using Guises = absl::InlinedVector<Guise, 2>;

// A host that is not reporting may call ports that it never did. But on the server's own machine
// an address tells no process from another.
Guises GuisesOf(const Hop& hop) {
  const Guise exact = GuiseOf(hop.host, hop.client, hop.server);
  if (IsNextDoor(hop.client, hop.server)) return {exact};
  return {exact, GuiseOf(hop.host, hop.client, kAnyPort)};
}

// Some of a forest's requests, on their way into one piece.
class Group {
 public:
  void Add(uint32_t index, const Request& request, const Tree& tree, PieceBuilder& piece) {
    piece.Add(request, tree.Fingerprint());
    all_.push_back(index);
    ranks_[static_cast<size_t>(tree.origin)].emplace_back() = {request.latency, tree.hash, index};
    piece_ = &piece;
  }

  void Store(Window window, const Forest& forest, const Findings& findings) {
    if (all_.empty()) return;
    std::vector<uint32_t> kept;
    for (std::vector<Rank>& ranks : ranks_) KeepForLong(std::move(ranks), window, kept);
    std::ranges::sort(kept);
    std::vector<uint32_t> rest;
    std::ranges::set_difference(all_, kept, std::back_inserter(rest));
    piece_->SetGraphs(StoreRequests(kept, window, forest, findings),
                      rest.empty() ? Bytes() : StoreRequests(rest, window, forest, findings));
  }

 private:
  std::vector<uint32_t> all_;
  std::array<std::vector<Rank>, kOriginNames.size()> ranks_;
  PieceBuilder* piece_ = nullptr;
};

class Assembler {
 public:
  Assembler(Window window, std::span<const std::string_view> bundles, size_t older,
            std::span<const RootNote> notes, const Run& run, const TracedServers& servers,
            const Suspects& suspects, TopologyLearner* learner, PieceBuilders& pieces)
      : window_(window),
        notes_(notes),
        run_(run),
        servers_(servers),
        suspects_(suspects),
        learner_(learner),
        known_(learner != nullptr && run.drafts ? &learner->known() : nullptr),
        pieces_(pieces),
        piece_(pieces[window]),
        forest_(bundles, older) {}

  void AssembleAll() {
    if (forest_.size() != notes_.size()) throw Error("a join partition lacks some of its roots");
    for (uint32_t index = 0; index < forest_.size(); ++index) Assemble(index);
    for (Group* group : {&ordinary_, &whole_, &held_}) group->Store(window_, forest_, findings_);
    if (!run_.drafts) return;
    forest_.CopyLatestHops(left_, piece_.remainder().bundles);
    std::vector keys(untraced_.begin(), untraced_.end());
    std::ranges::sort(keys);
    for (const uint64_t key : keys) WholePiece().remainder().untraced.Fixed(key);
  }

 private:
  PieceBuilder& WholePiece() {
    if (whole_piece_ == nullptr) whole_piece_ = &pieces_.Of(window_, Piece::kWhole);
    return *whole_piece_;
  }

  void Assemble(uint32_t index) {
    Tree& tree = forest_.Link(index);
    const Request& request = blamer_.DecodeHops(tree);
    if (learner_ != nullptr && (index < kLearnFromFirst || index % kLearnOneIn == 0)) {
      learner_->Add(request, !run_.drafts);
    }
    for (const PackedHop hop : tree.left_out) piece_.Book(hop, Unmatched::kOverLimit);
    const RootNote& note = notes_[index];
    const Nanos began = WrappingSum(request.nodes[0].hop.start, request.nodes[0].hop.clock_offset);
    const Guises guises = note.origin ? Guises() : GuisesOf(request.nodes[0].hop);
    tree.origin = note.origin ? *note.origin : OriginOf(guises, {began, began});
    // Its beginning may have been listed already, or have been a call's.
    if (tree.origin == Origin::kOutside && request.nodes[0].hop.doubts.Has(Doubt::kStartUnseen))
      tree.origin = Origin::kUnknown;
    if (tree.origin != Origin::kOutside) findings_.origins.emplace_back(index, tree.origin);
    const bool callee_expected = FindUnserved(index, request, tree);
    blamer_.Blame(tree, window_);
    if (!run_.drafts) return ordinary_.Add(index, request, tree, piece_);
    // A root that is called, or from an earlier window, had an open caller, whose host may be late.
    // One that is truncated may be so only because its host was presumed to have ended.
    const Hop& root = request.nodes.front().hop;
    const bool outside = tree.origin == Origin::kOutside;
    if (forest_.RootIsOlder(index) || note.called || (root.flags & kHopTruncated) != 0 ||
        (outside && !note.origin && known_ != nullptr && learner_->MayHaveCaller(root))) {
      held_.Add(index, request, tree, pieces_.Of(window_, Piece::kHeld));
    } else if (outside && tree.in_one_window && WindowOf(began) >= window_ - 1 &&
               !callee_expected && tree.lost.empty() && tree.left_out.empty() &&
               OriginOf(guises, {StartOf(window_ - 1), StartOf(window_ + 1)}) == Origin::kOutside) {
      untraced_.insert(guises.begin(), guises.end());
      Guard(request);
      return whole_.Add(index, request, tree, WholePiece());
    } else {
      ordinary_.Add(index, request, tree, piece_);
    }
    left_.push_back(index);
  }

  Origin OriginOf(const Guises& guises, TimeSpan began) const {
    for (const Guise guise : guises) {
      if (const Origin origin = suspects_.OriginOf(guise, began); origin != Origin::kOutside)
        return origin;
    }
    return Origin::kOutside;
  }

  // Returns whether some other call with no callee went to a server that was once traced.
  bool FindUnserved(uint32_t index, const Request& request, Tree& tree) {
    bool expected = false;
    for (uint32_t node = 0; const Node& caller : request.nodes) {
      for (Tree::CallRef ref{node++}; const Call& call : caller.hop.calls) {
        if (!blamer_.HasCallee(ref) && WroteBytes({call.link, call.size})) {
          const uint64_t server = ServerKey(AsKnownTo(caller.hop.host, call.server));
          if (servers_.Contains(server, window_, run_.Visible(window_))) {
            tree.lost.push_back(ref);
            findings_.unserved.push_back({index, ref});
          } else if (known_ != nullptr) {
            expected |= known_->IsTraced(call.server);
          }
        }
        ++ref.call;
      }
    }
    return expected;
  }

  // No other hop can begin within a call whose bytes one callee has read from first to last. Every
  // other call is guarded.
  void Guard(const Request& request) {
    WireWriter& out = WholePiece().remainder().guards;
    loose_.Clear();
    // The callees stand in the order of their calls.
    auto callee = request.nodes.begin() + 1;
    for (uint32_t node = 0; node < request.nodes.size(); ++node) {
      for (uint32_t index = 0; const Call& call : request.nodes[node].hop.calls) {
        const auto first = callee;
        while (callee != request.nodes.end() && callee->parent == node && callee->call == index) {
          ++callee;
        }
        ++index;
        const CallRange range{call.link, call.size, call.answered};
        if (!WroteBytes(range)) continue;
        if (first == callee) {
          untraced_.insert(ServerKey(AsKnownTo(request.nodes[node].hop.host, call.server)));
        } else if (first->hop.link.position == call.link.position &&
                   first->hop.request_size >= call.size && call.answered) {
          continue;
        }
        range.Encode(loose_);
      }
    }
    const Link root = request.nodes.front().hop.link;
    out.Fixed(root.connection);
    out.Fixed(root.position);
    PutStream(root, out);
    out.String(loose_.view());
  }

  const Window window_;
  const std::span<const RootNote> notes_;
  const Run& run_;
  const TracedServers& servers_;
  const Suspects& suspects_;
  TopologyLearner* const learner_;
  const Topology* const known_;  // Null unless the run drafts.
  PieceBuilders& pieces_;
  PieceBuilder& piece_;
  PieceBuilder* whole_piece_ = nullptr;
  Forest forest_;
  Blamer blamer_;
  Findings findings_;
  Group ordinary_;
  Group whole_;
  Group held_;
  std::vector<uint32_t> left_;  // The requests whose hops go into the remainder.
  absl::flat_hash_set<uint64_t> untraced_;
  WireWriter loose_;
};

}  // namespace

void AssembleRequests(std::vector<Parcel> parcels, std::span<const RootNote> notes, const Run& run,
                      const TracedServers& servers, const Suspects& suspects,
                      TopologyLearner* learner, PieceBuilders& pieces) {
  const auto rest = std::ranges::partition(parcels, &Parcel::older);
  std::vector<std::string_view> bundles;
  bundles.reserve(parcels.size());
  for (const Parcel& parcel : parcels) bundles.push_back(parcel.bundles.view());
  Assembler(parcels.front().window, bundles, parcels.size() - rest.size(), notes, run, servers,
            suspects, learner, pieces)
      .AssembleAll();
}

}  // namespace stitch::join
