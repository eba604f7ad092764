#include "trace/event/batch.h"

#include <algorithm>

#include "base/core/error.h"
#include "base/core/version.h"
#include "base/core/wire.h"
#include "trace/event/body.h"

namespace stitch {
namespace {

// Damage is found after a batch is made, so only the cluster counts it.
constexpr auto kHeaderLosses = static_cast<size_t>(Loss::kSpoolDamaged);
constexpr uint8_t kOldestVersion = 2;
constexpr size_t kMostColumns = 32;
// Sums and differences of times below this cannot overflow.
constexpr Nanos kEndOfTime = Nanos{1} << 62;

void Validate(const BatchHeader& header) {
  if (header.events > kMaxBatchEvents) {
    throw Error("the batch has {} events; the limit is {}", header.events, kMaxBatchEvents);
  }
  if (header.host.empty() || header.host.size() > kMaxNameBytes) {
    throw Error("a host name must have 1 to {} bytes", kMaxNameBytes);
  }
  if (header.begin < 0 || header.progress < header.begin || header.progress >= kEndOfTime ||
      header.clock_offset < -header.begin || header.clock_offset >= kEndOfTime - header.progress) {
    throw Error("the batch's times are out of range");
  }
}

// The version is the seed, so that damage cannot pass one version off as the other.
uint64_t Checksum(uint8_t version, std::string_view fields, std::string_view body) {
  return HashBytes(body, HashBytes(fields, version == kOldestVersion ? 0 : version));
}

std::string Assemble(const BatchHeader& header, uint8_t version, std::string_view body) {
  Validate(header);
  WireWriter fields;
  fields.Fixed(header.stream);
  fields.Varint(header.sequence);
  fields.Varint(header.first_event);
  fields.Varint(header.events);
  fields.Varint(header.last ? 1 : 0);
  fields.Varint(header.begin / kTick);
  fields.Varint(header.progress / kTick - header.begin / kTick);
  fields.Signed(header.clock_offset);
  for (size_t i = 0; i < kHeaderLosses; ++i) fields.Varint(header.lost[i]);
  fields.String(header.host);
  fields.Varint(header.missed_switches);
  fields.Varint(header.epoch);
  fields.Varint(header.blind);

  WireWriter out;
  out.Raw(kBatchMagic);
  out.Fixed(version);
  out.Fixed(Checksum(version, fields.view(), body));
  out.String(fields.view());
  out.Raw(body);
  if (out.size() > kMaxBatchBytes) throw Error("the batch is over {} bytes", kMaxBatchBytes);
  return out.Take();
}

// Returns the body.
std::string_view Disassemble(std::string_view bytes, BatchHeader& header) {
  if (bytes.size() > kMaxBatchBytes) throw Error("the batch is over {} bytes", kMaxBatchBytes);
  if (!bytes.starts_with(kBatchMagic)) throw Error("this is not a batch");
  WireReader in(bytes.substr(kBatchMagic.size()));
  header.version = ReadVersion(in, kOldestVersion, kBatchVersion, "the batch");
  const auto checksum = in.Fixed<uint64_t>();
  WireReader fields(in.String());
  if (checksum != Checksum(header.version, fields.rest(), in.rest())) {
    throw Error("the batch is damaged: its checksum is wrong");
  }
  const auto ticks = [&] {
    return static_cast<Nanos>(std::min<uint64_t>(fields.Varint(), kEndOfTime / kTick - 1)) * kTick;
  };
  header.stream = fields.Fixed<StreamId>();
  header.sequence = fields.Varint();
  header.first_event = fields.Varint();
  header.events = std::min<uint64_t>(fields.Varint(), UINT32_MAX);
  header.last = fields.Varint() != 0;
  header.begin = ticks();
  header.progress = header.begin + ticks();
  header.clock_offset = fields.Signed();
  for (size_t i = 0; i < kHeaderLosses; ++i) header.lost[i] = fields.Varint();
  header.host = fields.String();
  const auto optional = [&] { return fields.rest().empty() ? 0 : fields.Varint(); };
  header.missed_switches = optional();
  header.epoch = optional();
  header.blind = optional();
  Validate(header);
  return in.rest();
}

bool IsSound(std::string_view bytes) {
  try {
    ReadBatchHeader(bytes);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::string EncodeBatch(const Batch& batch, KnownFiles& files) {
  for (const ObjectInfo& object : batch.objects) files.Learn(object);
  BatchHeader header = batch.header;
  uint32_t gaps = 0;
  const std::string body = EncodeBody(batch, files, gaps);
  header.events = batch.events.size() - gaps;
  return Assemble(header, kBatchVersion, body);
}

std::string EncodeBatch(const Batch& batch) {
  KnownFiles files;
  return EncodeBatch(batch, files);
}

BatchHeader ReadBatchHeader(std::string_view bytes) {
  BatchHeader header;
  Disassemble(bytes, header);
  return header;
}

std::string_view OpenBatch(std::string_view bytes, BatchHeader& header) {
  return Disassemble(bytes, header);
}

bool StartsWithBatch(std::string_view bytes) {
  try {
    WireReader in(bytes);
    in.Raw(kBatchMagic.size() + sizeof(uint8_t) + sizeof(uint64_t));
    // The header and each column are strings, so a batch ends where one of them does.
    for (size_t strings = 0; strings <= kMostColumns; ++strings) {
      in.String();
      if (IsSound(bytes.substr(0, bytes.size() - in.rest().size()))) return true;
    }
    return false;
  } catch (const Error&) {
    return false;
  }
}

void DecodeBatch(std::string_view bytes, Batch& batch) {
  DecodeBody(Disassemble(bytes, batch.header), batch);
}

void DecodeBatch(std::string_view bytes, MarkedBatch& batch) {
  WireReader body(Disassemble(bytes, batch.markers.header));
  DecodeMarkers(body, batch);
}

std::string ReplaceBatchHeader(std::string_view bytes, const BatchHeader& header) {
  BatchHeader old;
  const std::string_view body = Disassemble(bytes, old);
  STITCH_CHECK(header.events == old.events);
  return Assemble(header, old.version, body);
}

}  // namespace stitch
