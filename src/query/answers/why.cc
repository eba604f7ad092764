// Fills in the periods that a question leaves open, and writes the verdict.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "analysis/explain/periods.h"
#include "analysis/explain/verdict.h"
#include "query/answers/answers.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/request_json.h"
#include "query/answers/sentence.h"

namespace stitch {
namespace {

constexpr Window kMinute = 60 * kSecond / kWindowLength;
constexpr Window kLookBack = 10 * kMinute;      // For the calm before a range.
constexpr Window kLongestScan = 120 * kMinute;  // Of windows that are read one by one.
constexpr size_t kLeastHistory = kMinute / 6;   // Before the latest minute.

constexpr size_t kRisesTried = 3;

// Other entry tiers are looked at only as a part of all requests.
constexpr double kMainEntry = 0.1;

struct Finding {
  Periods periods;
  std::string note;                       // How the periods were chosen, if that needs saying.
  std::vector<std::string_view> entries;  // Of both periods, the busiest first.
  EntryFilter entry;
  Verdict verdict;
};

using EntryCounts = std::map<std::string_view, uint64_t>;

std::vector<std::string_view> BusiestFirst(const EntryCounts& counts) {
  std::vector<std::string_view> names;
  std::ranges::copy(counts | std::views::keys, std::back_inserter(names));
  std::ranges::sort(names, {}, [&](auto name) { return std::pair(~counts.at(name), name); });
  return names;
}

NotFound NoSuchEntry(std::string_view asked, const std::vector<std::string_view>& entries) {
  return NotFound("no request entered at tier \"{}\"; they entered at: {}", Printable(asked),
                  Printable(fmt::to_string(fmt::join(entries, ", "))));
}

// How well a verdict answers: not at all, with time that nothing explains, or with a cause.
int Worth(const Verdict& verdict) {
  return verdict.causes.empty() ? 0 : verdict.causes[0].owner.kind == Kind::kUnknown ? 1 : 2;
}

bool IsHang(const Verdict& verdict) {
  return !verdict.causes.empty() && verdict.causes[0].open_hops > 0;
}

// What a search for rises came to.
struct Search {
  std::optional<Finding> found;
  std::string note;  // On the rises that it passed over.
};

class Inquiry {
 public:
  Inquiry(Results& results, const Parameters& parameters)
      : results_(results),
        percentile_(parameters.Percentile()),
        asked_entry_(parameters.Text("entry")),
        extent_(results.GetExtent()) {
    if (const auto range = parameters.Range("range", extent_.windows)) {
      range_ = Kept(*range, extent_, note_);
    }
    if (const auto baseline = parameters.Range("baseline", extent_.windows)) {
      baseline_ = Kept(*baseline, extent_, note_);
    }
  }

  Page Answer() {
    Scan();
    const Finding finding = BestOfEntries();
    if (asked_entry_ && !finding.entries.empty() &&
        std::ranges::find(finding.entries, *asked_entry_) == finding.entries.end()) {
      throw NoSuchEntry(*asked_entry_, finding.entries);
    }
    if (!finding.note.empty()) AddNote(note_, finding.note);
    if (finding.verdict.causes.empty()) HintAtRise(finding);
    // The extent moves on, so a final answer may not quote it.
    if (finding.verdict.range.requests == 0 && !IsFinal(finding) &&
        extent_.windows.begin < extent_.windows.end) {
      AddNote(note_, fmt::format("There are results for {}.", RangeText(extent_.windows)));
    }
    Page page;
    JsonWriter json(page.lines);
    json.Line([&] { Write(json, finding); });
    return page;
  }

 private:
  WindowRange LatestMinute() const {
    return {std::max(extent_.windows.begin, extent_.windows.end - kMinute), extent_.windows.end};
  }

  void Scan() {
    scanned_ = {extent_.windows.end - kLongestScan, extent_.windows.end};
    if (range_ || extent_.live) {
      const WindowRange range = range_.value_or(LatestMinute());
      scanned_ = {range.begin - (baseline_ ? 0 : kLookBack),
                  std::min(range.end, range.begin + kLongestScan)};
    }
    scanned_.begin = std::max(scanned_.begin, extent_.windows.begin);
    ForEachWindow(results_, scanned_, [&](WindowInfo& info) {
      if (info.head.requests > 0) latencies_[info.window] = std::move(info.head.latencies);
      if (const uint64_t lost = LostEvents(info.head.ledger.lost)) lost_[info.window] = lost;
      if (!info.waiting_for.empty()) waiting_[info.window] = std::move(info.waiting_for);
      return true;
    });
  }

  // Percentiles of unlike entry tiers do not mix: a batch job's slow calls to the last tier would
  // stand beside the users' requests that they delay, or be taken for the rise.
  std::vector<EntryFilter> EntriesToTry() const {
    EntryCounts counts;
    double total = 0;
    for (const auto& [window, latencies] : latencies_) {
      for (const auto& [name, histogram, slowest] : latencies.entries()) {
        counts[name] += histogram.Count();
        total += static_cast<double>(histogram.Count());
      }
    }
    if (asked_entry_ && !counts.empty() && !counts.contains(*asked_entry_) && !baseline_) {
      throw NoSuchEntry(*asked_entry_, BusiestFirst(counts));
    }
    if (asked_entry_) return {*asked_entry_};
    std::vector<EntryFilter> chosen;
    for (const std::string_view name : BusiestFirst(counts)) {
      if (counts[name] >= kMainEntry * total) chosen.emplace_back(name);
    }
    if (counts.size() != 1) chosen.emplace_back();
    return chosen;
  }

  void Select(EntryFilter entry) {
    entry_ = entry;
    timeline_.clear();
    for (const auto& [window, latencies] : latencies_) {
      Histogram own = latencies.Of(entry);
      if (own.Count() > 0) timeline_.emplace_hint(timeline_.end(), window, std::move(own));
    }
  }

  // Leaves the entry of the result selected.
  Finding BestOfEntries() {
    std::optional<Finding> best;
    EntryFilter best_entry;
    for (const EntryFilter entry : EntriesToTry()) {
      Select(entry);
      Finding finding = range_ ? OfRange(*range_) : extent_.live ? OfLatest() : OfScanned("");
      if (!best || Worth(finding.verdict) > Worth(best->verdict)) {
        best = std::move(finding);
        best_entry = entry;
      }
      if (Worth(best->verdict) == 2) break;
    }
    if (best_entry != entry_) Select(best_entry);
    return std::move(*best);
  }

  // Those that are not at hand yet are fetched together.
  void Fetch(std::initializer_list<WindowRange> ranges) {
    std::vector<WindowRange> missing;
    std::ranges::copy_if(ranges, std::back_inserter(missing), [&](WindowRange range) {
      return !summaries_.contains({range.begin, range.end});
    });
    std::vector<Summary> fetched = results_.SummarizeEach(missing);
    for (size_t i = 0; i < missing.size(); ++i) {
      summaries_.try_emplace({missing[i].begin, missing[i].end}, std::move(fetched[i]));
    }
  }

  Period Read(WindowRange range) {
    Fetch({range});
    return {range, summaries_.at({range.begin, range.end}).Read(entry_)};
  }

  // A short incident is lost in a long range, and one host of a thousand has too few of the
  // requests to move p99.
  void HintAtRise(const Finding& finding) {
    const WindowRange range = finding.periods.range;
    const Window since = extent_.live || range_ ? range.begin : 0;
    const Nanos usual = finding.verdict.baseline.latency;
    const std::ranges::subrange windows(timeline_.lower_bound(range.begin),
                                        timeline_.lower_bound(range.end));
    const auto parts = range_ ? FindRises(timeline_, since, percentile_) : std::vector<Rise>();
    if (!parts.empty()) {
      AddNote(note_,
              fmt::format("The clearest rise here is at --range {}.", RangeText(parts[0].range)));
    } else if (usual > 0 && finding.verdict.rise > usual && !windows.empty()) {
      const Window worst = std::ranges::max_element(windows, {}, [&](const auto& window) {
                             return window.second.Percentile(percentile_);
                           })->first;
      const Window half = WindowOf(kSecond / 2);
      AddNote(note_, fmt::format("To explain its slowest moment all the same, ask with --range {}.",
                                 RangeText({worst - half, worst + half})));
    } else {
      HintAtTail(since);
    }
  }

  void HintAtTail(Window since) {
    constexpr double kTail = 99.9;
    const auto tail = percentile_ < kTail ? SearchAt(kTail, since).found : std::nullopt;
    if (!tail || tail->verdict.causes.empty()) return;
    AddNote(note_, fmt::format("But {}. Ask with --percentile {}.", Sentence(tail->verdict, kTail),
                               kTail));
  }

  Search SearchAt(double percentile, Window since) {
    Search search;
    const std::vector<Rise> rises = FindRises(timeline_, since, percentile);
    for (const Rise& rise : rises | std::views::take(kRisesTried)) {
      if (search.found) {
        AddNote(search.note, AlsoRose(rise.range));
        continue;
      }
      Finding finding =
          CompareAt(percentile, {rise.range, baseline_.value_or(rise.baseline)}, !rise.peak);
      if (!rise.peak || !IsBlip(finding.verdict, rise.range)) {
        search.found = std::move(finding);
      } else if (!finding.verdict.causes.empty()) {
        AddNote(search.note,
                fmt::format("There was a blip at --range {}: {}.", RangeText(rise.range),
                            Sentence(finding.verdict, percentile)));
      }
    }
    return search;
  }

  static std::string AlsoRose(WindowRange range) {
    return fmt::format("There is another rise at --range {}.", RangeText(range));
  }

  Finding Compare(Periods periods, bool searched, std::string note = "") {
    Finding finding = CompareAt(percentile_, periods, searched);
    finding.note = std::move(note);
    return finding;
  }

  Finding CompareAt(double percentile, Periods periods, bool searched) {
    Fetch({periods.range, periods.baseline});
    Period range = Read(periods.range);
    Period baseline = Read(periods.baseline);
    AddEarlierWaits(range, baseline);
    EntryCounts counts = range.profile.entries;
    for (const auto& [name, count] : baseline.profile.entries) counts[name] += count;
    return {periods, "", BusiestFirst(counts),
            !entry_ && counts.size() == 1 ? counts.begin()->first : entry_,
            Explain(range, baseline, percentile, searched)};
  }

  // Requests that were cut off after seconds are in the range, but the hang that they were in was
  // reported before it.
  void AddEarlierWaits(Period& range, Period& baseline) {
    const Nanos slowest = range.profile.series.Total().Percentile(100);
    if (slowest < kSecond) return;
    const Window begin = std::max(extent_.windows.begin, range.windows.begin - WindowOf(slowest));
    range.profile.open = Read({begin, range.windows.end}).profile.open;
    std::erase_if(baseline.profile.open, [&](const OpenWait& wait) {
      return wait.window >= begin && wait.window < range.windows.end;
    });
  }

  Finding OfRange(WindowRange range) {
    if (baseline_) return Compare({range, *baseline_}, false);
    if (const auto calm = CalmBefore(timeline_, range, percentile_)) {
      return Compare({range, *calm}, false);
    }
    if (const auto rise = FindRise(timeline_, range.begin, percentile_)) {
      return Compare({range, rise->baseline}, false,
                     "Nothing precedes the range, so the baseline is its own calm start.");
    }
    const WindowRange after{range.end,
                            std::clamp(extent_.windows.end, range.end, range.end + kMinute)};
    return Compare({range, after}, false,
                   after.begin == after.end || range.begin == range.end
                       ? ""
                       : "Nothing precedes the range, so the baseline follows it.");
  }

  Finding OfLatest() {
    const WindowRange minute = LatestMinute();
    if (baseline_) return OfRange(minute);
    const auto history = std::distance(timeline_.begin(), timeline_.lower_bound(minute.begin));
    if (static_cast<size_t>(history) < kLeastHistory) {
      return OfScanned("There is too little history before the latest minute. ");
    }
    Finding finding = Compare({minute, *CalmBefore(timeline_, minute, percentile_)}, false);
    if (!finding.verdict.causes.empty()) return finding;
    // A rise that has just begun is lost in a whole minute.
    Search search = SearchAt(percentile_, minute.begin);
    if (search.found) {
      finding = std::move(*search.found);
      finding.note = "The latest minute as a whole did not rise, but this range did.";
    }
    AddNote(finding.note, search.note);
    return finding;
  }

  Finding OfScanned(const std::string& why) {
    auto [rise, others] = SearchAt(percentile_, 0);
    const bool over = rise && rise->periods.range.end < scanned_.end - kOpenWindows;
    Finding finding = rise && !over ? Finding() : OfLaterHalf();
    if (rise && !IsHang(finding.verdict)) {
      finding = std::move(*rise);
      finding.note = why + "The range is the clearest rise.";
    } else if (rise) {
      finding.note =
          why + "The range is the later half, which has a hang. " + AlsoRose(rise->periods.range);
    } else if (!timeline_.empty()) {
      finding.note = why + "No stretch stands out, so the range is the later half.";
    }
    AddNote(finding.note, others);
    return finding;
  }

  // The range runs to the very end, where a hang would be.
  Finding OfLaterHalf() {
    const Window middle = timeline_.empty()
                              ? scanned_.begin
                              : std::next(timeline_.begin(), std::ssize(timeline_) / 2)->first;
    const WindowRange later{middle, scanned_.end};
    const WindowRange earlier = baseline_.value_or(
        CalmBefore(timeline_, later, percentile_).value_or(WindowRange{middle, middle}));
    return Compare({later, earlier}, true);
  }

  static void WriteSide(JsonWriter& json, const char* key, WindowRange range,
                        const Verdict::Side& side) {
    json.Object(key, [&] {
      json.Field("from_ns", StartOf(range.begin))
          .Field("to_ns", StartOf(range.end))
          .Field("requests", side.requests)
          .Field("incomplete", side.incomplete)
          .Field("latency_ns", side.latency);
    });
  }

  static double Rounded(double value) { return std::round(value * 1e4) / 1e4; }

  static void WriteCause(JsonWriter& json, const Cause& cause) {
    WriteOwner(json, cause.owner);
    json.Field("ns", std::llround(cause.ns))
        .Field("share", Rounded(cause.share))
        .Field("text", Describe(cause.owner));
  }

  void Write(JsonWriter& json, const Finding& finding) const {
    const auto& [range, baseline] = finding.periods;
    const Verdict& verdict = finding.verdict;
    json.Field("verdict", Sentence(verdict, percentile_))
        .Field("percentile", percentile_)
        .Optional("entry", finding.entry.value_or(""))
        .Values("entries", finding.entries)
        .Field("final", IsFinal(finding))
        .Field("coverage", Rounded(verdict.coverage))
        .Field("rise_ns", verdict.rise)
        .Field("z", Rounded(verdict.test.z));
    WriteSide(json, "range", range, verdict.range);
    WriteSide(json, "baseline", baseline, verdict.baseline);
    json.Objects("causes", verdict.causes, [&](const Cause& cause) {
      WriteCause(json, cause);
      if (cause.open_hops > 0)
        json.Field("open_hops", cause.open_hops).Field("open_ns", cause.open_ns);
      json.Array("examples", cause.examples, [&](RequestId id) { json.Value(IdText(id)); })
          .Objects("via", cause.via, [&](const Cause& via) { WriteCause(json, via); });
    });
    WriteGaps(json, range);
    json.Optional("note", note_);
  }

  // A range that was cut off at the newest result will grow until every stream is ended and sealed.
  bool ReachesPastFinal(const Finding& finding) const {
    const Window end = std::max(finding.periods.range.end, finding.periods.baseline.end);
    const bool growing = extent_.live || extent_.draining;
    return end > extent_.final_before || (growing && end == extent_.windows.end);
  }

  bool IsFinal(const Finding& finding) const {
    return finding.periods.range.begin < finding.periods.range.end && !ReachesPastFinal(finding);
  }

  void WriteGaps(JsonWriter& json, WindowRange range) const {
    const auto within = [&](Window window) { return window >= range.begin && window < range.end; };
    uint64_t lost = 0;
    for (const auto& [window, events] : lost_) lost += within(window) ? events : 0;
    // The newest window waits for every host. The oldest waits only for those that are late.
    const auto oldest = waiting_.lower_bound(range.begin);
    const bool waits = oldest != waiting_.end() && within(oldest->first);
    range.end <= scanned_.end ? json.Field("lost_events", lost)
                              : json.Field("lost_events", nullptr);
    json.Values("waiting_for", waits ? oldest->second : std::vector<std::string>());
  }

  Results& results_;
  double percentile_;
  std::optional<std::string> asked_entry_;
  Extent extent_;
  std::string note_;
  std::optional<WindowRange> range_;
  std::optional<WindowRange> baseline_;

  WindowRange scanned_;
  std::map<Window, EntryLatencies> latencies_;
  std::map<Window, uint64_t> lost_;
  std::map<Window, std::vector<std::string>> waiting_;
  // By the ends of their ranges. The names in findings are views into them.
  std::map<std::pair<Window, Window>, Summary> summaries_;

  EntryFilter entry_;  // The one that is being tried,
  Timeline timeline_;  // and its latencies.
};

}  // namespace

Page AnswerWhy(Results& results, const Question& question, Nanos now) {
  return Inquiry(results, Parameters(question, {"range", "baseline", "percentile", "entry"}, now))
      .Answer();
}

}  // namespace stitch
