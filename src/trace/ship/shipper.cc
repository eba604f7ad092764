#include "trace/ship/shipper.h"

#include "base/core/log.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

// How long a batch waits for its acknowledgement before it is spooled.
constexpr Nanos kSpillAfter = 750 * kMillisecond;
constexpr Nanos kTickPeriod = 250 * kMillisecond;
constexpr uint64_t kTicksPerReckoning = 4;
constexpr Nanos kReceiptsTimeout = 4 * kSecond;
constexpr Nanos kReceiptsPause = 3 * kSecond;
// Longer than it may put off a doubtful time. One that cannot hear holds the seal for no longer.
constexpr Nanos kLongestAnnouncement = 70 * kSecond;
constexpr Nanos kLongestUnknown = 4 * kSecond;
constexpr size_t kAnnouncedTo = 5;
// A wall clock that has moved so far against the monotonic one was set.
constexpr Nanos kClockStep = kSecond;

}  // namespace

Shipper::Shipper(Loop& loop, Network& network, Disk* spool, Options options)
    : loop_(loop),
      options_(std::move(options)),
      spool_(OpenSpool(spool)),
      key_(ChooseKey()),
      any_cluster_(network, key_, spool_ ? spool_->seal() : pb::SignedSeal()),
      network_(loop, any_cluster_, options_.cluster, options_.host,
               std::bind_front(&Shipper::GoOver, this)),
      directory_(loop, network_, options_.cluster,
                 {[this](const std::string& address) {
                    if (clock_) clock_->NoteSilence();
                    options_.silent(address);
                  },
                  std::bind_front(&Shipper::OpenRefused, this),
                  std::bind_front(&Shipper::Introduce, this)}),
      context_{loop, network_, directory_} {
  context_.gather_bytes = std::min(options_.memory_bytes, options_.spool_bytes) / 4;
  context_.live = options_.live;
  context_.clock = options_.clock;
  context_.changed = options_.changed;
  context_.show_receipts = [this] { receipts_due_ = true; };
  context_.introduce = options_.introduce;
  context_.joining = [this] {
    return options_.live && !failure_ && std::ranges::none_of(uplinks_, &Uplink::enrolled);
  };
  context_.can_wait = [this] {
    // A spool keeps memory under its half too, unless its disk is full.
    return options_.waits ||
           (context_.memory_bytes <= options_.memory_bytes / 2 &&
            (!spool_ || spool_->bytes() + context_.memory_bytes <= options_.spool_bytes / 2));
  };
  context_.cluster = [this] { return network_.home().cluster(); };
  context_.told_time = [this](Nanos now, uint32_t epoch) {
    if (clock_) clock_->NoteTime(now, epoch);
  };
  context_.refused = [this](StreamId stream, const std::string& why) {
    Refused(fmt::format("stream {:016x} cannot go on: {}", stream, why));
  };
  context_.started = [this] {
    return clock_ && clock_->offset() ? started_ + *clock_->offset() : 0;
  };
  if (options_.cluster_id != 0) network_.Pin(options_.cluster_id);
  pb::OpenRequest introduction;
  options_.introduce(introduction);
  origin_ = introduction.origin();
  any_cluster_.set_machine(origin_.machine());
  if (spool_) {
    context_.spool = &*spool_;
    if (key_ != spool_->key() && options_.live) KeepKey();
    network_.Recall(spool_->former_home(), [this](const std::string& why) {
      hopeless_ = true;
      GiveUp(why, INT64_MAX);
    });
    for (const auto& [stream, leftover] : spool_->TakeLeftovers()) {
      inherited_.emplace_back(context_, stream, leftover);
    }
    if (const ClusterId former = spool_->former_home().cluster()) GoOver(former);
  }
  if (options_.live || !inherited_.empty()) {
    clock_.emplace(loop, network_, directory_, [this] { SettleEarlyOffsets(); }, origin_.boot());
  }
  Tick();
}

std::optional<Spool> Shipper::OpenSpool(Disk* disk) {
  if (disk == nullptr) return std::nullopt;
  return std::optional<Spool>(std::in_place, loop_, *disk, options_.spool_bytes / 4,
                              [this] { return network_.home(); });
}

std::string Shipper::ChooseKey() {
  if (spool_ && !spool_->key().empty()) return spool_->key();
  if (!options_.live) return "";
  return options_.key.empty() ? std::to_string(loop_.Random()) : options_.key;
}

void Shipper::KeepKey() {
  spool_->KeepKey(key_, [this](bool kept) {
    if (kept || failure_) return;
    // Nothing would ever tell of what it has traced.
    if (!directory_.ever_answered() && loop_.Steady() - started_ >= kLongestUnknown) {
      hopeless_ = true;
      return GiveUp(
          "the spool can make no file and no stitcher answers, so events would be lost unreported",
          0);
    }
    loop_.After(kSecond, [this] { KeepKey(); });
  });
}

void Shipper::Enroll(const std::vector<BatchHeader>& firsts) {
  for (const BatchHeader& first : firsts) SourceOf(first).uplink->Enroll(!options_.live);
}

bool Shipper::Acknowledged(const BatchHeader& header) {
  return header.sequence < SourceOf(header).uplink->backlog().next_sequence();
}

bool Shipper::HasRoom(const QueuedBatch& batch) {
  // The stream that the cluster waits for must never be kept out by those that it holds back.
  if (batch.header.last || SourceOf(batch.header).uplink->backlog().empty()) return true;
  const uint64_t in_memory = context_.memory_bytes + batch.bytes.size();
  return in_memory <= options_.memory_bytes &&
         (!spool_ || spool_->bytes() + in_memory <= options_.spool_bytes);
}

bool Shipper::Offer(QueuedBatch batch) {
  if (options_.live && failure_) return false;
  first_begin_ = std::min(first_begin_, batch.header.begin);
  Source& source = SourceOf(batch.header);
  const bool broken = source.uplink->broken();
  if (broken && !options_.live) return false;
  if (broken) {
    BatchHeader first = batch.header;
    first.stream = loop_.Random();
    first.sequence = 0;
    source.numbering.Restart(first.stream, batch.header);
    source.uplink = &StartUplink(first);
  }
  if (!HasRoom(batch)) {
    for (auto* uplinks : {&uplinks_, &inherited_})
      std::ranges::for_each(*uplinks, &Uplink::CancelDebts);
  }
  // A new stream needs the definitions again, and only a drop makes the caller send them.
  if ((broken && !batch.header.last) || !HasRoom(batch)) {
    source.numbering.Drop(batch.header);
    source.uplink->NoteDrops(*source.numbering.untold());
    dropped_events_ += batch.header.events;
    if (!broken && drop_warnings_.Due(loop_.Steady())) {
      Log("the spool is full: dropping batches, and counting their events as lost");
    }
    return false;
  }
  if (const std::optional<Batch> gap = source.numbering.TakeGap()) {
    Forward(source, gap->header, {gap->header, Bytes(EncodeBatch(*gap))});
  }
  Forward(source, source.numbering.Keep(batch.header), batch);
  if (context_.memory_bytes > options_.memory_bytes / 2) Flush();
  return true;
}

bool Shipper::AsksForDefinitions(const BatchHeader& offered) {
  return SourceOf(offered).uplink->AsksForDefinitions();
}

void Shipper::Forward(Source& source, BatchHeader header, const QueuedBatch& original) {
  if (options_.live) {
    if (const std::optional<Nanos> measured = clock_->offset()) {
      const Nanos previous = source.clock_offset.value_or(source.uplink->early().offset);
      source.clock_offset = NextClockOffset(previous, *measured, header);
      clock_offset_ = *source.clock_offset;
      header.epoch = clock_->EpochOf(*source.clock_offset);
    }
    header.clock_offset = source.clock_offset.value_or(0);
  }
  Bytes bytes = header == original.header
                    ? original.bytes
                    : Bytes(ReplaceBatchHeader(original.bytes.view(), header));
  source.uplink->Add({std::move(header), std::move(bytes)});
}

Shipper::Source& Shipper::SourceOf(const BatchHeader& header) {
  const auto found = sources_.find(header.stream);
  if (found != sources_.end()) return found->second;
  return sources_.emplace(header.stream, Source{Numbering(header.stream), &StartUplink(header)})
      .first->second;
}

Uplink& Shipper::StartUplink(BatchHeader first) {
  context_.host = first.host;
  EarlyOffset early{0, true};
  if (options_.live) {
    first.clock_offset = 0;
    early = {clock_->offset().value_or(loop_.Wall() - loop_.Steady()), clock_->offset().has_value(),
             options_.clock, origin_};
  }
  Uplink& uplink = uplinks_.emplace_back(context_, first, early);
  Announce();
  return uplink;
}

void Shipper::Announce() {
  const Nanos age = loop_.Steady() - started_;
  if (uplinks_.empty() || !context_.joining() || was_refused_ || age > kLongestAnnouncement) return;
  pb::ExpectRequest request;
  request.set_stream(uplinks_.back().stream());
  request.set_age(age);
  // A stranger that hears this only seals a few seconds later.
  const ClusterId cluster = context_.cluster();
  const Message message = cluster == 0 ? Pack(request) : Stamped(Pack(request), cluster);
  for (const std::string& address : directory_.Pick(kAnnouncedTo)) {
    any_cluster_.Tell(address, Network::Lane::kControl, kExpectMethod, message, kSecond);
  }
}

void Shipper::SettleEarlyOffsets() {
  const Nanos offset = *clock_->offset();
  for (Uplink& uplink : uplinks_) {
    if (!uplink.early().measured) uplink.SettleEarlyOffset(offset);
  }
  for (Uplink& uplink : inherited_) {
    if (!uplink.early().measured) uplink.SettleEarlyOffset(OffsetOfInherited(uplink));
  }
}

Nanos Shipper::OffsetOfInherited(const Uplink& uplink) const {
  const Nanos offset = *clock_->offset();
  if (uplink.on_our_clock()) return offset;
  // Only the wall clock connects another boot with the present.
  const Nanos wall_error = loop_.Wall() - (loop_.Steady() + offset);
  const Nanos guess = uplink.early().offset - wall_error;
  // If it ends after this process began, that clock was put right since. It ended before this boot.
  const Nanos progress = uplink.reckoning().progress;
  return progress + guess > started_ + offset + kClockStep ? offset - progress : guess;
}

void Shipper::Arrive() { std::ranges::for_each(uplinks_, &Uplink::Arrive); }

void Shipper::Leave() { std::ranges::for_each(uplinks_, &Uplink::Leave); }

void Shipper::Flush() {
  if (!spool_) return;
  for (Uplink& uplink : uplinks_) {
    uplink.backlog().Spill(loop_.Steady() + 1);
    uplink.Reckon();
  }
}

void Shipper::DipIntoReserve() {
  if (spool_) spool_->DipIntoReserve();
}

void Shipper::Tick() {
  if (ticks_ % (kOpenPeriod / kTickPeriod) == 0) Announce();
  const Nanos by_wall = loop_.Wall() - loop_.Steady();
  for (Uplink& uplink : uplinks_) {
    uplink.backlog().Spill(loop_.Steady() - kSpillAfter);
    if (!uplink.early().measured && std::abs(by_wall - uplink.early().offset) > kClockStep) {
      uplink.GuessEarlyOffset(by_wall);
    }
  }
  if (++ticks_ % kTicksPerReckoning == 0) {
    // A disk that hangs must not make a queue of them.
    if (spool_ && spool_->idle()) {
      std::ranges::for_each(uplinks_, &Uplink::KeepReceipt);
      spool_->KeepSeal(any_cluster_.seal());
      const uint32_t members = network_.home().members();
      const uint32_t noted = std::exchange(noted_members_, members);
      if (noted != 0 && noted != members) spool_->NoteAgain();
    }
    for (auto* uplinks : {&uplinks_, &inherited_}) std::ranges::for_each(*uplinks, &Uplink::Reckon);
  }
  if (spool_ && !context_.joining()) ShowReceipts();
  loop_.After(kTickPeriod, [this] { Tick(); });
}

void Shipper::ShowReceipts() {
  if (showing_receipts_ || !std::exchange(receipts_due_, false)) return;
  std::vector<pb::Receipt> ended = spool_->receipts();
  std::erase_if(ended, [this](const pb::Receipt& receipt) {
    const auto sends = [&](const Uplink& uplink) {
      return uplink.stream() == receipt.stream() && !uplink.finished();
    };
    return std::ranges::any_of(uplinks_, sends) || std::ranges::any_of(inherited_, sends);
  });
  showing_receipts_ = !ended.empty();
  if (showing_receipts_) Show(std::move(ended));
}

// The latest go first, since a restore takes those.
void Shipper::Show(std::vector<pb::Receipt> receipts) {
  pb::ReceiptsRequest request;
  request.set_host(context_.host);
  for (; !receipts.empty() && request.receipts_size() < kMaxReceipts; receipts.pop_back()) {
    *request.add_receipts() = receipts.back();
  }
  network_.Call(directory_.Pick(1)[0], Network::Lane::kControl, kReceiptsMethod, Pack(request),
                kReceiptsTimeout, [this, receipts](const std::optional<Message>& answer) {
                  const auto reply = Unpack<pb::AccountReply>(answer);
                  receipts_due_ |= !reply || !reply->done();
                  if (reply && !receipts.empty()) return Show(receipts);
                  loop_.After(Jitter(loop_, kReceiptsPause), [this] { showing_receipts_ = false; });
                });
}

void Shipper::Introduce(pb::OpenRequest& request) const {
  options_.introduce(request);
  if (request.has_origin())
    request.mutable_origin()->set_traces_from(std::min(first_begin_, loop_.Steady()));
  // A cluster that was restored may have one that is delivered as open, and must not wait for it.
  for (const auto* uplinks : {&uplinks_, &inherited_}) {
    for (const Uplink& uplink : *uplinks) {
      if (uplink.inherited() && !uplink.delivered()) request.add_inherited(uplink.stream());
    }
  }
}

void Shipper::OpenRefused(const pb::OpenReply& reply) {
  was_refused_ = true;
  if (!reply.duplicate()) return Refused(reply.error());
  GiveUp(reply.error(), reply.duplicate_from());
}

void Shipper::GoOver(ClusterId from) {
  if (!spool_) return;
  for (auto* uplinks : {&uplinks_, &inherited_}) {
    for (Uplink& uplink : *uplinks) uplink.GoOver(from);
  }
  if (from != context_.cluster()) spool_->NoteAgain();
}

void Shipper::GiveUp(const std::string& why, Nanos duplicate_from) {
  failure_ = why;
  for (Uplink& uplink : uplinks_) {
    origin_.started() < duplicate_from ? uplink.Bequeath(duplicate_from) : uplink.Finish();
  }
  options_.changed();
}

void Shipper::Refused(const std::string& error) {
  if (!options_.live) {
    if (!failure_) failure_ = error;
    options_.changed();
  } else if (refusal_warnings_.Due(loop_.Steady())) {
    Log("{}", error);
  }
}

bool Shipper::enrolled() const { return std::ranges::all_of(uplinks_, &Uplink::enrolled); }

bool Shipper::drained() const {
  const auto at_rest = [](const Uplink& uplink) { return uplink.at_rest(); };
  return spool_idle() && std::ranges::all_of(uplinks_, at_rest) &&
         std::ranges::all_of(inherited_, at_rest);
}

uint64_t Shipper::progress() const {
  uint64_t sum = 0;
  for (const auto* uplinks : {&uplinks_, &inherited_}) {
    for (const Uplink& uplink : *uplinks) sum += uplink.backlog().next_sequence();
  }
  return sum;
}

ShipCounts Shipper::counts() const {
  ShipCounts counts{.lost = dropped_events_};
  for (const Uplink& uplink : uplinks_) {
    const uint64_t acknowledged = uplink.acknowledged_events();
    const uint64_t given_up =
        uplink.broken() ? uplink.added_events() - acknowledged : uplink.damaged_events();
    counts.sent += uplink.added_events() - given_up;
    counts.acknowledged += acknowledged;
    counts.lost += given_up;
  }
  for (const auto* uplinks : {&uplinks_, &inherited_}) {
    for (const Uplink& uplink : *uplinks) {
      if (uplink.backlog().empty()) continue;
      const Reckoning reached = uplink.reckoning();
      counts.spooled += reached.spooled_events - reached.acknowledged_events;
      counts.unspooled += reached.made_events - reached.spooled_events;
    }
  }
  return counts;
}

}  // namespace stitch
