#include "cluster/results/driver/team.h"

#include <algorithm>
#include <cmath>

#include "cluster/control/state.h"
#include "cluster/results/driver/policy.h"

namespace stitch::results {
namespace {

// Every pair of them exchanges letters, and all wait for the slowest.
constexpr size_t kMostLinkers = 32;
// A smaller difference may come from the sizes of their hosts.
constexpr int64_t kFewStreams = 5;
// While final results are older, a change of linkers would hold up the seal.
constexpr Nanos kPromptSeal = 4 * kSecond;
// Among more, coordinating is a share of the work by itself.
constexpr size_t kFewMembers = 4;
constexpr Nanos kProbation = 20 * kSecond;
// They are made fewer once a quarter of them would have done for so long.
constexpr Nanos kLongCalm = 600 * kSecond;
// There are more once linking has taken so much over half of the time, unless most nodes are full.
constexpr Nanos kMostOvertime = 2 * kSecond;
constexpr double kFull = 0.9;
// Of a busy node's time, linking takes about this part.
constexpr double kLinkersPart = 0.2;
// A node counts as so much busier for each window by which its slicing trails most, up to so many.
constexpr double kBusierForAWindow = 0.06;
constexpr Window kMostBehind = 8;
// A preview assembles no more than this part of the records.
constexpr uint64_t kPreviewOneIn = 8;

// Each linker has as many partitions. Those that are more than the nodes fall to linkers' disks, so
// a few more linkers are better.
size_t Dividing(size_t nodes, size_t linkers) {
  const size_t each = nodes / linkers;
  return each < 2 ? linkers : (nodes + each - 1) / each;
}

// What nodes say has only fresh work. One whose streams wait for it is full all the same, and the
// seal waits for the one that is furthest behind.
std::map<std::string, double> BusyOf(const Context& context, const Sites& sites) {
  const pb::ControlState& state = context.view.state();
  const Window usual = Front::Of(context.view).Majority();
  std::map<NodeId, Window> behind;
  for (const pb::Tenure& tenure : state.roster()) {
    const Progress progress = context.view.ProgressOf(tenure);
    const bool unsliced = progress.received_before > progress.complete_before;
    if (progress.slowed || (unsliced && usual > progress.complete_before)) {
      Window& most = behind.try_emplace(tenure.owner(), -kMostBehind).first->second;
      most = std::clamp(usual - progress.complete_before, most, kMostBehind);
    }
  }
  std::map<std::string, double> busy;
  for (const auto& [address, zone] : sites) busy[address] = context.MeansOf(address).busy();
  for (const auto& [node, windows] : behind) {
    const auto own = busy.find(AddressOf(state, node));
    if (own != busy.end()) own->second = 1 + kBusierForAWindow * static_cast<double>(windows);
  }
  return busy;
}

}  // namespace

Team::Team(Context& context, bool preview, Wishes wishes)
    : context_(context),
      preview_(preview),
      wishes_(std::move(wishes)),
      epoch_(context.view.state().epoch()),
      fit_(Fit().size()),
      steady_since_(context.loop.Steady()) {}

Sites Team::Fit() const {
  Sites fit = FitSites(context_);
  for (const std::string& address : wishes_.silent) {
    if (preview_ && std::ssize(fit) > CopiesOf(context_.view.state())) fit.erase(address);
  }
  return fit;
}

bool Team::Tight() const {
  return context_.budget.tight() ||
         std::ranges::any_of(context_.nodes, [](auto& one) { return one.second.tight(); });
}

uint64_t Team::Memory() const {
  uint64_t least = UINT64_MAX;
  for (const std::string& address : linkers_) {
    const auto node = context_.nodes.find(address);
    if (node != context_.nodes.end()) least = std::min(least, node->second.result_memory());
  }
  return least != UINT64_MAX ? least : context_.budget.limit(Budget::kResultMemory);
}

std::vector<Layout::Candidate> Team::Candidates() const {
  std::vector<Layout::Candidate> candidates;
  for (const auto& [address, zone] : Fit()) {
    candidates.push_back({address, context_.MeansOf(address).disk_used(),
                          std::ranges::count(linkers_, address) > 0, zone});
  }
  return candidates;
}

// The balancer has found that out, and has left it with fewer streams.
std::string SlowLinker(const pb::ControlState& state, const std::vector<NodeId>& slow_members,
                       const std::vector<std::string>& linkers) {
  std::vector<std::pair<int64_t, NodeId>> streams;
  for (const pb::Member& member : state.members()) {
    if (std::ranges::count(linkers, member.address()) == 0) continue;
    streams.emplace_back(std::ranges::count(state.roster(), member.id(), &pb::Tenure::owner),
                         member.id());
  }
  if (streams.empty()) return "";
  std::ranges::sort(streams);
  const auto [fewest, node] = streams.front();
  const int64_t usual = streams[streams.size() / 2].first;
  const bool slow = usual - fewest >= std::max(usual / 4, kFewStreams) &&
                    std::ranges::count(slow_members, node) > 0;
  return slow ? AddressOf(state, node) : "";
}

// Their disks are the first of the layout, so the emptiest are best. But a slow node's is the
// emptiest of all, since it has the fewest streams.
bool Team::ChooseLinkers(size_t usual) {
  const auto& [wanted, former, busy, laggards] = wishes_;
  std::vector<Layout::Candidate> candidates = Candidates();
  if (candidates.empty()) return false;
  std::set<std::string> slow;
  for (const NodeId node : context_.view.SlowMembers())
    slow.insert(AddressOf(context_.view.state(), node));
  const std::string replaced =
      SlowLinker(context_.view.state(), context_.view.SlowMembers(), former);
  const std::map<std::string, double> loads = BusyOf(context_, Fit());
  const bool spares_itself = candidates.size() > kFewMembers;
  std::ranges::sort(candidates, {}, [&](const Layout::Candidate& one) {
    // One that has linked seems slow for that, and others have taken some of its streams.
    const bool linked = std::ranges::count(former, one.address) > 0 && one.address != replaced;
    const double load = loads.at(one.address) - (linked ? kLinkersPart : 0);
    return std::tuple(laggards.contains(one.address), !linked && slow.contains(one.address),
                      std::ranges::count(busy, one.address), std::max(load, kAtEase), !linked,
                      spares_itself && one.address == context_.options.address, one.disk_used,
                      one.address);
  });
  const size_t prompt = std::ranges::count_if(
      candidates, [&](const auto& one) { return !laggards.contains(one.address); });
  wanted_linkers_ = std::max<size_t>(wanted > 0 ? wanted : preview_ ? usual * 2 / 3 : usual, 1);
  candidates.resize(std::min({wanted_linkers_, kMostLinkers, std::max<size_t>(prompt, 1)}));
  for (const Layout::Candidate& one : candidates) {
    linkers_.push_back(one.address);
    Use(one.address);
  }
  return true;
}

void Team::Use(const std::string& address) {
  if (used_.contains(address)) return;
  const auto& members = context_.view.state().members();
  const auto member = std::ranges::find_if(
      members, [&](auto& one) { return one.live() && one.address() == address; });
  if (member != members.end()) used_[address] = *member;
  broken_ |= member == members.end();
}

void Team::Remember(Wishes& wishes) const {
  if (linkers_.empty()) return;
  wishes.linkers = wanted_linkers_;
  wishes.former = linkers_;
}

void Team::Weigh(uint64_t window_bytes, uint64_t step_bytes, uint64_t residue_bytes) {
  const Nanos now = context_.loop.Steady();
  const size_t count = linkers_.size();
  const uint64_t share = preview_ ? kPreviewOneIn : 1;
  const size_t partitions =
      1 + window_bytes / share / BytesForAPartition(context_.options, context_.budget);
  // A linker is one thread, which a quota may slow.
  const double speed = std::min(context_.Usual(&wire::Means::cores), 1.0);
  const uint64_t for_a_linker = std::min<uint64_t>(
      std::ceil(static_cast<double>(context_.options.linker_bytes) * speed), Memory() / 12);
  const size_t linkers = 1 + (window_bytes + residue_bytes) / for_a_linker;
  if (layout_.nodes.empty()) {
    // With room to grow. Beside others, the first partition has no pieces.
    layout_ = Layout::Choose(Candidates(), partitions * 3 / 2);
    const size_t each = (layout_.partitions + count - 1) / count;
    // A busy cluster has sized no node's streams for a preview's linker, so another assembles.
    const bool spared =
        preview_ && layout_.nodes.size() > 1 && context_.Usual(&wire::Means::busy) > kAtEase;
    layout_.partitions = each * count == 1 && !spared ? 1 : 1 + each * count;
    for (const std::string& disk : layout_.nodes) Use(disk);
    busy_at_ = now;
  }
  const size_t assembled = std::max<size_t>(layout_.partitions - 1, 1);
  if ((4 * partitions > assembled || assembled == 1) && 2 * linkers > count) busy_at_ = now;
  if (!preview_) linked_bytes_ += step_bytes;
  const bool spares = assembled < layout_.nodes.size();
  const bool filled = linked_bytes_ > BytesBeforeMoving(context_.budget) * assembled;
  const bool calm = now - busy_at_ > kLongCalm;
  const bool short_handed = linkers > wanted_linkers_ && count < std::min(kMostLinkers, fit_);
  // The letters among several cost about half as much again. A preview has no room to grow.
  if (calm || linkers > wanted_linkers_)
    wanted_linkers_ = linkers == 1 || preview_
                          ? linkers
                          : Dividing(Layout::NodesFor(partitions, fit_), linkers * 3 / 2);
  outgrown_ |= calm || short_handed || (spares && (partitions > assembled || filled));
}

void Team::NoteLinking(WindowRange windows, Nanos took, Rank rank) {
  const Nanos span = StartOf(std::min(windows.end - windows.begin, kHorizonWindows));
  // One long stall says nothing.
  overtime_ = std::max<Nanos>(overtime_ + std::min(took - span / 2, span), 0);
  if (overtime_ < kMostOvertime) return;
  overtime_ = 0;
  // With only spare time, each round would wait for the linker that has least of it.
  if (rank != Rank::kFresh) {
    outgrown_ |= context_.loop.Steady() - steady_since_ >= kProbation && HasABusyLinker();
    return;
  }
  busy_at_ = context_.loop.Steady();
  const size_t most = std::min(kMostLinkers, fit_);
  if (linkers_.size() >= most || context_.Usual(&wire::Means::busy) > kFull) return;
  wanted_linkers_ = std::max(wanted_linkers_, std::min(2 * linkers_.size(), most));
  outgrown_ = true;
}

bool Team::HasABusyLinker() const {
  double busiest = 0;
  double idlest = 1;
  for (const auto& [address, busy] : BusyOf(context_, Fit())) {
    if (std::ranges::count(linkers_, address) > 0) {
      busiest = std::max(busiest, busy);
    } else {
      idlest = std::min(idlest, busy);
    }
  }
  return busiest > std::max(idlest + kLinkersPart, kAtEase);
}

bool Team::HasLostAMember() const {
  return std::ranges::any_of(used_, [&](const auto& one) {
    const auto& [address, was] = one;
    const pb::Member* is = FindById(context_.view.state().members(), was.id());
    return is == nullptr || !is->live() || is->incarnation() != was.incarnation() ||
           (is->draining() && std::ranges::count(layout_.nodes, address) > 0);
  });
}

void Team::Review() {
  const pb::ControlState& state = context_.view.state();
  const Nanos now = context_.loop.Steady();
  const Sites fit = Fit();
  if (std::exchange(fit_, fit.size()) != fit.size()) steady_since_ = now;
  if (std::exchange(epoch_, state.epoch()) != epoch_) {
    steady_since_ = now;
    broken_ |= HasLostAMember();
  }
  const size_t nodes = layout_.nodes.size();
  if (nodes == 0) return;
  const auto is_fit = [&](const std::string& one) { return fit.contains(one); };
  broken_ |= nodes > 1 && !layout_.SpansZones() && SpanZones(fit);
  for (size_t i = 0; i < nodes; ++i) {
    const auto site = fit.find(layout_.nodes[i]);
    broken_ |= site != fit.end() && site->second != layout_.zones[i];
  }
  broken_ |= nodes < std::min<size_t>(CopiesOf(state), preview_ ? fit.size() : SIZE_MAX);
  outgrown_ |=
      !std::ranges::all_of(layout_.nodes, is_fit) || !std::ranges::all_of(linkers_, is_fit);
  // A node that crashes again and again must not start an era each time: each adds to every seal.
  const size_t assembled = std::max<size_t>(layout_.partitions - 1, 1);
  outgrown_ |= now - steady_since_ >= kProbation &&
               (Layout::NodesFor(std::min(assembled, nodes), fit.size()) > nodes ||
                linkers_.size() < std::min({wanted_linkers_, kMostLinkers, fit.size() / 2}));
  if (now - steady_since_ < kProbation || now - compared_at_ < kSecond) return;
  compared_at_ = now;
  outgrown_ |= context_.view.Now() - StartOf(context_.view.seal().sealed_before()) < kPromptSeal &&
               3 * linkers_.size() <= 2 * fit.size() &&
               !SlowLinker(state, context_.view.SlowMembers(), linkers_).empty();
}

std::vector<std::string> Team::Assemblers(Rank rank) const {
  std::vector<std::string> disks;
  for (size_t partition = 1; partition < layout_.partitions; ++partition)
    disks.push_back(layout_.nodes[partition % layout_.nodes.size()]);
  std::map<std::string, double> busy = BusyOf(context_, Fit());
  // Those figures have only fresh work, and linking must gain on the clock.
  for (const std::string& linker : linkers_) {
    if (rank != Rank::kFresh && busy.contains(linker)) busy[linker] += 2 * kLinkersPart;
  }
  return DealJobs(std::move(disks), std::move(busy));
}

wire::Placement Team::Place() const {
  wire::Placement placement;
  placement.set_partitions(layout_.partitions);
  placement.mutable_addresses()->Assign(layout_.nodes.begin(), layout_.nodes.end());
  placement.mutable_zones()->Assign(layout_.zones.begin(), layout_.zones.end());
  placement.set_copies(std::min<int>(CopiesOf(context_.view.state()), layout_.nodes.size()));
  return placement;
}

}  // namespace stitch::results
