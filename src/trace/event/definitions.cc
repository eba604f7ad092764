#include "trace/event/definitions.h"

#include "base/core/error.h"

namespace stitch {
namespace {

constexpr uint8_t kAccepted = 1;
constexpr uint8_t kPaired = 2;
constexpr uint8_t kHasEndpoints = 4;

void WriteName(std::string_view name, WireWriter& out) {
  out.String(name.substr(0, kMaxNameBytes));
}

std::string_view ReadName(WireReader& in) {
  const std::string_view name = in.String();
  if (name.size() > kMaxNameBytes) throw Error("a name is over {} bytes", kMaxNameBytes);
  return name;
}

size_t ReadCount(WireReader& in) {
  const size_t count = in.Count();
  if (count > 2 * kMaxBatchEvents) throw Error("the batch has too many definitions");
  return count;
}

// Ids are written as differences, which are small and repeat.
void WriteId(Id id, Id& previous, WireWriter& out) {
  out.Signed(static_cast<int32_t>(id - std::exchange(previous, id)));
}

Id ReadId(Id& previous, WireReader& in) { return previous += static_cast<Id>(in.Signed()); }

}  // namespace

void WriteDefinitions(const Batch& batch, WireWriter& out) {
  Id previous = 0;
  out.Varint(batch.threads.size());
  for (const ThreadInfo& thread : batch.threads) {
    WriteId(thread.id, previous, out);
    out.Varint(thread.process);
    out.Varint(thread.tid);
    out.Varint(thread.pid);
    out.Varint(thread.traced ? 1 : 0);
    WriteName(thread.name, out);
    WriteName(thread.tier, out);
  }
  out.Varint(batch.objects.size());
  for (const ObjectInfo& object : batch.objects) {
    const bool endpoints = object.local != Endpoint{} || object.remote != Endpoint{};
    WriteId(object.id, previous, out);
    out.Varint(static_cast<uint8_t>(object.kind));
    out.Varint((object.accepted ? kAccepted : 0) | (object.paired ? kPaired : 0) |
               (endpoints ? kHasEndpoints : 0));
    out.Fixed(object.key);
    out.Varint(object.process);
    if (endpoints) {
      out.Fixed(object.local);
      out.Fixed(object.remote);
    }
    WriteName(object.label, out);
  }
}

void ReadDefinitions(WireReader& in, Batch& batch) {
  Id previous = 0;
  batch.threads.resize(ReadCount(in));
  for (ThreadInfo& thread : batch.threads) {
    thread.id = ReadId(previous, in);
    thread.process = in.Varint();
    thread.tid = in.Varint();
    thread.pid = in.Varint();
    thread.traced = in.Varint() != 0;
    thread.name = ReadName(in);
    thread.tier = ReadName(in);
  }
  batch.objects.resize(ReadCount(in));
  for (ObjectInfo& object : batch.objects) {
    object.id = ReadId(previous, in);
    const uint64_t kind = in.Varint();
    if (kind > static_cast<uint8_t>(ObjectKind::kOther))
      throw Error("unknown object kind {}", kind);
    object.kind = static_cast<ObjectKind>(kind);
    const uint64_t bits = in.Varint();
    object.accepted = (bits & kAccepted) != 0;
    object.paired = (bits & kPaired) != 0;
    object.key = in.Fixed<uint64_t>();
    object.process = in.Varint();
    object.local = (bits & kHasEndpoints) != 0 ? in.Fixed<Endpoint>() : Endpoint{};
    object.remote = (bits & kHasEndpoints) != 0 ? in.Fixed<Endpoint>() : Endpoint{};
    object.label = ReadName(in);
  }
}

}  // namespace stitch
