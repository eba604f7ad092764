#include "cluster/results/store/reduction.h"

#include <algorithm>

#include "analysis/join/group.h"
#include "analysis/join/postings.h"
#include "base/core/give_way.h"
#include "cluster/results/store/heads.h"
#include "cluster/results/store/peak_search.h"
#include "cluster/results/store/rollup.h"
#include "trace/protocol/rpc.h"

namespace stitch::results {
namespace {

std::array<uint8_t, 16> ArrayOf(const std::string& bytes) {
  return WireReader(bytes).Fixed<std::array<uint8_t, 16>>();
}

RequestFilter FromWire(const wire::Filter& wired) {
  RequestFilter filter{.least = wired.least_ns()};
  Selector& selector = filter.selector;
  if (wired.has_entry()) filter.entry = wired.entry();
  if (wired.has_origin()) filter.origin = static_cast<Origin>(wired.origin() % kOriginNames.size());
  if (wired.has_endpoint()) selector.endpoint = wired.endpoint();
  if (wired.has_tier()) selector.tier = wired.tier();
  if (wired.has_host()) selector.host = wired.host();
  if (wired.has_client())
    selector.client = {ArrayOf(wired.client()), static_cast<uint16_t>(wired.port())};
  if (wired.has_trace()) selector.trace = ArrayOf(wired.trace());
  if (wired.has_request_id()) selector.request_id = wired.request_id();
  selector.failed = wired.failed();
  selector.keyed_id = wired.keyed_id();
  return filter;
}

Block ReadSome(BlockStore& store, const Series& series, WindowRange windows,
               const BlockStore::ReadOptions& options) {
  GiveWay();
  Block block = store.Read(series, windows, options);
  if (Empty(block.windows)) throw Error("window {} is not held here", windows.begin);
  return block;
}

// Results with no index at all are from before there were any.
std::vector<Entry> WindowsThatMayHold(const Block& indexes, std::span<const uint64_t> keys,
                                      bool indexed) {
  std::vector<Entry> windows;
  for (const Entry& index : indexes.entries) {
    if (!index.bytes.empty() && MayHold(index.bytes.view(), keys))
      windows.push_back({index.window});
  }
  if (indexed || !indexes.entries.empty()) return windows;
  for (Window window = indexes.windows.begin; window < indexes.windows.end; ++window) {
    windows.push_back({window});
  }
  return windows;
}

// The graphs of one window, unless its indexes rule them all out. Slow graphs have none beside
// them, and are few.
std::optional<Block> GraphsUnlessRuledOut(BlockStore& store, const Series& series, Window window,
                                          uint32_t fields, const auto& may_hold) {
  const WindowRange one{window, window + 1};
  const Block indexes = ReadSome(store, series, one, {Bit(Field::kIndex)});
  const auto is_likely = [&](const Entry& index) { return may_hold(index.bytes.view()); };
  if (!indexes.entries.empty() && std::ranges::none_of(indexes.entries, is_likely))
    return std::nullopt;
  return ReadSome(store, series, one, {fields});
}

std::optional<Bytes> Find(BlockStore& store, const Series& series, RequestId id, uint32_t fields) {
  const auto block =
      GraphsUnlessRuledOut(store, series, id.window, fields,
                           [&](std::string_view index) { return MayHoldRequest(index, id.hash); });
  for (const Entry& entry : block.value_or(Block()).entries) {
    if (auto found = FindRequest(entry.bytes.view(), id)) return Bytes(std::move(*found));
  }
  return std::nullopt;
}

// Whether a piece may have a request that passes beside these, its slow graphs.
bool MayHaveOthers(const Entry& slow, const RequestFilter& filter) {
  std::array<size_t, kOriginNames.size()> too_fast{};
  for (const RequestOutline& request : join::StoredRequests(slow.bytes.view()).Outlines())
    too_fast[static_cast<size_t>(request.origin)] += request.latency < filter.least ? 1 : 0;
  return (filter.origin ? too_fast.at(static_cast<size_t>(*filter.origin))
                        : std::ranges::min(too_fast)) <= join::kTypical;
}

// The same for all of one window's pieces on Category::kKept.
bool MayHaveOthers(BlockStore& store, const Block& slow, const RequestFilter& filter) {
  const Block peaks = ReadSome(store, slow.series, slow.windows, {Bit(Field::kPeaks)});
  if (peaks.entries.size() != slow.entries.size()) return true;  // An earlier release's.
  const PeakKeys keys = filter.KeysOfPeaks();
  for (size_t i = 0; i < slow.entries.size(); ++i) {
    if (keys.BoundIn(peaks.entries[i].bytes.view()) >= filter.least &&
        (filter.least == 0 || MayHaveOthers(slow.entries[i], filter))) {
      return true;
    }
  }
  return false;
}

// It stops after about as many bytes as a plain read, so that no job is long.
Block Pick(BlockStore& store, const Series& series, WindowRange windows, uint32_t fields,
           const RequestFilter& filter) {
  const std::vector<uint64_t> keys = filter.selector.Keys();
  const PeakKeys peak_keys = filter.KeysOfPeaks();
  const auto may_hold = [&](std::string_view index) {
    const std::string_view peaks = PeaksIn(index);
    return MayHold(index, keys) && (peaks.empty() || peak_keys.BoundIn(peaks) >= filter.least);
  };
  Block picked{series, {windows.begin, windows.begin}};
  const auto add = [&](Window window, uint64_t left_out, std::string_view graphs) {
    WireWriter out;
    out.Varint(left_out);
    out.Raw(graphs);
    picked.entries.push_back({window, Field::kOtherGraphs, Bytes(out.Take())});
  };
  const size_t most = BlockStore::ReadOptions().bytes;
  for (size_t bytes = 0; bytes < most && picked.windows.end < windows.end;) {
    const Window window = picked.windows.end++;
    const auto block = GraphsUnlessRuledOut(store, series, window, fields, may_hold);
    if (!block) add(window, Picked::kUncounted, "");
    for (const Entry& entry : block.value_or(Block()).entries) {
      GiveWay();
      const Picked some = PickFrom(entry.bytes, filter);
      add(window, some.left_out, some.graphs.empty() ? "" : some.graphs[0].view());
      bytes += entry.bytes.size();
    }
    if (block && series.category == Category::kKept && MayHaveOthers(store, *block, filter))
      picked.entries.push_back({window, Field::kIndex});
  }
  return picked;
}

Bytes Encode(std::span<const Peak> peaks) {
  WireWriter out;
  for (const Peak& peak : peaks) {
    out.Signed(peak.window);
    out.Signed(peak.latency);
  }
  return Bytes(out.Take());
}

}  // namespace

wire::Filter ToWire(const RequestFilter& filter) {
  const Selector& selector = filter.selector;
  wire::Filter wired;
  wired.set_least_ns(filter.least);
  if (filter.entry) wired.set_entry(*filter.entry);
  if (filter.origin) wired.set_origin(static_cast<uint32_t>(*filter.origin));
  if (selector.endpoint) wired.set_endpoint(*selector.endpoint);
  if (selector.tier) wired.set_tier(*selector.tier);
  if (selector.host) wired.set_host(*selector.host);
  if (const auto& client = selector.client) {
    wired.set_client(client->address.data(), client->address.size());
    wired.set_port(client->port);
  }
  if (selector.trace) wired.set_trace(selector.trace->data(), selector.trace->size());
  if (selector.request_id) wired.set_request_id(*selector.request_id);
  wired.set_failed(selector.failed);
  wired.set_keyed_id(selector.keyed_id);
  return wired;
}

Block Reduce(BlockStore& store, const wire::ReadRequest& request) {
  const Series series = FromWire(request.series());
  const WindowRange windows = FromWire(request.windows());
  const auto one = [&](Field field, Bytes bytes) {
    return Block{series, windows, 0, {{windows.begin, field, std::move(bytes)}}};
  };
  switch (request.reduction()) {
    case wire::ReadRequest::SUMMARIZE:
      return one(Field::kSummary, SummarizeSeries(store, series, windows));
    case wire::ReadRequest::HEADS:
      return ReadHeads(store, series, windows, request.span());
    case wire::ReadRequest::PEAKS:
      return one(Field::kPeaks, Encode(SearchPeaks(store, series, windows,
                                                   FromWire(request.filter()), request.most())));
    case wire::ReadRequest::PICK:
      return Pick(store, series, windows, request.fields(), FromWire(request.filter()));
    case wire::ReadRequest::FIND: {
      const auto found = Find(store, series, {windows.begin, request.hash()}, request.fields());
      return found ? one(Field::kOtherGraphs, *found) : Block{series, windows};
    }
    default:
      break;
  }
  BlockStore::ReadOptions options{.fields = request.fields()};
  if (request.enough_bytes() != 0) options.bytes = std::min(options.bytes, request.enough_bytes());
  Block block = ReadSome(store, series, windows, options);
  const std::span keys(request.keys().data(), request.keys_size());
  if (request.reduction() == wire::ReadRequest::MAY_HOLD)
    block.entries = WindowsThatMayHold(block, keys, request.indexed());
  if (request.reduction() == wire::ReadRequest::POSTINGS) {
    for (Entry& entry : block.entries)
      entry.bytes = Bytes(PostingsWithMarks(entry.bytes.view(), keys));
    std::erase_if(block.entries, [](const Entry& entry) { return entry.bytes.empty(); });
  }
  return block;
}

Message ReplyOf(const Block& block) {
  wire::ReadReply head;
  head.set_end(block.windows.end);
  return Pack(head, EncodeBlock(block));
}

std::optional<Bytes> FindIn(BlockStore& store, const Series& series, RequestId id) {
  if (!store.Holds(series, {id.window, id.window + 1})) return std::nullopt;
  return Find(store, series, id, kGraphFields);
}

void AddPicked(const Entry& entry, Picked& picked) {
  WireReader in(entry.bytes.view());
  picked.left_out += in.Varint();
  if (!in.done()) picked.graphs.push_back(entry.bytes.Share(in.rest()));
}

std::vector<Peak> DecodePeaks(const Entry& entry) {
  std::vector<Peak> peaks;
  for (WireReader in(entry.bytes.view()); !in.done();) peaks.push_back({in.Signed(), in.Signed()});
  return peaks;
}

}  // namespace stitch::results
