#include "analysis/join/assembler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "analysis/graph/doubts.h"
#include "analysis/graph/fields.h"
#include "analysis/join/blame.h"
#include "analysis/join/graphs.h"
#include "analysis/join/group.h"

namespace stitch::join {
namespace {

// Who calls whom shows in a sample.
constexpr uint32_t kLearnFromFirst = 128;
constexpr uint32_t kLearnOneIn = 32;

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
    tree.origin = suspects_.OriginOfRoot(request.nodes[0].hop, guises, note);
    if (tree.origin != Origin::kOutside) findings_.origins.emplace_back(index, tree.origin);
    const bool callee_expected = FindUnserved(index, tree);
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
               (note.origin ||
                suspects_.OriginOf(guises, {StartOf(window_ - 1), StartOf(window_ + 1)}) ==
                    Origin::kOutside)) {
      if (!note.origin) untraced_.insert(guises.begin(), guises.end());
      Guard(request);
      return whole_.Add(index, request, tree, WholePiece());
    } else {
      ordinary_.Add(index, request, tree, piece_);
    }
    left_.push_back(index);
  }

  // Returns whether some other call with no callee went to a server that was once traced.
  bool FindUnserved(uint32_t index, Tree& tree) {
    bool expected = false;
    blamer_.ForEachWithoutCallee([&](CallRef ref, const Hop& caller, const Call& call) {
      const uint64_t server = ServerKey(AsKnownTo(caller.host, call.server));
      if (servers_.Contains(server, window_, run_.Visible(window_))) {
        tree.lost.push_back(ref);
        findings_.unserved.push_back({index, ref});
      } else if (known_ != nullptr) {
        expected |= known_->IsTraced(call.server);
      }
    });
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
