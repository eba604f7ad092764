#include "cluster/ingest/raw.h"

#include "base/core/error.h"
#include "cluster/ingest/checkpoint.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr size_t kDepartedTenures = 4096;

bool Wanted(const pb::RawRequest& request, RecordKey key, const Bytes& payload) {
  if (request.from().empty()) {
    return DecodeCheckpoint(payload.view()).head.mark().progress() <= request.until();
  }
  const auto from = request.from().find(key.owner);
  if (from == request.from().end() || std::cmp_less(key.index, from->second)) return false;
  const BatchHeader header = ReadBatchHeader(payload.view());
  return header.begin + header.clock_offset <= request.until() &&
         (request.host().empty() || request.host() == header.host);
}

Message ReadSegment(Disk& disk, const LogSegment& segment, const pb::RawRequest& request) try {
  pb::RawReply reply;
  reply.set_ok(true);
  reply.set_segment(segment.stem);
  std::vector<Bytes> parts;
  ScanSegment(disk, segment, [&](RecordKey key, Bytes payload) {
    if (key.index == kTenureNote) {
      reply.add_tenures()->ParseFromArray(payload.view().data(), payload.size());
    } else if (Wanted(request, key, payload)) {
      reply.add_owners(key.owner);
      parts.push_back(std::move(payload));
    }
  });
  return Pack(reply, std::move(parts));
} catch (const Error&) {
  return {};
}

}  // namespace

RawService::RawService(Loop& loop, Disk& disk, Control& control, const Storage& storage)
    : loop_(loop), disk_(disk), control_(control), storage_(storage) {
  control.OnState([this] { FollowState(); });
}

void RawService::FollowState() {
  for (pb::Tenure tenure : control_.log().just_left()) {
    if (tenure.ending() == pb::NOT_ENDED) {
      // It ended and left at one stroke. All that is known is that its records are sealed.
      tenure.set_ending(pb::CLOSED);
      tenure.mutable_end()->set_next_sequence(UINT64_MAX);
      tenure.mutable_end()->set_progress(StartOf(control_.seal().sealed_before()));
    }
    departed_.push_back(std::move(tenure));
    if (departed_.size() > kDepartedTenures) departed_.pop_front();
  }
}

void RawService::Read(const pb::RawRequest& request, Network::Respond respond) const {
  const auto segment = storage_.SegmentAfter(request.from().empty(), request.after());
  if (!segment) {
    pb::RawReply end;
    end.set_ok(true);
    if (request.from().empty()) {
      *end.mutable_tenures() = control_.state().roster();
      end.mutable_tenures()->Add(departed_.begin(), departed_.end());
      for (const pb::Tenure& former : control_.state().former()) {
        if (former.ending() == pb::COPIES_LOST) *end.add_tenures() = former;
      }
    }
    return respond(Pack(end));
  }
  const auto reply = std::make_shared<Message>();
  loop_.Offload(
      kDiskJob, [=, this] { *reply = ReadSegment(disk_, *segment, request); },
      [=] { respond(std::move(*reply)); });
}

}  // namespace stitch
