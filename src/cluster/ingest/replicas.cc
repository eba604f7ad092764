#include "cluster/ingest/replicas.h"

#include "cluster/control/gaps.h"
#include "trace/protocol/rpc.h"

namespace stitch {

Replicas::Replicas(IngestContext& context) : context_(context) {
  Handle(kStoreMethod, &Replicas::Store);
  Handle(kFetchMethod, &Replicas::Fetch);
}

void Replicas::FollowState(const std::map<uint64_t, Remains>& remains) {
  const Control& control = context_.control;
  std::map<TenureId, std::shared_ptr<Copy>> kept;
  std::set<TenureId> ended;
  for (const pb::Tenure& tenure : control.state().roster()) {
    const bool has = copies_.contains(tenure.id()) || remains.contains(RecordOwner(tenure));
    if (!Involves(tenure, control.self()) && (!has || control.IsKept(tenure))) continue;
    std::shared_ptr<Copy>& copy = kept[tenure.id()] = copies_[tenure.id()];
    if (tenure.ending() != pb::NOT_ENDED && !AwaitsDisk(tenure)) ended.insert(tenure.id());
    if (!copy || ended.contains(tenure.id()) != ended_.contains(tenure.id())) {
      context_.storage.Note(tenure);
    }
    if (copy) continue;
    const auto found = remains.find(RecordOwner(tenure));
    copy = std::make_shared<Copy>(context_.storage, tenure,
                                  found == remains.end() ? Remains() : found->second,
                                  FirstNeededWindow(tenure, control.seal()));
  }
  copies_ = std::move(kept);
  ended_ = std::move(ended);
}

void Replicas::FollowSeal() {
  const Control& control = context_.control;
  for (auto& [id, copy] : copies_) {
    const pb::Tenure& tenure = *FindById(control.state().roster(), id);
    copy->ForgetWindows(FirstNeededWindow(tenure, control.seal()));
    if (HasOpenGap(tenure)) copy->Park();
  }
}

uint64_t Replicas::cached_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, copy] : copies_) bytes += copy->cached_bytes();
  return bytes;
}

uint64_t Replicas::spilled_windows() const {
  uint64_t windows = 0;
  for (const auto& [id, copy] : copies_) windows += copy->windows().size();
  return windows;
}

void Replicas::Handle(std::string_view method, Handler handler) {
  Serve<pb::CopyRequest>(
      context_.network, method, [=, this](auto request, auto parts, auto respond) {
        if (request.incarnation() != context_.incarnation || context_.incarnation == 0) {
          return respond({});
        }
        if (Admit(request)) return (this->*handler)(request, std::move(parts), std::move(respond));
        // The caller may have seen the new placement first.
        context_.control.Sync([=, this](bool) {
          if (!Admit(request)) return respond({});
          (this->*handler)(request, parts, respond);
        });
      });
}

std::shared_ptr<Copy> Replicas::Admit(const pb::CopyRequest& request) const {
  const pb::Tenure* tenure = FindById(context_.control.state().roster(), request.tenure());
  const auto copy = copies_.find(request.tenure());
  if (context_.control.stopped() || copy == copies_.end() || tenure->epoch() != request.epoch()) {
    return nullptr;
  }
  return copy->second;
}

void Replicas::Store(const pb::CopyRequest& request, std::vector<Bytes> parts,
                     Network::Respond respond) {
  const pb::Tenure& tenure = *FindById(context_.control.state().roster(), request.tenure());
  // Credits hold back new batches, and this holds back a rebuild or spilled records. Their owner
  // still serves those, so windows seal and make room.
  const bool can_wait = tenure.whole_epoch() != tenure.epoch() ||
                        !Serves(tenure, context_.control.self()) ||
                        !request.chunk().windows().empty();
  if (context_.storage.level() >= pb::DISK_EXHAUSTED && can_wait && !parts.empty() &&
      !context_.flow.Urgent(tenure)) {
    return respond({});
  }
  if (request.chunk().windows().empty()) {
    size_t taken = 0;
    while (taken < parts.size() && (taken == 0 || !context_.budget.Full(Budget::kBatchMemory))) {
      context_.budget.Add(Budget::kBatchMemory, parts[taken++].size());
    }
    parts.resize(taken);
  }
  Admit(request)->committed = request.committed();
  Admit(request)->Accept(request.chunk(), std::move(parts), [=, this] {
    pb::CopyReply reply;
    if (const auto copy = Admit(request)) {
      reply.set_ok(true);
      *reply.mutable_holdings() = copy->holdings();
    }
    respond(Pack(reply));
  });
}

void Replicas::Fetch(const pb::CopyRequest& request, std::vector<Bytes> /*parts*/,
                     Network::Respond respond) {
  Copy::Parcel parcel = Admit(request)->Beyond(request.holdings(), context_.flow.FetchBytes());
  pb::CopyReply reply;
  reply.set_ok(true);
  *reply.mutable_chunk() = parcel.chunk;
  context_.storage.Load(std::move(parcel.blobs),
                        [=](std::vector<Bytes> parts) { respond(Pack(reply, std::move(parts))); });
}

}  // namespace stitch
