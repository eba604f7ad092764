#include "cluster/control/enroller.h"

#include <fmt/core.h>

#include <map>
#include <ranges>
#include <set>

#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/control/planner.h"
#include "cluster/control/registrar.h"
#include "cluster/control/same_host.h"
#include "cluster/control/stragglers.h"
#include "cluster/control/succession.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kForwardTimeout = 3 * kSecond;
constexpr Nanos kSettlePeriod = kSecond;
constexpr Nanos kLongestReplay = 366 * 86400 * kSecond;
// What is admitted at once must fit into one request to etcd, which takes 1.5 MiB.
constexpr size_t kMostWaitingBytes = 256 << 10;

pb::OpenReply Reply(pb::OpenReply::Status status, const std::string& error = "") {
  pb::OpenReply reply;
  reply.set_status(status);
  reply.set_error(error);
  return reply;
}

pb::OpenReply::Status StatusOf(const Message& reply) {
  return Unpack<pb::OpenReply>(reply).value_or(pb::OpenReply()).status();
}

void Tell(const Network::Respond& respond, const pb::AccountReply& reply) { respond(Pack(reply)); }

bool IsTooLong(const pb::Origin& origin) {
  return origin.covers_size() + origin.within_size() > kMaxScopeHashes ||
         origin.version().size() > kMaxNameBytes;
}

Window DefinedBy(const pb::OpenRequest::Stream& stream) {
  const Nanos latest = stream.begin() + kDefinitionPeriod;
  return WindowOf(std::min(stream.defined_by(), latest)) + 1;
}

// An id is defined again with its next use, which may be seconds away. But only batches that exist
// already can be read ahead without delaying an answer.
Window HeldUntil(const pb::Tenure& tenure, Window begin, Window now, uint64_t disk) {
  // Checkpoints contain what is held, so a busy host takes about 1% of the disk.
  constexpr uint64_t kDiskForAWindow = 32 << 20;
  const Window defined = tenure.defined_by();
  if (defined <= tenure.first_window()) return 0;
  return std::min<Window>(std::clamp(now, defined + 1, defined + WindowOf(kDefinitionPeriod)),
                          begin + static_cast<Window>(disk / kDiskForAWindow));
}

// Each stream has an open tenure, or has ended for good and is in `past`.
pb::OpenReply Locate(const pb::OpenRequest& request, const pb::ControlState& state,
                     const Departures& past,
                     const std::function<const pb::Tenure*(StreamId)>& open_tenure) {
  pb::OpenReply reply = Reply(pb::OpenReply::OK);
  for (const pb::OpenRequest::Stream& stream : request.streams()) {
    pb::OpenReply::Stream& answer = *reply.add_streams();
    if (const pb::Tenure* tenure = open_tenure(stream.stream())) {
      answer.set_owner(AddressOf(state, tenure->owner()));
      if (const pb::Member* owner = FindById(state.members(), tenure->owner()))
        answer.set_incarnation(owner->incarnation());
      answer.set_host(tenure->host());
      answer.set_next_sequence(tenure->start().next_sequence());
      answer.set_damaged_events(tenure->damaged_events());
      if (answer.owner().empty()) return Reply(pb::OpenReply::RETRY, "its owner is changing");
    } else {
      answer.set_next_sequence(past.at(stream.stream()).end().next_sequence());
    }
  }
  for (const pb::Member& member : state.members()) {
    if (member.live() && !member.address().empty()) reply.add_nodes(member.address());
  }
  return reply;
}

bool HasUncountedDeath(const pb::Tenure& tenure) {
  return tenure.ending() == pb::SILENT && !WentOn(tenure) &&
         tenure.gone_by() > tenure.end().progress();
}

// An account changes a tenure's ending only while that has its stream's latest mark.
bool NoteCounted(TenureId id, Control::Edit& edit) {
  pb::Tenure* tenure = FindById(*edit.state.mutable_roster(), id);
  if (!tenure) tenure = FindById(*edit.state.mutable_former(), id);
  if (!tenure || !HasUncountedDeath(*tenure)) return false;
  tenure->clear_gone_by();
  return true;
}

// Whether the caller's certificate may not have that name, if it is an enrolled one.
bool IsUnvouched(const pb::OpenRequest& request, const pb::OpenRequest::Stream& stream) {
  return request.certificate() != pb::OpenRequest::OTHER && stream.host() != request.enrolled_as();
}

// A collector that asks for another's name goes by one like it. So it is traced all the same.
pb::OpenRequest WithNamesApart(pb::OpenRequest request, const HostNames& enrolled) {
  for (pb::OpenRequest::Stream& stream : *request.mutable_streams()) {
    if (request.host_id() != 0 && IsUnvouched(request, stream) && enrolled.contains(stream.host()))
      stream.set_host(NameApart(stream.host(), HostId{request.host_id()}));
  }
  return request;
}

// Adds the tenures of requests to one version of the state.
class Admission {
 public:
  // `past` has how each stream that is not open last ended, or an empty entry for a new one.
  Admission(pb::ControlState& state, const pb::Seal& seal, const Peers& peers,
            const Departures& past, uint64_t disk)
      : state_(state),
        seal_(seal),
        peers_(peers),
        past_(past),
        disk_(disk),
        placement_(PlacementOf(state, peers)) {
    for (pb::Tenure& tenure : *state.mutable_roster()) Index(tenure);
    for (const pb::Tenure& tenure : state.former()) hosts_.Add(tenure);
  }

  pb::OpenReply Admit(const pb::OpenRequest& request, const HostNames& enrolled) {
    if (std::optional<pb::OpenReply> refusal = Check(request, enrolled)) return *refusal;
    std::vector<const pb::OpenRequest::Stream*> added;
    for (const pb::OpenRequest::Stream& stream : request.streams()) {
      if (NeedsTenure(request, stream)) Add(request, *added.emplace_back(&stream));
    }
    for (const pb::OpenRequest::Stream* stream : added) Follow(request, *stream);
    return Locate(request, state_, past_, [&](StreamId stream) {
      return open_.contains(stream) ? open_.at(stream) : nullptr;
    });
  }

  // Whether a kept open is of a collector that has had a tenure, or whose successor has one.
  bool IsOutdated(const pb::OpenRequest& request) {
    const pb::OpenRequest::Stream& own = *OwnStreamOf(request);
    const auto past = past_.find(own.stream());
    pb::Tenure asked;
    asked.set_host(own.host());
    asked.set_host_id(request.host_id());
    *asked.mutable_origin() = request.origin();
    return open_.contains(own.stream()) || past == past_.end() ||
           past->second.ending() != pb::NOT_ENDED ||
           std::ranges::any_of(hosts_.TenuresOf(asked), [&](const pb::Tenure* other) {
             return other->left_at() == 0 && other->has_origin() &&
                    other->first_window() > std::max(WindowOf(own.begin()), seal_.read_before());
           });
  }

 private:
  void Index(pb::Tenure& tenure) {
    if (tenure.ending() == pb::NOT_ENDED) open_[tenure.stream()] = &tenure;
    hosts_.Add(tenure);
    if (tenure.has_origin()) by_boot_[tenure.origin().boot()].push_back(&tenure);
  }

  // On the roster or in `former`.
  pb::Tenure& Mutable(const pb::Tenure& tenure) {
    return *FindById(tenure.left_at() == 0 ? *state_.mutable_roster() : *state_.mutable_former(),
                     tenure.id());
  }

  static bool IsOwn(const pb::OpenRequest& request, const pb::OpenRequest::Stream& stream) {
    return request.has_origin() && !Inherits(request, stream.stream());
  }

  // The tenure of the oldest running collector that has the events of some process of the caller's.
  const pb::Tenure* Rival(const pb::OpenRequest& request) {
    const pb::Tenure* rival = nullptr;
    for (const pb::Tenure* other : by_boot_[request.origin().boot()]) {
      if (IsRival(request, *other) &&
          (!rival || other->origin().started() < rival->origin().started())) {
        rival = other;
      }
    }
    return rival;
  }

  // Gives a live collector's new tenure its place behind those of the collectors before it.
  void Succeed(const pb::OpenRequest& request, Nanos begin, pb::Tenure& tenure) {
    *tenure.mutable_origin() = request.origin();
    for (const pb::Tenure* other : by_boot_[request.origin().boot()]) {
      const Nanos reached = peers_.reports().AcknowledgedOf(*other).progress();
      // Both ran while this one could not reach the cluster. What it has of that time is late.
      if (reached > begin && Overlaps(request, *other)) {
        tenure.set_first_window(std::max(tenure.first_window(), WindowOf(reached) + 1));
      }
    }
    for (const pb::Tenure* other : hosts_.Candidates(tenure)) {
      if (other->host() == tenure.host()) TakeName(request, begin, tenure, Mutable(*other));
    }
  }

  // Notes what it shows about `other` that a live collector begins under the same name.
  void TakeName(const pb::OpenRequest& request, Nanos begin, pb::Tenure& tenure,
                pb::Tenure& other) const {
    const Nanos progress = peers_.reports().AcknowledgedOf(other).progress();
    if (!other.shares_name() && other.origin().boot() != request.origin().boot() &&
        other.name_taken_at() <= progress) {
      other.set_name_taken_at(begin);
    }
    if (other.ending() != pb::NOT_ENDED || !other.has_origin()) return;
    const Nanos gone_by = GoneBy(request, tenure.host(), other, peers_.Now());
    if (gone_by > progress) {
      other.set_gone_by(gone_by);
      other.set_may_have_clone(!IsSameMachine(request.origin(), other.origin()));
    } else if ((gone_by != 0 || RunsBeside(request, other)) &&
               other.origin().run() != request.origin().run()) {
      other.set_shares_name(true);
      tenure.set_shares_name(true);
    }
  }

  // The dead collector may have been a second one that was never refused, for lack of a cluster.
  // What it has of the time of one that started before it is late.
  void Inherit(const pb::OpenRequest& heir, const pb::OpenRequest::Stream& stream,
               pb::Tenure& tenure) {
    pb::OpenRequest dead;
    *dead.mutable_origin() = *tenure.mutable_origin() = stream.origin();
    for (const pb::Tenure* other : by_boot_[stream.origin().boot()]) {
      if (!Overlaps(dead, *other) || other->origin().started() > stream.origin().started())
        continue;
      const bool runs = other->ending() == pb::NOT_ENDED && RunsBeside(heir, *other);
      const Nanos reached =
          runs ? peers_.Now() : peers_.reports().AcknowledgedOf(*other).progress();
      if (reached > stream.begin()) {
        tenure.set_first_window(std::max(tenure.first_window(), WindowOf(reached) + 1));
      }
    }
  }

  bool NeedsTenure(const pb::OpenRequest& request, const pb::OpenRequest::Stream& stream) const {
    if (open_.contains(stream.stream())) return false;
    const pb::Departure& past = past_.at(stream.stream());
    if (past.ending() != pb::UNCLEAN_END) return !EndsForGood(past.ending());
    // If its own collector asks, or an heir that has more of it, a copy of the spool ended it.
    return IsOwn(request, stream) || stream.end_sequence() > past.end().next_sequence();
  }

  std::optional<pb::OpenReply> Check(const pb::OpenRequest& request, const HostNames& enrolled) {
    // The gate may have had an older state.
    if (FindById(state_.revoked(), request.enrolment()))
      return Reply(pb::OpenReply::REFUSED, RefusalOfRevoked(request.enrolled_as()));
    size_t added = 0;
    const auto was_given_up = [&](StreamId stream) {
      const pb::Ending ending = past_.contains(stream) ? past_.at(stream).ending() : pb::NOT_ENDED;
      return ending != pb::NOT_ENDED && !EndsForGood(ending);
    };
    // A replay that was killed and run again may have closed some of its streams already.
    const bool resumed = std::ranges::any_of(request.streams(), [&](const auto& stream) {
      return open_.contains(stream.stream()) || was_given_up(stream.stream());
    });
    for (const pb::OpenRequest::Stream& stream : request.streams()) {
      if (open_.contains(stream.stream())) continue;
      if (!past_.contains(stream.stream())) return Reply(pb::OpenReply::RETRY, "it has just ended");
      if (resumed && !NeedsTenure(request, stream)) continue;
      if (request.refuse_sealed() && !was_given_up(stream.stream()) &&
          WindowOf(stream.begin()) < seal_.read_before()) {
        return Reply(pb::OpenReply::REFUSED,
                     fmt::format("its events are too old: a stream begins at {:.1f}, and results "
                                 "are final for the events before {:.1f} (Unix seconds)",
                                 1e-9 * stream.begin(), 1e-9 * StartOf(seal_.read_before())));
      }
      if (!NeedsTenure(request, stream)) continue;
      ++added;
      if (IsUnvouched(request, stream) && enrolled.contains(stream.host()))
        return Reply(pb::OpenReply::REFUSED, RefusalOfShared(stream.host()));
      const pb::Departure& past = past_.at(stream.stream());
      if (request.certificate() != pb::OpenRequest::OTHER &&
          (past.host_id() != 0 ? past.host_id() != request.host_id()
                               : past.host() != 0 && past.host() != HashBytes(stream.host())))
        return Reply(pb::OpenReply::REFUSED, "the stream is another host's");
      if (const pb::Tenure* rival = IsOwn(request, stream) ? Rival(request) : nullptr) {
        pb::OpenReply refusal = Reply(
            pb::OpenReply::REFUSED,
            fmt::format("another collector on this machine, of host {:?}, already sends the events "
                        "of some of these processes, and their requests would count twice",
                        rival->host()));
        refusal.set_duplicate(true);
        refusal.set_duplicate_from(
            std::max(rival->origin().started(), rival->origin().traces_from()));
        return refusal;
      }
    }
    if (added > 0 && !placement_.possible()) {
      return Reply(pb::OpenReply::RETRY, "too few stitchers are live to keep two copies");
    }
    return std::nullopt;
  }

  // Notes on a host's earlier tenures where the time ends from which their events are missing.
  void Follow(const pb::OpenRequest& request, const pb::OpenRequest::Stream& stream) {
    const pb::Tenure& tenure = *open_.at(stream.stream());
    for (const pb::Tenure* candidate : hosts_.Candidates(tenure)) {
      pb::Tenure& other = Mutable(*candidate);
      const bool stopped = OutcomeOf(other) != pb::NOT_ENDED || other.gone_by() != 0;
      // The caller has its spool, or has seen that it no longer runs on this machine.
      const bool replaces =
          Inherits(request, other.stream()) || (other.gone_by() != 0 && !other.may_have_clone());
      if (other.stream() == stream.stream()) {
        Undergo(LifeEvent::kGoesOn, other);
      } else if (!Inherits(request, stream.stream()) &&
                 (replaces || (stopped && IsSameHost(tenure, other))) &&
                 other.succeeded_at() <= peers_.reports().AcknowledgedOf(other).progress()) {
        other.set_succeeded_at(stream.begin());
      }
      // A collector that was given up as silent has died, if the caller has taken its place.
      if (other.ending() == pb::SILENT && IsOwn(request, stream)) {
        other.set_gone_by(
            std::max(other.gone_by(), GoneBy(request, stream.host(), other, peers_.Now())));
      }
    }
  }

  void Add(const pb::OpenRequest& request, const pb::OpenRequest::Stream& stream) {
    pb::Departure past = past_.at(stream.stream());
    const bool mourned = IsOwn(request, stream) && !past.end().lost_in_batches().empty();
    if (past.ending() == pb::UNCLEAN_END || mourned)
      past = RetractDeath(stream.stream(), past, state_);
    state_.set_roster_revision(state_.roster_revision() + 1);
    state_.set_collected(!request.refuse_sealed());
    pb::Tenure& tenure = *state_.add_roster();
    tenure.set_id(state_.roster_revision());
    tenure.set_stream(stream.stream());
    tenure.set_host(stream.host());
    tenure.set_host_id(request.host_id());
    tenure.set_enrolment(request.enrolment());
    tenure.set_unsent(stream.unsent());
    tenure.set_own_certificate(request.certificate() == pb::OpenRequest::OWN);
    tenure.set_opened_by_heir(Inherits(request, stream.stream()));
    tenure.set_shift(request.shift());
    tenure.set_death_counted(past.death_counted() || IsDeath(past.ending()));
    const bool was_ours =
        past.ending() != pb::NOT_ENDED ||
        (stream.acknowledged_by() == state_.cluster() && stream.begin() > state_.forgotten_by());
    tenure.set_follows_loss(was_ours && stream.first_sequence() > past.end().next_sequence());
    pb::Mark& start = *tenure.mutable_start();
    start = past.end();
    if (stream.first_sequence() > start.next_sequence() &&
        stream.behind_damage() > start.next_event()) {
      tenure.set_damaged_events(stream.behind_damage() - start.next_event());
      start.set_next_event(stream.behind_damage());
    }
    start.set_next_sequence(std::max(start.next_sequence(), stream.first_sequence()));
    start.set_events(0);
    start.clear_lost_in_batches();
    tenure.set_first_window(WindowOf(stream.begin()));
    // A replay that goes on defines everything in its first batch.
    if (start.next_sequence() > 0 && !request.refuse_sealed())
      tenure.set_defined_by(DefinedBy(stream));
    tenure.set_held_until(
        HeldUntil(tenure, WindowOf(stream.begin()), WindowOf(peers_.Now()), disk_));
    const Nanos lead = stream.begin() - peers_.Now();
    tenure.set_replayed(request.refuse_sealed() && (lead < -kLiveLag || lead > kMaxClockLead));
    if (IsOwn(request, stream)) {
      Succeed(request, stream.begin(), tenure);
    } else if (stream.has_origin()) {
      Inherit(request, stream, tenure);
    }
    if (!Inherits(request, stream.stream()) &&
        request.addresses_size() + request.networks_size() <= kMaxAddresses) {
      *tenure.mutable_addresses() = request.addresses();
      *tenure.mutable_networks() = request.networks();
    }
    BeginBehindSeal(seal_, tenure);
    tenure.set_version(tenure.origin().version());
    placement_.PlaceNew(tenure);
    Index(tenure);
  }

  pb::ControlState& state_;
  const pb::Seal& seal_;
  const Peers& peers_;
  const Departures& past_;
  const uint64_t disk_;
  Placement placement_;
  std::map<StreamId, const pb::Tenure*> open_;
  HostIndex hosts_;  // Former tenures too.
  // The tenures that have an origin.
  std::map<uint64_t, std::vector<pb::Tenure*>> by_boot_;
};

}  // namespace

struct Enroller::Round {
  std::vector<Call> calls;
  uint64_t roster_revision = 0;  // When `past` was gathered.
  Departures past;
  HostNames enrolled;  // Of the names that callers ask for, and their certificates lack.
};

Enroller::Enroller(Loop& loop, Network& network, Control& control, Peers& peers,
                   Newcomers& newcomers, HeardHosts& heard)
    : loop_(loop),
      network_(network),
      control_(control),
      peers_(peers),
      newcomers_(newcomers),
      heard_(heard) {
  Serve<pb::OpenRequest>(network, kOpenMethod, [this](auto request, auto, auto respond) {
    Receive(std::move(request), std::move(respond));
  });
  Serve<pb::AccountRequest>(network, kAccountMethod, [this](auto request, auto, auto respond) {
    if (!started_ || request.host().size() > kMaxNameBytes) return respond({});
    accountant_.Settle(request, pb::UNCLEAN_END, std::bind_front(Tell, respond));
  });
  Serve<pb::ReceiptsRequest>(network, kReceiptsMethod, [this](auto request, auto, auto respond) {
    if (!started_ || request.host().size() > kMaxNameBytes ||
        request.receipts_size() > kMaxReceipts)
      return respond({});
    accountant_.Redeem(request, std::bind_front(Tell, respond));
  });
  Serve<pb::LookRequest>(network, kLookMethod, [this](auto request, auto, auto respond) {
    if (!started_ || std::cmp_greater(request.streams_size(), kMaxStreamsInACall))
      return respond({});
    accountant_.Look(request, [respond](const pb::LookReply& reply) { respond(Pack(reply)); });
  });
}

void Enroller::Start() {
  started_ = true;
  SettleReplaced();
  RepeatKept();
}

std::string Enroller::FaultOf(const pb::OpenRequest& request) const {
  if (request.version() < kIngestVersion) {
    return "the stitchers take collectors of 0.3.0 or later. Upgrade this one and keep its "
           "--spool, "
           "which the new one will deliver";
  }
  if (request.version() != kIngestVersion) {
    return fmt::format("the collector speaks version {}, and this stitcher version {}",
                       request.version(), kIngestVersion);
  }
  if (std::cmp_greater(request.streams_size(), kMaxStreamsInACall)) {
    return fmt::format("one call opens at most {} streams", kMaxStreamsInACall);
  }
  if (IsTooLong(request.origin())) return "the description of its scope is too long";
  Nanos earliest = INT64_MAX;
  for (const auto& stream : request.streams()) earliest = std::min(earliest, stream.begin());
  for (const pb::OpenRequest::Stream& stream : request.streams()) {
    if (IsTooLong(stream.origin())) return "the description of its scope is too long";
    if (stream.host().size() > kMaxNameBytes) return "a host's name is too long";
    if (stream.first_sequence() >= kMaxSequence) return "a sequence number is out of range";
    if (stream.begin() < 0) return "a stream begins before 1970";
    // One that is on the roster only looks for its owner, which checks each batch.
    const pb::Tenure* tenure = control_.TenureOf(stream.stream());
    if (tenure && tenure->ending() == pb::NOT_ENDED) continue;
    // A replay opens all its streams at once, though some begin long after the first.
    const bool follows = request.refuse_sealed() && stream.begin() - kLongestReplay < earliest;
    const Nanos begin = follows ? earliest : stream.begin();
    if (peers_.clock().time() && begin > peers_.Now() + kMaxClockLead) {
      return fmt::format("a stream begins {} s ahead of the cluster's clock",
                         (begin - peers_.Now()) / kSecond);
    }
  }
  return "";
}

void Enroller::Receive(pb::OpenRequest request, Network::Respond respond) {
  if (request.version() != kIngestVersion && !request.refuse_sealed() && request.streams_size() > 0)
    heard_.NoteRefused({request.streams().rbegin()->host()});
  if (const std::string fault = FaultOf(request); !fault.empty()) {
    return respond(Pack(Reply(pb::OpenReply::REFUSED, fault)));
  }
  if (!started_ || waiting_bytes_ > kMostWaitingBytes) {
    return respond(Pack(Reply(pb::OpenReply::RETRY, "the stitcher is starting or busy")));
  }
  // Finding an owner needs neither the planner nor the meta store, either of which may be down.
  if (std::ranges::all_of(request.streams(), [&](const pb::OpenRequest::Stream& stream) {
        const pb::Tenure* tenure = control_.TenureOf(stream.stream());
        return tenure && tenure->ending() == pb::NOT_ENDED;
      })) {
    return respond(Pack(Locate(request, control_.state(), {},
                               [&](StreamId stream) { return control_.TenureOf(stream); })));
  }
  respond = Expect(request, std::move(respond));
  if (!peers_.clock().time()) {
    return respond(
        Pack(Reply(pb::OpenReply::RETRY, "the stitchers have yet to agree on the time")));
  }
  NodeId planner = peers_.Planner();
  // With the meta store away there is none, but the member that seals must hear of the stream.
  const pb::Member* sealer = Coordinator(control_.state());
  if (planner == 0 && sealer) planner = sealer->id();
  if (!request.forwarded() && planner != 0 && planner != control_.self()) {
    request.set_forwarded(true);
    return network_.Call(AddressOf(control_.state(), planner), Network::Lane::kControl, kOpenMethod,
                         Pack(request), kForwardTimeout,
                         [respond](auto reply) { respond(reply.value_or(Message{})); });
  }
  waiting_bytes_ += request.ByteSizeLong();
  waiting_.push_back({std::move(request), std::move(respond)});
  Next();
}

// When the meta store returns, the seal of all that has waited must not come before these opens.
Network::Respond Enroller::Expect(const pb::OpenRequest& request, Network::Respond respond) {
  std::vector<std::pair<StreamId, Nanos>> streams;
  for (const pb::OpenRequest::Stream& stream : request.streams()) {
    streams.emplace_back(stream.stream(), stream.begin());
    newcomers_.Expect(stream.stream(), stream.begin());
  }
  heard_.NoteOpen(request);
  return [this, streams = std::move(streams), live = request.has_origin(),
          respond = std::move(respond)](Message message) {
    const auto status = StatusOf(message);
    for (const auto& [stream, begin] : streams) {
      heard_.NoteAnswer(stream, status);
      if (status == pb::OpenReply::RETRY && live) newcomers_.PassOn(stream, begin);
    }
    respond(std::move(message));
  };
}

void Enroller::RepeatKept() {
  loop_.OnNext(kSettlePeriod, [this] { RepeatKept(); });
  if (heard_.HasQuietOpen() && control_.reachable() && peers_.clock().time()) Next(true);
}

// They go first, so that a successor finds them on the roster.
std::vector<Enroller::Call> Enroller::KeptCalls() {
  std::set<StreamId> calling;
  for (const Call& call : waiting_) {
    if (const auto* own = OwnStreamOf(call.request)) calling.insert(own->stream());
  }
  std::vector<Call> calls;
  const size_t room = kMostWaitingBytes - std::min(waiting_bytes_, kMostWaitingBytes);
  for (pb::OpenRequest& request : heard_.OldestOpens(room)) {
    const StreamId stream = OwnStreamOf(request)->stream();
    if (calling.contains(stream)) continue;
    const auto take = [this, stream](const Message& message) {
      heard_.NoteAnswer(stream, StatusOf(message));
    };
    calls.push_back({.request = std::move(request), .respond = take, .kept = true});
  }
  return calls;
}

void Enroller::Next(bool for_kept) {
  if ((waiting_.empty() && !for_kept) || std::exchange(running_, true)) return;
  auto round = std::make_shared<Round>(Round{KeptCalls(), control_.state().roster_revision()});
  // Of two collectors of the same processes, the later is the duplicate, whichever called first.
  std::multimap<Nanos, Call> by_start;
  for (Call& call : std::exchange(waiting_, {})) {
    const Nanos started = call.request.origin().started();
    by_start.emplace(started, std::move(call));
  }
  for (auto& [started, call] : by_start) round->calls.push_back(std::move(call));
  waiting_bytes_ = 0;
  std::vector<StreamId> absent;
  HostNames unvouched;
  for (const Call& call : round->calls) {
    for (const pb::OpenRequest::Stream& stream : call.request.streams()) {
      const pb::Tenure* tenure = control_.TenureOf(stream.stream());
      if (IsUnvouched(call.request, stream)) unvouched.insert(stream.host());
      if (!tenure) {
        if (round->past.try_emplace(stream.stream()).second) absent.push_back(stream.stream());
      } else if (tenure->ending() != pb::NOT_ENDED) {
        round->past[stream.stream()] = DepartureOf(*tenure);
      }
    }
  }
  const auto admit = [this, round](Control::Edit& edit) {
    // A tenure that another node added meanwhile could have moved a high mark.
    const bool current = edit.state.roster_revision() == round->roster_revision;
    Admission admission(edit.state, control_.seal(), peers_, round->past, control_.options().disk);
    for (Call& call : round->calls) {
      if (!current) {
        call.reply = {};
      } else if (call.kept && admission.IsOutdated(call.request)) {
        call.reply = Reply(pb::OpenReply::OK);
      } else {
        call.reply =
            admission.Admit(WithNamesApart(call.request, round->enrolled), round->enrolled);
      }
    }
    return current && edit.state.roster_revision() != round->roster_revision;
  };
  ReadDepartures(control_.meta(), absent, [=, this](std::optional<Departures> departures) {
    if (!departures) return Finish(*round, false);
    for (const auto& [stream, departure] : *departures) round->past[stream] = departure;
    FindEnrolled(control_, unvouched, [=, this](std::optional<HostNames> enrolled) {
      if (!enrolled) return Finish(*round, false);
      round->enrolled = *enrolled;
      control_.Update(admit, [=, this](bool ok) { Finish(*round, ok); });
    });
  });
}

// One at a time, since each makes the others start again. No collector will ask a second time.
void Enroller::SettleReplaced() {
  const auto again = [this] { loop_.After(kSettlePeriod, [this] { SettleReplaced(); }); };
  if (peers_.Planner() != control_.self()) return again();
  for (const auto* tenures : {&control_.state().roster(), &control_.state().former()}) {
    const auto dead = std::ranges::find_if(*tenures, HasUncountedDeath);
    if (dead == tenures->end()) continue;
    pb::AccountRequest account;
    account.set_stream(dead->stream());
    return accountant_.Settle(account, pb::REPLACED, [=, this, id = dead->id()](const auto& reply) {
      if (!reply.done()) return again();
      control_.Update(std::bind_front(NoteCounted, id),
                      [=, this](bool ok) { ok ? SettleReplaced() : again(); });
    });
  }
  again();
}

void Enroller::Finish(Round& round, bool ok) {
  if (control_.state().roster_revision() != round.roster_revision) peers_.Announce();
  for (const Call& call : round.calls) {
    const pb::OpenRequest& request = call.request;
    const uint64_t enrolment = request.enrolment();
    if (FindById(control_.state().revoked(), enrolment) && !IsBarred(enrolment, control_.state()))
      heard_.NoteRefused({request.enrolled_as(), HostId{request.host_id()}, enrolment,
                          request.origin().machine()});
    call.respond(Pack(ok ? call.reply : Reply(pb::OpenReply::RETRY, "etcd is unreachable")));
  }
  running_ = false;
  Next();
}

}  // namespace stitch
