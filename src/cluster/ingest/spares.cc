#include "cluster/ingest/spares.h"

#include "cluster/control/zones.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Method<pb::ListRequest, pb::ListReply> kList{"peer.list", Network::Lane::kBulk};
constexpr Method<pb::SpareRequest, pb::SpareReply> kSpare{"peer.spare", Network::Lane::kBulk};
constexpr Nanos kTimeout = 10 * kSecond;
constexpr Nanos kRetryDelay = 100 * kMillisecond;
constexpr size_t kCallBytes = 256 << 10;

using Interval = boost::icl::interval<int64_t>;

// Its place in a listing. A tenure has several notes, which only their bytes tell apart.
RecordKey ListedAs(RecordKey key, const Bytes& payload, bool checkpoints) {
  if (key.index == kTenureNote) return {HashBytes(payload.view()), 0};
  return {key.owner + checkpoints, key.index};
}

}  // namespace

Spares::Spares(IngestContext& context, Disk& disk) : context_(context), disk_(disk) {
  Serve(context.network, kList,
        [this](const auto& request, const auto& respond) { Tell(request.head, respond); });
  Serve(context.network, kSpare, [this](auto request, const auto& respond) {
    Keep(request.head, std::move(request.parts), respond);
  });
}

void Spares::FollowState() {
  const pb::ControlState& state = context_.control.state();
  if (std::exchange(epoch_, state.epoch()) == state.epoch()) return;
  round_.Reset();
  listed_.reset();
  busy_until_ = 0;
  // One that is down most likely has its copies still, and it will be back or given up. But
  // one that drains cannot wait for that.
  if (std::ranges::all_of(state.members(), &pb::Member::live) ||
      std::ranges::any_of(state.members(), &pb::Member::draining)) {
    Begin();
  }
}

bool Spares::busy() const {
  return context_.loop.Steady() < busy_until_ && context_.storage.level() != pb::DISK_FAILING;
}

void Spares::Begin() {
  alone_ = std::make_shared<Listing>();
  full_.clear();
  sources_.clear();
  // By then they would all have expired.
  busy_until_ = context_.loop.Steady() + context_.options.raw_retention;
  for (const bool checkpoints : {true, false}) {
    for (std::string after; context_.options.raw_retention > 0;) {
      const auto segment = context_.storage.SegmentAfter(checkpoints, after);
      if (!segment) break;
      auto keys =
          (checkpoints ? context_.storage.checkpoints : context_.storage.batches).KeysOf(*segment);
      if (keys && std::ranges::count(*keys, kTenureNote, &RecordKey::index) > 0) keys.reset();
      // A copy, which does not keep the segment alive.
      sources_.push_back({*segment, checkpoints, std::move(keys)});
      after = segment->stem;
    }
  }
  List(0);
}

void Spares::List(size_t source) {
  if (source == sources_.size()) {
    pb::ListReply& listed = listed_.emplace();
    for (const auto& [owner, indexes] : *alone_) {
      for (const auto& run : indexes) {
        listed.add_owners(owner);
        listed.add_firsts(first(run));
        listed.add_lasts(last(run));
      }
    }
    return Compare(0);
  }
  const auto list = [this, listing = alone_, from = sources_[source]] {
    if (from.keys) {
      for (const RecordKey key : *from.keys)
        (*listing)[ListedAs(key, {}, from.checkpoints).owner] += key.index;
      return;
    }
    ScanSegment(disk_, from.segment, [&](RecordKey key, const Bytes& payload) {
      const auto [owner, index] = ListedAs(key, payload, from.checkpoints);
      (*listing)[owner] += index;
    });
  };
  context_.loop.Offload(kDiskJob, list, round_.Guard([=, this] { List(source + 1); }));
}

std::vector<const pb::Member*> Spares::Takers() const {
  std::vector<const pb::Member*> takers;
  for (const pb::Member& member : context_.control.state().members()) {
    if (member.id() != context_.control.self() && member.live() && !member.draining() &&
        context_.peers.BeatOf(member.id()).disk() != pb::DISK_FAILING) {
      takers.push_back(&member);
    }
  }
  const auto near = [&](auto* member) { return !Apart(member->zone(), context_.options.zone); };
  if (!std::ranges::all_of(takers, near)) std::erase_if(takers, near);
  return takers;
}

void Spares::Compare(NodeId after) {
  if (alone_->empty() || !busy()) return void(busy_until_ = 0);
  const std::vector takers = Takers();
  const auto next = std::ranges::upper_bound(takers, after, {}, &pb::Member::id);
  if (next == takers.end()) return Read(0);
  const pb::Member* member = *next;
  pb::ListRequest request;
  request.set_node(member->id());
  request.set_epoch(epoch_);
  const auto strike = [=, this](const Letter<pb::ListReply>& reply) {
    const pb::ListReply& theirs = reply.head;
    if (!theirs.error().empty()) {
      return context_.loop.After(kRetryDelay, round_.Guard([=, this] { Compare(after); }));
    }
    for (int i = 0; i < theirs.owners_size(); ++i) {
      const auto own = alone_->find(theirs.owners(i));
      if (own == alone_->end()) continue;
      own->second -= Interval::closed(theirs.firsts(i), theirs.lasts(i));
      if (own->second.empty()) alone_->erase(own);
    }
    Compare(request.node());
  };
  CallOne(context_.network, member->address(), kList, {request}, kTimeout, round_.Guard(strike));
}

void Spares::Read(size_t source) {
  if (source == sources_.size() || alone_->empty() || !busy()) return void(busy_until_ = 0);
  const auto records = std::make_shared<Records>();
  const auto read = [this, records, listing = alone_, from = sources_[source]] {
    const auto is_alone = [&](RecordKey listed) {
      const auto own = listing->find(listed.owner);
      return own != listing->end() && contains(own->second, listed.index);
    };
    if (from.keys && std::ranges::none_of(*from.keys, is_alone, [&](RecordKey key) {
          return ListedAs(key, {}, from.checkpoints);
        }))
      return;
    ScanSegment(disk_, from.segment, [&](RecordKey key, Bytes payload) {
      const RecordKey listed = ListedAs(key, payload, from.checkpoints);
      if (!is_alone(listed)) return;
      auto& left = (*listing)[listed.owner];
      left -= listed.index;
      if (left.empty()) listing->erase(listed.owner);
      records->emplace_back(key, std::move(payload));
    });
  };
  context_.loop.Offload(kDiskJob, read, round_.Guard([=, this] { Send(source, records); }));
}

void Spares::Send(size_t source, std::shared_ptr<Records> records) {
  if (records->empty()) return Read(source + 1);
  // The next member in a ring, so that each takes from one.
  const pb::Member* taker = nullptr;
  const NodeId self = context_.control.self();
  for (const pb::Member* member : Takers()) {
    if (full_.contains(member->id())) continue;
    if (!taker || member->id() - self < taker->id() - self) taker = member;
  }
  if (!taker || !busy()) return void(busy_until_ = 0);
  Letter<pb::SpareRequest> request;
  request.head.set_node(taker->id());
  request.head.set_checkpoints(sources_[source].checkpoints);
  for (size_t bytes = 0; const auto& [key, payload] : *records) {
    if (std::exchange(bytes, bytes + payload.size()) >= kCallBytes) break;
    request.head.add_owners(key.owner);
    request.head.add_indexes(key.index);
    request.parts.push_back(payload);
  }
  const auto sent = [=, this, node = taker->id(), count = std::ssize(request.parts),
                     began = context_.loop.Steady()](const Letter<pb::SpareReply>& reply) {
    // Resting as long as the call took leaves at least half of the link and the disk to ingest.
    Nanos rest = context_.loop.Steady() - began;
    if (!reply.head.error().empty()) {
      rest += kRetryDelay;
    } else if (reply.head.kept()) {
      records->erase(records->begin(), records->begin() + count);
    } else {
      full_.insert(node);
    }
    context_.loop.After(rest, round_.Guard([=, this] { Send(source, records); }));
  };
  CallOne(context_.network, taker->address(), kSpare, std::move(request), kTimeout,
          round_.Guard(sent));
}

void Spares::Tell(const pb::ListRequest& request, const Network::Respond& respond) {
  if (request.node() != context_.control.self() || request.epoch() != epoch_)
    throw Error("it knows of other members");
  if (!listed_) throw Error("it is still reading its logs");
  respond(Pack(*listed_));
}

void Spares::Keep(const pb::SpareRequest& request, std::vector<Bytes> parts,
                  Network::Respond respond) {
  if (request.node() != context_.control.self() || epoch_ == 0)
    throw Error("it is not that member");
  Storage& storage = context_.storage;
  uint64_t bytes = 0;
  for (const Bytes& part : parts) bytes += kRecordHeaderBytes + part.size();
  if (parts.empty() || bytes > storage.RoomForSpares()) return respond(Pack(pb::SpareReply()));
  RecordLog& log = request.checkpoints() ? storage.spare_checkpoints : storage.spare_batches;
  const auto reply = std::make_shared<pb::SpareReply>();
  reply->set_kept(true);
  for (int i = 0; i < std::ssize(parts); ++i) {
    log.Append({request.owners(i), request.indexes(i)}, std::move(parts[i]),
               [=, last = i + 1 == std::ssize(parts)](const std::optional<Location>& location) {
                 reply->set_kept(reply->kept() && location);
                 if (last) respond(Pack(*reply));
               });
  }
}

}  // namespace stitch
