#include "cluster/ingest/replicator.h"

#include "cluster/control/restores.h"
#include "cluster/ingest/replicas.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kRetryDelay = 100 * kMillisecond;
// A dead node ends the epoch sooner than this, so it matters only for a lost message.
constexpr Nanos kBaseTimeout = kSecond;
constexpr Nanos kTimeoutPerByte = 1000;
constexpr Nanos kShortcutPatience = 2 * kSecond;

bool Same(const pb::Holdings& a, const pb::Holdings& b) {
  return a.next_sequence() == b.next_sequence() && a.checkpoint() == b.checkpoint() &&
         a.windows_before() == b.windows_before();
}

}  // namespace

Replicator::Replicator(IngestContext& context, const pb::Tenure& tenure, Copy& copy, Task changed,
                       Shortcut shortcut)
    : context_(context),
      tenure_(tenure),
      copy_(copy),
      changed_(std::move(changed)),
      shortcut_(std::move(shortcut)),
      committed_(tenure.start().next_sequence()) {}

void Replicator::BeginEpoch() {
  epoch_.Reset();
  recovered_.reset();
  needed_.reset();
  links_.clear();
  whole_ = active_ = false;
  context_.loop.Post(epoch_.Guard([this] { Recover(); }));
}

void Replicator::Later(Task task) {
  context_.loop.After(kRetryDelay, epoch_.Guard(std::move(task)));
}

void Replicator::Recover() {
  const pb::ControlState& state = context_.control.state();
  std::vector<pb::Member> sources;
  const pb::Member* trusted = nullptr;
  for (const pb::Tenure::Holder& holder : tenure_.holders()) {
    if (holder.node() == context_.control.self()) {
      if (holder.incarnation() == context_.incarnation) return Fetch({});
    } else if (const pb::Member* member = FindById(state.members(), holder.node())) {
      if (!member->live() && MissedRestore(*member, state)) continue;
      sources.push_back(*member);
      if (TrustedMember(state, holder)) trusted = member;
    }
  }
  std::ranges::partition(sources, &pb::Member::live);
  Fetch(trusted ? std::vector{*trusted} : sources);
}

bool Replicator::LacksNothing() const {
  const uint64_t durable = copy_.durable().next_sequence();
  if (tenure_.ending() == pb::COPIES_LOST) return false;
  return durable >= context_.peers.reports().AcknowledgedOf(tenure_).next_sequence() &&
         (tenure_.ending() != pb::NOT_ENDED || durable >= needed_.value_or(UINT64_MAX));
}

void Replicator::Fetch(std::vector<pb::Member> sources) {
  if (sources.empty() || (!sources.front().live() && LacksNothing())) {
    recovered_ = copy_.durable().next_sequence();
    return changed_();
  }
  const Task retry = [this] { Recover(); };
  pb::CopyRequest request;
  *request.mutable_holdings() = copy_.holdings();
  const auto on_reply = [=, this](const pb::CopyReply& reply, std::vector<Bytes> parts) {
    if (parts.empty()) return Fetch({sources.begin() + 1, sources.end()});
    copy_.Accept(reply.chunk(), std::move(parts), epoch_.Guard([=, this] {
      if (Same(copy_.holdings(), request.holdings())) return Later(retry);
      Fetch(sources);
    }));
  };
  Call(sources.front(), kFetchMethod, request, {}, on_reply, retry);
}

void Replicator::Advance() {
  if (!recovered_) return;
  // A node drops its copy when its move is called off.
  std::erase_if(links_, [&](const auto& link) {
    return !link.second.pushing && !Involves(tenure_, link.first);
  });
  const pb::ControlState& state = context_.control.state();
  const bool was_active = std::exchange(active_, false);
  uint64_t on_all = copy_.durable().next_sequence();
  if (tenure_.follower() != 0) {
    const std::optional<uint64_t> held = Level(tenure_.follower());
    // A follower that misses a call still counts for what it had.
    if (!held && !was_active) return;
    on_all = std::min(on_all, held.value_or(committed_));
  }
  whole_ |= on_all >= *recovered_;
  if (!whole_ || (tenure_.follower() == 0 && CopiesOf(state) > 1)) return;
  if (tenure_.whole_epoch() != tenure_.epoch()) {
    if (tenure_.holders().empty()) return;
    for (const pb::Tenure::Holder& holder : tenure_.holders()) {
      if (!TrustedMember(state, holder)) return;
      if (Serves(tenure_, holder.node())) continue;
      const std::optional<uint64_t> held = Level(holder.node());
      if (!held) return;
      on_all = std::min(on_all, *held);
    }
  }
  const bool kept = context_.control.IsKept(tenure_);
  active_ = kept || was_active || on_all == committed_;
  if (kept) committed_ = std::max(committed_, on_all);
  for (const NodeId node : {tenure_.next_owner(), tenure_.next_follower()}) {
    if (node != 0 && !Serves(tenure_, node)) Level(node);
  }
}

std::optional<uint64_t> Replicator::Level(NodeId node) {
  Link& link = links_.try_emplace(node, context_.loop.Steady()).first->second;
  const pb::Member* member = FindById(context_.control.state().members(), node);
  if (member && !link.pushing) Push(*member, link);
  return link.holdings ? std::optional(link.holdings->next_sequence()) : std::nullopt;
}

void Replicator::Push(const pb::Member& member, Link& link) {
  if (link.holdings && context_.loop.Steady() - link.made_at < kShortcutPatience &&
      shortcut_(link.holdings->next_sequence())) {
    return;
  }
  // An empty chunk asks what the node has.
  Copy::Parcel parcel =
      link.holdings ? copy_.Beyond(*link.holdings, context_.flow.Allowance()) : Copy::Parcel();
  if (link.holdings && parcel.blobs.empty()) return;
  link.pushing = true;
  pb::CopyRequest request;
  *request.mutable_chunk() = parcel.chunk;
  request.set_committed(committed_);
  const Task resume = [this, &link] {
    link.pushing = false;
    changed_();
  };
  const auto on_reply = [=, this, &link](const pb::CopyReply& reply, auto) {
    const bool stuck = link.holdings && Same(*link.holdings, reply.holdings());
    link.holdings = reply.holdings();
    stuck ? Later(resume) : resume();
  };
  const Task retry = [=, &link] {
    link.holdings.reset();
    resume();
  };
  context_.storage.Load(std::move(parcel.blobs), epoch_.Guard([=, this](std::vector<Bytes> parts) {
    Call(member, kStoreMethod, request, std::move(parts), on_reply, retry);
  }));
}

void Replicator::Call(const pb::Member& node, std::string_view method, pb::CopyRequest request,
                      std::vector<Bytes> parts, OnReply on_reply, Task retry) {
  if (node.address().empty()) return Later(std::move(retry));
  request.set_tenure(tenure_.id());
  request.set_epoch(tenure_.epoch());
  request.set_incarnation(node.incarnation());
  uint64_t bytes = method == kFetchMethod ? context_.flow.FetchBytes() : 0;
  for (const Bytes& part : parts) bytes += part.size();
  Nanos timeout = kBaseTimeout + kTimeoutPerByte * bytes;
  for (const NodeId end : {node.id(), context_.control.self()})
    timeout += SilenceAllowedFor(context_.peers.BeatOf(end));
  context_.network.Call(node.address(), Network::Lane::kCopies, method,
                        Pack(request, std::move(parts)), timeout,
                        epoch_.Guard([this, on_reply = std::move(on_reply),
                                      retry = std::move(retry)](std::optional<Message> message) {
                          const auto reply = Unpack<pb::CopyReply>(message);
                          if (!reply || !reply->ok()) return Later(retry);
                          on_reply(*reply, std::move(message->parts));
                        }));
}

}  // namespace stitch
