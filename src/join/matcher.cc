#include "join/matcher.h"

#include <algorithm>
#include <array>

namespace stitch::join {
namespace {

// With no lookahead, clocks may differ by this much before a hop near a window's end is decided
// without its peer.
constexpr Nanos kProvisionalSkew = 20 * kMillisecond;

// A residue's hops are from any settled window.
constexpr Window kResidueWindow = INT64_MIN;

auto LinkOrder(PackedHop hop) {
  return std::tuple(hop.link().connection, hop.link().position, hop.bytes());
}

// A waiting hop keeps its callees waiting too. They are in other partitions, so each is taken to be
// as large as it.
size_t Weight(PackedHop hop) { return hop.bytes().size() * (1 + size_t{hop.calls()}); }

bool EndsNearEdge(const PackedHop::Outline& hop, Window window) {
  return hop.cluster_start > StartOf(window + 1) - kProvisionalSkew - hop.duration;
}

template <typename T>
void Append(std::vector<T>& to, const std::vector<T>& from) {
  to.insert(to.end(), from.begin(), from.end());
}

Residue Sum(const std::vector<Bytes>& shares) {
  Residue sum;
  for (const Bytes& share : shares) {
    const Residue part = Residue::Decode(share.view());
    Append(sum.hops, part.hops);
    Append(sum.marks, part.marks);
    Append(sum.recent_covers, part.recent_covers);
    Append(sum.lingering_covers, part.lingering_covers);
    Append(sum.spent, part.spent);
    Append(sum.servers, part.servers);
  }
  return sum;
}

}  // namespace

void Matcher::AddRecords(Window window, Bytes share) {
  if (!share.empty()) unread_[window].push_back(std::move(share));
}

void Matcher::AddResidue(Bytes share) {
  if (!share.empty()) residues_.push_back(std::move(share));
}

std::vector<Root> Matcher::FindRoots(const Run& run) {
  if (!residues_.empty()) LoadResidues();
  for (Shelf& shelf : shelves_) {
    shelves_by_window_.emplace(shelf.window, &shelf);
    for (HeldHop& held : shelf.hops) {
      if (held.fate.undecided()) undecided_.push_back(&held);
    }
  }
  std::vector<Root> roots;
  for (Window window = run.windows.begin; window <= run.last(); ++window) {
    if (undecided_.empty()) {
      const Window next = unread_.empty() ? run.last() : unread_.begin()->first - run.lookahead;
      window = std::clamp(next, window, run.last());
    }
    while (!unread_.empty() && unread_.begin()->first <= run.Visible(window)) {
      auto records = unread_.extract(unread_.begin());
      Read(records.key(), std::move(records.mapped()));
    }
    Decide(run, window, roots);
    Shed(window, roots);
  }
  callers_.Retire(run.last() + run.lookahead, {});
  marks_.clear();
  undecided_.clear();
  return roots;
}

void Matcher::LoadResidues() {
  Residue residue = Sum(residues_);
  callers_.Load(residue);
  for (const SeenServer& server : residue.servers) servers_.Add(server);
  for (const Mark& mark : residue.marks) {
    marks_[{mark.link.connection, mark.link.position, mark.window}] = mark.fate;
  }
  shelves_.push_back({kResidueWindow, std::exchange(residues_, {}), std::move(residue.hops)});
}

void Matcher::Read(Window window, std::vector<Bytes> shares) {
  Shelf& shelf = shelves_.emplace_back(Shelf{window, std::move(shares)});
  shelves_by_window_.emplace(window, &shelf);
  std::vector<Cover> covers;
  std::vector<Probe> probes;
  for (const Bytes& bytes : shelf.buffers) {
    const Share share = Share::Decode(bytes.view());
    shelf.ledger += share.ledger;
    shelf.open_calls.push_back(share.open_calls);
    for (const uint64_t server : share.servers) servers_.Add({server, window});
    for (WireReader in(share.probes); !in.done();) probes.push_back(in.Fixed<Probe>());
    for (WireReader in(share.calls); !in.done();) {
      const TaggedCall call = TaggedCall::Decode(in);
      AddCovers(call.range, IdOf(call, window), window, covers);
    }
    for (WireReader in(share.open_hops); !in.done();) {
      shelf.open_hops.push_back(PackedHop::Read(in));
    }
    for (WireReader in(share.hops); !in.done();) {
      shelf.hops.push_back({PackedHop::Read(in), window});
    }
  }
  std::ranges::sort(shelf.open_hops, {}, LinkOrder);
  FindAliases(shelf, probes);

  callers_.Retire(window - 1, {});
  const CoverIndex& calls = callers_.Add(window, covers);
  std::erase_if(undecided_, [&](HeldHop* held) {
    if (held->fate.state != Fate::kPending) return false;
    if (const Cover* cover = calls.Find(held->hop.link())) held->fate = callers_.FateUnder(*cover);
    return held->fate.state == Fate::kChild;
  });
  MatchNewHops(shelf);
  callers_.Retire(window, shelf.open_hops);
}

// It reads one window alone, so that reading it again after a restart finds the same.
void Matcher::FindAliases(const Shelf& shelf, const std::vector<Probe>& probes) {
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> unknown;
  for (const Probe& probe : probes) {
    if (!servers_.SeenIn({probe.server, shelf.window})) {
      unknown[probe.connection].push_back(probe.server);
    }
  }
  for (auto held = shelf.hops.begin(); held != shelf.hops.end() && !unknown.empty(); ++held) {
    const auto served = unknown.extract(held->hop.link().connection);
    if (served.empty()) continue;
    for (const uint64_t server : served.mapped()) {
      if (servers_.Add({server, shelf.window})) aliases_.push_back({server, shelf.window});
    }
  }
}

void Matcher::MatchNewHops(Shelf& shelf) {
  for (HeldHop& held : shelf.hops) {
    const Link link = held.hop.link();
    const auto mark =
        marks_.empty() ? marks_.end() : marks_.find({link.connection, link.position, held.window});
    held.fate = mark != marks_.end() ? mark->second : callers_.Match(link);
    if (held.fate.undecided()) undecided_.push_back(&held);
  }
}

void Matcher::Decide(const Run& run, Window window, std::vector<Root>& roots) {
  const bool flush = run.Flushes(window);
  const CoverIndex open_calls = OpenCalls(run.Visible(window));
  std::erase_if(undecided_, [&](HeldHop* held) {
    if (held->window > window && !flush) return false;
    std::optional<Unmatched> unmatched = Unmatched::kUnclaimed;
    if (held->fate.state == Fate::kPending) {
      // One that waits until the horizon is booked by Close.
      if (open_calls.Find(held->hop.link())) return held->window + kHorizonWindows <= window;
      const PackedHop::Outline outline = held->hop.outline();
      const bool edge = held->window == window && EndsNearEdge(outline, window);
      if (edge && run.lookahead == 0 && !flush) return false;
      unmatched = outline.flags & kHopSetUp ? std::optional(Unmatched::kSetUp) : std::nullopt;
    }
    held->fate.state = Fate::kSettled;
    roots.push_back({held->hop, held->window, window, unmatched});
    return true;
  });
}

// Only hops with no known parent are weighed, since whether a child still waits depends on pulls.
// The oldest stay: they belong to the slowest requests.
void Matcher::Shed(Window window, std::vector<Root>& roots) {
  std::array<size_t, kShards> weights{};
  const auto weight = [&](const HeldHop* held) -> size_t& {
    return weights[ShardOf(held->hop.link().connection)];
  };
  const auto waits = [&](const HeldHop* held) { return held->window <= window; };
  bool full = false;
  for (const HeldHop* held : undecided_) {
    if (waits(held)) full |= (weight(held) += Weight(held->hop)) > waiting_bytes_;
  }
  if (!full) return;
  std::vector<HeldHop*> crowded;
  std::ranges::copy_if(undecided_, std::back_inserter(crowded), [&](const HeldHop* held) {
    return waits(held) && weight(held) > waiting_bytes_;
  });
  std::ranges::sort(crowded, std::greater(), [](const HeldHop* held) {
    return std::pair(held->window, LinkOrder(held->hop));
  });
  for (HeldHop* held : crowded) {
    if (weight(held) <= waiting_bytes_) continue;
    weight(held) -= Weight(held->hop);
    held->fate.state = Fate::kSettled;
    roots.push_back({held->hop, held->window, window, Unmatched::kOverLimit});
  }
  std::erase_if(undecided_, [](const HeldHop* held) { return !held->fate.undecided(); });
}

CoverIndex Matcher::OpenCalls(Window window) const {
  const Shelf* shelf = ShelfOf(window);
  if (shelf == nullptr) return {};
  std::vector<Cover> covers;
  for (const std::string_view calls : shelf->open_calls) {
    for (WireReader in(calls); !in.done();) {
      AddCovers(CallRange::Decode(in), kAmbiguousCall, window, covers);
    }
  }
  return CoverIndex(covers);
}

const Matcher::Shelf* Matcher::ShelfOf(Window window) const {
  const auto found = shelves_by_window_.find(window);
  return found == shelves_by_window_.end() ? nullptr : found->second;
}

Buckets<Matcher::Child> Matcher::Children() {
  std::vector<Child> children;
  for (Shelf& shelf : shelves_) {
    for (HeldHop& held : shelf.hops) {
      if (held.fate.state == Fate::kChild) children.push_back({held.fate.parent, &held, held.hop});
    }
  }
  return {children, children.size(), [](const Child& child) { return child.parent; }};
}

std::optional<PackedHop> Matcher::FindOpenHop(const CallRange& call, Window window) const {
  const Shelf* shelf = ShelfOf(window);
  if (shelf == nullptr) return std::nullopt;
  // The second try is for a call whose positions wrap.
  for (const uint32_t from : {call.link.position, uint32_t{0}}) {
    const auto found = std::ranges::lower_bound(
        shelf->open_hops, std::tuple(call.link.connection, from, std::string_view()), {},
        LinkOrder);
    if (found != shelf->open_hops.end() && found->link().connection == call.link.connection &&
        found->link().position - call.link.position < call.size) {
      return *found;
    }
  }
  return std::nullopt;
}

void Matcher::Close(const Run& run, PieceBuilders& pieces) {
  for (Shelf& shelf : shelves_) {
    if (!run.Reaches(shelf.window)) continue;
    if (shelf.ledger != Ledger()) {
      pieces[run.Booking(shelf.window)].ledger() += std::exchange(shelf.ledger, {});
    }
    for (const PackedHop hop : shelf.open_hops) pieces[run.Booking(shelf.window)].AddOpenHop(hop);
    std::erase_if(shelf.hops, [&](const HeldHop& held) {
      if (held.fate.state == Fate::kSettled) return true;
      const Window expiry = held.window + kHorizonWindows;
      if (run.Reaches(expiry)) pieces[run.Booking(expiry)].Book(held.hop, Unmatched::kOverLimit);
      return run.Reaches(expiry);
    });
    Compact(shelf);
  }
  std::erase_if(shelves_, [&](const Shelf& shelf) {
    return run.Reaches(shelf.window) && shelf.hops.empty();
  });
  shelves_by_window_.clear();
  frontier_ = run.windows.end;
  servers_.Forget(frontier_);
}

// A few waiting hops must not keep all the bytes of their window alive.
void Matcher::Compact(Shelf& shelf) {
  shelf.open_hops = {};
  shelf.open_calls.clear();
  size_t live = 0;
  size_t held = 0;
  for (const HeldHop& hop : shelf.hops) live += hop.hop.bytes().size();
  for (const Bytes& buffer : shelf.buffers) held += buffer.size();
  if (2 * live >= held) return;
  std::string copy;
  copy.reserve(live);
  for (const HeldHop& hop : shelf.hops) copy += hop.hop.bytes();
  shelf.buffers = {Bytes(std::move(copy))};
  WireReader in(shelf.buffers.front().view());
  for (HeldHop& hop : shelf.hops) hop.hop = PackedHop::Read(in);
  shelf.hops.shrink_to_fit();
}

Residue Matcher::Save() const {
  if (!residues_.empty()) return Sum(residues_);
  Residue residue;
  for (const Shelf& shelf : shelves_) {
    for (const HeldHop& held : shelf.hops) {
      const Fate& fate = held.fate;
      // Reading a later window again repeats whatever its own and later calls decided.
      const bool repeats = fate.state == Fate::kPending ||
                           (fate.state == Fate::kChild && fate.parent_window >= frontier_);
      if (held.window < frontier_) {
        residue.hops.push_back(held);
      } else if (!repeats) {
        residue.marks.push_back({held.hop.link(), held.window, fate});
      }
    }
  }
  callers_.Save(frontier_, residue);
  servers_.Save(frontier_, residue);
  return residue;
}

bool Matcher::idle() const { return unread_.empty() && residues_.empty() && shelves_.empty(); }

size_t Matcher::MemoryBytes() const {
  size_t bytes = callers_.MemoryBytes() + servers_.MemoryBytes();
  const auto add = [&](const std::vector<Bytes>& buffers) {
    for (const Bytes& buffer : buffers) bytes += buffer.size();
  };
  add(residues_);
  for (const auto& [window, shares] : unread_) add(shares);
  for (const Shelf& shelf : shelves_) {
    add(shelf.buffers);
    bytes += shelf.hops.capacity() * sizeof(HeldHop);
  }
  return bytes;
}

}  // namespace stitch::join
