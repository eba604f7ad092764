#include "ingest/raw.h"

#include "base/error.h"
#include "ingest/checkpoint.h"
#include "protocol/rpc.h"

namespace stitch {
namespace {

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

Message Read(Disk& disk, const LogSegment& segment, const pb::RawRequest& request) try {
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

void ServeRaw(Loop& loop, Disk& disk, const Storage& storage, const pb::RawRequest& request,
              Network::Respond respond) {
  const RecordLog& log = request.from().empty() ? storage.checkpoints : storage.batches;
  const auto segment = log.SegmentAfter(request.after());
  if (!segment) {
    pb::RawReply end;
    end.set_ok(true);
    return respond(Pack(end));
  }
  const auto reply = std::make_shared<Message>();
  loop.Offload(
      Loop::Pool::kDisk, [=, &disk] { *reply = Read(disk, *segment, request); },
      [=] { respond(std::move(*reply)); });
}

}  // namespace stitch
