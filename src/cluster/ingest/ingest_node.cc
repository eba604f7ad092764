#include "cluster/ingest/ingest_node.h"

#include "base/core/error.h"
#include "base/core/log.h"
#include "cluster/control/gaps.h"
#include "cluster/control/identity.h"
#include "cluster/control/status.h"
#include "cluster/control/zones.h"
#include "cluster/store/file_names.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

// Listeners look at the whole roster, so they are not called for each stream's progress.
constexpr Nanos kGatherChanges = 5 * kMillisecond;
constexpr Nanos kGatherPerTenure = 4 * kMicrosecond;
// Longer than a failover. Streams that have no working owner by then are shown as recovering.
constexpr Nanos kReportPatience = 4 * kSecond;
constexpr Nanos kStatusTimeout = kSecond;
constexpr Nanos kReportPoll = 20 * kMillisecond;

}  // namespace

IngestNode::IngestNode(Loop& loop, LimitedDisk& disk, ClusterNetwork& network, MetaStore& meta,
                       Budget& budget, const NodeOptions& options, Task ready)
    : loop_(loop),
      disk_(disk),
      network_(network),
      budget_(budget),
      options_(options),
      control_(loop, disk, meta, options),
      peers_(loop, network, control_, keeper_,
             {[this](pb::Beat& beat) { Describe(beat); }, [this] { Notify(); }}),
      membership_(loop, network, control_, peers_, rebuilder_, options),
      planner_(loop, control_, peers_),
      newcomers_(loop, gate_, control_, peers_),
      heard_(loop, disk, gate_, control_, peers_, planner_.patience(), newcomers_),
      enroller_(loop, gate_, control_, peers_, newcomers_, heard_),
      time_service_(loop, gate_, control_, peers_),
      ingest_(loop, disk, gate_, control_, peers_, budget, options, [this] { Notify(); }) {
  control_.OnState([this] { Notify(); });
  control_.OnSeal([this] { Notify(); });
  network.Introduce([this] { return AddressesOf(state()); },
                    [this] { return founding_.AwaitsRebuild(); });
  network.OnStrangersCall([this](std::string_view method) { founding_.NoteStranger(method); });
  Serve<pb::StatusRequest>(network, kStatusMethod, [this](auto request, auto, auto respond) {
    if (request.forwarded()) {
      return respond(informed_ && peers_.IsWatcher(self()) ? Pack(Status()) : Message{});
    }
    AskStatus([respond](const auto& status) { respond(status ? Pack(*status) : Message{}); });
  });
  // Offloading from a task keeps the job from running before the node's other parts are built.
  loop.Post([this, &disk, ready = std::move(ready)] { Boot(disk, ready); });
}

void IngestNode::Boot(Disk& disk, Task ready) {
  struct Start {
    pb::Identity identity;
    Entries history;
    bool copied = false;
    std::string error;
  };
  const auto start = std::make_shared<Start>();
  start->identity.set_format(kFolderFormat);
  start->identity.set_node(loop_.Random() | 1);
  const auto read_disk = [this, start, &disk] {
    try {
      if (const auto found = LoadIdentity(disk)) {
        start->identity = *found;
        start->history = HistoryFile::Load(disk);
      } else {
        disk.Remove(kHistoryFile);  // See RemoveIdentity.
        SaveIdentity(disk, start->identity);
      }
      start->copied = IsCopiedFolder(disk);
      if (!start->copied) MarkFolder(disk);
      heard_.Load();
      ingest_.Recover(start->identity.node());
    } catch (const Error& error) {
      start->error = fmt::format("cannot use the data folder: {}", error.what());
    }
  };
  const auto serve = [this, start, &disk, ready] {
    if (control_.stopped()) return;
    if (ingest_.IsAheadOfTheSeal()) {
      options_.on_misconfigured();
      return control_.Stop(
          true,
          "the data folder has files from after the latest seal, as when a copy is "
          "put back over newer files. Empty each folder, and put its copy back");
    }
    ready_ = true;
    ingest_.Start(membership_.incarnation());
    peers_.Start(membership_.incarnation());
    quorum_.Start();
    planner_.Start();
    newcomers_.Start();
    heard_.Start();
    enroller_.Start();
    if (start->copied) loop_.Offload(kDiskJob, [&disk] { MarkFolder(disk); }, [] {});
    informed_by_ = loop_.Steady() + kReportPatience;
    AwaitReports();
    ready();
  };
  loop_.Offload(kDiskJob, read_disk, [=, this] {
    if (!start->error.empty()) return control_.Stop(true, start->error);
    control_.Start(start->identity, std::exchange(start->history, {}));
    membership_.Join(start->copied, serve);
  });
}

void IngestNode::Transact(MetaStore::Transaction transaction, MetaStore::Finished done) {
  if (!control_.reachable()) return loop_.Post([done] { done(std::nullopt); });
  if (transaction.writes.empty() || !Registry::Owns(transaction.writes[0].key))
    return control_.meta().Run(std::move(transaction), std::move(done));
  // A rebuild may bring back an earlier value, but must not lose the key.
  const bool is_new = !control_.registry().keys().contains(transaction.writes[0].key);
  control_.Register(std::move(transaction.writes), is_new, [done](bool ok) {
    done(ok ? std::optional(MetaStore::Outcome{.applied = true}) : std::nullopt);
  });
}

void IngestNode::AwaitReports() {
  informed_ = loop_.Steady() >= informed_by_ || !peers_.IsWatcher(self()) ||
              peers_.reports().KnowsEveryMark();
  if (!informed_) loop_.After(kReportPoll, [this] { AwaitReports(); });
}

pb::ClusterStatus IngestNode::Status() const {
  pb::ClusterStatus status = DescribeCluster(control_, peers_, Now());
  AddOwnFacts(status);
  return status;
}

void IngestNode::AddOwnFacts(pb::ClusterStatus& status) const {
  status.set_answered_by(self());
  status.set_meta_store_reachable(control_.reachable());
  status.set_meta_store_writable(status.meta_store_writable() && control_.reachable());
  status.set_stored_before(std::max(status.stored_before(), StartOf(seal().sealed_before())));
  status.set_final_before(std::max(status.final_before(), StartOf(FinalBefore(seal()))));
  status.set_silence_limit(options_.silence_limit);
  status.set_keeps_graphs(retention_.first);
  status.set_keeps_summaries(retention_.second);
  status.set_results_lost(results_health_().lost);
  status.set_repairing(status.epoch() > state().epoch() || MayLackACopy());
  DescribeZones(state(), results_health_().apart, status);
}

bool IngestNode::MayLackACopy() const {
  const auto unheard = [&](const pb::Member& m) { return m.live() && !peers_.Hears(m.id()); };
  const auto short_of_copies = [&](const pb::Tenure& tenure) {
    return peers_.CopiesAtHand(tenure) < CopiesOf(state());
  };
  return results_health_().whole_in != state().epoch() || ingest_.CopiesSpentBatches() ||
         std::ranges::any_of(state().members(), unheard) ||
         std::ranges::any_of(state().roster(), short_of_copies);
}

// An operator who is told that nothing is being repaired destroys the next disk. The last one may
// have gone a moment ago, so every member is asked first.
void IngestNode::Confirm(pb::ClusterStatus status, OnStatus done) {
  if (status.repairing()) return done(std::move(status));
  peers_.CallRoll([this, status = std::move(status), done = std::move(done)](bool all) mutable {
    bool whole = all;
    bool apart = true;
    uint64_t version = 0;
    for (const pb::Member& member : state().members()) {
      if (!member.live()) continue;
      const pb::Beat& beat = peers_.BeatOf(member.id());
      whole &= beat.whole_in() == state().epoch();
      apart &= beat.results_apart();
      version = std::max(version, beat.state_version());
    }
    auto judge = [=, this, epoch = state().epoch()](bool) mutable {
      // In a later state, a stream may have other holders.
      const bool current = state().version() >= version && state().epoch() == epoch;
      status.set_repairing(!whole || !current || MayLackACopy());
      DescribeZones(state(), apart && results_health_().apart, status);
      done(std::move(status));
    };
    whole&& state().version() < version&& control_.reachable() ? control_.Sync(judge)
                                                               : judge(false);
  });
}

void IngestNode::AskStatus(OnStatus done) {
  if (!informed()) return done(std::nullopt);
  if (peers_.GetsAllReports(self())) return Confirm(Status(), std::move(done));
  AskWatchers(peers_.watchers(), std::move(done));
}

void IngestNode::AskWatchers(std::vector<NodeId> watchers, OnStatus done) {
  // Any other node's count may be behind what the planner has said before.
  const auto finish = [this, done](pb::ClusterStatus status, bool from_planner) {
    if (!from_planner) status.set_acknowledged(std::max(status.acknowledged(), acknowledged_));
    acknowledged_ = status.acknowledged();
    AddOwnFacts(status);
    Confirm(std::move(status), done);
  };
  if (watchers.empty() || watchers[0] == self()) {
    return loop_.Steady() < informed_by_ ? done(std::nullopt) : finish(Status(), false);
  }
  pb::StatusRequest request;
  request.set_forwarded(true);
  network_.Call(AddressOf(state(), watchers[0]), Network::Lane::kControl, kStatusMethod,
                Pack(request), kStatusTimeout, [=, this](const std::optional<Message>& message) {
                  auto status = Unpack<pb::ClusterStatus>(message).value_or(pb::ClusterStatus());
                  if (status.nodes().empty()) {
                    return AskWatchers({watchers.begin() + 1, watchers.end()}, done);
                  }
                  finish(std::move(status), watchers[0] == peers_.Planner());
                });
}

bool IngestNode::MissesMost() const {
  const auto heard = [&](const pb::Member& member) { return peers_.HasJustHeard(member.id()); };
  return IsOutnumbered(std::ranges::count_if(state().members(), heard), state().members_size());
}

bool IngestNode::CutOff() const {
  return control_.unconfirmed() || (!control_.reachable() && MissesMost()) ||
         founding_.AwaitsRebuild() || quorum_.IsContradicted();
}

bool IngestNode::LeftOut() const {
  const auto is_self_down = [&](const pb::Member& member) {
    return member.id() == self() && !member.live();
  };
  return MissesMost() && std::ranges::any_of(state().members(), is_self_down);
}

void IngestNode::Describe(pb::Beat& beat) const {
  ingest_.Describe(beat);
  beat.set_has_quorum(quorum_.Holds());
  if (!ingest_.CopiesSpentBatches()) {
    const ResultsHealth health = results_health_();
    beat.set_whole_in(health.whole_in.value_or(0));
    beat.set_results_apart(health.apart);
    beat.set_spare_in(spare_in_);
  }
  for (const pb::FailingStep& step : failing_.List(loop_.Steady())) *beat.add_failing() = step;
  beat.set_disk_slow(budget_.disk_pace().Slow(loop_.Steady()));
  pb::NodeUsage& usage = *beat.mutable_usage();
  usage.set_memory_bytes(budget_.memory_used());
  usage.set_memory_limit(budget_.memory_limit());
  usage.set_overflow_bytes(options_.overflow_bytes());
  usage.set_disk_bytes(disk_.used());
  usage.set_disk_limit(budget_.disk_limit());
}

void IngestNode::Notify() {
  if (!ready_ || std::exchange(notifying_, true)) return;
  loop_.After(std::max(kGatherChanges, kGatherPerTenure * state().roster_size()), [this] {
    notifying_ = false;
    if (ready()) std::ranges::for_each(listeners_, &Task::operator());
  });
}

void IngestNode::MoveSeal(pb::Seal next, uint64_t epoch, uint64_t roster_revision,
                          std::function<void(bool)> done) {
  if (next.read_before() > FirstAwaitedWindow()) return loop_.Post([done] { done(false); });
  control_.MoveSeal(std::move(next), epoch, roster_revision, std::move(done));
}

void IngestNode::CountAcknowledged(std::function<void(std::optional<IngestTotals>)> done) {
  const Task gather = [this, done] {
    // Only live members are asked, and a report from before the call may be short.
    const bool owners_asked = std::ranges::all_of(state().roster(), [&](const pb::Tenure& tenure) {
      const pb::Member* owner = FindById(state().members(), tenure.owner());
      return tenure.ending() != pb::NOT_ENDED || (owner && owner->live());
    });
    peers_.GatherReports([=, this](bool all_answered) {
      const bool fresh = (owners_asked && all_answered) ||
                         std::ranges::all_of(state().roster(), &pb::Tenure::ending);
      const bool known = fresh && !CutOff() && peers_.reports().KnowsEveryMark();
      done(known ? std::optional(peers_.reports().Totals()) : std::nullopt);
    });
  };
  // With the meta store away the roster cannot grow, so the copy here will do.
  if (!control_.reachable()) return gather();
  control_.Sync([gather](bool) { gather(); });
}

}  // namespace stitch
