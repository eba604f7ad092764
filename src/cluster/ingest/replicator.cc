#include "cluster/ingest/replicator.h"

#include "cluster/ingest/replicas.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr Nanos kRetryDelay = 100 * kMillisecond;
// A dead node ends the epoch sooner than this, so it matters only for a lost message.
constexpr Nanos kBaseTimeout = kSecond;
constexpr Nanos kTimeoutPerByte = 1000;

bool Same(const pb::Holdings& a, const pb::Holdings& b) {
  return a.next_sequence() == b.next_sequence() && a.checkpoint() == b.checkpoint() &&
         a.windows_before() == b.windows_before();
}

}  // namespace

Replicator::Replicator(IngestContext& context, const pb::Tenure& tenure, Copy& copy, Task changed)
    : context_(context),
      tenure_(tenure),
      copy_(copy),
      changed_(std::move(changed)),
      committed_(tenure.start().next_sequence()) {}

void Replicator::BeginEpoch() {
  epoch_.Reset();
  recovered_.reset();
  follower_.reset();
  pushing_ = whole_ = false;
  context_.loop.Post(epoch_.Guard([this] { Recover(); }));
}

bool Replicator::active() const {
  return whole_ && tenure_.whole_epoch() == tenure_.epoch() &&
         (tenure_.follower() != 0 || CopiesOf(context_.control.state()) == 1);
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
      sources.push_back(*member);
      if (TrustedMember(state, holder)) trusted = member;
    }
  }
  Fetch(trusted ? std::vector{*trusted} : sources);
}

void Replicator::Fetch(std::vector<pb::Member> sources) {
  if (sources.empty()) {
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
  uint64_t on_both = copy_.durable().next_sequence();
  if (tenure_.follower() != 0) {
    Push();
    if (!follower_) return;
    on_both = std::min(on_both, follower_->next_sequence());
  }
  whole_ |= on_both >= *recovered_;
  if (active()) committed_ = std::max(committed_, on_both);
}

void Replicator::Push() {
  const pb::Member* member = FindById(context_.control.state().members(), tenure_.follower());
  if (pushing_ || !member) return;
  // An empty chunk asks what the follower has.
  Copy::Parcel parcel =
      follower_ ? copy_.Beyond(*follower_, context_.flow.Allowance()) : Copy::Parcel();
  if (follower_ && parcel.blobs.empty()) return;
  pushing_ = true;
  pb::CopyRequest request;
  *request.mutable_chunk() = parcel.chunk;
  const Task resume = [this] {
    pushing_ = false;
    changed_();
  };
  const auto on_reply = [=, this](const pb::CopyReply& reply, auto) {
    const bool stuck = follower_ && Same(*follower_, reply.holdings());
    follower_ = reply.holdings();
    stuck ? Later(resume) : resume();
  };
  const Task retry = [=, this] {
    follower_.reset();
    resume();
  };
  context_.storage.Load(std::move(parcel.blobs),
                        epoch_.Guard([=, this, member = *member](std::vector<Bytes> parts) {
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
  context_.network.Call(node.address(), Network::Lane::kCopies, method,
                        Pack(request, std::move(parts)), kBaseTimeout + kTimeoutPerByte * bytes,
                        epoch_.Guard([this, on_reply = std::move(on_reply),
                                      retry = std::move(retry)](std::optional<Message> message) {
                          const auto reply = Unpack<pb::CopyReply>(message);
                          if (!reply || !reply->ok()) return Later(retry);
                          on_reply(*reply, std::move(message->parts));
                        }));
}

}  // namespace stitch
