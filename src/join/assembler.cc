#include "join/assembler.h"

#include <algorithm>
#include <tuple>

#include "join/blame.h"

namespace stitch::join {
namespace {

// A piece keeps its slowest requests for long, and a few that stand for the rest.
constexpr size_t kSlowOneIn = 100;
constexpr size_t kLeastSlow = 4;
constexpr size_t kTypical = 2;

struct Entry {
  Window window = 0;
  uint64_t hash = 0;
  Nanos latency = 0;
  uint32_t root = 0;
  PackedHop hop;
  Window hop_window = 0;
};

std::vector<Entry> InIdOrder(const std::vector<Root>& roots) {
  std::vector<Entry> entries;
  entries.reserve(roots.size());
  for (uint32_t index = 0; const Root& root : roots) {
    const Link link = root.hop.link();
    entries.push_back({root.window, Mix(Mix(link.connection, link.position), root.hop.checksum()),
                       root.hop.outline().duration, index++, root.hop, root.hop_window});
  }
  std::ranges::sort(entries, [](const Entry& a, const Entry& b) {
    if (a.window != b.window) return a.window < b.window;
    if (a.hash != b.hash) return a.hash < b.hash;
    return std::pair(a.hop.bytes(), a.hop_window) < std::pair(b.hop.bytes(), b.hop_window);
  });
  return entries;
}

// The latency and hash of the fastest request that counts as slow.
std::pair<Nanos, uint64_t> SlowThreshold(std::span<const Entry> entries) {
  std::vector<std::pair<Nanos, uint64_t>> ranks;
  ranks.reserve(entries.size());
  for (const Entry& entry : entries) ranks.emplace_back(entry.latency, entry.hash);
  const auto fastest = ranks.end() - std::min(ranks.size(), kLeastSlow + ranks.size() / kSlowOneIn);
  std::ranges::nth_element(ranks, fastest);
  return *fastest;
}

// Requests are taken in the order of their hashes, so each one's hops are far from the last one's.
void Prefetch(std::span<const Entry> next, const Buckets<Callee>& callees) {
  if (next.size() < 3) return;
  callees.PrefetchIndex(next[2].root);
  callees.PrefetchItems(next[1].root);
  next[0].hop.Prefetch();
  for (const Callee& callee : callees[next[0].root]) callee.hop.Prefetch();
}

class Assembler {
 public:
  Assembler(const Run& run, const TracedServers& servers) : run_(run), servers_(servers) {}

  void Add(const Entry& root, std::span<Callee> callees, bool keep_long, PieceBuilder& piece) {
    tree_.hash = root.hash;
    Link(root, callees);
    for (const Callee& callee : callees) {
      if (callee.root != kNone && !callee.open) piece.Book(callee.hop, Unmatched::kOverLimit);
    }
    FindLostCallees(blamer_.DecodeHops(tree_), root.window);
    piece.Add(tree_, blamer_.Blame(tree_, root.window), keep_long);
  }

 private:
  struct Origin {
    Window window = 0;
    int depth = 0;
  };

  // Sets `root` to kNone in each callee that the tree takes.
  void Link(const Entry& root, std::span<Callee> callees) {
    std::ranges::sort(callees, {}, &Callee::call);
    tree_.branches.assign(1, {root.hop});
    tree_.lost.clear();
    origins_.assign(1, {root.hop_window});
    bytes_ = 0;
    for (uint32_t node = 0; node < tree_.branches.size(); ++node) {
      const PackedHop hop = tree_.branches[node].hop;
      for (uint32_t index = 0; index < hop.calls(); ++index) {
        const TaggedCall call = TaggedCall::Of(hop, index);
        if (!WroteBytes(call.range)) continue;
        const CallId id = IdOf(call, origins_[node].window);
        const std::span<Callee> served = std::ranges::equal_range(callees, id, {}, &Callee::call);
        if (!Attach({node, index}, call.range.link.position, served)) {
          tree_.lost.push_back({node, index});
        }
      }
    }
  }

  // False if a limit was in the way.
  bool Attach(Tree::CallRef call, uint32_t position, std::span<Callee> served) {
    const int depth = origins_[call.node].depth + 1;
    if (depth > kMaxDepth) return false;
    if (served.size() > 1) {
      std::ranges::sort(served, {}, [&](const Callee& callee) {
        return std::tuple(callee.hop.link().position - position, callee.window, callee.hop.bytes());
      });
    }
    for (Callee& callee : served) {
      if (callee.root == kNone) continue;
      bytes_ += callee.hop.bytes().size();
      if (tree_.branches.size() == kMaxTreeHops || bytes_ > kMaxTreeBytes) return false;
      callee.root = kNone;
      tree_.branches.push_back({callee.hop, call.node, call.call, callee.open});
      origins_.push_back({callee.window, depth});
    }
    return true;
  }

  void FindLostCallees(const Request& request, Window window) {
    for (uint32_t node = 0; node < request.nodes.size(); ++node) {
      const std::vector<Call>& calls = request.nodes[node].hop.calls;
      for (uint32_t index = 0; index < calls.size(); ++index) {
        const Call& call = calls[index];
        if (!blamer_.HasCallee({node, index}) && WroteBytes({call.link, call.size}) &&
            servers_.Contains(call.server, window, run_.Visible(window))) {
          tree_.lost.push_back({node, index});
        }
      }
    }
  }

  const Run& run_;
  const TracedServers& servers_;
  Tree tree_;
  std::vector<Origin> origins_;  // One for each branch.
  size_t bytes_ = 0;
  Blamer blamer_;
};

}  // namespace

void AssembleRequests(const Puller& puller, const TracedServers& servers, PieceBuilders& pieces) {
  const std::vector<Root>& roots = puller.requests();
  Buckets<Callee> callees(puller.callees(), roots.size(),
                          [](const Callee& callee) { return callee.root; });
  Assembler assembler(puller.run(), servers);
  const std::vector<Entry> entries = InIdOrder(roots);
  for (auto begin = entries.begin(); begin != entries.end();) {
    const auto end = std::ranges::upper_bound(entries, begin->window, {}, &Entry::window);
    const std::span<const Entry> window(begin, end);
    PieceBuilder& piece = pieces[begin->window];
    const auto slow = SlowThreshold(window);
    for (size_t rank = 0; const Entry& entry : window) {
      const bool keep_long = rank++ < kTypical || std::pair(entry.latency, entry.hash) >= slow;
      Prefetch(window.subspan(rank), callees);
      assembler.Add(entry, callees[entry.root], keep_long, piece);
    }
    begin = end;
  }
}

}  // namespace stitch::join
