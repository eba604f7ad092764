#include "trace/event/definitions.h"

#include "base/core/error.h"

namespace stitch {
namespace {

constexpr uint8_t kAccepted = 1;
constexpr uint8_t kPaired = 2;
constexpr uint8_t kHasEndpoints = 4;

constexpr uint8_t kTraced = 1;
constexpr uint8_t kInUnit = 2;
constexpr uint8_t kIsTask = 4;

size_t LongestLabel(ObjectKind kind) {
  return kind == ObjectKind::kStack ? kMaxStackBytes : kMaxNameBytes;
}

void WriteName(std::string_view name, WireWriter& out, size_t longest = kMaxNameBytes) {
  out.String(name.substr(0, longest));
}

std::string_view ReadName(WireReader& in, size_t longest = kMaxNameBytes) {
  const std::string_view name = in.String();
  if (name.size() > longest) throw Error("a name is over {} bytes", longest);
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
    const bool in_unit = thread.inner_pid != 0 || !thread.unit.empty();
    out.Varint((thread.traced ? kTraced : 0) | (in_unit ? kInUnit : 0) |
               (thread.task != 0 ? kIsTask : 0));
    WriteName(thread.name, out);
    WriteName(thread.tier, out);
    if (in_unit) {
      out.Varint(thread.inner_pid);
      WriteName(thread.unit, out);
    }
    if (thread.task != 0) out.Varint(thread.task);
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
    WriteName(object.label, out, LongestLabel(object.kind));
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
    const uint64_t bits = in.Varint();
    thread.traced = (bits & kTraced) != 0;
    thread.name = ReadName(in);
    thread.tier = ReadName(in);
    thread.inner_pid = (bits & kInUnit) != 0 ? in.Varint() : 0;
    thread.unit = (bits & kInUnit) != 0 ? ReadName(in) : "";
    thread.task = (bits & kIsTask) != 0 ? in.Varint() : 0;
  }
  batch.objects.resize(ReadCount(in));
  for (ObjectInfo& object : batch.objects) {
    object.id = ReadId(previous, in);
    const uint64_t kind = in.Varint();
    if (kind > static_cast<uint8_t>(kLastObjectKind)) throw Error("unknown object kind {}", kind);
    object.kind = static_cast<ObjectKind>(kind);
    const uint64_t bits = in.Varint();
    object.accepted = (bits & kAccepted) != 0;
    object.paired = (bits & kPaired) != 0;
    object.key = in.Fixed<uint64_t>();
    object.process = in.Varint();
    object.local = (bits & kHasEndpoints) != 0 ? in.Fixed<Endpoint>() : Endpoint{};
    object.remote = (bits & kHasEndpoints) != 0 ? in.Fixed<Endpoint>() : Endpoint{};
    object.label = ReadName(in, LongestLabel(object.kind));
  }
}

}  // namespace stitch
