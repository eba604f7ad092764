#include "cluster/ingest/ingest_plane.h"

#include <fmt/core.h>

#include "base/core/log.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kTickInterval = 50 * kMillisecond;
constexpr Nanos kRestingTickInterval = 200 * kMillisecond;
constexpr Nanos kRelayTimeout = 3 * kSecond;
constexpr size_t kMostLateWindows = 1024;

}  // namespace

IngestPlane::IngestPlane(Loop& loop, LimitedDisk& disk, Network& network, Control& control,
                         Peers& peers, Budget& budget, const NodeOptions& options, Task on_progress)
    : on_progress_(std::move(on_progress)),
      storage_(loop, disk, control, budget, options.raw_retention),
      flow_(control, peers, storage_, budget),
      queue_(loop, budget.limit(Budget::kSlicerMemory) / 2),
      strikes_(loop, control),
      context_{loop,   network,  control, peers,   storage_, flow_,
               queue_, strikes_, budget,  options, counters_},
      replicas_(context_),
      raw_(loop, disk, control, storage_),
      spares_(context_, disk) {
  control.OnState([this] { FollowState(); });
  control.OnSeal([this] {
    if (awaits_seal_) FollowState();
    replicas_.FollowSeal();
  });
  Serve<pb::RawRequest>(network, kRawMethod, [this](auto request, auto, auto respond) {
    started() ? raw_.Read(request, respond) : respond({});
  });
  network.Handle(kAppendMethod, [this](Message message, Network::Respond respond) {
    AppendCall call{.batches = std::move(message.parts), .hung_up = std::move(message.hung_up)};
    if (!call.request.ParseFromString(message.head)) return respond({});
    const auto with_time = [this, respond = std::move(respond)](Message reply) {
      if (const AgreedClock& clock = context_.peers.clock(); clock.time()) {
        pb::AppendReply time;
        time.set_now(context_.peers.Now());
        time.set_epoch(clock.kept().reading()->epoch);
        time.AppendToString(&reply.head);
      }
      respond(std::move(reply));
    };
    Append(call, with_time, false);
  });
}

bool IngestPlane::IsAheadOfTheSeal() const {
  const auto ahead = [&](const auto& checkpoint) {
    return checkpoint.second.first.sealed_before() > context_.control.seal().sealed_before();
  };
  return std::ranges::any_of(remains_, [&](const auto& one) {
    return std::ranges::any_of(one.second.checkpoints, ahead);
  });
}

void IngestPlane::Start(uint64_t incarnation) {
  context_.incarnation = incarnation;
  if (context_.options.crash) strikes_.Report(*context_.options.crash);
  FollowState();
  remains_.clear();
  storage_.Start();
  Tick();
}

void IngestPlane::FollowState() {
  if (!started()) return;
  replicas_.FollowState(remains_);
  spares_.FollowState();
  flow_.set_copies(replicas_.size());
  const NodeId self = context_.control.self();
  const auto& roster = context_.control.state().roster();
  awaits_seal_ = !std::ranges::all_of(roster, std::bind_front(&Control::IsKept, &context_.control));
  std::erase_if(owners_, [&](const auto& owner) {
    const pb::Tenure* tenure = FindById(roster, owner.first);
    if (tenure && tenure->owner() == self) return false;
    owner.second->Resign();
    return true;
  });
  auto were_coming = std::exchange(coming_, {});
  for (const pb::Tenure& tenure : roster) {
    const TenureId id = tenure.id();
    const bool owns = tenure.owner() == self;
    if (!owns && !MustPrepare(tenure, self)) continue;
    std::unique_ptr<OwnedTenure>& owner = (owns ? owners_ : coming_)[id];
    if (!owns && tenure.next_owner() != self) continue;
    if (!owner) owner = std::move(were_coming[id]);
    if (!owner)
      owner = std::make_unique<OwnedTenure>(context_, replicas_.Of(id), tenure, on_progress_);
    owner->Follow(tenure);
  }
}

void IngestPlane::Tick() {
  context_.budget.set_tight(context_.options.memory_is_tight());
  context_.budget.set_taking_turns(queue_.contended());
  queue_.set_one_at_a_time(context_.budget.tight());
  flow_.set_spilled_windows(replicas_.spilled_windows());
  if (flow_.IndexIsFull() && index_complaints_.Due(context_.loop.Steady())) {
    Log("--memory has no room for more windows that are not stored, so collectors spool. Bring "
        "back "
        "or retire any late host, or start this stitcher with more");
  }
  flow_.Tick(context_.loop.Steady());
  const bool pressed = flow_.RecordsMustSpill() || context_.budget.tight();
  bool busy = pressed || !coming_.empty();
  uint64_t record_bytes = 0;
  const Nanos now = context_.loop.Steady();
  for (const auto& [id, owner] : owners_) {
    const bool resting = owner->Resting();
    busy |= !resting;
    // The batches of a collector that runs do it often enough.
    if (pressed || !resting || now - owner->appended_at() > kWindowLength + kTickInterval)
      owner->Advance();
    record_bytes += owner->slicing().record_bytes();
  }
  for (const auto& [id, owner] : coming_) {
    if (!owner) continue;
    owner->Advance();
    record_bytes += owner->slicing().record_bytes();
  }
  context_.budget.Set(Budget::kRecordMemory, record_bytes);
  context_.budget.Set(Budget::kBatchMemory, replicas_.cached_bytes() + relayed_bytes_);
  context_.loop.OnNext(busy ? kTickInterval : kRestingTickInterval, [this] { Tick(); });
}

void IngestPlane::Append(const AppendCall& call, Network::Respond respond, bool synced) {
  const pb::AppendRequest& request = call.request;
  if (!started() || context_.control.stopped()) return respond({});
  const pb::Tenure* tenure = context_.control.TenureOf(request.stream());
  const bool open = tenure && tenure->ending() == pb::NOT_ENDED;
  pb::AppendReply reply;
  if (request.version() != kIngestVersion) {
    reply.set_status(pb::AppendReply::MALFORMED);
    reply.set_error(fmt::format("this stitcher speaks version {}", kIngestVersion));
  } else if (open && owners_.contains(tenure->id())) {
    return owners_.at(tenure->id())->Append(call, std::move(respond));
  } else if (open) {
    reply.set_owner(AddressOf(context_.control.state(), tenure->owner()));
    if (!reply.owner().empty() && request.relay()) {
      return Relay(request, call.batches, reply.owner(), std::move(respond));
    }
    if (!reply.owner().empty()) reply.set_status(pb::AppendReply::NOT_OWNER);
  } else if (!synced) {
    // The stream may have been opened a moment ago, through another node. Its batches are not kept
    // meanwhile, since nothing would bound them.
    return context_.control.Sync([=, this, asks = call.batches.empty()](bool ok) {
      const pb::Tenure* now = context_.control.TenureOf(request.stream());
      if (!ok || (!asks && now && owners_.contains(now->id()) && now->ending() == pb::NOT_ENDED)) {
        return respond({});
      }
      Append({request}, respond, true);
    });
  } else if (tenure) {
    reply = ReplyAfterEnd(*tenure);
  } else {
    reply.set_status(pb::AppendReply::NOT_OPEN);
  }
  respond(Pack(reply));
}

void IngestPlane::Relay(pb::AppendRequest request, const std::vector<Bytes>& batches,
                        const std::string& owner, Network::Respond respond) {
  if (relayed_bytes_ >= context_.budget.limit(Budget::kBatchMemory) / 2) return respond({});
  uint64_t bytes = 0;
  for (const Bytes& batch : batches) bytes += batch.size();
  relayed_bytes_ += bytes;
  request.set_relay(false);
  request.set_relayed(true);
  context_.network.Call(owner, Network::Lane::kBulk, kAppendMethod, Pack(request, batches),
                        kRelayTimeout,
                        [this, bytes, respond = std::move(respond)](std::optional<Message> reply) {
                          relayed_bytes_ -= bytes;
                          respond(reply.value_or(Message{}));
                        });
}

void IngestPlane::Describe(pb::Beat& beat) const {
  beat.set_disk(flow_.OwnDisk());
  beat.set_index_full(flow_.IndexIsFull() && storage_.level() == pb::DISK_OK);
  beat.set_full_of_waiting(flow_.IndexIsFull() || storage_.IsFullOfWaiting());
  *beat.mutable_counters() = counters_;
  storage_.Count(*beat.mutable_counters());
  for (const auto& [id, owner] : coming_) {
    const Copy& copy = *replicas_.Of(id);
    const bool level = copy.committed && copy.durable().next_sequence() >= *copy.committed;
    if (owner ? owner->prepared() : level) beat.add_prepared(id);
  }
  if (!beat.has_reports()) return;
  for (const auto& [id, owner] : owners_) *beat.add_reports() = owner->Report();
}

std::optional<Progress> IngestPlane::LocalProgress(TenureId tenure) const {
  const auto owner = owners_.find(tenure);
  if (owner == owners_.end()) return std::nullopt;
  return owner->second->slicing().ProgressForJoin();
}

void IngestPlane::ReadRecords(const std::vector<TenureId>& tenures, WindowRange windows,
                              std::function<void(std::optional<std::vector<TenureWindow>>)> done) {
  std::vector<TenureWindow> found;
  std::vector<Blob> blobs;
  for (const TenureId tenure : tenures) {
    const std::optional<Progress> progress = LocalProgress(tenure);
    // A peer may have told the copy of a seal that this node has not read yet.
    if (!progress || progress->complete_before < windows.end ||
        windows.begin < replicas_.Of(tenure)->sealed_before()) {
      return context_.loop.Post([done] { done(std::nullopt); });
    }
    for (auto& [window, blob] : owners_.at(tenure)->slicing().RecordsForJoin(windows, SIZE_MAX)) {
      found.push_back({tenure, window});
      blobs.push_back(std::move(blob));
    }
  }
  storage_.Load(std::move(blobs), [this, found, done](std::vector<Bytes> loaded) mutable {
    for (size_t i = 0; i < found.size(); ++i) found[i].records = std::move(loaded[i]);
    context_.loop.Post([found = std::move(found), done] { done(found); });
  });
}

void IngestPlane::ReadLateRecords(TenureId tenure, WindowRange windows, uint64_t bytes,
                                  OnLateRecords done) {
  const Slicing* slicing = SlicingOf(tenure);
  if (!slicing || slicing->place().complete_before < windows.end ||
      windows.begin < replicas_.Of(tenure)->sealed_before()) {
    return context_.loop.Post([done] { done(std::nullopt); });
  }
  LateRecords late{windows.end};
  std::vector<Blob> blobs;
  for (uint64_t taken = 0; auto& [window, blob] : slicing->Records(windows, kMostLateWindows + 1)) {
    if (taken >= bytes || blobs.size() == kMostLateWindows) {
      late.end = window;
      break;
    }
    taken += blob.size();
    late.records.push_back({tenure, window});
    blobs.push_back(std::move(blob));
  }
  storage_.Load(std::move(blobs), [this, late, done](std::vector<Bytes> loaded) mutable {
    for (size_t i = 0; i < loaded.size(); ++i) late.records[i].records = std::move(loaded[i]);
    context_.loop.Post([late = std::move(late), done] { done(late); });
  });
}

std::map<Window, uint64_t> IngestPlane::RecordBytes(const std::vector<TenureId>& tenures,
                                                    WindowRange windows, size_t most) const {
  std::map<Window, uint64_t> bytes;
  for (const TenureId tenure : tenures) {
    const auto owner = owners_.find(tenure);
    if (owner == owners_.end()) continue;
    for (const auto& [window, blob] : owner->second->slicing().RecordsForJoin(windows, most)) {
      bytes[window] += blob.size();
    }
  }
  while (bytes.size() > most) bytes.erase(std::prev(bytes.end()));
  return bytes;
}

}  // namespace stitch
