#include "cluster/results/query/incident_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include <numeric>
#include "analysis/detect/policy.h"

#include "base/core/compress.h"
#include "base/core/wire.h"
#include "cluster/store/small_file.h"
#include "query/answers/listed_incident.h"
#include "query/answers/parameters.h"
#include "query/answers/reading.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"

namespace stitch::results {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kMarkKey = "stitch/incidents/mark";
constexpr std::string_view kRecordPrefix = "stitch/incidents/record/";
constexpr std::string_view kOpenPrefix = "stitch/incidents/open/";
constexpr std::string_view kUnsearchedPrefix = "stitch/incidents/unsearched/";
const char* const kFile = "incidents";
constexpr size_t kMostWrites = 64;
constexpr size_t kMostWritten = 512 << 10;
constexpr size_t kMostRecordBytes = 16 << 20;
constexpr Window kShortestStep = kMinuteWindows;
// With its margins, so much is read in blocks of 4 s, in which a brief incident still shows.
constexpr Window kLongestSearch = kSpanFactor * Policy::kRangeBlocks;
constexpr Window kLongestStep = kLongestSearch - 2 * Policy::kLookBack;
constexpr size_t kMostOpenBytes = IncidentLog::kMostBytes / 4;
constexpr int kMostFatalSearches = 2;

// A host's return may yet change the windows that are not final. But a dead host holds them for
// good, and a verdict needs their graphs. So they are waited for half as long as graphs are kept.
Window UnchangingBefore(const Extent& extent) {
  if (!extent.expired && extent.graphs_from <= extent.windows.begin) return extent.final_before;
  return std::max(extent.final_before, std::midpoint(extent.graphs_from, extent.stored_before()));
}

using Entries = std::map<std::string, std::string>;

// Keys sort by the incident's end, and have its id, so that few records need to be unpacked.
std::string KeyOf(std::string_view prefix, Window ended, std::string_view id = "") {
  return fmt::format("{}{:010x}/{}", prefix, std::max<Window>(ended, 0), id);
}

void Add(std::string_view prefix, const IncidentRecord& record, Entries& entries) {
  entries[KeyOf(prefix, record.time().end, record.id.Text())] = Compress(record.Text());
}

IncidentRecord Unpack(const std::string& value) {
  std::string text;
  Decompress(value, kMostRecordBytes, text);
  return IncidentRecord::Parse(text);
}

// Those that have expired, and the oldest beyond `most_bytes`.
void Forget(std::string_view prefix, Window oldest, size_t most_bytes, Entries& entries) {
  entries.erase(entries.begin(), entries.lower_bound(KeyOf(prefix, oldest + 1)));
  size_t bytes = 0;
  for (const auto& [key, value] : entries) bytes += value.size();
  while (bytes > most_bytes) bytes -= entries.extract(entries.begin()).mapped().size();
}

// What follows an incident shows that it has ended, and what precedes it is its baseline.
WindowRange SearchedFor(WindowRange ends, const Extent& extent) {
  return Common(Around(ends, Policy::kLookBack), extent.windows);
}

// A time that was passed over, as a key and a value.
struct Unsearched {
  static constexpr uint64_t kUnreadable = 0;  // In place of a build.

  static Unsearched Parse(const Entries::value_type& entry) {
    Unsearched one;
    one.ends.begin = std::strtoll(entry.first.c_str() + kUnsearchedPrefix.size(), nullptr, 16);
    const std::pair<std::string, std::string> value = absl::StrSplit(entry.second, ' ');
    one.ends.end = std::strtoll(value.first.c_str(), nullptr, 10);
    one.build = std::strtoull(value.second.c_str(), nullptr, 16);
    return one;
  }

  // It joins one of the same build that it follows.
  void AddTo(Entries& entries) const {
    WindowRange joined = ends;
    for (const auto& entry : entries) {
      const Unsearched other = Parse(entry);
      if (other.build == build && other.ends.end == ends.begin) joined.begin = other.ends.begin;
    }
    entries[fmt::format("{}{:010x}", kUnsearchedPrefix, joined.begin)] =
        fmt::format("{} {:x}", joined.end, build);
  }

  static void Remove(WindowRange ends, Entries& entries) {
    for (const auto& entry : std::exchange(entries, {})) {
      const Unsearched one = Parse(entry);
      for (const WindowRange side :
           {WindowRange{0, ends.begin}, WindowRange{ends.end, INT64_MAX}}) {
        if (Length(Common(one.ends, side)) > 0)
          Unsearched{Common(one.ends, side), one.build}.AddTo(entries);
      }
    }
  }

  WindowRange ends;
  uint64_t build = 0;
};

// Only this may change: it may have been stored without a host that was then still awaited.
Page WhyOfStored(const IncidentRecord& record, const Extent& extent) {
  Json why = Json::parse(record.why);
  if (why.at("final") == true || record.time().end > extent.final_before) return {record.why};
  why["final"] = true;
  why["waiting_for"] = Json::array();
  return {why.dump() + '\n'};
}

// Others are about other incidents.
bool HasOnly(const Question& question, std::initializer_list<std::string_view> names) {
  return std::ranges::all_of(question.parameters, [&](const auto& parameter) {
    return parameter.second.empty() || std::ranges::count(names, parameter.first) > 0 ||
           (parameter.first == "percentile" && parameter.second == "99");
  });
}

}  // namespace

void IncidentLog::Log::Put(const std::string& key, std::string value) {
  Entries& entries = key.starts_with(kRecordPrefix) ? records
                     : key.starts_with(kOpenPrefix) ? open
                                                    : unsearched;
  entries[key] = std::move(value);
}

KnownIncidents IncidentLog::Log::Incidents(Window from) const {
  KnownIncidents known{.before = before};
  for (auto at = records.lower_bound(KeyOf(kRecordPrefix, from)); at != records.end(); ++at)
    known.stored.push_back(Unpack(at->second));
  for (const auto& [key, value] : open) known.open.push_back(Unpack(value));
  return known;
}

IncidentLog::IncidentLog(Answerer& fresh, Results& results, Transact transact, Disk& disk,
                         std::function<Nanos()> now, uint64_t build)
    : fresh_(fresh),
      results_(results),
      transact_(std::move(transact)),
      disk_(disk),
      now_(std::move(now)),
      build_(build),
      longest_step_(kLongestStep) {
  const Bytes saved = LoadSmallFile(disk, kFile);
  if (saved.empty()) return;
  WireReader in(saved.view());
  Log log{in.Signed(), in.Signed()};
  while (!in.done()) {
    const std::string key(in.String());
    log.Put(key, std::string(in.String()));
  }
  saved_ = known_ = std::make_shared<Log>(std::move(log));
}

void IncidentLog::Save() {
  const std::shared_ptr<const Log> log = Known();
  if (log == saved_) return;
  WireWriter out;
  out.Signed(log->begun);
  out.Signed(log->before);
  for (const auto* entries : {&log->records, &log->open, &log->unsearched}) {
    for (const auto& [key, value] : *entries) {
      out.String(key);
      out.String(value);
    }
  }
  SaveSmallFile(disk_, kFile, out.Take());
  saved_ = log;
}

std::shared_ptr<const IncidentLog::Log> IncidentLog::Known() {
  const std::lock_guard lock(mutex_);
  return known_;
}

Page IncidentLog::Ask(const Question& question) {
  if (question.name == "incidents" && HasOnly(question, {"range", "entry"})) {
    LearnOnce();
    return List(question, *Known());
  }
  if (question.name == "why" && question.parameters.contains("incident") &&
      HasOnly(question, {"incident", "range", "entry"})) {
    LearnOnce();
    return Open(question, *Known());
  }
  if (question.name == "why" && HasOnly(question, {"entry"})) return WhyOfNow(question, *Known());
  return fresh_.Ask(question);
}

// It is still searched for, since the log lacks the latest minutes and has forgotten the oldest.
Page IncidentLog::List(const Question& question, const Log& log) {
  const Parameters parameters(question, {"range", "entry", "percentile", "endpoint", "front"},
                              now_());
  const bool is_empty = log.records.empty() && log.open.empty() && log.unsearched.empty();
  IncidentSearch list;
  try {
    list = IncidentSearch::Parse(fresh_.Ask({"incident_records", question.parameters}));
  } catch (const FatalQuestion& error) {
    if (is_empty) throw;
    AddNote(list.note,
            fmt::format("Only the stored incidents are listed, and none that ended after {}: {}.",
                        TimeText(StartOf(log.before)), error.what()));
  }
  if (is_empty) return list.Rows();
  const WindowRange all = results_.GetExtent().windows;
  const WindowRange range = Common(
      parameters.Range("range", all).value_or(WindowRange{all.end - kListedByDefault, all.end}),
      all);
  for (const auto& entry : log.unsearched) {
    const auto [ends, build] = Unsearched::Parse(entry);
    if (!Meet(ends, range)) continue;
    AddNote(list.note,
            fmt::format("Not every incident that ended in {} is stored, since {}.", RangeText(ends),
                        build == Unsearched::kUnreadable
                            ? "results could not be read. It is tried again until they can"
                            : "the search failed. It is tried again after an upgrade"));
  }
  const std::optional<std::string> entry = parameters.Text("entry");
  list.records = log.Incidents(range.begin - Policy::kLookBack)
                     .List(std::move(list.records), Length(range) > kLongestSearch,
                           [&](const IncidentRecord& each) {
                             return Meet(each.time(), range) &&
                                    (!entry || each.id.IsAt(FromPrintable(*entry)));
                           });
  return list.Rows();
}

IncidentRecord IncidentLog::Find(const ListedIncident& id) {
  return IncidentSearch::Parse(fresh_.Ask({"incident_records", {{"incident", id.Text()}}}))
      .records.at(0);
}

Page IncidentLog::Open(const Question& question, const Log& log) try {
  const ListedIncident id = ListedIncident::Parse(question.parameters.at("incident"));
  const auto [record, is_stored] =
      log.Incidents(id.began).Open(id, std::bind_front(&IncidentLog::Find, this));
  return is_stored ? WhyOfStored(record, results_.GetExtent()) : Page{record.why};
} catch (const NotFound&) {
  if (!question.parameters.contains("range")) throw;
  return fresh_.Ask(question);
}

// It names its incident by the id that the list has.
Page IncidentLog::WhyOfNow(const Question& question, const Log& log) {
  Page page = fresh_.Ask(question);
  if (log.open.empty()) return page;
  const std::string id = Json::parse(page.lines).value("incident", "");
  if (id.empty()) return page;
  const ListedIncident name = log.Incidents(log.before).NameOf(ListedIncident::Parse(id));
  absl::StrReplaceAll({{id, name.Text()}}, &page.lines);
  return page;
}

MetaStore::Outcome IncidentLog::Run(MetaStore::Transaction transaction) {
  std::optional<MetaStore::Outcome> outcome = transact_(std::move(transaction));
  if (!outcome) throw Error("etcd does not answer");
  return *std::move(outcome);
}

// If etcd has been rebuilt, it gets back what this stitcher knows.
bool IncidentLog::Learn() {
  const auto revision_in = [](const MetaStore::Outcome& outcome) {
    return outcome.entries.empty() ? 0 : outcome.entries[0].revision;
  };
  if (revision_in(Run({.reads = {std::string(kMarkKey)}})) != revision_) {
    Log read;
    int64_t revision = 0;
    for (MetaStore::Entry& entry :
         Run({.reads = {std::string(kMarkKey), std::string(kRecordPrefix), std::string(kOpenPrefix),
                        std::string(kUnsearchedPrefix)}})
             .entries) {
      if (entry.key != kMarkKey) {
        read.Put(entry.key, std::move(entry.value));
        continue;
      }
      const std::pair<std::string, std::string> mark = absl::StrSplit(entry.value, ' ');
      if (absl::SimpleAtoi(mark.first, &read.before) && absl::SimpleAtoi(mark.second, &read.begun))
        revision = entry.revision;
    }
    std::tie(shared_, revision_) = std::pair(std::move(read), revision);
  }
  const std::shared_ptr<const Log> known = Known();
  const auto rank = [](const Log& log) {
    return std::tuple(log.begun != 0, -log.begun, log.before);
  };
  if (rank(shared_) < rank(*known)) {
    Publish(*known);
    return false;
  }
  const std::lock_guard lock(mutex_);
  if (*known != shared_) known_ = std::make_shared<Log>(shared_);
  return true;
}

// A stitcher that has just started may lack what was stored while it was away.
void IncidentLog::LearnOnce() try {
  if (learnt_) return;
  const std::lock_guard lock(learning_);
  if (!learnt_) Learn();
  learnt_ = true;
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): its own copy must do.
}

// The mark moves with the last of the writes. Returns false if another stitcher was first.
bool IncidentLog::Publish(Log next) {
  std::vector<MetaStore::Transaction::Write> writes;
  for (const auto entries : {&Log::unsearched, &Log::open, &Log::records}) {
    const auto &before = shared_.*entries, &after = next.*entries;
    for (const auto& [key, value] : before) {
      if (!after.contains(key)) writes.push_back({key});
    }
    for (const auto& [key, value] : after) {
      const auto old = before.find(key);
      if (old == before.end() || old->second != value) writes.push_back({key, value});
    }
  }
  int64_t revision = revision_;
  do {
    MetaStore::Transaction some{.conditions = {{std::string(kMarkKey), revision}}};
    for (size_t bytes = 0;
         !writes.empty() && some.writes.size() < kMostWrites && bytes < kMostWritten;
         writes.pop_back()) {
      bytes += some.writes.emplace_back(std::move(writes.back())).value.value_or("").size();
    }
    const Log& marked = writes.empty() ? next : shared_;
    some.writes.push_back(
        {std::string(kMarkKey), fmt::format("{} {}", marked.before, marked.begun)});
    const MetaStore::Outcome outcome = Run(std::move(some));
    if (!outcome.applied) return false;
    revision = outcome.revision;
  } while (!writes.empty());
  revision_ = revision;
  shared_ = std::move(next);
  const std::lock_guard lock(mutex_);
  known_ = std::make_shared<Log>(shared_);
  return true;
}

IncidentSearch IncidentLog::SearchFirstOf(WindowRange& ends, const Extent& extent) {
  const Window due = ends.end;
  ends.end = std::min(due, ends.begin + longest_step_);
  while (true) {
    const WindowRange searched = SearchedFor(ends, extent);
    Question list{"incident_records", {{"to_store", "true"}}};
    if (extent.live || Length(searched) < Length(extent.windows))
      list.parameters["range"] = UnixRange(StartOf(searched.begin), StartOf(searched.end));
    IncidentSearch search = IncidentSearch::Parse(fresh_.Ask(list));
    const WindowRange hole = search.unreadable;
    if (Length(hole) > 0) {
      // What ended well before the hole can be searched by itself, and so can what ends well after.
      const Window clear = hole.begin - Policy::kLookBack;
      if (clear >= ends.begin + kShortestStep && clear < ends.end) {
        ends.end = clear;
        continue;
      }
      ends.end = std::min(ends.end, std::max(hole.end + 2 * Policy::kLookBack, ends.begin + 1));
    } else if (search.too_many && Length(ends) > kShortestStep) {
      ends.end = ends.begin + Length(ends) / 2;
      continue;
    } else if (search.records.empty()) {
      ends.end = std::clamp(search.empty_until - Policy::kLookBack, ends.end, due);
    }
    return search;
  }
}

// What is shared, with what that search has shown.
IncidentLog::Log IncidentLog::With(IncidentSearch search, WindowRange ends, const Extent& extent) {
  const WindowRange searched = SearchedFor(ends, extent);
  KnownIncidents known = shared_.Incidents(searched.begin - Policy::kLookBack);
  const size_t stored = known.stored.size();
  known.Revise(std::move(search.records), searched, ends,
               std::bind_front(&IncidentLog::Find, this));
  Log next = shared_;
  next.open.clear();
  for (const IncidentRecord& each : known.open) Add(kOpenPrefix, each, next.open);
  for (const IncidentRecord& each : std::span(known.stored).subspan(stored))
    Add(kRecordPrefix, each, next.records);
  Forget(kRecordPrefix, extent.windows.begin, kMostBytes, next.records);
  Forget(kOpenPrefix, extent.windows.begin, kMostOpenBytes, next.open);
  return next;
}

bool IncidentLog::StoreSome() {
  std::unique_lock lock(learning_);
  const bool current = Learn();
  learnt_ = true;
  lock.unlock();
  const bool more = current && Extend();
  Save();
  return more;
}

bool IncidentLog::Extend() {
  const Extent extent = results_.GetExtent();
  // What follows an incident shows that it has ended, and that it does not recur.
  const bool growing = extent.live || extent.draining;
  const Window due =
      std::min(UnchangingBefore(extent), extent.windows.end) - (growing ? Policy::kLookBack : 0);
  const Window from = std::max(shared_.before, extent.windows.begin);
  if (due - from < (growing ? kShortestStep : 1)) return SearchAgain(extent);
  return Search({from, due}, extent);
}

bool IncidentLog::SearchAgain(const Extent& extent) {
  for (const auto& entry : shared_.unsearched) {
    const Unsearched one = Unsearched::Parse(entry);
    WindowRange kept = Common(one.ends, extent.windows);
    if (one.build == Unsearched::kUnreadable) kept = Common(kept, {retried_before_, INT64_MAX});
    if (one.build != build_ && kept.begin < kept.end) return Search(kept, extent);
  }
  retried_before_ = 0;
  return false;
}

bool IncidentLog::Search(WindowRange ends, const Extent& extent) {
  Log next = shared_;
  std::optional<uint64_t> passed_over;
  try {
    IncidentSearch search = SearchFirstOf(ends, extent);
    if (Length(search.unreadable) > 0) {
      passed_over = Unsearched::kUnreadable;
    } else {
      if (search.too_many) passed_over = build_;
      next = With(std::move(search), ends, extent);
    }
    longest_step_ = std::min(2 * longest_step_, kLongestStep);
  } catch (const FatalQuestion& error) {
    longest_step_ = std::max(Length(ends) / 2, kShortestStep);
    if (Length(ends) > kShortestStep || ++fatal_searches_ < kMostFatalSearches) throw;
    stitch::Log("the incidents that ended in {} are not stored: {}", RangeText(ends), error.what());
    passed_over = build_;
  }
  fatal_searches_ = 0;
  if (ends.end <= shared_.before) retried_before_ = ends.end;
  if (next.begun == 0) next.begun = now_();
  next.before = std::max(next.before, ends.end);
  Unsearched::Remove(ends, next.unsearched);
  if (passed_over) Unsearched{ends, *passed_over}.AddTo(next.unsearched);
  // This also joins what has come to touch.
  Unsearched::Remove({0, extent.windows.begin}, next.unsearched);
  return next != shared_ && Publish(std::move(next));
}

}  // namespace stitch::results
