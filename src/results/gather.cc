#include "results/gather.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kFirstSurveyTimeout = 300 * kMillisecond;
constexpr Nanos kReadTimeout = 5 * kSecond;
constexpr size_t kReadsAtOnce = 64;

}  // namespace

void Caller::Sleep(Nanos duration) const {
  Await<bool>(
      [&loop = loop, duration](auto done) { loop.After(duration, [done] { done(true); }); });
}

Gatherer::Gatherer(const Caller& caller, const std::string& home, WindowRange windows, int attempt)
    : caller_(caller), attempt_(attempt) {
  wire::SurveyRequest request;
  request.set_with_hosts(true);
  home_ = caller.CallAll(kSurvey, ToEach({home}, request), kReadTimeout).each[0].head;
  catalogs_ = {home_.sealed(), home_.provisional()};
  const std::vector addresses(home_.live_addresses().begin(), home_.live_addresses().end());
  const auto survey = [&] {
    atlas_ =
        caller.Await<Atlas>([&network = caller.network, addresses, windows, attempt](auto done) {
          TakeSurvey(network, addresses, windows, kFirstSurveyTimeout << attempt, std::move(done));
        });
  };
  survey();
  // What any node has called final stays so, whichever is asked next. But a survey shows only what
  // was stored before it began.
  if (atlas_.catalogs.sealed.version() > catalogs_.sealed.version()) {
    catalogs_ = atlas_.catalogs;
    if (!Empty(windows)) survey();
  }
}

void Gatherer::Read(const Query& query, WindowRange windows,
                    const std::function<void(const Entry&)>& visit) const {
  std::vector<Item> items;
  for (const Span& span : catalogs_.Spans(query.shelf, windows)) {
    const uint32_t partitions = query.one_partition ? 1 : span.partitions;
    for (uint32_t i = 0; i < partitions; ++i) items.push_back({span, i});
  }
  for (std::span rest(items); !rest.empty();) {
    const std::span wave = rest.first(std::min(rest.size(), kReadsAtOnce));
    rest = rest.subspan(wave.size());
    ReadAll(query, wave);
    for (Item& item : wave) std::ranges::for_each(std::exchange(item.entries, {}), visit);
  }
}

void Gatherer::ReadAll(const Query& query, std::span<Item> items) const {
  while (true) {
    Addressed<wire::ReadRequest> requests;
    std::vector<Item*> asked;
    for (Item& item : items) {
      if (auto next = NextRead(query, item)) {
        requests.push_back({next->first, {next->second}});
        asked.push_back(&item);
      }
    }
    if (asked.empty()) return;
    const auto replies = caller_.CallAll(kRead, std::move(requests), kReadTimeout << attempt_);
    for (size_t i = 0; i < asked.size(); ++i) {
      Block block = DecodeBlock(replies.each[i].parts);
      asked[i]->span.windows.begin = block.windows.end;
      std::ranges::move(block.entries, std::back_inserter(asked[i]->entries));
    }
  }
}

std::optional<std::pair<std::string, wire::ReadRequest>> Gatherer::NextRead(const Query& query,
                                                                            Item& item) const {
  while (!Empty(item.span.windows)) {
    Series series = item.span.Of(item.partition, query.shelf);
    Atlas::Source source;
    for (uint32_t i = 0; i < (query.one_partition ? item.span.partitions : 1); ++i) {
      const Series other =
          item.span.Of((item.partition + attempt_ * query.one_partition + i) % item.span.partitions,
                       query.shelf);
      const Atlas::Source found = atlas_.Find(other, item.span.windows, attempt_);
      if (found.reach > source.reach) std::tie(series, source) = std::tie(other, found);
    }
    if (source.node == nullptr) {
      SkipMissing(series, item);
      continue;
    }
    wire::ReadRequest request;
    *request.mutable_series() = ToWire(series);
    *request.mutable_windows() = ToWire(WindowRange{item.span.windows.begin, source.reach});
    request.set_fields(query.fields);
    request.set_reduction(query.reduction);
    request.set_hash(query.hash);
    return std::pair(source.node->address, request);
  }
  return std::nullopt;
}

void Gatherer::SkipMissing(const Series& series, Item& item) const {
  WindowRange& windows = item.span.windows;
  const bool may_return = !atlas_.silent.empty() || EndOf(atlas_.catalogs.sealed) > windows.begin;
  if (!series.provisional || (attempt_ == 0 && may_return)) {
    throw Error("the results from {} s on are unknown: no stitcher that answers holds them all{}",
                StartOf(windows.begin) / kSecond,
                atlas_.silent.empty() ? "" : fmt::format(" ({})", atlas_.silent));
  }
  Window next = windows.end;
  for (const Atlas::Node& node : atlas_.nodes) {
    const WindowSet later = node.Held(series) & AsInterval(windows);
    if (!later.empty()) next = std::min(next, later.begin()->lower());
  }
  windows.begin = next;
}

}  // namespace stitch::results
