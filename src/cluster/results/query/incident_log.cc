#include "cluster/results/query/incident_log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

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
constexpr std::string_view kUnsearchedPrefix = "stitch/incidents/unsearched/";
const char* const kFile = "incidents";
constexpr size_t kMostWrites = 64;
constexpr size_t kMostWritten = 512 << 10;
constexpr size_t kMostRecordBytes = 16 << 20;
constexpr Window kShortestStep = kMinuteWindows;
constexpr Window kLongestStep = 360 * kMinuteWindows;
constexpr int kMostFatalSearches = 2;

std::vector<std::string> LinesOf(const std::string& text) {
  return absl::StrSplit(text, '\n', absl::SkipEmpty());
}

WindowRange TimeOf(const Json& row) {
  const Json& ended = row.at("ended_ns");
  return {WindowOf(row.at("began_ns")), ended.is_null() ? INT64_MAX : WindowOf(ended)};
}

// It has all that finds a record, so that few need to be opened.
struct Key {
  static Key Parse(std::string_view text) {
    text.remove_prefix(kRecordPrefix.size());
    const std::pair<std::string, std::string> parts = absl::StrSplit(std::string(text), '/');
    return {ListedIncident::Parse(parts.second), std::strtoll(parts.first.c_str(), nullptr, 16)};
  }
  static Key Of(const Json& row) {
    return {ListedIncident::Parse(row.at("incident")), TimeOf(row).end};
  }
  std::string Text() const { return fmt::format("{}{:010x}/{}", kRecordPrefix, ended, id.Text()); }
  WindowRange time() const { return {id.began, ended}; }

  ListedIncident id;
  Window ended = 0;
};

// A time that was passed over, as a key and a value.
struct Unsearched {
  using Entries = std::map<std::string, std::string>;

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

  // Of those that begin within `ends`, only what lies beyond it stays.
  static void Remove(WindowRange ends, Entries& entries) {
    for (const auto& entry : std::exchange(entries, {})) {
      Unsearched one = Parse(entry);
      if (one.ends.begin >= ends.begin) one.ends.begin = std::max(one.ends.begin, ends.end);
      if (one.ends.begin < one.ends.end) one.AddTo(entries);
    }
  }

  WindowRange ends;
  uint64_t build = 0;
};

// Its line of `incidents`, and its answer of `why`.
std::pair<std::string, std::string> Unpack(const std::string& record) {
  std::string text;
  Decompress(record, kMostRecordBytes, text);
  const size_t split = text.find('\n') + 1;
  return {text.substr(0, split), text.substr(split)};
}

bool Tells(const std::map<std::string, std::string>& records, const Key& fresh) {
  return std::ranges::any_of(records, [&](const auto& record) {
    const Key stored = Key::Parse(record.first);
    return stored.id.HasTrafficOf(fresh.id) && Meet(stored.time(), fresh.time());
  });
}

// Others are about other incidents.
bool HasOnly(const Question& question, std::initializer_list<std::string_view> names) {
  return std::ranges::all_of(question.parameters, [&](const auto& parameter) {
    return parameter.second.empty() || std::ranges::count(names, parameter.first) > 0 ||
           (parameter.first == "percentile" && parameter.second == "99");
  });
}

}  // namespace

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
    (key.starts_with(kRecordPrefix) ? log.records : log.unsearched)[key] = in.String();
  }
  saved_ = known_ = std::make_shared<Log>(std::move(log));
}

void IncidentLog::Save() {
  const std::shared_ptr<const Log> log = Known();
  if (log == saved_) return;
  WireWriter out;
  out.Signed(log->begun);
  out.Signed(log->before);
  for (const auto* entries : {&log->records, &log->unsearched}) {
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
    if (auto page = Open(question.parameters.at("incident"), *Known())) return *page;
  }
  return fresh_.Ask(question);
}

// A short range may show an incident that the longer ones of StoreSome did not.
Page IncidentLog::List(const Question& question, const Log& log) {
  Page page;
  try {
    page = fresh_.Ask(question);
  } catch (const FatalQuestion& error) {
    if (log.records.empty() && log.unsearched.empty()) throw;
    AddNote(page.note,
            fmt::format("Only the stored incidents are listed, and none that ended after {}: {}.",
                        TimeText(StartOf(log.before)), error.what()));
  }
  if (log.records.empty() && log.unsearched.empty()) return page;
  const WindowRange all = results_.GetExtent().windows;
  const Parameters parameters(question, {"range", "entry", "percentile", "endpoint", "front"},
                              now_());
  const WindowRange range = Common(
      parameters.Range("range", all).value_or(WindowRange{all.end - kListedByDefault, all.end}),
      all);
  for (const auto& entry : log.unsearched) {
    if (const WindowRange ends = Unsearched::Parse(entry).ends; Meet(ends, range)) {
      AddNote(page.note, fmt::format("No incident that ended in {} is stored, since the search "
                                     "failed. It is tried again after an upgrade.",
                                     RangeText(ends)));
    }
  }
  std::multimap<Window, std::string> rows;
  const std::string fresh = std::exchange(page.lines, {});
  for (const std::string& line : LinesOf(fresh)) {
    const Key key = Key::Of(Json::parse(line));
    if (std::min(key.ended, range.end) > log.before || !Tells(log.records, key))
      rows.emplace(key.id.began, line + '\n');
  }
  const std::optional<std::string> entry = parameters.Text("entry");
  for (const auto& [text, record] : log.records) {
    const Key key = Key::Parse(text);
    if (Meet(key.time(), range) && (!entry || key.id.IsAt(FromPrintable(*entry))))
      rows.emplace(key.id.began, Unpack(record).first);
  }
  for (const auto& [began, line] : rows) page.lines += line;
  return page;
}

std::optional<Page> IncidentLog::Open(const std::string& id, const Log& log) {
  const ListedIncident asked = ListedIncident::Parse(id);
  std::optional<std::pair<ListedIncident::Distance, const std::string*>> best;
  Window ended = 0;
  for (const auto& [text, record] : log.records) {
    const Key key = Key::Parse(text);
    const auto distance = asked.DistanceTo(key.id, key.ended);
    // Another that began beside it may still be going on.
    if (!distance || (distance->is_other && key.ended + Policy::kLookBack > log.before) ||
        (best && best->first <= *distance))
      continue;
    std::tie(best, ended) = std::pair(std::pair(*distance, &record), key.ended);
  }
  if (!best) return std::nullopt;
  Page page{.lines = Unpack(*best->second).second};
  // Only this may change: it may have been stored without a host that was then still awaited.
  if (Json why = Json::parse(page.lines);
      why.at("final") == false && ended <= results_.GetExtent().final_before) {
    why["final"] = true;
    why["waiting_for"] = Json::array();
    page.lines = why.dump() + '\n';
  }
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
    for (MetaStore::Entry& entry : Run({.reads = {std::string(kMarkKey), std::string(kRecordPrefix),
                                                  std::string(kUnsearchedPrefix)}})
                                       .entries) {
      if (entry.key != kMarkKey) {
        (entry.key.starts_with(kRecordPrefix) ? read.records : read.unsearched)[entry.key] =
            std::move(entry.value);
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
  for (const auto entries : {&Log::unsearched, &Log::records}) {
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

// What is shared, with the incidents that ended in `ends`. Nothing if one list cannot have them
// all.
std::optional<IncidentLog::Log> IncidentLog::With(WindowRange ends, const Extent& extent) {
  // One that was first seen to end a little later may now be seen to end a little sooner.
  const WindowRange searched = Common(Around(ends, Policy::kLookBack), extent.windows);
  Question list{"incidents",
                {{"range", UnixRange(StartOf(searched.begin), StartOf(searched.end))}}};
  if (!extent.live && Length(searched) == Length(extent.windows)) list.parameters.clear();
  const Page page = fresh_.Ask(list);
  if (page.note.find(kAskForAShorterRange) != std::string::npos && Length(ends) > kShortestStep)
    return std::nullopt;
  Log next = shared_;
  for (const std::string& line : LinesOf(page.lines)) {
    const Json row = Json::parse(line);
    const Key key = Key::Of(row);
    if (key.ended > ends.end || (key.ended <= ends.begin && Tells(shared_.records, key))) continue;
    const auto is_it = [&](const auto& record) { return Key::Parse(record.first).id == key.id; };
    if (std::ranges::any_of(next.records, is_it)) continue;
    const Page why = fresh_.Ask({"why", {{"incident", row.at("incident")}}});
    next.records[key.Text()] = Compress(fmt::format("{}\n{}", line, why.lines));
  }
  size_t bytes = 0;
  for (const auto& [key, record] : next.records) bytes += record.size();
  while (
      !next.records.empty() &&
      (bytes > kMostBytes || Key::Parse(next.records.begin()->first).ended <= extent.windows.begin))
    bytes -= next.records.extract(next.records.begin()).mapped().size();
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
      std::min(extent.stored_before(), extent.windows.end) - (growing ? Policy::kLookBack : 0);
  const Window from = std::max(shared_.before, extent.windows.begin);
  if (due - from < (growing ? kShortestStep : 1)) return SearchAgain(extent);
  return Search({from, due}, extent);
}

bool IncidentLog::SearchAgain(const Extent& extent) {
  for (const auto& entry : shared_.unsearched) {
    const Unsearched one = Unsearched::Parse(entry);
    const WindowRange kept = Common(one.ends, extent.windows);
    if (one.build != build_ && kept.begin < kept.end) return Search(kept, extent);
  }
  return false;
}

bool IncidentLog::Search(WindowRange ends, const Extent& extent) {
  ends.end = std::min(ends.end, ends.begin + longest_step_);
  std::optional<Log> next;
  try {
    while (!(next = With(ends, extent))) ends.end = ends.begin + Length(ends) / 2;
    longest_step_ = std::min(2 * longest_step_, kLongestStep);
  } catch (const FatalQuestion& error) {
    longest_step_ = std::max(Length(ends) / 2, kShortestStep);
    if (Length(ends) > kShortestStep || ++fatal_searches_ < kMostFatalSearches) throw;
    stitch::Log("the incidents that ended in {} are not stored: {}", RangeText(ends), error.what());
    next = shared_;
  }
  const bool passed_over = std::exchange(fatal_searches_, 0) == kMostFatalSearches;
  if (next->begun == 0) next->begun = now_();
  next->before = std::max(next->before, ends.end);
  Unsearched::Remove({0, extent.windows.begin}, next->unsearched);
  Unsearched::Remove(ends, next->unsearched);
  if (passed_over) Unsearched{ends, build_}.AddTo(next->unsearched);
  return Publish(std::move(*next));
}

}  // namespace stitch::results
