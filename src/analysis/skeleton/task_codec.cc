#include "analysis/skeleton/task_codec.h"

#include "analysis/graph/fields.h"
#include "base/core/error.h"

namespace stitch::linking {
namespace {

constexpr uint64_t kOfPreview = 1;
constexpr uint64_t kApart = 2;

void PutPicks(std::span<const Order::Pick> picks, WireWriter& out) {
  out.Varint(picks.size());
  WireCursor cursor = out.Open(10 * picks.size());
  for (uint32_t previous = 0; const auto& [id, tag] : picks) {
    cursor.Varint(id - std::exchange(previous, id));
    cursor.Varint(tag);
  }
  out.Close(cursor);
}

void GetPicks(WireReader& in, std::vector<Order::Pick>& picks) {
  picks.resize(in.Count());
  for (uint32_t previous = 0; auto& [id, tag] : picks) {
    id = previous += in.Varint();
    tag = in.Varint();
  }
}

void PutServers(std::span<const uint64_t> servers, WireWriter& out) {
  out.Varint(servers.size());
  for (const uint64_t server : servers) out.Fixed(server);
}

std::vector<uint64_t> GetServers(WireReader& in) {
  std::vector<uint64_t> servers(in.Count());
  for (uint64_t& server : servers) server = in.Fixed<uint64_t>();
  return servers;
}

}  // namespace

void EncodeTask(const Task& task, WireWriter& out) {
  out.Signed(task.window);
  out.Varint(task.bytes);
  EncodeLedger(task.ledger, out);
  out.Fixed(task.events);
  out.Varint(task.requests);
  out.Varint(task.origins.size());
  for (const auto& [request, origin] : task.origins) {
    out.Varint(request);
    out.Fixed(origin);
  }
  PutServers(task.servers, out);
  out.Varint(task.untraced.has_value());
  if (task.untraced) PutServers(*task.untraced, out);
  out.Varint(task.orders.size());
  for (const Order& order : task.orders) {
    EncodeLot(order.lot, out);
    EncodeOrder(order, out);
  }
  out.Varint((task.preview ? kOfPreview : 0) | (task.apart ? kApart : 0));
  out.Varint(task.alike.size());
  for (const std::vector<Nanos>& latencies : task.alike) {
    out.Varint(latencies.size());
    for (const Nanos latency : latencies) out.Signed(latency);
  }
  if (!task.apart) return;
  PutServers(task.apart->untraced, out);
  out.Varint(task.apart->strangers.size());
  for (const uint32_t request : task.apart->strangers) out.Varint(request);
  out.String(task.apart->records);
  out.Varint(task.apart->state.has_value());
  if (task.apart->state) out.String(*task.apart->state);
}

Task DecodeTask(WireReader& in) {
  Task task{.window = in.Signed(),
            .bytes = in.Varint(),
            .ledger = DecodeLedger(in),
            .events = in.Fixed<Tally>(),
            .requests = static_cast<uint32_t>(in.Varint())};
  task.origins.resize(in.Count());
  for (auto& [request, origin] : task.origins) {
    request = in.Varint();
    origin = in.Fixed<Origin>();
    if (static_cast<size_t>(origin) >= kOriginNames.size()) throw Error("a task is malformed");
  }
  task.servers = GetServers(in);
  if (in.Varint() != 0) task.untraced = GetServers(in);
  task.orders.resize(in.Count());
  for (Order& order : task.orders) {
    order.lot = DecodeLot(in);
    DecodeOrder(in, order);
  }
  const uint64_t bits = in.Varint();
  task.preview = (bits & kOfPreview) != 0;
  task.alike.resize(in.Count());
  if (!task.alike.empty() && task.alike.size() != task.requests) throw Error("a task is malformed");
  for (std::vector<Nanos>& latencies : task.alike) {
    latencies.resize(in.Count());
    for (Nanos& latency : latencies) latency = in.Signed();
  }
  if ((bits & kApart) == 0) return task;
  task.apart = {GetServers(in)};
  task.apart->strangers.resize(in.Count());
  for (uint32_t& request : task.apart->strangers) request = in.Varint();
  task.apart->records = in.String();
  if (in.Varint() != 0) task.apart->state = in.String();
  return task;
}

void EncodeLot(LotId lot, WireWriter& out) {
  out.Signed(lot.window);
  out.Fixed(lot.stream);
}

LotId DecodeLot(WireReader& in) { return {in.Signed(), in.Fixed<StreamId>()}; }

void EncodeOrder(const Order& order, WireWriter& out) {
  PutPicks(order.of_requests, out);
  PutPicks(order.open, out);
}

void DecodeOrder(WireReader& in, Order& order) {
  GetPicks(in, order.of_requests);
  GetPicks(in, order.open);
}

}  // namespace stitch::linking
