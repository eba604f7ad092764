#include "cluster/results/query/gatherer.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/core/hash.h"
#include "cluster/control/view.h"
#include "cluster/results/store/reduction.h"
#include "cluster/results/store/rollup.h"

namespace stitch::results {
namespace {

constexpr Nanos kFirstSurveyTimeout = 300 * kMillisecond;
constexpr Nanos kReadTimeout = 5 * kSecond;
constexpr size_t kReadsAtOnce = 256;

}  // namespace

void BlockingCalls::Sleep(Nanos duration) const {
  Await<bool>(
      [&loop = loop, duration](auto done) { loop.After(duration, [done] { done(true); }); });
}

Gatherer::Gatherer(BlockingCalls caller, const std::string& home, const wire::Catalog& known,
                   int attempt)
    : calls_(std::move(caller)), home_address_(home), attempt_(attempt) {
  wire::SurveyRequest request;
  request.set_with_hosts(true);
  request.set_known_seal(known.version());
  home_ = calls_.CallAll(kSurvey, ToEach({home}, request), kReadTimeout).each[0].head;
  catalogs_ = {ParseCatalog(home_.sealed()), home_.provisional()};
  catalogs_.Learn(known, {});
  const std::vector addresses(home_.live_addresses().begin(), home_.live_addresses().end());
  inventory_ = calls_.Await<Inventory>(
      [&network = calls_.network, addresses, attempt, sealed = catalogs_.sealed](auto done) {
        TakeSurvey(network, addresses, {0, kEndOfTime}, sealed, kFirstSurveyTimeout << attempt,
                   std::move(done));
      });
  if (inventory_.nodes.size() < home_.members()) {
    // A member that was not heard may know of a later seal.
    request.set_with_hosts(false);
    request.set_read_seal(true);
    request.set_require_seal(IsOutnumbered(inventory_.nodes.size(), home_.members()));
    const auto again = calls_.CallAll(kSurvey, ToEach({home}, request), kReadTimeout);
    inventory_.catalogs.Learn(ParseCatalog(again.each[0].head.sealed()), {});
  }
  // What any node has called final stays so, whichever is asked next. A step is stored well before
  // it is sealed, so the survey nearly always shows it; if not, a read fails and the next one will.
  catalogs_.Learn(inventory_.catalogs.sealed, {});
}

void Gatherer::Read(const Query& query, WindowRange windows,
                    const std::function<void(const Entry&)>& visit) const {
  ReadEach(query, {&windows, 1}, [&](size_t, const Entry& entry) { visit(entry); });
}

void Gatherer::ReadEach(const Query& query, std::span<const WindowRange> ranges,
                        const std::function<void(size_t, const Entry&)>& visit) const {
  ReadEach(query, ranges, [&](size_t range, const EraSpan&, uint32_t, const Entry& entry) {
    visit(range, entry);
  });
}

void Gatherer::ReadEach(
    const Query& query, std::span<const WindowRange> ranges,
    const std::function<void(size_t, const EraSpan&, uint32_t, const Entry&)>& visit) const {
  std::vector<Item> items;
  for (size_t range = 0; range < ranges.size(); ++range) {
    for (const EraSpan& span : query.supplements ? catalogs_.SupplementSpans(ranges[range], false)
                                                 : catalogs_.Spans(query.category, ranges[range])) {
      const uint32_t partitions = query.one_partition() && !span.overlay ? 1 : span.partitions;
      for (uint32_t i = 0; i < partitions; ++i) {
        if (!query.is_wanted || query.is_wanted(range, span, i)) items.push_back({span, i, range});
      }
    }
  }
  for (std::span rest(items); !rest.empty();) {
    const std::span wave = rest.first(std::min(rest.size(), kReadsAtOnce));
    rest = rest.subspan(wave.size());
    ReadAll(query, wave);
    for (Item& item : wave) {
      for (const Entry& entry : std::exchange(item.entries, {}))
        visit(item.range, item.span, item.partition, entry);
    }
  }
}

std::vector<Letter<wire::ReadReply>> Gatherer::Send(const Query& query,
                                                    Addressed<wire::ReadRequest> requests) const {
  const bool small = query.reduction == wire::ReadRequest::SUMMARIZE ||
                     query.reduction == wire::ReadRequest::FIND ||
                     query.reduction == wire::ReadRequest::PEAKS;
  const auto& method = small ? kReadReduced : kRead;
  return calls_.CallAll(method, std::move(requests), kReadTimeout << attempt_).each;
}

void Gatherer::ReadAll(const Query& query, std::span<Item> items) const {
  while (true) {
    Addressed<wire::ReadRequest> requests;
    std::vector<Item*> asked;
    for (Item& item : items) {
      if (auto next = NextRead(query, item)) {
        requests.push_back(std::move(*next));
        asked.push_back(&item);
      }
    }
    if (asked.empty()) return;
    const auto replies = Send(query, std::move(requests));
    for (size_t i = 0; i < asked.size(); ++i) {
      Block block = DecodeBlock(replies[i].parts);
      asked[i]->span.windows.begin = block.windows.end;
      std::ranges::move(block.entries, std::back_inserter(asked[i]->entries));
    }
  }
}

std::optional<Gatherer::Request> Gatherer::NextRead(const Query& query, Item& item) const {
  WindowRange& windows = item.span.windows;
  while (!Empty(windows)) {
    const Series series = item.span.Of(item.partition, query.category);
    const Inventory::Source source = Choose(query, series, windows);
    if (source.node == nullptr) {
      SkipMissing(series, item.span);
    } else if (query.reduction == wire::ReadRequest::SUMMARIZE && source.reach < windows.end &&
               item.span.sealed) {
      item.entries.push_back(
          {windows.begin, Field::kSummary, SummarizeSplit(query, series, windows)});
      windows.begin = windows.end;
    } else {
      Request request = RequestFor(query, series, windows.begin, source, item.range);
      request.second.head.set_indexed(item.span.overlay);
      return request;
    }
  }
  return std::nullopt;
}

// Heads are in one series, and every question reads them. So homes differ in the copy that they
// ask, and one that has a copy asks itself. A linker's node is spared, if another copy will do.
Inventory::Source Gatherer::Choose(const Query& query, const Series& series,
                                   WindowRange windows) const {
  const auto home = std::ranges::find(inventory_.nodes, home_address_, &Inventory::Node::address);
  if (query.one_partition() && attempt_ == 0 && home != inventory_.nodes.end() && !home->hung &&
      Reach(home->Held(series), windows.begin) >= windows.end) {
    return {&*home, windows.end};
  }
  uint64_t turn = query.one_partition() ? HashBytes(home_address_) : 0;
  const Inventory::Node* first = inventory_.Find(series, windows, turn).node;
  if (first != nullptr && first->links) ++turn;
  return inventory_.Find(series, windows, turn + attempt_);
}

Gatherer::Request Gatherer::RequestFor(const Query& query, const Series& series, Window begin,
                                       const Inventory::Source& source, size_t range) const {
  wire::ReadRequest request;
  *request.mutable_series() = ToWire(series);
  *request.mutable_windows() = ToWire(WindowRange{begin, source.reach});
  request.set_fields(query.fields);
  request.set_reduction(query.reduction);
  request.set_hash(query.hash);
  request.set_span(query.spans.empty() ? 1 : query.spans[range]);
  if (query.filter != nullptr) *request.mutable_filter() = ToWire(*query.filter);
  request.set_most(query.most);
  request.set_patience_ns(kReadTimeout << attempt_);
  request.mutable_keys()->Assign(query.keys.begin(), query.keys.end());
  return {source.node->address, {request}};
}

// Merging folds light causes, so adding up whatever each holder has would depend on who has what.
Bytes Gatherer::SummarizeSplit(const Query& query, const Series& series,
                               WindowRange windows) const {
  const auto ask = [&](WindowRange span) -> std::optional<std::vector<Bytes>> {
    const Inventory::Source source = inventory_.Find(series, span, attempt_);
    if (source.node == nullptr) FailAsUnknown(series, span);
    if (source.reach < span.end) return std::nullopt;
    const Query own = span.end - span.begin == 1 ? Query{.fields = Bit(Field::kSummary)} : query;
    const auto replies = Send(own, {RequestFor(own, series, span.begin, source)});
    std::vector<Bytes> summaries;
    for (const Entry& entry : DecodeBlock(replies[0].parts).entries)
      summaries.push_back(entry.bytes);
    return summaries;
  };
  return SummarizeAcross(ask, windows);
}

WindowSet Gatherer::OutOfReach(WindowRange windows) const {
  WindowSet all;
  for (const EraSpan& span : catalogs_.Spans(Category::kKept, windows)) {
    if (span.sealed) continue;
    WindowSet missing(AsInterval(span.windows));
    for (const Inventory::Node& node : inventory_.nodes)
      missing -= node.Held(span.Of(0, Category::kKept));
    all += missing;
  }
  return all;
}

void Gatherer::FailAsUnknown(const Series& series, WindowRange windows) const {
  const std::string text = fmt::format(
      "the results of {} are unknown: no stitcher that answers holds them all",
      absl::FormatTime(absl::FromUnixNanos(StartOf(windows.begin)), absl::UTCTimeZone()));
  // Another stitcher may reach those that are silent here.
  if (!inventory_.silent.empty()) throw Error("{} ({})", text, inventory_.silent);
  throw ResultsUnknown({windows.begin, inventory_.NextHeld(series, windows)}, text);
}

void Gatherer::SkipMissing(const Series& series, EraSpan& span) const {
  WindowRange& windows = span.windows;
  const bool may_return =
      !inventory_.silent.empty() || EndOf(inventory_.catalogs.sealed) > windows.begin;
  if (span.sealed || (attempt_ == 0 && may_return)) FailAsUnknown(series, windows);
  windows.begin = inventory_.NextHeld(series, windows);
}

}  // namespace stitch::results
