#include "cluster/control/rebuilder.h"

#include <cstring>

#include "base/core/log.h"
#include "cluster/control/life.h"
#include "cluster/control/restores.h"
#include "cluster/control/seal_pages.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr std::string_view kAddressPrefix = "stitch/control/address/";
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

// The nodes that have left their addresses since the store's state last changed.
std::map<NodeId, std::string> AddressesLeftIn(const Control::Ruins& ruins) {
  const int64_t since = EntryOf(ruins.entries, kStampKey).revision;
  std::map<NodeId, std::string> addresses;
  for (const auto& [key, value, revision] : ruins.entries) {
    if (key.starts_with(kAddressPrefix) && revision > since)
      addresses[std::strtoull(&key[kAddressPrefix.size()], nullptr, 16)] = value;
  }
  return addresses;
}

// The addresses at which stitchers have started with empty folders since the store went back.
std::set<std::string> NewDisksIn(const Control::Ruins& ruins, const pb::ControlState& known) {
  std::set<std::string> addresses;
  for (const auto& [node, address] : AddressesLeftIn(ruins)) {
    if (!FindById(known.members(), node)) addresses.insert(address);
  }
  for (const pb::Member& member : ruins.state.members()) {
    const bool is_new = ruins.state.cluster() != known.cluster() || !IsSettled(member);
    if (is_new && !FindById(known.members(), member.id())) addresses.insert(member.address());
  }
  addresses.erase("");
  return addresses;
}

// Releases up to 0.6.0 kept no registry. It is then made of what the store and the state have left.
Registry Improvise(const Entries& found, const pb::Seal& seal, pb::ControlState& state) {
  Registry registry;
  registry.Load(found);
  // A stream that could return may have gone further than the mark that is left of it.
  for (const MetaStore::Entry& entry : registry.Read(kDeparturePrefix)) {
    pb::Departure mark;
    if (!mark.ParseFromString(entry.value) || !EndsForGood(mark.ending()))
      registry.Apply({{entry.key}});
  }
  for (const pb::Tenure& former : state.former()) {
    if (!WentOn(former)) registry.Apply({StoreDeparture(former)});
  }
  state.set_forgotten_by(std::max(state.forgotten_by(), StartOf(seal.sealed_before())));
  return registry;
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
  if (!control_.ruins() || control_.stopped()) {
    silent_.clear();
    return forced_out_.clear();
  }
  // Most rebuilds are over by then.
  if (loop_.Steady() - control_.ruins()->since >= kPeriod) LeaveAddress(*control_.ruins());
  if (control_.known_state().version() == 0 || std::exchange(busy_, true)) return;
  // A member that agrees may go on again if the store changes, so the claim is of this one.
  const auto ruins = std::make_shared<const Control::Ruins>(*control_.ruins());
  std::map<NodeId, std::string> left = AddressesLeftIn(*ruins);
  std::set<std::pair<NodeId, std::string>> calls;
  for (const pb::Member& member : control_.known_state().members()) {
    const NodeId id = member.id();
    if (id == control_.self()) {
      calls.emplace(id, control_.options().address);
      continue;
    }
    // One that has not noticed the loss has registered its new address.
    const std::string moved = left.contains(id) ? left[id] : AddressOf(ruins->state, id);
    calls.emplace(id, member.address());
    if (!moved.empty()) calls.emplace(id, moved);
  }
  pb::Memory own = control_.Describe();
  own.mutable_forced_out()->Assign(forced_out_.begin(), forced_out_.end());
  const auto heard = std::make_shared<Memories>();
  const auto waiting = std::make_shared<size_t>(calls.size());
  for (const auto& call : calls) {
    network_.Call(call.second, Network::Lane::kControl, kCompareMethod, Pack(own), kTimeout,
                  [=, this](const std::optional<Message>& message) {
                    const auto theirs = Unpack<pb::Memory>(message).value_or(pb::Memory());
                    if (theirs.node() == call.first) (*heard)[call.first] = theirs;
                    if (--*waiting == 0) Decide(*heard, *ruins);
                  });
  }
}

pb::AdminReply Rebuilder::ForceOut(NodeId node) {
  pb::AdminReply reply;
  reply.set_error(
      "etcd has gone back, and only a stitcher that does not answer can be left out of its "
      "rebuild");
  if (!silent_.contains(node)) return reply;
  forced_out_.insert(node);
  reply.set_status(pb::AdminReply::STARTED);
  reply.set_node(node);
  reply.set_error(
      "etcd has gone back, and is rebuilt once most stitchers that are not forced out run");
  return reply;
}

void Rebuilder::LeaveAddress(const Control::Ruins& ruins) {
  const std::string& address = control_.options().address;
  if (AddressesLeftIn(ruins)[control_.self()] == address) return;
  control_.meta().Run(
      {.conditions = {{kStampKey, InStore(EntryOf(ruins.entries, kStampKey).revision)}},
       .writes = {{fmt::format("{}{:016x}", kAddressPrefix, control_.self()), address}}},
      [](const auto&) {});
}

void Rebuilder::Compare(const pb::Memory& theirs, const Network::Respond& respond) {
  if (control_.known_state().version() == 0) return respond({});
  if (control_.ruins()) forced_out_.insert(theirs.forced_out().begin(), theirs.forced_out().end());
  // A node that has read nothing of the lost part sees no fault in the store until it is told.
  const pb::Memory own = control_.Describe();
  if (theirs.generation() >= own.generation() && Precedes(own.shown(), theirs))
    control_.Require(theirs);
  const auto answer = [=, this](bool ok) {
    respond(ok || control_.ruins() ? Pack(control_.Describe()) : Message());
  };
  control_.Read([=, this](bool ok) {
    if (!ok || !HasNews(theirs.proof(), control_.state())) return answer(ok);
    // The cluster was put back to an earlier time, and the caller's folder was not.
    control_.Update([=](Control::Edit& edit) { return Believe(theirs.proof(), edit.state); },
                    answer);
  });
}

void Rebuilder::Decide(const Memories& heard, const Control::Ruins& ruins) {
  busy_ = false;
  // The answers are void if the store was rebuilt while this node waited for the last of them.
  if (!control_.ruins() || control_.ruins()->since != ruins.since) return;
  const auto give_up = [this](const std::string& why) {
    control_.options().on_misconfigured();
    control_.Stop(true, why);
  };
  const pb::Memory own = control_.Describe();
  std::vector<pb::Memory> lost;
  for (const auto& [node, other] : heard) {
    if (other.lost()) lost.push_back(other);
    if (other.lost() || other.shown().hash() != other.latest().hash()) continue;
    // Its store is sound, and it has heard of all that this node has.
    if (Precedes(own.shown(), other)) return control_.GiveWayTo(other);
    return give_up(
        "the other stitchers have gone back to an earlier time, and on from there. "
        "Put this folder's copy of that time back, or start with an empty one");
  }
  const std::set<std::string> new_disks = NewDisksIn(ruins, control_.known_state());
  size_t members = 0;
  size_t replaced = 0;
  silent_.clear();
  for (const pb::Member& member : control_.known_state().members()) {
    const bool silent = !heard.contains(member.id());
    if (silent) silent_.insert(member.id());
    if (silent && forced_out_.contains(member.id())) continue;
    ++members;
    replaced += silent && new_disks.contains(member.address());
  }
  std::erase_if(forced_out_, [this](NodeId node) { return !silent_.contains(node); });
  if (lost.empty()) return;
  if (2 * replaced > members) {
    return give_up(
        "etcd has lost this folder's cluster, and most of its stitchers have been started with "
        "empty folders, so it cannot be rebuilt. To join theirs, start with an empty one");
  }
  const bool all_heard = lost.size() + replaced == members;
  // One folder that was put back may lack what it had kept. Several are a restore or a move.
  const size_t sure = lost.size() - (std::ranges::count_if(lost, &pb::Memory::on_copy) == 1);
  if ((2 * sure <= members && !all_heard) || Choose(lost, all_heard) != own.node()) return;
  const uint64_t stores = std::atoll(EntryOf(ruins.entries, kGenerationKey).value.c_str());
  MetaStore::Transaction read{.reads = {Registry::kPrefixes.begin(), Registry::kPrefixes.end()}};
  read.reads.emplace_back(kPlacePrefix);
  busy_ = true;
  control_.meta().Run(std::move(read), [=, this](const auto& outcome) {
    busy_ = outcome && control_.ruins() && control_.ruins()->since == ruins.since;
    if (busy_) Rebuild(std::max(own.generation(), stores) + 1, ruins.entries, outcome->entries);
  });
}

void Rebuilder::Rebuild(uint64_t generation, const Entries& ruins, const Entries& others) {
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
  for (const NodeId node : forced_out_) Dismiss(state, node, true);
  const Registry registry =
      state.registry_digest() != 0 ? control_.registry() : Improvise(others, seal, state);

  Writes writes(registry.keys().begin(), registry.keys().end());
  MetaStore::Transaction claim{.conditions = {{kStampKey}, {kSealKey}},
                               .writes = {{kStampKey, ClaimOf(state.cluster())}}};
  for (const MetaStore::Entry& entry : ruins) {
    writes[entry.key];
    for (auto& condition : claim.conditions) {
      if (condition.key == entry.key) condition.revision = InStore(entry.revision);
    }
  }
  for (const auto& [key, value, revision] : others) {
    if (!Registry::Owns(key)) {
      // An exporter's place may be in a blank cluster's time. It then goes by its copy.
      if (registry.keys().contains(kKeptPlacePrefix + key.substr(std::strlen(kPlacePrefix))))
        writes[key];
    } else if (writes[key] == value) {
      writes.erase(key);
    }
  }
  Writes last{{kStampKey, std::to_string(state.version())},
              {kGenerationKey, std::to_string(generation)}};
  for (auto& [key, value] : StateLog::Spread(std::move(state))) writes[key] = std::move(value);
  for (auto& [key, value] : SplitSeal(seal)) (key == kSealKey ? last : writes)[key] = value;
  for (const auto& [key, value] : last) writes.erase(key);
  const auto all = std::make_shared<Writes>(std::move(writes));
  control_.meta().Run(std::move(claim), [=, this](const auto& outcome) {
    busy_ = outcome && outcome->applied;
    if (busy_) Write(outcome->revision, all, last);
  });
}

void Rebuilder::Write(int64_t claim, const std::shared_ptr<Writes>& writes, const Writes& last) {
  const bool ends = writes->empty();
  if (ends) *writes = last;
  MetaStore::Transaction transaction{.conditions = {{kStampKey, claim}}};
  for (size_t bytes = 0; !writes->empty() && (ends || (transaction.writes.size() < kMostWrites &&
                                                       bytes < kMostBytes));) {
    auto write = writes->extract(writes->begin());
    bytes += write.mapped().value_or("").size();
    transaction.writes.push_back({std::move(write.key()), std::move(write.mapped())});
  }
  control_.meta().Run(std::move(transaction), [=, this](const auto& outcome) {
    const bool applied = outcome && outcome->applied;
    if (applied && !ends) return Write(claim, writes, last);
    if (applied && !forced_out_.empty()) {
      // They may have had later seals. A start marks the place for a collector to prove that.
      control_.options().on_damage();
      return control_.Stop(true,
                           "this stitcher has rebuilt the meta store without those that were "
                           "forced out, so it starts again");
    }
    if (applied) Log("rebuilt the meta store, with all that was final");
    control_.Read([this](bool) { busy_ = false; });
  });
}

}  // namespace stitch
