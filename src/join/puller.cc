#include "join/puller.h"

#include <algorithm>

#include "base/version.h"
#include "graph/fields.h"

namespace stitch::join {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kBatch = 16;

// A pull's purpose on the wire. Higher values are reasons why its callees are unmatched.
enum Purpose : uint8_t { kClaim, kOpenOnly, kFirstReason };

[[noreturn]] void Damaged() { throw Error("a message between join partitions is damaged"); }

// Windows are sent as small distances from the run's first.
Window GetWindow(WireReader& in, const Run& run) {
  return run.windows.begin + std::clamp(in.Signed(), -Run::kEndOfTime / 2, Run::kEndOfTime / 2);
}

}  // namespace

Puller::Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher,
               PieceBuilders& pieces)
    : index_(index), run_(run), matcher_(matcher), pieces_(pieces), outbox_(partitions) {}

std::vector<Bytes> Puller::Begin() {
  const std::vector<Root> roots = matcher_.FindRoots(run_);
  children_ = matcher_.Children();
  for (const Root& root : roots) Start(root);
  return EndRound();
}

std::vector<Bytes> Puller::Step(std::span<const Bytes> inbox) {
  for (const Bytes& message : inbox) {
    if (!message.empty()) Receive(message);
  }
  return EndRound();
}

size_t Puller::MemoryBytes() const {
  size_t bytes = children_.MemoryBytes() + requests_.capacity() * sizeof(Root) +
                 callees_.capacity() * sizeof(Callee);
  for (const Bytes& message : received_) bytes += message.size();
  return bytes;
}

void Puller::Start(const Root& root) {
  const Errand errand{.window = root.window,
                      .home = static_cast<uint32_t>(index_),
                      .root = static_cast<uint32_t>(requests_.size()),
                      .unmatched = root.unmatched};
  if (root.unmatched) {
    pieces_[root.window].Book(root.hop, *root.unmatched);
  } else {
    requests_.push_back(root);
  }
  PullCalls(root.hop, root.hop_window, errand);
}

void Puller::PullCalls(PackedHop hop, Window window, Errand errand) {
  if (++errand.depth > kMaxDepth) return;
  for (uint32_t index = 0; index < hop.calls(); ++index) {
    Send({TaggedCall::Of(hop, index), window, errand});
  }
}

void Puller::Send(const Pull& pull) {
  if (!WroteBytes(pull.call.range)) return;
  const size_t owner = PartitionOf(pull.call.range.link.connection, outbox_.size());
  if (owner == index_) return queue_.push_back(pull);
  const Errand& errand = pull.errand;
  WireWriter& out = outbox_[owner].pulls;
  pull.call.Encode(out);
  out.Signed(pull.call_window - run_.windows.begin);
  out.Signed(errand.window - run_.windows.begin);
  out.Varint(errand.home);
  out.Varint(errand.root);
  out.Fixed(errand.depth);
  out.Fixed<uint8_t>(errand.unmatched   ? kFirstReason + static_cast<uint8_t>(*errand.unmatched)
                     : errand.open_only ? kOpenOnly
                                        : kClaim);
}

void Puller::Deliver(const Callee& callee, uint32_t home) {
  if (home == index_) {
    if (callee.root >= requests_.size()) Damaged();
    return callees_.push_back(callee);
  }
  WireWriter& out = outbox_[home].callees;
  out.Raw(callee.hop.bytes());
  out.Fixed(callee.call);
  out.Signed(callee.window - run_.windows.begin);
  out.Varint(callee.root);
  out.Fixed<uint8_t>(callee.open);
}

void Puller::Receive(const Bytes& message) {
  WireReader in(message.view());
  ExpectVersion(in, kVersion, "a message between join partitions");
  for (size_t left = in.Count(); left > 0; --left) {
    matcher_.servers().Add({in.Fixed<uint64_t>(), GetWindow(in, run_)});
  }
  for (WireReader pulls(in.String()); !pulls.done();) {
    Pull pull{TaggedCall::Decode(pulls), GetWindow(pulls, run_), {GetWindow(pulls, run_)}};
    Errand& errand = pull.errand;
    errand.home = pulls.Varint();
    errand.root = pulls.Varint();
    errand.depth = pulls.Fixed<uint8_t>();
    const auto purpose = pulls.Fixed<uint8_t>();
    errand.open_only = purpose == kOpenOnly;
    if (purpose >= kFirstReason) errand.unmatched = static_cast<Unmatched>(purpose - kFirstReason);
    if (errand.home >= outbox_.size() || errand.depth > kMaxDepth ||
        errand.window != run_.Booking(errand.window) ||
        purpose >= kFirstReason + kUnmatchedNames.size()) {
      Damaged();
    }
    queue_.push_back(pull);
  }
  if (!in.done()) received_.push_back(message);
  while (!in.done()) {
    Deliver({PackedHop::Read(in), in.Fixed<CallId>(), GetWindow(in, run_),
             static_cast<uint32_t>(in.Varint()), in.Fixed<uint8_t>() != 0},
            index_);
  }
}

// A pull costs three cache misses, one after the other. A batch of pulls has them side by side.
void Puller::Serve(std::span<const Pull> pulls) {
  std::array<CallId, kBatch> ids{};
  const std::span<CallId> calls(ids.data(), pulls.size());
  for (size_t i = 0; i < pulls.size(); ++i) {
    calls[i] = IdOf(pulls[i].call, pulls[i].call_window);
    children_.PrefetchIndex(calls[i]);
  }
  for (const CallId call : calls) children_.PrefetchItems(call);
  for (const CallId call : calls) {
    for (const Matcher::Child& child : children_[call]) {
      if (child.parent != call) continue;
      __builtin_prefetch(child.held);
      child.hop.Prefetch();
    }
  }
  for (size_t i = 0; i < pulls.size(); ++i) {
    const Errand& errand = pulls[i].errand;
    if (!errand.open_only && ClaimChildren(pulls[i], calls[i])) continue;
    if (!errand.unmatched) FollowOpenHop(pulls[i], calls[i]);
  }
}

bool Puller::ClaimChildren(const Pull& pull, CallId call) {
  const Errand& errand = pull.errand;
  matcher_.Spend({pull.call.range.link.connection, call, pull.call_window});
  bool claimed = false;
  for (const auto& [parent, held, hop] : children_[call]) {
    if (parent != call || held->fate.state != Fate::kChild) continue;
    if (errand.window > held->window + kHorizonWindows) continue;
    const bool visible = held->window <= run_.Visible(errand.window);
    held->fate.state = visible || run_.Reaches(held->window) ? Fate::kSettled : Fate::kOrphan;
    if (visible) {
      claimed = true;
      if (errand.unmatched) {
        pieces_[errand.window].Book(hop, *errand.unmatched);
      } else {
        Deliver({hop, call, held->window, errand.root}, errand.home);
      }
      PullCalls(hop, held->window, errand);
    } else if (run_.Reaches(held->window)) {
      Start({hop, held->window, run_.Booking(held->window), Unmatched::kUnclaimed});
    }
  }
  return claimed;
}

// Only the call that an open hop now waits for is followed, so a cycle cannot multiply the pulls.
void Puller::FollowOpenHop(const Pull& pull, CallId call) {
  const Window window = run_.Visible(pull.errand.window);
  const std::optional<PackedHop> open = matcher_.FindOpenHop(pull.call.range, window);
  if (!open) return;
  Errand errand = pull.errand;
  Deliver({*open, call, window, errand.root, true}, errand.home);
  Hop hop;
  open->Decode(hop);
  errand.open_only = true;
  const uint32_t awaited = hop.segments.back().call;
  if (awaited != kNone && ++errand.depth <= kMaxDepth) {
    Send({TaggedCall::Of(*open, awaited), window, errand});
  }
}

std::vector<Bytes> Puller::EndRound() {
  for (std::vector<Pull> pulls; !queue_.empty(); pulls.clear()) {
    pulls.swap(queue_);
    for (size_t i = 0; i < pulls.size(); i += kBatch) {
      Serve(std::span(pulls).subspan(i, std::min(kBatch, pulls.size() - i)));
    }
  }
  const std::vector<SeenServer> aliases = matcher_.TakeAliases();
  std::vector<Bytes> messages(outbox_.size());
  for (size_t to = 0; to < outbox_.size(); ++to) {
    auto& [pulls, callees] = outbox_[to];
    if (pulls.size() + callees.size() + aliases.size() == 0 || to == index_) continue;
    WireWriter head;
    head.Fixed(kVersion);
    head.Varint(aliases.size());
    for (const SeenServer& alias : aliases) {
      head.Fixed(alias.key);
      head.Signed(alias.window - run_.windows.begin);
    }
    head.Varint(pulls.size());
    std::string message;
    message.reserve(head.size() + pulls.size() + callees.size());
    message.append(head.view()).append(pulls.view()).append(callees.view());
    messages[to] = Bytes(std::move(message));
    pulls.Clear();
    callees.Clear();
  }
  return messages;
}

}  // namespace stitch::join
