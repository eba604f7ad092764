#include "cluster/store/record_format.h"

#include "base/core/hash.h"
#include "base/core/wire.h"

namespace stitch {
namespace {

constexpr std::string_view kMagic = "SLG1";

uint64_t Checksum(RecordKey key, std::string_view payload, uint64_t salt, uint64_t offset) {
  return HashBytes(payload, Mix(Mix(salt, offset), Mix(key.owner, key.index)));
}

}  // namespace

std::string RecordHeader(RecordKey key, std::string_view payload, uint64_t salt, uint64_t offset) {
  WireWriter out;
  out.Raw(kMagic);
  out.Fixed(static_cast<uint32_t>(payload.size()));
  out.Fixed(key);
  out.Fixed(Checksum(key, payload, salt, offset));
  return out.Take();
}

std::optional<Record> ParseRecord(std::string_view bytes, uint64_t salt, uint64_t offset) {
  if (bytes.size() < kRecordHeaderBytes || !bytes.starts_with(kMagic)) return std::nullopt;
  WireReader in(bytes.substr(kMagic.size()));
  const auto size = in.Fixed<uint32_t>();
  const auto key = in.Fixed<RecordKey>();
  const auto checksum = in.Fixed<uint64_t>();
  if (size > in.left()) return std::nullopt;
  const std::string_view payload = in.Raw(size);
  if (checksum != Checksum(key, payload, salt, offset)) return std::nullopt;
  return Record{key, payload, offset};
}

int ScanRecords(std::string_view segment, uint64_t salt,
                const std::function<void(const Record&)>& visit) {
  int unsound = 0;
  bool in_step = true;
  for (size_t at = 0; at < segment.size();) {
    const std::optional<Record> record = ParseRecord(segment.substr(at), salt, at);
    if (record) {
      if (record->key != kPadding) visit(*record);
      at += kRecordHeaderBytes + record->payload.size();
    } else {
      unsound += in_step;
      at = segment.find(kMagic, at + 1);
    }
    in_step = record.has_value();
  }
  return unsound;
}

}  // namespace stitch
