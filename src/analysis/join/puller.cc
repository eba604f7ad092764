#include "analysis/join/puller.h"

#include <algorithm>
#include <array>
#include <utility>

#include "analysis/join/tree.h"
#include "base/core/error.h"

namespace stitch::join {
namespace {

constexpr size_t kBatch = 16;
// So many hops from earlier runs may not fit into memory.
constexpr size_t kManyWaiting = 1 << 15;

}  // namespace

Puller::Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher, LotStore& lots,
               Trails& trails, PieceBuilders& pieces)
    : index_(index),
      run_(run),
      matcher_(matcher),
      lots_(lots),
      trails_(trails),
      pieces_(pieces),
      outbox_(partitions, MessageWriter(run)) {}

Partition::Outbox Puller::Begin() {
  const std::vector<Root> roots = matcher_.FindRoots(run_);
  children_ = matcher_.Children();
  const auto earlier = [&](const Matcher::Child& child) {
    return child.window < run_.windows.begin;
  };
  many_wait_ =
      std::cmp_greater_equal(std::ranges::count_if(children_.items(), earlier), kManyWaiting);
  for (size_t i = 0; i < roots.size(); ++i) {
    __builtin_prefetch(roots[std::min(i + kBatch, roots.size() - 1)].held->key.calls.data());
    Start(roots[i]);
  }
  return EndRound();
}

Partition::Outbox Puller::Step(std::span<const Bytes> inbox) {
  Receive(inbox);
  return EndRound();
}

std::map<Window, std::vector<Parcel>> Puller::Finish(std::span<const Bytes> inbox) {
  Receive(inbox);
  if (!mail_.pulls.empty() || !mail_.fetches.empty()) throw Error("the join ended a round early");
  std::map<Window, std::vector<Parcel>> parcels;
  for (Parcel& parcel : mail_.parcels) parcels[parcel.window].push_back(std::move(parcel));
  return parcels;
}

size_t Puller::MemoryBytes() const {
  size_t bytes = children_.MemoryBytes();
  for (const Parcel& parcel : mail_.parcels) bytes += parcel.bundles.size();
  return bytes;
}

void Puller::Receive(std::span<const Bytes> inbox) {
  for (const Bytes& message : inbox) mail_.Read(message, run_, outbox_.size());
  for (const SeenServer& alias : std::exchange(mail_.aliases, {})) matcher_.servers().Add(alias);
  for (const Sighting& one : std::exchange(mail_.sightings, {})) matcher_.origins().Add(one);
}

void Puller::Start(const Root& root) {
  uint32_t index = 0;
  if (root.purpose == kRoot) {
    std::vector<RootNote>& notes = notes_[root.window];
    index = notes.size();
    notes.push_back(root.note);
  }
  Claim(*root.held, {index_, index}, root.window, root.purpose, 0);
}

void Puller::Claim(const HeldHop& held, RootPlace root, Window window, Purpose purpose, int depth) {
  const auto& [origin, hop_window] = *held.lot;
  if (!held.key.guard()) {
    if (purpose == kGuard) throw Contradiction();
    Send({held.key.id, root, {hop_window, window, purpose, origin.lot}}, origin.home);
  }
  if (depth == kMaxDepth || purpose == kDrop) return;
  const Pull::Context context{hop_window, window, purpose == kRoot ? kCallee : purpose,
                              static_cast<uint8_t>(depth + 1)};
  bool leads = false;
  for (WireReader calls(held.key.calls); !calls.done();) {
    const Pull pull{CallRange::Decode(calls), root, context};
    leads |= pull.call.lead;
    if (WroteBytes(pull.call)) Ask(pull);
  }
  if (leads && context.purpose == kCallee) AskForTrails(held.key.calls, root, window, 0);
}

[[gnu::always_inline]] inline void Puller::Ask(const Pull& pull) {
  const size_t owner = PartitionOf(pull.call.link.connection, outbox_.size());
  owner == index_ ? mail_.pulls.push_back(pull) : outbox_[owner].Add(pull);
}

void Puller::AskForTrails(std::string_view ranges, RootPlace root, Window window, uint8_t depth) {
  ForEachLead(ranges, depth, [&](Link link, uint32_t) {
    Ask({{.link = link, .lead = true}, root, {window, window, kCallee, depth}});
  });
}

void Puller::Send(const Fetch& fetch, uint32_t home) {
  home == index_ ? lots_.Take(fetch, pieces_) : outbox_[home].Add(fetch);
}

// A slow request's callees lie in many windows. Taking the requests in turn would read every page
// of an overflowed heap many times.
void Puller::GroupByWindow(std::vector<Pull>& pulls) const {
  if (!many_wait_ || pulls.size() < kManyWaiting / 8) return;
  std::vector<std::pair<Window, size_t>> order;
  order.reserve(pulls.size());
  for (const Pull& pull : pulls) {
    const CallId call = IdOf(pull.call, pull.context.call_window);
    const auto children = children_[call];
    const auto child = std::ranges::find(children, call, &Matcher::Child::parent);
    order.emplace_back(child == children.end() ? 0 : child->window, order.size());
  }
  std::ranges::sort(order);
  std::vector<Pull> grouped;
  grouped.reserve(pulls.size());
  for (const auto& [window, index] : order) grouped.push_back(pulls[index]);
  pulls = std::move(grouped);
}

// A pull costs four cache misses, one after the other. A batch of pulls has them side by side.
void Puller::Serve(std::span<const Pull> pulls) {
  std::array<CallId, kBatch> ids{};
  const std::span<CallId> calls(ids.data(), pulls.size());
  for (size_t i = 0; i < pulls.size(); ++i) {
    calls[i] = IdOf(pulls[i].call, pulls[i].context.call_window);
    children_.PrefetchIndex(calls[i]);
  }
  for (const CallId call : calls) children_.PrefetchItems(call);
  for (const CallId call : calls) {
    for (const Matcher::Child& child : children_[call]) {
      __builtin_prefetch(&child.held->key);
      __builtin_prefetch(&child.held->fate);
    }
  }
  for (const CallId call : calls) {
    for (const Matcher::Child& child : children_[call])
      __builtin_prefetch(child.held->key.calls.data());
  }
  for (size_t i = 0; i < pulls.size(); ++i) {
    const auto& [call, root, context] = pulls[i];
    if (call.lead) [[unlikely]] {
      if (const PackedHop* trail = trails_.Take(pulls[i], run_)) {
        AskForTrails(trail->prefix().calls, root, context.window, context.depth + 1);
      }
      continue;
    }
    if (context.purpose != kOpen && ClaimChildren(pulls[i], calls[i])) continue;
    if (IsBooking(context.purpose)) continue;
    if (const HeldHop* open = matcher_.FindOpenHop(call, run_.Visible(context.window))) {
      if (context.purpose == kGuard) throw Contradiction();
      Claim(*open, root, context.window, kOpen, context.depth);
    }
  }
}

bool Puller::ClaimChildren(const Pull& pull, CallId call) {
  const Pull::Context& context = pull.context;
  matcher_.Spend({pull.call.link.connection, call, context.call_window});
  bool claimed = false;
  for (const auto& [parent, held, window] : children_[call]) {
    if (parent != call || held->fate.state != Fate::kChild) continue;
    if (context.window > window + kHorizonWindows) continue;
    const bool visible = window <= run_.Visible(context.window);
    held->fate.state = visible || run_.Reaches(window) ? Fate::kSettled : Fate::kOrphan;
    if (visible) {
      claimed = true;
      Claim(*held, pull.root, context.window, context.purpose, context.depth);
    } else if (run_.Reaches(window)) {
      Start({held, run_.Booking(window), BookAs(Unmatched::kUnclaimed)});
    }
  }
  return claimed;
}

Partition::Outbox Puller::EndRound() {
  for (std::vector<Pull> pulls; !mail_.pulls.empty(); pulls.clear()) {
    pulls.swap(mail_.pulls);
    GroupByWindow(pulls);
    for (size_t i = 0; i < pulls.size(); i += kBatch) {
      Serve(std::span(pulls).subspan(i, std::min(kBatch, pulls.size() - i)));
    }
  }
  for (const Fetch& fetch : mail_.fetches) lots_.Take(fetch, pieces_);
  mail_.fetches.clear();
  lots_.Pack(outbox_.size());

  const std::vector<SeenServer> aliases = matcher_.TakeAliases();
  const std::vector<Sighting> sightings = matcher_.origins().TakeNews();
  Partition::Outbox outbox;
  for (size_t to = 0; to < outbox_.size(); ++to) {
    parcels_.Clear();
    ParcelWriter writer(run_, parcels_);
    lots_.Ship(to, writer);
    trails_.Ship(to, writer);
    writer.End();
    outbox.asks |= outbox_[to].asks();
    outbox.messages.push_back(outbox_[to].Finish(aliases, sightings, parcels_.view()));
  }
  trails_.EndRound();
  mail_.Read(std::exchange(outbox.messages[index_], {}), run_, outbox_.size());
  return outbox;
}

}  // namespace stitch::join
