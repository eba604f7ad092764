// Protocol Buffers' wire format, straight from the structs. A field that is zero is left out, and
// one with an unknown tag is passed over.
#include "analysis/slice/stored/carry.h"

#include <algorithm>
#include <bit>

#include "analysis/slice/link/inputs.h"
#include "analysis/slice/stored/fields.h"
#include "analysis/slice/stored/takeover.h"

namespace stitch::slice::carry {
namespace {

constexpr uint64_t kNumber = 0, kString = 2;
// Enough for the hops in hand and for a hang. Time before that is of unknown kind.
constexpr size_t kCarriedSpans = 32;
constexpr Nanos kAtRest = 100 * kMillisecond;

template <typename T>
concept Text = Is<T, std::string> || Is<T, std::array<uint8_t, 16>>;
template <typename T>
concept List = !Text<T> && requires(T list) { list.size(); } && !Is<T, HostWindowWriter>;
template <typename T>
concept Reference = requires(T ref) { ref.slot; };

// Most threads of a pool have long been asleep with nothing in hand. Their times and checksums do
// not compress, and no open hop needs them.
bool IsAtRest(const Host& host, const Thread& thread) {
  return host.now - thread.seen > kAtRest && host.jobs.Find(thread.work.job) == nullptr &&
         FindInput(host, thread, 0, [](const Job&) { return true; }) == nullptr &&
         !thread.sched.timeline.empty() && thread.sched.state >= State::kWait;
}

// Its events go to the ledger.
Thread Lighten(const Host& host, Thread thread) {
  const Nanos since =
      host.now - static_cast<Nanos>(std::bit_floor<uint64_t>(host.now - thread.seen));
  thread.seen = thread.entered = since;
  thread.info.id = 0;
  thread.work = {.marked = since,
                 .attached = thread.work.attached,
                 .resumed = thread.work.resumed != 0 ? since : 0};
  Timeline& timeline = thread.sched.timeline;
  timeline[0] = {since, timeline.back().activity};
  timeline.Truncate(1);
  return thread;
}

void PutFields(const Host& host, const auto& fields, WireWriter& out);

template <typename T>
void Put(const Host& host, uint64_t tag, const T& value, bool even_if_empty, WireWriter& out) {
  const auto put_item = [&](const auto& item) { Put(host, tag, item, true, out); };
  if constexpr (std::is_scalar_v<T>) {
    if (static_cast<uint64_t>(value) == 0 && !even_if_empty) return;
    out.Varint(tag << 3 | kNumber);
    out.Varint(static_cast<uint64_t>(value));
  } else if constexpr (Text<T>) {
    if (value == T{} && !even_if_empty) return;
    out.Varint(tag << 3 | kString);
    out.String({reinterpret_cast<const char*>(value.data()), value.size()});
  } else if constexpr (Reference<T>) {
    Put(host, tag, value.serial, even_if_empty, out);
  } else if constexpr (Is<T, Input>) {
    if (JobOf(host, value) != nullptr) put_item(value.job);
  } else if constexpr (Is<T, HostWindowWriter>) {
    out.Varint(tag << 3 | kString);
    value.Save(out);
  } else if constexpr (Is<T, Timeline>) {
    for (size_t left = std::min(value.size(), kCarriedSpans); left > 0; --left)
      put_item(value[value.size() - left]);
  } else if constexpr (Is<T, IdTable<Thread>>) {
    value.ForEach([&](const Thread& one) {
      IsAtRest(host, one) ? put_item(Lighten(host, one)) : put_item(one);
    });
  } else if constexpr (std::ranges::range<T>) {
    std::ranges::for_each(value, put_item);
  } else if constexpr (List<T>) {
    value.ForEach(put_item);
  } else {
    thread_local WireWriter fields;  // No struct contains its like.
    fields.Clear();
    PutFields(host, Fields(value), fields);
    if (fields.size() == 0 && !even_if_empty) return;
    out.Varint(tag << 3 | kString);
    out.String(fields.view());
  }
}

void PutFields(const Host& host, const auto& fields, WireWriter& out) {
  uint64_t tag = 0;
  std::apply([&](const auto&... field) { (Put(host, ++tag, field, false, out), ...); }, fields);
}

struct Value {
  uint64_t number = 0;
  std::string_view bytes;
  size_t earlier = 0;  // With the same tag.
};

template <typename... T>
void GetFields(Takeover& takeover, std::string_view bytes, std::tuple<T&...> fields);

template <typename T>
void Get(Takeover& takeover, const Value& value, T& field) {
  if constexpr (std::is_scalar_v<T>) {
    field = static_cast<T>(value.number);
  } else if constexpr (Is<T, std::string>) {
    field = value.bytes;
  } else if constexpr (Text<T>) {
    std::ranges::copy(value.bytes.substr(0, field.size()), field.begin());
  } else if constexpr (Reference<T>) {
    takeover.Refer(value.number, field);
  } else if constexpr (Is<T, Input>) {
    takeover.Refer(value.number, field.job);
  } else if constexpr (Is<T, HostWindowWriter>) {
    WireWriter saved;
    saved.String(value.bytes);
    WireReader in(saved.view());
    field.Load(in);
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    if (value.earlier < field.size()) Get(takeover, value, field[value.earlier]);
  } else if constexpr (List<T>) {
    ReadItem(field, [&](auto& item) { Get(takeover, value, item); });
  } else {
    GetFields(takeover, value.bytes, Fields(field));
  }
}

template <typename... T>
void GetFields(Takeover& takeover, std::string_view bytes, std::tuple<T&...> fields) {
  // What is left out was zero, whatever its struct begins with.
  std::apply([&](T&... field) { ((List<T> ? void() : Get(takeover, {}, field)), ...); }, fields);
  std::array<size_t, sizeof...(T) + 1> seen{};
  for (WireReader in(bytes); !in.done();) {
    const uint64_t key = in.Varint();
    Value value = key % 8 == kNumber ? Value{in.Varint()} : Value{0, in.String()};
    if (key >> 3 >= seen.size()) continue;
    value.earlier = seen[key >> 3]++;
    uint64_t tag = 0;
    std::apply(
        [&](T&... field) { ((++tag == key >> 3 ? Get(takeover, value, field) : void()), ...); },
        fields);
  }
}

}  // namespace

std::string Encode(const StreamState& state) {
  Ledger ledger = state.host.ledger;
  Tally& background = ledger.unmatched[static_cast<size_t>(Unmatched::kBackground)];
  state.host.threads.ForEach([&](const Thread& thread) {
    if (!IsAtRest(state.host, thread)) return;
    background += thread.work.events;
    background += thread.work.idle_events;
  });
  WireWriter out;
  PutFields(state.host, Fields(state, ledger), out);
  return out.Take();
}

void Decode(std::string_view bytes, StreamState& state) {
  Takeover takeover(state);
  GetFields(takeover, bytes, Fields(state, state.host.ledger));
  takeover.Finish();
}

}  // namespace stitch::slice::carry
