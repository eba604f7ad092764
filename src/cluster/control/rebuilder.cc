#include "cluster/control/rebuilder.h"

#include "base/core/log.h"
#include "cluster/control/life.h"
#include "cluster/control/seal_pages.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::string_view kCompareMethod = "peer.compare";
constexpr Nanos kPeriod = 500 * kMillisecond;
constexpr Nanos kTimeout = 3 * kSecond;
// Within what etcd takes in one request.
constexpr size_t kMostWrites = 90;
constexpr size_t kMostBytes = 512 << 10;
// A member that is away may have read a few more changes. No id or epoch of those is used again.
constexpr uint64_t kMargin = 1 << 16;

// Whether that seal is one of those that led to the memory's latest.
bool Precedes(const pb::SealMark& seal, const pb::Memory& memory) {
  const auto& starts = memory.starts();
  auto next = std::ranges::find(starts, seal.start(), &pb::ControlState::Start::id);
  next = next == starts.end() ? starts.begin() : next + 1;
  return seal.turn() <= memory.latest().turn() &&
         (next == starts.end() || seal.number() <= next->seal());
}

// The member that is to rebuild, or 0 if one that is silent may have shown another seal.
NodeId Choose(std::vector<pb::Memory> lost, bool all_heard) {
  const auto place = [](const pb::Memory& one) {
    return std::pair(one.generation(), one.latest().turn());
  };
  const auto top = place(std::ranges::max(lost, {}, place));
  std::erase_if(lost, [&](const pb::Memory& one) { return place(one) != top; });
  const auto shows = [](const pb::Memory& one) {
    return one.shown().hash() == one.latest().hash();
  };
  const auto hash = [](const pb::Memory& one) { return one.latest().hash(); };
  const pb::Memory surest = std::ranges::max(lost, {}, [&](const pb::Memory& one) {
    return std::tuple(shows(one), std::ranges::count(lost, hash(one), hash), one.node());
  });
  const size_t rivals = std::erase_if(lost, [&](auto& one) { return hash(one) != hash(surest); });
  if (rivals > 0 && !shows(surest) && !all_heard) return 0;
  const auto rank = [](const pb::Memory& one) { return std::pair(one.version(), one.node()); };
  return std::ranges::max(lost, {}, rank).node();
}

}  // namespace

Rebuilder::Rebuilder(Loop& loop, Network& network, Control& control)
    : loop_(loop), network_(network), control_(control) {
  Serve<pb::Memory>(network, kCompareMethod,
                    [this](auto theirs, auto, auto respond) { Compare(theirs, respond); });
  Watch();
}

void Rebuilder::Watch() {
  loop_.OnNext(kPeriod, [this] { Watch(); });
  if (!control_.ruins() || control_.stopped() || control_.known_state().version() == 0 ||
      std::exchange(busy_, true)) {
    return;
  }
  const auto others = std::make_shared<Memories>();
  const size_t members = control_.known_state().members_size();
  // A member that agrees may go on again if the store changes, so the claim is of this one.
  const auto ruins = std::make_shared<const Entries>(*control_.ruins());
  for (const pb::Member& member : control_.known_state().members()) {
    network_.Call(member.id() == control_.self() ? control_.options().address : member.address(),
                  Network::Lane::kControl, kCompareMethod, Pack(control_.Describe()), kTimeout,
                  [=, this, id = member.id()](const std::optional<Message>& message) {
                    const auto theirs = Unpack<pb::Memory>(message).value_or(pb::Memory());
                    others->push_back(theirs.node() == id ? theirs : pb::Memory());
                    if (others->size() == members) Decide(*others, *ruins);
                  });
  }
}

void Rebuilder::Compare(const pb::Memory& theirs, const Network::Respond& respond) {
  if (control_.known_state().version() == 0) return respond({});
  // A node that has read nothing of the lost part sees no fault in the store until it is told.
  const pb::Memory own = control_.Describe();
  if (theirs.generation() >= own.generation() && Precedes(own.shown(), theirs))
    control_.Require(theirs);
  control_.Read([=, this](bool ok) {
    respond(ok || control_.ruins() ? Pack(control_.Describe()) : Message());
  });
}

void Rebuilder::Decide(Memories others, const Entries& ruins) {
  busy_ = false;
  if (!control_.ruins()) return;
  const size_t members = others.size();
  const pb::Memory own = control_.Describe();
  for (const pb::Memory& other : others) {
    if (other.node() == 0 || other.lost() || other.shown().hash() != other.latest().hash())
      continue;
    // Its store is sound, and it has heard of all that this node has.
    if (Precedes(own.shown(), other)) return control_.GiveWayTo(other);
    control_.options().on_misconfigured();
    return control_.Stop(
        true,
        "the other stitchers have gone back to an earlier time, and on from there. "
        "Put this folder's copy of that time back, or start with an empty one");
  }
  std::erase_if(others, [](const pb::Memory& other) { return !other.lost(); });
  if (2 * others.size() <= members || Choose(others, others.size() == members) != own.node())
    return;
  const auto found = std::ranges::find(ruins, kGenerationKey, &MetaStore::Entry::key);
  const uint64_t stores = found == ruins.end() ? 0 : std::atoll(found->value.c_str());
  busy_ = true;
  control_.meta().Run({.reads = {std::string(kDeparturePrefix)}}, [=, this](const auto& outcome) {
    busy_ = outcome && control_.ruins();
    if (busy_) Rebuild(std::max(own.generation(), stores) + 1, ruins, outcome->entries);
  });
}

void Rebuilder::Rebuild(uint64_t generation, const Entries& ruins, const Entries& marks) {
  pb::ControlState state = control_.known_state();
  const pb::Seal& seal = control_.latest_seal();
  state.set_rebuilt_from(state.version());
  state.set_version(state.version() + 1);
  state.set_epoch(state.epoch() + kMargin);
  state.set_roster_revision(state.roster_revision() + kMargin);
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    tenure.set_epoch(tenure.epoch() + kMargin);
    tenure.set_whole_epoch(tenure.whole_epoch() + kMargin);
  }
  state.set_departures(state.departures() + 1);
  state.set_forgotten_by(std::max(state.forgotten_by(), StartOf(seal.sealed_before())));

  Writes writes;
  MetaStore::Transaction claim{.conditions = {{kStampKey}, {kSealKey}},
                               .writes = {{kStampKey, "being rebuilt"}}};
  for (const MetaStore::Entry& entry : ruins) {
    writes[entry.key];
    for (auto& condition : claim.conditions) {
      if (condition.key == entry.key) condition.revision = InStore(entry.revision);
    }
  }
  // A stream that could return may have gone further than the mark that is left of it.
  for (const MetaStore::Entry& entry : marks) {
    pb::Departure mark;
    if (!mark.ParseFromString(entry.value) || !EndsForGood(mark.ending())) writes[entry.key];
  }
  for (const pb::Tenure& former : state.former()) {
    auto [key, value] = StoreDeparture(former);
    if (!WentOn(former)) writes[key] = std::move(value);
  }
  Writes last{{kStampKey, std::to_string(state.version())},
              {kGenerationKey, std::to_string(generation)}};
  for (auto& [key, value] : StateLog::Spread(std::move(state))) writes[key] = std::move(value);
  for (auto& [key, value] : SplitSeal(seal)) (key == kSealKey ? last : writes)[key] = value;
  for (const auto& [key, value] : last) writes.erase(key);
  control_.meta().Run(std::move(claim), [=, this](const auto& outcome) {
    busy_ = outcome && outcome->applied;
    if (busy_) Write(outcome->revision, writes, last);
  });
}

void Rebuilder::Write(int64_t claim, Writes writes, const Writes& last) {
  const bool ends = writes.empty();
  if (ends) writes = last;
  MetaStore::Transaction transaction{.conditions = {{kStampKey, claim}}};
  for (size_t bytes = 0; !writes.empty() && (ends || (transaction.writes.size() < kMostWrites &&
                                                      bytes < kMostBytes));) {
    auto write = writes.extract(writes.begin());
    bytes += write.mapped().value_or("").size();
    transaction.writes.push_back({std::move(write.key()), std::move(write.mapped())});
  }
  control_.meta().Run(std::move(transaction), [=, this](const auto& outcome) {
    const bool applied = outcome && outcome->applied;
    if (applied && !ends) return Write(claim, writes, last);
    if (applied) Log("rebuilt the meta store, with all that was final");
    control_.Read([this](bool) { busy_ = false; });
  });
}

}  // namespace stitch
