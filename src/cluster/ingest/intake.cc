#include "cluster/ingest/intake.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"
#include "cluster/control/life.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using Reply = pb::AppendReply;

// A collector that is known to be gone gets this long for what may still be on its way.
constexpr Nanos kLastWords = kSecond;
// More than this between two looks means that this process stood still, and heard nothing.
constexpr Nanos kLongestLook = kSecond;
// Of a stream, or of its slicer's time if that is faster.
constexpr Nanos kMostUnsliced = kSecond;
// A slicer that takes turns for memory should find enough batches for a whole turn.
constexpr Nanos kMostUnslicedInTurns = 10 * kSecond;
// Of a stream whose spool is filling, in one call. A call takes less time even on a busy node.
constexpr uint64_t kSpooledSeconds = 4;
constexpr Nanos kSlowedFor = 3 * kSecond;
constexpr double kLoadMemorySeconds = 30;
constexpr double kLeastLoadSeconds = 3;

// Throws Error.
Nanos ClusterTimeOf(const BatchHeader& header) {
  Nanos time = 0;
  if (__builtin_add_overflow(header.progress, header.clock_offset, &time) || time < 0) {
    throw Error("its time is out of range");
  }
  return time;
}

// Whether the caller, which has the stream's spool, shows that its collector is gone. The times of
// a stream that never reached the cluster are only its heir's guess.
bool Outlives(const pb::AppendRequest& request, const pb::Tenure& tenure, Nanos silent_for) {
  if (!request.has_heir()) return true;
  if (!request.has_heir_machine() || !tenure.origin().has_machine())
    return tenure.opened_by_heir() || request.heir() == tenure.host();
  return request.heir_machine() != 0 && request.heir_machine() == tenure.origin().machine() &&
         (tenure.opened_by_heir() || request.heir_uptime() <= silent_for + kLastWords);
}

}  // namespace

Reply ReplyAfterEnd(const pb::Tenure& tenure) {
  Reply reply;
  reply.set_status(EndsForGood(tenure.ending()) ? Reply::ENDED : Reply::NOT_OPEN);
  reply.set_next_sequence(tenure.end().next_sequence());
  return reply;
}

Intake::Intake(IngestContext& context, const pb::Tenure& tenure, Copy& copy,
               const Replicator& replicator, const Slicing& slicing)
    : context_(context), tenure_(tenure), copy_(copy), replicator_(replicator), slicing_(slicing) {}

void Intake::Begin() {
  silence_ = std::max(context_.peers.reports().Of(tenure_.id()).silence(), tenure_.silence());
  watched_at_ = context_.loop.Steady();
}

void Intake::BeginEpoch() { closing_ = pb::NOT_ENDED; }

pb::Ending Intake::Closing() const {
  if (copy_.received().last()) return pb::CLOSED;
  return closing_ == pb::NOT_ENDED && StageOf(tenure_) == pb::Tenure::BARRED ? pb::RETIRED
                                                                             : closing_;
}

pb::Ending Intake::Proposal() const {
  const bool settled = replicator_.committed() == copy_.received().next_sequence();
  return replicator_.active() && settled ? Closing() : pb::NOT_ENDED;
}

void Intake::Close(pb::Ending ending) {
  if (Closing() == pb::NOT_ENDED) closing_ = ending;
}

uint64_t Intake::load() const {
  return recent_seconds_ < kLeastLoadSeconds ? 0 : 1 + recent_bytes_ / recent_seconds_;
}

// Batches are taken and copied on the loop, which waits for no job. So they are pulled by their
// slicer, and have its rank. Only a host that would soon drop events goes before all work.
uint64_t Intake::Credit() const {
  const Flow& flow = context_.flow;
  const uint64_t room = flow.Allowance() - std::min(flow.Allowance(), copy_.cached_bytes());
  const uint64_t next = copy_.received().next_sequence();
  // A new owner has yet to measure it.
  const uint64_t rate = load() != 0 ? load() : context_.peers.reports().Of(tenure_.id()).load();
  if (!can_wait_ && flow.HasRoomToSpool(tenure_, next - std::min(next, slicing_.position())))
    return std::min<uint64_t>({room, kMaxCredit, rate == 0 ? room : rate * kSpooledSeconds});
  if (flow.MustWait(tenure_, copy_.received())) return 0;
  if (flow.DiskFor(tenure_) >= pb::DISK_EXHAUSTED)
    return copy_.BytesFrom(slicing_.keeps_batches() ? slicing_.position() : 0) == 0;
  const uint64_t unsliced = copy_.BytesFrom(slicing_.position());
  if (unsliced >= flow.DiskAllowance()) return 0;
  const Nanos span = context_.budget.rationed() ? kMostUnslicedInTurns : kMostUnsliced;
  const auto taken = static_cast<uint64_t>(RecentlyTaken());
  const uint64_t pulled = 1 + std::max(rate, taken - std::min(taken, unsliced)) * (span / kSecond);
  const Nanos progress = copy_.received().progress();
  if (unsliced >= pulled && progress - copy_.MarkAt(slicing_.position()).progress() >= span)
    return 0;
  // One that keeps up with the clock has no more to send, however its load changes.
  const uint64_t most = rate == 0 || context_.peers.Now() - progress < span
                            ? kMaxCredit
                            : std::min<uint64_t>(pulled, kMaxCredit);
  return std::min(room, most);
}

double Intake::RecentlyTaken() const {
  return taken_bytes_ *
         std::exp(static_cast<double>(taken_at_ - context_.loop.Steady()) / kMostUnsliced);
}

void Intake::Append(const AppendCall& call, Network::Respond respond) {
  const auto& [request, batches, hung_up] = call;
  if (!request.inherited()) hung_up_ = request.relayed() ? nullptr : hung_up;
  called_at_ = context_.loop.Steady();
  can_wait_ = request.can_wait() || tenure_.replayed();
  Dismiss();
  call_ = {std::move(respond), called_at_ + kCreditWait, batches.empty()};
  const bool is_news = std::exchange(leaving_, request.leaving()) != request.leaving();
  if (StageOf(tenure_) == pb::Tenure::RETIRED && !request.leaving()) silence_ = 0;
  const bool stored =
      StageOf(tenure_) == pb::Tenure::LEAVING || (request.leaving() && IsBeingRetired(tenure_));
  if (request.leaving() != stored && (is_news || request.leaving())) {
    StoreLeaving(request.leaving());
    if (request.leaving()) return Dismiss();  // It asks again, until that is stored.
  }
  if (!replicator_.active()) {
    if (!batches.empty() || request.unclean_end() || request.damaged_before() != 0) Dismiss();
    return;
  }
  if (request.first_sequence() > copy_.received().next_sequence()) {
    // Or this node is no longer the owner, in which case its proposal is void.
    Close(pb::COPIES_LOST);
  } else if (request.unclean_end()) {
    const Nanos silent_for = context_.peers.Now() - copy_.received().progress();
    if (Outlives(request, tenure_, silent_for) || HasHungUp() || IsGivenUp(tenure_))
      Close(pb::UNCLEAN_END);
  } else if (request.damaged_before() > copy_.received().next_sequence()) {
    Close(pb::SPOOL_DAMAGED);
  } else if (tenure_.struck_out_at() != 0 && context_.peers.Now() >= tenure_.reopens_at()) {
    // Only now, so that a host which is silent is still waited for.
    Close(pb::SET_ASIDE);
  }
  if (!batches.empty() && Closing() == pb::NOT_ENDED) Take(batches, call_->reply);
  call_->wants_committed = copy_.received().next_sequence();
}

void Intake::StoreLeaving(bool leaving) {
  const auto change = [leaving, id = tenure_.id()](Control::Edit& edit) {
    pb::Tenure* tenure = FindById(*edit.state.mutable_roster(), id);
    return tenure && Undergo(leaving ? LifeEvent::kSaysItLeaves : LifeEvent::kSaysItStays, *tenure);
  };
  context_.control.Update(change, [](bool) {});
}

void Intake::Take(const std::vector<Bytes>& batches, Reply& reply) {
  pb::NodeCounters& counters = context_.counters;
  int64_t credit = std::max(std::exchange(granted_, 0), Credit());
  size_t taken = 0;
  reply.set_status(Reply::OK);
  try {
    while (taken < batches.size() && reply.status() == Reply::OK) {
      // Streams that came first may still hold more than the allowance has since become.
      const bool room = taken == 0 || !context_.budget.Full(Budget::kBatchMemory);
      reply.set_status(credit > 0 && room ? TakeOne(batches[taken]) : Reply::OVERLOADED);
      if (reply.status() == Reply::OK) credit -= batches[taken++].size();
    }
  } catch (const Error& error) {
    reply.set_status(Reply::MALFORMED);
    reply.set_error(
        fmt::format("batch {} is malformed: {}", copy_.received().next_sequence(), error.what()));
    counters.set_refused_malformed(counters.refused_malformed() + 1);
  }
  const size_t refused = batches.size() - taken;
  if (reply.status() == Reply::OVERLOADED) {
    counters.set_refused_overloaded(counters.refused_overloaded() + refused);
  } else if (reply.status() == Reply::TOO_EARLY) {
    counters.set_refused_too_early(counters.refused_too_early() + refused);
  }
}

Reply::Status Intake::TakeOne(const Bytes& batch) {
  const BatchHeader header = ReadBatchHeader(batch.view());
  const pb::Mark& tail = copy_.received();
  if (header.stream != tenure_.stream()) throw Error("it belongs to another stream");
  if (header.sequence < tail.next_sequence()) {
    context_.counters.set_duplicate_batches(context_.counters.duplicate_batches() + 1);
    return Reply::OK;
  }
  if (header.sequence > tail.next_sequence()) return Reply::RETRY;
  if (tail.last()) throw Error("it follows the stream's last batch");
  if (header.sequence != tenure_.start().next_sequence() &&
      header.first_event != tail.next_event()) {
    throw Error("its events are numbered from {}, not {}", header.first_event, tail.next_event());
  }
  // A spool has only what its collector has not seen acknowledged. A replay may send anything
  // again.
  const bool spooled = tenure_.has_origin() || tenure_.opened_by_heir();
  if (tail.progress() == 0 && !tenure_.unsent() && !spooled &&
      ClusterTimeOf(header) <= context_.control.state().forgotten_by() &&
      context_.control.state().forgotten_by() != 0) {
    throw Error("it is so old that the cluster no longer knows whether it has counted it");
  }
  const Nanos lead = ClusterTimeOf(header) - context_.peers.Now();
  if (lead > kMaxClockLead) return Reply::TOO_EARLY;

  // Batches that reach no new window do not end a silence.
  if (WindowOf(ClusterTimeOf(header)) > WindowOf(tail.progress())) {
    silence_ = 0;
    watched_at_ = called_at_;
  }
  copy_.AddBatch(batch, header);
  context_.budget.Add(Budget::kBatchMemory, batch.size());
  pb::NodeCounters& counters = context_.counters;
  counters.set_batches(counters.batches() + 1);
  counters.set_events(counters.events() + header.events);
  counters.set_bytes(counters.bytes() + batch.size());
  taken_bytes_ = RecentlyTaken() + static_cast<double>(batch.size());
  taken_at_ = context_.loop.Steady();
  const double seconds = std::clamp(1e-9 * header.progress - 1e-9 * header.begin, 0.0, 1.0);
  const double decay = 1 - seconds / kLoadMemorySeconds;
  recent_bytes_ = recent_bytes_ * decay + batch.size();
  recent_seconds_ = recent_seconds_ * decay + seconds;
  return Reply::OK;
}

void Intake::Advance() {
  if (tenure_.ending() != pb::NOT_ENDED) {
    if (call_) std::exchange(call_, {})->respond(Pack(ReplyAfterEnd(tenure_)));
    return;
  }
  const bool flowing = replicator_.active() && Closing() == pb::NOT_ENDED &&
                       replicator_.committed() == copy_.received().next_sequence();
  const uint64_t credit = replicator_.active() ? Credit() : 0;
  const bool expired = call_ && context_.loop.Steady() >= call_->deadline;
  if (expired) silence_ = 0;  // It is there, and it is the cluster that keeps it waiting.
  if (expired && flowing && credit == 0) denied_at_ = context_.loop.Steady();
  WatchSilence();

  if (!call_) return;
  if (Proposal() == pb::CLOSED) return Answer(Reply::ENDED, 0);
  if (!flowing) {
    if (expired) Dismiss();
  } else if (!call_->wants_credit) {
    const bool stored = replicator_.committed() >= call_->wants_committed;
    const Reply::Status status = stored ? call_->reply.status() : Reply::RETRY;
    Answer(status, status == Reply::OK ? credit : 0);
  } else if (credit > 0 || expired) {
    Answer(Reply::OK, credit);
  }
}

// A collector on another machine proves nothing: this one may be cut off, or come back with its
// spool. So that one takes its place only once it is given up.
bool Intake::IsReplaced() const {
  const Nanos progress = copy_.received().progress();
  return silence_ >= kLastWords && tenure_.gone_by() > progress &&
         (!tenure_.may_have_clone() || IsGivenUp(tenure_));
}

// Each stream has its own timer, which runs whether or not the seal has come to wait for it: hosts
// that die one after another are then passed as far apart as they died.
void Intake::WatchSilence() {
  const Nanos now = context_.loop.Steady();
  const Nanos elapsed = std::min(now - std::exchange(watched_at_, now), kLongestLook);
  // A replay sends its streams in step, so one that is ahead may be waiting for the others.
  if (tenure_.replayed() && StageOf(tenure_) == pb::Tenure::SENDING &&
      !context_.flow.Urgent(tenure_))
    silence_ = 0;
  if (!replicator_.active()) return;
  silence_ += elapsed;
  // An end that cannot be recorded would only shut out a host that returns.
  if (!context_.control.reachable()) return;
  if (IsReplaced()) {
    Close(OutcomeOf(tenure_) == pb::RETIRED ? pb::RETIRED : pb::REPLACED);
  } else if (IsGivenUp(tenure_) && silence_ >= tenure_.silence() &&
             context_.peers.Now() - tenure_.given_up_at() >= context_.options.keep_given_up) {
    Close(OutcomeOf(tenure_));
  }
}

bool Intake::slowed() const {
  const Nanos now = context_.loop.Steady();
  const Nanos stalls = SilenceAllowedFor(context_.peers.BeatOf(context_.control.self()));
  // A node that stands still for seconds keeps its hosts waiting even while they have credit.
  const bool behind =
      stalls > 0 && !tenure_.replayed() &&
      context_.peers.Now() - copy_.MarkAt(slicing_.position()).progress() > kSlowedFor;
  const std::optional<Nanos> at = behind ? called_at_ : denied_at_;
  return at && now - *at < kSlowedFor + stalls;
}

void Intake::Dismiss() {
  if (call_) Answer(Reply::RETRY, 0);
}

void Intake::Answer(Reply::Status status, uint64_t credit) {
  Call call = *std::exchange(call_, {});
  if (status == Reply::RETRY || status == Reply::OVERLOADED || status == Reply::TOO_EARLY) {
    silence_ = 0;  // It is sending, and it is the cluster that turns it away.
  }
  call.reply.set_status(status);
  call.reply.set_next_sequence(replicator_.committed());
  call.reply.set_credit(granted_ = credit);
  call.respond(Pack(call.reply));
}

}  // namespace stitch
