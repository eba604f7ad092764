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
constexpr uint64_t kMostAtOnce = 8 * kRequestsAtOnce;  // In case all of a later window pass.
constexpr uint64_t kBytesAtOnce = 4 << 20;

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

std::shared_ptr<const SelectedWindows::Sums> SumOf(WindowInfo info,
                                                   std::span<const WindowRequests::One> requests) {
  info.head = {.ledger = info.head.ledger};
  const auto sums = std::make_shared<SelectedWindows::Sums>();
  sums->info = std::move(info);
  if (requests.empty()) return sums;
  Summary summary;
  for (const WindowRequests::One& one : requests) {
    sums->info.head.requests += one.weight;
    one.AddTo(summary, sums->info.head.latencies);
  }
  sums->info.head.latencies.SetCulprits(summary);
  sums->summary = summary.Encode();
  return sums;
}

}  // namespace

Selector SelectorOf(const Parameters& parameters, Results& results) {
  Selector selector{parameters.Text("endpoint"), parameters.Text("tier"), parameters.Text("host")};
  if (const auto client = parameters.Text("client")) selector.client = ParseClient(*client);
  if (const auto trace = parameters.Text("trace_id")) selector.trace = ParseTraceId(*trace);
  selector.request_id = parameters.Text("request_id");
  selector.keyed_id = results.KeyedIdOf(selector.endpoint);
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
      kept_(selector_.is_of_root() || selector_.is_of_id() ? nullptr : all.selected_windows()),
      longest_read_(std::max(kLongestRead, longest_period)),
      at_once_(kRequestsAtOnce) {}

std::string SelectedResults::Note(WindowRange range, WindowRange baseline) const {
  if (not_shown_) return std::string(kNotShownYet);
  if (found_ == 0)
    return fmt::format("No request that is still kept passed through there. {}", kOnlyRequests);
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

  std::erase_if(unread, [&](const WindowInfo& info) {
    if (info.window % stride == 0 || info.window == range.end - 1) return false;
    counts_[info.window].skipped = info.head.requests;
    Keep(SumOf(info, {}));
    return true;
  });
  // Indexes spare a read for each of many small windows. The read of a large one looks at its own.
  if (stride == 1 && !unread.empty()) {
    const std::vector<Window> likely = all_.WindowsThatMayHold(
        {unread.front().window, unread.back().window + 1}, selector_.Keys());
    std::erase_if(unread, [&](const WindowInfo& info) {
      if (std::ranges::binary_search(likely, info.window)) return false;
      Keep(SumOf(info, {}));
      return true;
    });
  }
  std::vector<Window> sampled;
  // What is at hand counts as read, so that an answer does not depend on earlier questions.
  std::erase_if(unread, [&](const WindowInfo& info) {
    if (read_ >= kRequestsRead) {
      counts_[info.window].skipped = info.head.requests;
      return true;
    }
    read_ += info.head.requests;
    if (stride > 1) sampled.push_back(info.window);
    const Made made = kept_ != nullptr ? kept_->Find(KeyOf(info)) : nullptr;
    if (made) Keep(made);
    return made != nullptr;
  });
  Read(unread);
  for (const Window window : sampled) {
    const auto made = made_.find(window);
    // Its index ruled it out, so it cost nothing.
    if (made == made_.end() || made->second->info.head.requests == 0)
      read_ -= counts_[window].requests;
  }
}

// The first round shows how much passes, and so how many windows the next has room for.
void SelectedResults::Read(std::span<WindowInfo> unread) {
  for (auto next = unread.begin(); next != unread.end();) {
    std::vector<Window> windows;
    uint64_t together = 0;
    for (auto at = next; at != unread.end() && together < at_once_; ++at) {
      windows.push_back(at->window);
      together += at->head.requests;
    }
    uint64_t bytes = 1;
    for (Picked& picked : all_.Pick(windows, {.selector = selector_}, false)) {
      for (const Bytes& graphs : picked.graphs) bytes += graphs.size();
      Add(std::move(*next++), std::move(picked));
    }
    at_once_ = std::clamp(together * kBytesAtOnce / bytes, kRequestsAtOnce, kMostAtOnce);
  }
}

void SelectedResults::Add(WindowInfo info, Picked graphs) {
  WindowRequests requests(std::move(graphs), {.selector = selector_});
  if (IsNotShownYet(info, info.head.requests, requests.candidates())) {
    not_shown_ = true;
    counts_[info.window].skipped = info.head.requests;
    return;
  }
  const SelectedWindows::Key key = KeyOf(info);
  const Made made = SumOf(std::move(info), requests.list());
  if (kept_ != nullptr && made->info.stored()) kept_->Keep(key, made);
  Keep(made);
}

void SelectedResults::Keep(const Made& made) {
  const WindowInfo& info = made->info;
  found_ += info.head.requests;
  // It may have none of the requests just because their host is late, or lost their events.
  if (info.head.requests > 0 || !info.waiting_for.empty() || LostEvents(info.head.ledger.lost) > 0)
    made_[info.window] = made;
}

std::vector<WindowInfo> SelectedResults::Windows(WindowRange range,
                                                 const EntryLatencies::Wanted& wanted) {
  Make(range);
  std::vector<WindowInfo> infos;
  for (auto at = made_.lower_bound(range.begin); at != made_.end() && at->first < range.end; ++at) {
    infos.emplace_back(at->second->info).head.latencies.KeepEndpoints(wanted);
  }
  return infos;
}

Summary SelectedResults::Summarize(WindowRange range) {
  return std::move(SummarizeEach({&range, 1})[0]);
}

std::vector<Summary> SelectedResults::SummarizeEach(std::span<const WindowRange> ranges,
                                                    const Traffic&) {
  std::vector<Summary> summaries = all_.SummarizeEach(ranges);
  for (size_t i = 0; i < ranges.size(); ++i) {
    const Summary of_all = std::exchange(summaries[i], {});
    for (const WindowInfo& info : Windows(ranges[i])) {
      if (info.head.requests > 0) summaries[i].Merge(made_[info.window]->summary);
    }
    summaries[i].AddOpenHopsOf(of_all);
  }
  return summaries;
}

}  // namespace stitch
