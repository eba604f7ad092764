#include "trace/ship/uplink.h"

#include "base/core/log.h"
#include "trace/event/cadence.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kRetryPause = 150 * kMillisecond;
// A stitcher may be upgraded at any time, and then read what it has refused.
constexpr Nanos kRefusalPause = 2 * kSecond;
// A slow call is left to run while we ask whether the owner has changed. So the timeout can be long
// enough never to add load to a busy cluster, and failover still does not wait for it.
constexpr Nanos kSuspectAfter = 2 * kCreditWait;
constexpr Nanos kSuspectPeriod = 200 * kMillisecond;
constexpr Nanos kProbePeriod = 500 * kMillisecond;
constexpr Nanos kTimeout = 4 * kSecond;
constexpr Nanos kTimeoutPerByte = 4 * kMicrosecond;
// No answer depends on a batch until its window is complete, and every call costs both stitchers a
// sync and several wake-ups. So batches wait for company, within these limits.
constexpr Nanos kGatherSpan = 250 * kMillisecond;
constexpr size_t kGatherBytes = 256 << 10;
// A running collector sends a few batches in this time, even when its host is idle.
constexpr Nanos kOrphanWatch = 1500 * kMillisecond;
// A file that cannot be read keeps the other streams from the cluster for no longer.
constexpr Nanos kLongestHold = 30 * kSecond;
// A disk that takes longer for a stream's note is done without, like one that fails.
constexpr Nanos kLongestNote = 2 * kSecond;
// So that a note fits in one block.
constexpr int kMostDebts = 32;

QueuedBatch Queued(const Batch& batch) {
  const Bytes bytes(EncodeBatch(batch));
  return {ReadBatchHeader(bytes.view()), bytes};
}

// Closes a stream in place of the batch with that header.
QueuedBatch EndInsteadOf(BatchHeader header) {
  header.progress = header.begin;
  header.last = true;
  return Queued({header});
}

// Closes a stream with what that batch has up to `end`.
QueuedBatch CutAt(const QueuedBatch& whole, Nanos end) {
  if (whole.header.begin >= end) return EndInsteadOf(whole.header);
  Batch batch;
  DecodeBatch(whole.bytes.view(), batch);
  std::erase_if(batch.events, [&](const Event& event) { return event.time >= end; });
  batch.header.progress = end;
  batch.header.last = true;
  return Queued(batch);
}

}  // namespace

Uplink::Uplink(Context& context, StreamId stream)
    : context_(context), stream_(stream), backlog_(context.spool, context.memory_bytes, [this] {
        Reckon();
        Step();
        context_.changed();
      }) {}

Uplink::Uplink(Context& context, const BatchHeader& first, const EarlyOffset& early)
    : Uplink(context, first.stream) {
  upcoming_ = first;
  early_ = early;
  on_our_clock_ = context_.live;
  backlog_.Acknowledge(first.sequence);
  early.measured ? SettleEarlyOffset(early.offset) : GuessEarlyOffset(early.offset);
}

Uplink::Uplink(Context& context, StreamId stream, const Leftover& leftover)
    : Uplink(context, stream) {
  orphan_ = true;
  // A later stream that reached the roster first would let the seal pass this one's windows.
  holding_ = true;
  context_.directory.Hold();
  early_ = leftover.early.value_or(EarlyOffset{context.loop.Wall() - context.loop.Steady()});
  early_saved_ = early_.measured;
  on_our_clock_ = context_.clock != 0 && early_.clock == context_.clock;
  unsent_ = leftover.early && !early_.measured;
  known_ = reckoned_ = leftover.reckoning.value_or(Reckoning());
  backlog_.Keep(early_.debts);
  backlog_.Adopt(leftover);
  // A cluster that was left has the earlier batches, unless a later one has taken some since.
  const auto left = std::ranges::find(early_.debts, backlog_.next_sequence(), &pb::Debt::first);
  const uint64_t home = context_.spool->former_home().cluster();
  acknowledged_by_ = home != 0 ? home : context_.cluster();
  if (left != early_.debts.end()) acknowledged_by_ = left->cluster();
  context_.loop.Post([this] { Step(); });
}

void Uplink::Enroll(bool refuse_sealed) {
  refuse_sealed_ = refuse_sealed;
  unsent_ &= !refuse_sealed;  // A recording may have been replayed before.
  enrolling_ = true;
  Step();
}

void Uplink::Add(QueuedBatch batch) {
  upcoming_ = batch.header;
  upcoming_->begin = batch.header.progress;
  added_events_ = batch.header.first_event + batch.header.events;
  closed_ = batch.header.last;
  dropping_ = false;
  known_.progress = batch.header.progress;
  known_.lost = batch.header.lost;
  // Its wait for the spool counts from its first events, which a kill would take.
  const Nanos age = std::clamp<Nanos>(batch.header.progress - batch.header.begin - kBusyBatchTime,
                                      0, kWindowLength);
  longest_wait_ = std::max(longest_wait_, age);
  backlog_.Add(std::move(batch), context_.loop.Steady() - age);
  Step();
}

void Uplink::NoteDrops(const LossCounts& lost) {
  known_.lost = lost;
  dropping_ = true;
}

void Uplink::Arrive() {
  arriving_ = true;
  Step();
}

void Uplink::Leave() {
  arriving_ = false;
  leaving_ = !closed_;
  Step();
}

void Uplink::Bequeath(Nanos end) {
  if (orphan_ || finished_) return;
  BatchHeader next = *upcoming_;
  next.sequence = backlog_.next_sequence() + backlog_.size();
  next.first_event = added_events_;
  next.lost = known_.lost;
  if (!closed_) Add(EndInsteadOf(next));
  end_ = end;
  orphan_ = true;
  upcoming_.reset();
  context_.loop.Post([this] { Step(); });
}

void Uplink::GoOver(uint64_t from) {
  const uint64_t to = context_.cluster();
  Debts& debts = early_.debts;
  if (const auto due = std::ranges::find(debts, to, &pb::Debt::cluster); due != debts.end()) {
    if (backlog_.Rewind(*due)) {
      orphan_ |= std::exchange(finished_, false);
      ended_ = seems_dead_ = left_open_ = false;
      watched_sequence_.reset();
      Redirect("");
      Pause(0);
    }
    debts.erase(due);
    NoteDebts();
  } else if (from != to && from != 0 && !backlog_.empty()) {
    if (debts.size() == kMostDebts) debts.erase(debts.begin());
    pb::Debt& debt = *debts.Add();
    debt.set_cluster(from);
    debt.set_first(backlog_.next_sequence());
    debt.set_before(backlog_.next_sequence() + backlog_.size());
    NoteDebts();
  }
}

void Uplink::CancelDebts() {
  if (!std::exchange(early_.debts, {}).empty()) NoteDebts();
}

void Uplink::NoteDebts() {
  backlog_.Keep(early_.debts);
  finished_ && !backlog_.keeps() ? context_.spool->Forget(stream_)
                                 : context_.spool->Note(stream_, early_, [] {});
}

bool Uplink::AsksForDefinitions() {
  if (inherited()) return false;
  const bool stalls = !std::exchange(spooling_, backlog_.uses_spool()) && spooling_;
  const bool has_asked = defined_again_ && defined_again_->first >= backlog_.next_sequence();
  if (!(std::exchange(needs_definitions_, false) || stalls) || has_asked) return false;
  defined_again_ = {upcoming_->sequence + 1, upcoming_->begin};
  return true;
}

// From when a slicer that starts at `begin` knows every id that it meets.
Nanos Uplink::DefinedBy(Nanos begin) const {
  const Nanos next_period = (begin / kDefinitionPeriod + 1) * kDefinitionPeriod;
  if (defined_again_ && defined_again_->second >= begin) {
    return std::min(next_period, defined_again_->second);
  }
  // A live collector's next offer will ask.
  return needs_definitions_ && !orphan_ && context_.spool != nullptr
             ? std::min(next_period, upcoming_->begin + longest_wait_ + kGatherSpan)
             : next_period;
}

Reckoning Uplink::reckoning() const {
  Reckoning now = known_;
  now.acknowledged_batches = backlog_.next_sequence();
  now.acknowledged_events = std::max(now.acknowledged_events, backlog_.acknowledged_events());
  now.spooled_events =
      std::max({now.spooled_events, now.acknowledged_events, backlog_.spooled_events()});
  // What is in memory for a moment is left out: its loss is part of an unclean end.
  now.made_events =
      std::max({now.made_events, now.spooled_events, backlog_.refused() ? added_events_ : 0});
  return now;
}

void Uplink::Reckon() {
  const bool outdated = reckoned_.made_events > reckoned_.acknowledged_events;
  if (context_.spool == nullptr || finished_ || reckoning() == reckoned_ ||
      !(backlog_.uses_spool() || dropping_ || outdated)) {
    return;
  }
  reckon_again_ = std::exchange(reckoning_, true);
  if (reckon_again_) return;
  context_.spool->Reckon(stream_, reckoned_ = reckoning(), [this] {
    reckoning_ = false;
    if (reckon_again_) Reckon();
  });
}

void Uplink::GuessEarlyOffset(Nanos offset) {
  early_.offset = offset;
  if (context_.spool != nullptr) context_.spool->Note(stream_, early_, [] {});
}

void Uplink::SettleEarlyOffset(Nanos offset) {
  early_.offset = offset;
  early_.measured = true;
  const auto saved = [this] {
    if (!std::exchange(early_saved_, true)) Step();
  };
  if (context_.spool == nullptr) return saved();
  // On disk first, so that a later process resends the same bytes.
  context_.spool->Note(stream_, early_, saved);
  context_.loop.After(kLongestNote, saved);
}

Nanos Uplink::OffsetOf(const BatchHeader& header) const {
  return header.clock_offset == 0 ? early_.offset : header.clock_offset;
}

uint64_t Uplink::acknowledged_events() const {
  return std::max(
      acknowledged_before_damage_,
      backlog_.acknowledged_events() - std::min(backlog_.acknowledged_events(), damaged_events_));
}

void Uplink::Step() {
  if (finished_ || !early_saved_) return;
  if (backlog_.last_acknowledged()) {
    KeepReceipt();
    return Finish();
  }
  if (ended_ && orphan_) return Account();
  if (ended_ && !backlog_.empty()) return Break("the cluster has ended it");
  if (closed_ && backlog_.empty() && !orphan_ && !ended_) return Break("its last batch is damaged");
  if (enrolling_ && !enrolled_) return Locate();
  if (busy_ || (backlog_.empty() && !orphan_ && !leaving_ && (!arriving_ || ended_))) return;
  const std::deque<QueuedBatch>* oldest = backlog_.Oldest();
  if (oldest == nullptr) {
    if (holding_) context_.loop.After(kLongestHold, [this] { EndHold(); });
    return;
  }
  EndHold();
  if (owner_.empty()) {
    if (!backlog_.empty() || (arriving_ && !orphan_)) return Locate();
    owner_ = context_.directory.Pick(1)[0];  // There is nothing to open it with. It will redirect.
  }
  if (!MayEnd() && (oldest->empty() ? seems_dead_ : oldest->front().header.last)) {
    return Pause(kRetryPause);
  }
  if (!Gather(*oldest)) Append(*oldest);
}

// An inherited stream holds the seal back for its successor, which needs the cluster's time first.
bool Uplink::MayEnd() const { return !inherited() || !context_.joining(); }

bool Uplink::Gather(const std::deque<QueuedBatch>& oldest) {
  if (context_.memory_bytes > context_.gather_bytes || orphan_ || leaving_ || credit_ == 0 ||
      oldest.empty() || oldest.size() != backlog_.size())
    return false;
  const BatchHeader& first = oldest.front().header;
  const BatchHeader& newest = oldest.back().header;
  size_t bytes = 0;
  for (const QueuedBatch& batch : oldest) bytes += batch.bytes.size();
  if (newest.last || newest.progress - first.begin >= kGatherSpan ||
      bytes >= std::min(kGatherBytes, credit_ / 2) ||
      CompleteBefore(first.begin, OffsetOf(first)) !=
          CompleteBefore(newest.progress, OffsetOf(newest))) {
    return false;
  }
  if (!gather_until_) {
    gather_until_ = context_.loop.Steady() + kGatherSpan;
    context_.loop.After(kGatherSpan, [this] { Step(); });
  }
  return context_.loop.Steady() < *gather_until_;
}

void Uplink::Locate() {
  context_.directory.Ask(
      stream_, {[this](auto& stream) { return Describe(stream); },
                [this](const pb::OpenReply::Stream& reply) {
                  enrolled_ = true;
                  NoteName(reply.host());
                  NoteTenure(reply.next_sequence());
                  ended_ |= reply.owner().empty();
                  if (reply.next_sequence() > backlog_.next_sequence()) {
                    acknowledged_before_damage_ = acknowledged_events();
                    damaged_events_ += reply.damaged_events();
                  }
                  Acknowledge(reply.next_sequence());
                  // An earlier run of the owner will answer no call.
                  if (std::exchange(owners_run_, reply.incarnation()) != reply.incarnation())
                    Redirect("");
                  Redirect(reply.owner());
                  Step();
                  context_.changed();
                },
                refuse_sealed_ && !enrolled_});
}

void Uplink::NoteName(const std::string& host) {
  if (host.empty() || std::exchange(host_, host) == host || !upcoming_ || upcoming_->host == host)
    return;
  Log("another host's certificate has the name {:?}, so this one goes by {:?}. To share the name, "
      "run `stitch enrol` with it, and restart",
      upcoming_->host, host);
}

void Uplink::NoteTenure(uint64_t start) {
  if (std::exchange(tenure_start_, start) == start) return;
  needs_definitions_ |= !defined_again_ || defined_again_->first < start;
  context_.show_receipts();
}

bool Uplink::Describe(pb::OpenRequest::Stream& stream) {
  if (finished_ || !early_saved_) return false;
  const std::deque<QueuedBatch>* oldest = backlog_.Oldest();
  if (oldest == nullptr || (oldest->empty() && orphan_)) return false;
  const BatchHeader& header = oldest->empty() ? *upcoming_ : oldest->front().header;
  stream.set_stream(stream_);
  stream.set_host(header.host);
  stream.set_unsent(unsent_);
  stream.set_acknowledged_by(acknowledged_by_);
  if (inherited() && early_.origin.boot() != 0) *stream.mutable_origin() = early_.origin;
  stream.set_first_sequence(backlog_.next_sequence());
  if (inherited()) stream.set_end_sequence(backlog_.next_sequence() + backlog_.size());
  if (!oldest->empty() && header.sequence > backlog_.next_sequence()) {
    stream.set_first_sequence(header.sequence);
    stream.set_behind_damage(header.first_event);
  }
  stream.set_begin(header.begin + OffsetOf(header));
  stream.set_defined_by(DefinedBy(header.begin) + OffsetOf(header));
  return true;
}

void Uplink::Redirect(const std::string& owner) {
  if (owner == owner_) return;
  owner_ = owner;
  if (!owner.empty()) context_.directory.Remember(owner);
  credit_ = 0;
  busy_ = false;
  ++calls_;
}

void Uplink::Append(const std::deque<QueuedBatch>& oldest) {
  pb::AppendRequest request;
  request.set_version(kIngestVersion);
  request.set_stream(stream_);
  request.set_first_sequence(backlog_.next_sequence());
  request.set_unclean_end(seems_dead_);
  said_leaving_ = leaving_ && backlog_.empty();
  request.set_leaving(said_leaving_);
  request.set_can_wait(context_.can_wait());
  request.set_inherited(inherited());
  if (on_other_kernel_) request.set_heir(context_.host);
  if (on_other_kernel_) request.set_heir_uptime(context_.loop.Steady() - booted_);
  if (on_other_kernel_ && machine_) request.set_heir_machine(*machine_);
  if (!oldest.empty() && oldest.front().header.sequence > backlog_.next_sequence()) {
    request.set_damaged_before(oldest.front().header.sequence);
  }
  request.set_relay(owner_ == unreachable_);
  const std::string address = request.relay() ? context_.directory.Pick(1)[0] : owner_;
  Message message = Pack(request);
  uint64_t size = 0;
  std::optional<BatchHeader> newest;
  for (const QueuedBatch& batch : oldest) {
    if (newest && newest->last) break;
    const auto [header, bytes] = batch.header.progress > end_ ? CutAt(batch, end_) : batch;
    if (header.sequence != backlog_.next_sequence() + message.parts.size()) break;
    if ((header.last && !MayEnd()) || credit_ == 0 || !pauses_.MaySend(header)) break;
    BatchHeader stamped = header;
    if (!host_.empty()) stamped.host = host_;
    stamped.clock_offset = OffsetOf(header);
    stamped.epoch = pauses_.Send(header);
    Bytes part = stamped == header ? bytes : Bytes(ReplaceBatchHeader(bytes.view(), stamped));
    if (size > 0 && size + part.size() > credit_) break;
    size += part.size();
    message.parts.push_back(std::move(part));
    newest = header;
  }
  if (newest) DraftReceipt(*newest);
  unsent_ &= message.parts.empty();
  busy_ = true;
  gather_until_.reset();
  credit_ = 0;
  const uint64_t call = ++calls_;
  context_.network.Call(
      address, Network::Lane::kBulk, kAppendMethod, std::move(message),
      kTimeout + static_cast<Nanos>(size) * kTimeoutPerByte,
      [this, call, address, asked = context_.loop.Steady()](std::optional<Message> answer) {
        if (call != calls_) return;
        ++calls_;
        busy_ = false;
        if (const auto reply = Unpack<pb::AppendReply>(answer)) return Take(*reply, asked);
        context_.directory.NoteSilence(address);
        if (std::exchange(unreachable_, std::exchange(owner_, {})).empty()) ProbeOwner();
        Pause(kRetryPause);
      });
  WatchCall(call, kSuspectAfter);
}

void Uplink::DraftReceipt(const BatchHeader& newest) {
  pb::Receipt& receipt = draft_.emplace();
  receipt.set_stream(stream_);
  receipt.set_cluster(context_.cluster());
  receipt.set_next_sequence(newest.sequence + 1);
  receipt.set_next_event(newest.first_event + newest.events);
  receipt.set_progress(newest.progress + OffsetOf(newest));
  receipt.mutable_lost()->Assign(newest.lost.begin(), newest.lost.end());
  receipt.set_lost(static_cast<int>(Loss::kUncleanEnd), !newest.last);
}

void Uplink::KeepReceipt() {
  if (receipt_ && context_.spool != nullptr && !finished_)
    context_.spool->KeepReceipt(*std::exchange(receipt_, {}));
}

void Uplink::ProbeOwner() {
  context_.loop.After(kProbePeriod, [this] {
    if (finished_ || (!owner_.empty() && owner_ != unreachable_)) return unreachable_.clear();
    context_.network.Call(unreachable_, Network::Lane::kBulk, kClockMethod, {}, kTimeout,
                          [this](const std::optional<Message>& answer) {
                            if (answer) return unreachable_.clear();
                            context_.directory.Shun(unreachable_);
                            ProbeOwner();
                          });
  });
}

void Uplink::WatchCall(uint64_t call, Nanos delay) {
  context_.loop.After(delay, [this, call] {
    if (call != calls_) return;
    context_.directory.Shun(owner_);
    Locate();
    WatchCall(call, kSuspectPeriod);
  });
}

void Uplink::Acknowledge(uint64_t sequence) {
  if (sequence > backlog_.next_sequence()) acknowledged_by_ = context_.cluster();
  backlog_.Acknowledge(sequence);
  if (draft_ && draft_->next_sequence() <= sequence) receipt_ = std::exchange(draft_, {});
}

void Uplink::Take(const pb::AppendReply& reply, Nanos asked) {
  if (on_our_clock_) pauses_.Hear(reply, asked, context_.loop.Steady());
  context_.told_time(reply.now(), reply.epoch());
  const bool had_batches = !backlog_.empty();
  Acknowledge(reply.next_sequence());
  if (reply.status() != pb::AppendReply::RETRY && reply.status() != pb::AppendReply::NOT_OWNER)
    leaving_ &= !said_leaving_;
  switch (reply.status()) {
    case pb::AppendReply::OK:
      arriving_ = false;
      credit_ = std::min<uint64_t>(reply.credit(), kMaxCredit);
      if (orphan_ && !had_batches) TakeAsOrphan(reply);
      break;
    case pb::AppendReply::ENDED:
      // A copy of its spool may have ended it, and then it can be opened again.
      ended_ |= orphan_ && backlog_.empty();
      if (!ended_) Redirect("");
      break;
    case pb::AppendReply::MALFORMED:
      context_.refused(stream_, reply.error());
      Pause(kRefusalPause);
      break;
    case pb::AppendReply::NOT_OPEN:
      ended_ |= orphan_ && !had_batches;
      needs_definitions_ = true;
      Redirect("");
      Pause(kRetryPause);
      break;
    case pb::AppendReply::NOT_OWNER:
      Redirect(reply.owner());
      Pause(kRetryPause / 5);
      break;
    case pb::AppendReply::RETRY:
      // This node may be the one that is cut off.
      orphan_&& backlog_.empty() ? Redirect("") : Locate();
      Pause(kRetryPause);
      break;
    default:
      Pause(kRetryPause);
  }
  Step();
  context_.changed();
}

// The spool may be a copy, in a cloned image, of one whose collector still runs. So the stream is
// ended only once it has been seen to stand still. If that is not taken, it is watched until it
// goes on or is given up.
void Uplink::TakeAsOrphan(const pb::AppendReply& reply) {
  if (!watched_sequence_) {
    watched_sequence_ = backlog_.next_sequence();
    if (!broken_ && early_.origin.boot() != 0) {
      pb::OpenRequest self;
      context_.introduce(self);
      on_other_kernel_ = self.origin().boot() != early_.origin.boot();
      booted_ = context_.loop.Steady() - self.census().taken_at();
      if (self.origin().has_machine()) machine_ = self.origin().machine();
      if (!on_other_kernel_ && std::ranges::count(self.census().runs(), early_.origin.run()) > 0) {
        return LeaveToItsMaker();
      }
      may_straggle_ = !on_other_kernel_;
    }
    Pause(kOrphanWatch);
  } else if (reply.next_sequence() > *watched_sequence_ && !broken_) {
    if (!std::exchange(may_straggle_, false)) return LeaveToItsMaker();
    watched_sequence_ = reply.next_sequence();
    Pause(kOrphanWatch);
  } else if (std::exchange(seems_dead_, true)) {
    left_open_ = on_other_kernel_ && !context_.host.empty();
    Pause(left_open_ ? kOrphanWatch : kRetryPause);
  }
}

void Uplink::LeaveToItsMaker() {
  Log("stream {:016x} in the spool is still running elsewhere, and is left to it", stream_);
  if (context_.spool != nullptr) context_.spool->DropReceipt(stream_);
  left_to_its_maker_ = true;
  Finish();
}

void Uplink::Account() {
  if (busy_) return;
  if (!MayEnd()) return Pause(kRetryPause);  // It needs this host's name, and the time.
  const Reckoning reached = reckoning();
  pb::AccountRequest request;
  request.set_stream(stream_);
  request.set_host(upcoming_ ? upcoming_->host : context_.host);
  request.set_acknowledged_events(reached.acknowledged_events);
  request.set_spooled_events(reached.spooled_events);
  request.set_made_events(reached.made_events);
  request.mutable_lost()->Assign(reached.lost.begin(), reached.lost.end());
  if (early_.origin.started() != 0) request.set_begin(early_.origin.started() + early_.offset);
  request.set_succeeded_at(upcoming_ ? upcoming_->begin + OffsetOf(*upcoming_)
                                     : context_.started());
  busy_ = true;
  context_.network.Call(context_.directory.Pick(1)[0], Network::Lane::kControl, kAccountMethod,
                        Pack(request), kTimeout, [this](const std::optional<Message>& answer) {
                          const auto reply = Unpack<pb::AccountReply>(answer);
                          if (finished_) return;
                          if (!reply || !reply->done()) return Pause(kRetryPause);
                          KeepReceipt();
                          if (reply->has_receipt()) receipt_ = reply->receipt();
                          KeepReceipt();
                          Finish();
                        });
}

void Uplink::EndHold() {
  if (std::exchange(holding_, false)) context_.directory.Release();
}

void Uplink::Pause(Nanos delay) {
  busy_ = true;
  context_.loop.After(Jitter(context_.loop, delay), [this, call = calls_] {
    if (call != calls_) return;
    busy_ = false;
    Step();
  });
}

void Uplink::Break(const std::string& why) {
  broken_ = true;
  orphan_ = true;
  const uint64_t given_up = backlog_.size();
  known_.made_events = known_.spooled_events = std::max(known_.made_events, added_events_);
  backlog_.Clear();
  context_.loop.Post([this] { Step(); });
  context_.refused(stream_, fmt::format("{} (batches given up: {})", why, given_up));
}

void Uplink::Finish() {
  finished_ = true;
  ++calls_;
  backlog_.Clear();
  if (context_.spool != nullptr && !backlog_.keeps()) context_.spool->Forget(stream_);
  if (orphan_) context_.show_receipts();
  context_.changed();
}

}  // namespace stitch
