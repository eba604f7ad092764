#include "query/answers/selection.h"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/core/number.h"
#include "query/answers/reading.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

// Each range gets about half of what is left, so the first and most recent gets the most.
constexpr uint64_t kRequestsRead = 500'000;
constexpr uint64_t kRequestsPicked = 50'000;
constexpr double kMostPass = 0.9;
constexpr Window kLongestRead = 32768;
constexpr uint64_t kRequestsAtOnce = 16384;

// "10.0.0.1", "10.0.0.1:80", "::1" or "[::1]:80".
Endpoint ParseClient(const std::string& text) {
  std::string address = text;
  Endpoint client;
  bool valid = true;
  const size_t colon = text.rfind(':');
  if (colon != text.npos && (text.find(':') == colon || text.find("]:") + 1 == colon)) {
    valid = ParseNumber(std::string_view(text).substr(colon + 1), client.port);
    address.resize(colon);
  }
  if (address.starts_with('[') && address.ends_with(']'))
    address = address.substr(1, address.size() - 2);
  if (address.find(':') == address.npos) address = "::ffff:" + address;
  if (!valid || inet_pton(AF_INET6, address.c_str(), client.address.data()) != 1) {
    throw UsageError(
        "client: \"{}\" is not an address such as 10.0.0.1, 10.0.0.1:5000 or [::1]:5000",
        Printable(text));
  }
  return client;
}

// Also from a whole traceparent header, or in the form of a UUID.
TraceId ParseTraceId(const std::string& text) {
  std::string digits = text.size() == 55 && text[2] == '-' ? text.substr(3, 32) : text;
  std::erase(digits, '-');
  const std::optional<TraceId> trace = ParseTrace(digits);
  if (!trace || *trace == TraceId{}) {
    throw UsageError("trace_id: \"{}\" is not a trace id, which is 32 hex digits", Printable(text));
  }
  return *trace;
}

}  // namespace

Selector SelectorOf(const Parameters& parameters) {
  Selector selector{parameters.Text("endpoint"), parameters.Text("tier"), parameters.Text("host")};
  if (const auto client = parameters.Text("client")) selector.client = ParseClient(*client);
  if (const auto trace = parameters.Text("trace_id")) selector.trace = ParseTraceId(*trace);
  selector.failed = parameters.Switch("failed");
  return selector;
}

TrafficThrough::TrafficThrough(Results& results, WindowRange range, const Traffic& asked,
                               std::string_view tier, bool has_graphs)
    : summary_(results.Summarize(range)) {
  const auto entries = summary_.Read({""}).entries;
  uint64_t all = 0;
  for (const auto& [entry, requests] : entries) all += requests;
  if (has_graphs && all <= kRequestsPicked) return;
  for (const auto& [entry, requests] : entries) {
    if (asked.entry.value_or(entry) != entry) continue;
    uint64_t through = 0;
    for (const auto& [name, endpoint] : summary_.Read({entry}).endpoints) {
      uint64_t hops = 0;
      for (const auto& [route, calls] : endpoint.calls) hops += LastTier(route) == tier ? calls : 0;
      const uint64_t own = endpoint.latencies.Count();
      through += std::min(hops, own);
      if (2 * hops > own && !name.empty() && asked.Has(entry, name))
        traffics_.insert({entry, name});
    }
    if (through >= kMostPass * requests && !asked.endpoint) traffics_.insert({entry});
  }
}

SelectedResults::SelectedResults(Results& all, const Extent& extent, Selector selector,
                                 Window longest_period)
    : all_(all),
      extent_(extent),
      selector_(std::move(selector)),
      longest_read_(std::max(kLongestRead, longest_period)) {}

std::string SelectedResults::Note(WindowRange range, WindowRange baseline) const {
  if (not_shown_) return std::string(kNotShownYet);
  if (found_ == 0)
    return fmt::format("No request whose graph is kept passed through there. {}", kOnlyRequests);
  std::string note;
  for (const auto& [name, period] : {std::pair("range", range), {"baseline", baseline}}) {
    if (const double part = PartRead(period); part < 1) {
      AddNote(note, fmt::format("Evenly spaced windows with {:.2g}% of the {}'s requests were "
                                "read, and its counts are of those.",
                                std::min(100 * part, 99.0), name));
    }
  }
  return note;
}

double SelectedResults::PartRead(WindowRange range) const {
  Counts sum;
  for (auto at = counts_.lower_bound(range.begin); at != counts_.end() && at->first < range.end;
       ++at) {
    sum.requests += at->second.requests;
    sum.skipped += at->second.skipped;
  }
  return sum.skipped == 0 ? 1 : 1 - 1.0 * sum.skipped / sum.requests;
}

void SelectedResults::Make(WindowRange range) {
  range.begin = std::max({range.begin, extent_.graphs_from, range.end - longest_read_});
  const auto is_covered = [&](WindowRange part) {
    return std::ranges::any_of(covered_, [&](WindowRange each) {
      return each.begin <= part.begin && part.end <= each.end;
    });
  };
  if (range.begin >= range.end || is_covered(range)) return;
  std::vector<WindowInfo> unread;
  uint64_t requests = 0;
  ForEachWindow(
      all_, range,
      [&](WindowInfo& info) {
        if (is_covered({info.window, info.window + 1})) return true;
        requests += counts_[info.window].requests = info.head.requests;
        info.head.latencies = {};
        unread.push_back(std::move(info));
        return true;
      },
      kLongestRead);
  // The windows stay the same while a live range moves on, so holders have their replies at hand.
  const size_t stride =
      std::bit_ceil(1 + requests / (1 + (kRequestsRead - std::min(read_, kRequestsRead)) * 2 / 3));
  covered_.push_back(range);

  const std::vector<Window> likely = all_.WindowsThatMayHold(range, selector_.Keys());
  std::erase_if(unread, [&](const WindowInfo& info) {
    const bool skipped = info.window % stride != 0 && info.window != range.end - 1;
    if (!skipped && std::ranges::binary_search(likely, info.window)) return false;
    if (skipped) counts_[info.window].skipped = info.head.requests;
    // It may have none of the requests just because their host is late, or lost their events.
    if (!info.waiting_for.empty() || LostEvents(info.head.ledger.lost) > 0) Keep(info, {});
    return true;
  });
  auto next = unread.begin();
  while (next != unread.end() && read_ < kRequestsRead) {
    std::vector<Window> windows;
    uint64_t together = 0;
    for (auto at = next; at != unread.end() && together < kRequestsAtOnce; ++at) {
      windows.push_back(at->window);
      together += at->head.requests;
    }
    read_ += together;
    for (Picked& graphs : all_.Pick(windows, {.selector = selector_}, false))
      Add(std::move(*next++), std::move(graphs));
  }
  for (; next != unread.end(); ++next) counts_[next->window].skipped = next->head.requests;
}

void SelectedResults::Add(WindowInfo info, Picked graphs) {
  WindowRequests requests(std::move(graphs), {.selector = selector_});
  if (IsNotShownYet(info, info.head.requests, requests.candidates())) {
    not_shown_ = true;
    counts_[info.window].skipped = info.head.requests;
    return;
  }
  Keep(std::move(info), requests.list());
}

void SelectedResults::Keep(WindowInfo info, std::span<const WindowRequests::One> requests) {
  info.head = {.ledger = info.head.ledger};
  Summary summary;
  for (const WindowRequests::One& one : requests) {
    const Request& request = one.Decode();
    info.head.latencies.Add(request);
    summary.Add(request);
  }
  found_ += info.head.requests = requests.size();
  const Window window = info.window;
  made_[window] = {std::move(info), summary.Encode()};
}

std::vector<WindowInfo> SelectedResults::Windows(WindowRange range,
                                                 const EntryLatencies::Wanted& wanted) {
  Make(range);
  std::vector<WindowInfo> infos;
  for (auto at = made_.lower_bound(range.begin); at != made_.end() && at->first < range.end; ++at) {
    infos.emplace_back(at->second.info).head.latencies.KeepEndpoints(wanted);
  }
  return infos;
}

Summary SelectedResults::Summarize(WindowRange range) {
  Summary summary;
  for (const WindowInfo& info : Windows(range)) summary.Merge(made_[info.window].summary);
  summary.AddOpenHopsOf(all_.Summarize(range));
  return summary;
}

}  // namespace stitch
