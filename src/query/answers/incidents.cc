#include "query/answers/incidents.h"

#include <fmt/format.h>

#include <deque>
#include <memory>

#include "query/answers/answers.h"
#include "query/answers/cut_off.h"
#include "query/answers/finding_json.h"
#include "query/answers/finding_text.h"
#include "query/answers/inquiry.h"
#include "query/answers/listed_incident.h"
#include "query/answers/queues.h"
#include "query/answers/reading.h"
#include "query/answers/thinning.h"
#include "query/answers/typed_range.h"

namespace stitch {
namespace {

constexpr size_t kLooksAtOnce = 4;
constexpr std::string_view kAskForAShorterRange = "Ask for a shorter range.";

std::string Escaped(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    escaped += std::isalnum(byte) != 0 || byte == '-' ? std::string(1, static_cast<char>(byte))
                                                      : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

// To the page's view of it.
std::string LinkTo(const Finding& finding, const Asked& asked, const ListedIncident& listed) {
  const WindowRange range = finding.about.range;
  std::string link = fmt::format("#range={}&entry={}&incident={}",
                                 UnixRange(StartOf(range.begin), StartOf(range.end)),
                                 Escaped(finding.entry()), listed.Text());
  if (asked.traffic.endpoint) link += "&endpoint=" + Escaped(*asked.traffic.endpoint);
  if (!asked.front.empty())
    link += "&front=" + Escaped(fmt::to_string(fmt::join(asked.front, ",")));
  if (asked.percentile != Asked().percentile)
    link += fmt::format("&percentile={}", asked.percentile);
  return link;
}

IncidentRecord::Strand StrandOf(const Incident& incident) {
  return {ListedIncident::PartOf(incident), incident.lasted(),
          std::max({incident.vague_start, incident.vague_end, incident.precision - 1})};
}

std::vector<const Incident*> PartsOf(const Finding& finding) {
  if (!finding.failing || finding.about.of_failures()) return {&finding.about};
  return {&finding.about, &*finding.failing};
}

// What another search might have named the finding after, had it seen less or more of it: its
// latency or failures as a whole, its causes, and the hosts, calls and waits that showed it too.
std::vector<IncidentRecord::Strand> AliasesOf(const Finding& finding,
                                              std::span<const Incident> signs) {
  std::vector<IncidentRecord::Strand> aliases;
  for (const Incident* part : PartsOf(finding)) {
    if (part->kind == Incident::Kind::kStop) continue;
    const auto add = [&](std::optional<CulpritKey> culprit) {
      Incident named = *part;
      std::tie(named.culprit, named.site) = std::pair(culprit, std::nullopt);
      aliases.push_back(StrandOf(named));
    };
    add(std::nullopt);
    for (const Cause& cause : finding.verdict.causes) {
      if (part->of_failures() || cause.share < Policy::kGoneShare) continue;
      add(CulpritKey::OfTime(cause.owner));
      for (const Cause& wait : cause.via) add(CulpritKey::OfTime(wait.owner));
    }
    // A callee that refuses connections is a culprit at each of its addresses.
    const bool at_peers = part->of_failures() && finding.failures &&
                          std::ranges::any_of(finding.failures->culprits, [](const Culprit& each) {
                            return !each.peer.empty() || each.outcome == Outcome::kRefused;
                          });
    for (const Incident& sign : signs) {
      if (!sign.test.is_rise() || sign.traffic.entry != finding.entry() ||
          sign.of_failures() != part->of_failures() || !Overlap(sign, *part))
        continue;
      const bool is_lesser = !sign.culprit || !part->culprit || sign.only_waits() ||
                             !sign.of_users() || HaveOneTier(sign, *part);
      const bool is_within = Length(Common(sign.lasted(), part->lasted())) == Length(sign.lasted());
      if (BeganTogether(sign, *part) ? is_lesser || at_peers : is_lesser && is_within)
        aliases.push_back(StrandOf(sign));
    }
  }
  return aliases;
}

// Without their words.
std::vector<IncidentRecord> RecordsOf(std::span<const Finding> findings,
                                      std::span<const Incident> signs, Window until) {
  std::vector<IncidentRecord> records;
  for (const Finding& finding : findings) {
    IncidentRecord& record = records.emplace_back(ListedIncident::Of(finding, until));
    record.stop = finding.about.kind == Incident::Kind::kStop;
    record.ended = true;
    for (const Incident* part : PartsOf(finding)) {
      record.strands.push_back(StrandOf(*part));
      record.ended = record.ended && part->ended;
    }
  }
  for (size_t at = 0; at < records.size(); ++at) {
    std::vector<IncidentRecord::Strand>& aliases = records[at].aliases;
    for (const IncidentRecord::Strand& alias : AliasesOf(findings[at], signs)) {
      const auto is_it = [&](const auto& other) {
        return other.part == alias.part && Meet(other.time, alias.time);
      };
      const auto tells_it = [&](const IncidentRecord& other) {
        return other.id.HasTrafficOf(records[at].id) && std::ranges::any_of(other.strands, is_it);
      };
      if (aliases.size() < IncidentRecord::kMostAliases &&
          std::ranges::none_of(records, tells_it) && std::ranges::none_of(aliases, is_it))
        aliases.push_back(alias);
    }
  }
  return records;
}

class List {
 public:
  struct Options {
    Window until = 0;  // If not 0, it is of the results as they were then.
    bool with_why = false;
    size_t looks = Policy::kMostSuspects;
    std::optional<ListedIncident> only{};  // Others are left out.
  };

  List(Results& results, const Extent& extent, const Asked& asked, const Options& options)
      : results_(results),
        extent_(extent),
        asked_(asked),
        options_(options),
        looks_(options.looks) {
    asked_.lists = true;
    if (options.until != 0) GoBackTo(options.until, extent_);
    Search();
  }

  bool has_hang() const { return has_hang_; }
  bool has_requests() const { return has_requests_; }
  // The name of the entry tier of `only`, if that had requests.
  const std::optional<std::string>& entry() const { return entry_; }

  void AddTo(IncidentSearch& search) {
    if (rows_.size() >= Inquiry::kMostListed)
      AddNote(search.note,
              fmt::format("Only {} are listed. {}", rows_.size(), kAskForAShorterRange));
    if (looks_ == 0)
      AddNote(search.note, fmt::format("Short incidents may be missing. {}", kAskForAShorterRange));
    search.too_many = rows_.size() >= Inquiry::kMostListed || looks_ == 0;
    if (outcomes_.unseen > 0)
      AddNote(search.note, fmt::format("E{}.", UnseenText(outcomes_).substr(1)));
    search.records = std::move(records_);
  }

 private:
  struct Row {
    Window began = 0;
    Window precision = 0;
    std::string entry;
  };

  void Search() {
    Asked asked = asked_;
    std::deque<WindowRange> suspects;
    std::deque<std::pair<std::unique_ptr<Inquiry>, Window>> begun;
    begun.emplace_back(std::make_unique<Inquiry>(results_, extent_, asked, std::launch::deferred),
                       0);
    while (!begun.empty()) {
      std::ranges::copy(Take(*begun[0].first, begun[0].second), std::back_inserter(suspects));
      for (begun.pop_front(); !suspects.empty() && begun.size() < kLooksAtOnce;
           suspects.pop_front()) {
        const Window from = asked.range.emplace(suspects[0]).begin;
        Extent near = extent_;
        near.windows.begin = std::max(near.windows.begin, from - Policy::kLookBack);
        begun.emplace_back(std::make_unique<Inquiry>(results_, near, asked, std::launch::async),
                           from);
      }
    }
  }

  // Those that began before `from` are left to the search of a longer range. Returns where to look
  // again.
  std::vector<WindowRange> Take(Inquiry& inquiry, Window from) {
    inquiry.Complete();
    if (from == 0) NoteTraffic(inquiry.reader().series().total);
    std::vector<WindowRange> suspects = inquiry.TakeSuspects(looks_);
    looks_ -= suspects.size();
    const size_t known = rows_.size();
    std::vector<Finding> findings =
        inquiry.Incidents(Inquiry::kMostListed - std::min(known, Inquiry::kMostListed));
    std::vector<IncidentRecord> records = RecordsOf(findings, inquiry.signs(), options_.until);
    for (size_t at = 0; at < findings.size(); ++at) {
      const Incident& about = findings[at].about;
      if (about.lasted().begin < from || IsAmongTheFirst(known, findings[at])) continue;
      rows_.push_back({about.lasted().begin, about.precision, std::string(findings[at].entry())});
      if (options_.only && !records[at].MatchOf(*options_.only)) continue;
      Word(findings[at], inquiry, records_.emplace_back(std::move(records[at])));
    }
    return suspects;
  }

  void NoteTraffic(const EntryLatencies& total) {
    outcomes_ = total.OutcomesOf(asked_.traffic);
    for (const Origin origin : kAllOrigins) {
      for (const EntryLatencies::Entry& entry : total.entries(origin)) {
        has_requests_ = true;
        if (options_.only && options_.only->IsAt(entry.name)) entry_ = entry.name;
      }
    }
  }

  bool IsAmongTheFirst(size_t count, const Finding& finding) const {
    return std::ranges::any_of(std::span(rows_).first(count), [&](const Row& row) {
      return row.entry == finding.entry() && std::abs(row.began - finding.about.lasted().begin) <=
                                                 Policy::kLongestLull + row.precision;
    });
  }

  // Its row and its `why` are of one finding, so they agree.
  void Word(Finding& finding, Inquiry& inquiry, IncidentRecord& record) {
    const Incident& about = finding.about;
    finding.tells_end = true;
    DropCausesOfNoise(finding);
    inquiry.examiner().AddWhatGraphsTell(results_, finding);
    has_hang_ |= StateOf(finding) == "hang";
    JsonWriter row(record.row);
    row.Line([&] {
      WriteIncident(row, finding);
      row.Field("baseline_from_ns", StartOf(about.baseline.begin))
          .Field("baseline_to_ns", StartOf(about.baseline.end))
          .Field("incident", record.id.Text())
          .Field("link", LinkTo(finding, asked_, record.id));
    });
    if (!options_.with_why) return;
    inquiry.examiner().NoteWhatIsLeftOut(finding);
    std::string note = finding.note;
    for (const WindowRange used : {about.range, about.baseline}) NoteAbsences(used, whole_, note);
    const bool final =
        (record.ended && record.time().end + Policy::kLookBack <= whole_.final_before) ||
        !(whole_.live || whole_.draining || whole_.final_before < whole_.windows.end);
    JsonWriter why(record.why);
    why.Line([&] {
      WriteFinding(why, finding);
      why.Field("incident", record.id.Text());
      WriteState(why, final, inquiry.reader().WaitingFor(about.range), about.range, whole_, note);
    });
  }

  Results& results_;
  Extent extent_;
  const Extent whole_ = extent_;  // Whatever `until` is.
  Asked asked_;
  Options options_;
  size_t looks_;
  Outcomes outcomes_;  // Of all that was searched.
  bool has_hang_ = false;
  bool has_requests_ = false;
  std::optional<std::string> entry_;
  std::vector<Row> rows_;
  std::vector<IncidentRecord> records_;
};

// Seeks one incident by its id, in each of the searches that may have given it that id.
class Seeker {
 public:
  Seeker(Results& results, const Parameters& parameters)
      : results_(results),
        extent_(results.GetExtent()),
        id_(ListedIncident::Parse(*parameters.Text("incident"))),
        endpoint_(parameters.Text("endpoint")),
        asked_{{std::nullopt, endpoint_}, parameters.Percentile()} {
    asked_.front = parameters.FrontTiers();
  }

  IncidentRecord Find() {
    const WindowRange kept = extent_.windows;
    if (id_.began >= kept.end || (id_.began + Policy::kLookBack < kept.begin && !extent_.expired))
      throw NotFound("there are no results for the time of that incident");
    // The search of one entry tier shows slighter incidents there.
    if (!Seek() && !best_ && entry_) {
      asked_.traffic.entry = *entry_;
      Seek();
    }
    if (best_ && best_->lost) best_->EndWhereLastSeen();
    if (best_) return *std::move(best_);
    if (extent_.windows.begin > std::max(kept.begin, id_.began - Policy::kLookBack))
      throw Error("the results from just before that incident cannot be read");
    if (extent_.expired && id_.began < kept.begin + Policy::kLookBack) {
      throw NotFound("that incident has expired: the oldest results are from {}",
                     TimeText(StartOf(kept.begin)));
    }
    throw NotFound(
        "the results do not show that incident, or no longer do: list the incidents "
        "around {}",
        TimeText(StartOf(id_.began)));
  }

 private:
  // Its end is not known, so ever longer times are searched. Returns whether it was found whole.
  bool Seek() {
    const Window end =
        id_.until != 0 ? std::min(id_.until, extent_.windows.end) : extent_.windows.end;
    if (id_.until == 0 && IsSearchedWhole(extent_) && SeekIn(std::nullopt, 0)) return true;
    for (Window length = kMinuteWindows + Policy::kLookBack;; length *= kSpanFactor) {
      const WindowRange range = {id_.began - kMinuteWindows, std::min(id_.began + length, end)};
      if (SeekIn(range, 0)) return true;
      if (range.end == end) break;
    }
    const WindowRange by_default = {end - kListedByDefault, end};
    return id_.began >= by_default.begin && SeekIn(by_default, Policy::kMostSuspects);
  }

  bool SeekIn(std::optional<WindowRange> range, size_t looks) {
    const Window until = std::min(id_.until, extent_.windows.end);
    while (true) {
      asked_.range = range ? std::optional(Common(*range, extent_.windows)) : std::nullopt;
      if (asked_.range && Length(*asked_.range) == 0) return false;
      try {
        List list(results_, extent_, asked_, {until, true, looks, id_});
        if (!entry_) entry_ = list.entry();
        IncidentSearch search;
        list.AddTo(search);
        return Keep(search.records,
                    !range || range->end >= (until != 0 ? until : extent_.windows.end));
      } catch (const ResultsUnknown& unknown) {
        if (unknown.windows.end <= extent_.windows.begin || unknown.windows.end > id_.began) throw;
        extent_.windows.begin = unknown.windows.end;
      }
    }
  }

  bool Keep(std::vector<IncidentRecord>& records, bool to_the_end) {
    const auto match_of = [&](const IncidentRecord& each) { return each.MatchOf(id_); };
    const auto found = BestMatch(records, match_of);
    if (found == records.end()) return false;
    const bool by_alias = match_of(*found)->by_alias;
    const bool whole = found->ended || to_the_end;
    if (!best_ || (by_alias == match_of(*best_)->by_alias ? best_->lost : !by_alias)) {
      best_ = std::move(*found);
      best_->lost = !whole;
    }
    return whole && !by_alias;
  }

  Results& results_;
  Extent extent_;
  ListedIncident id_;
  std::optional<std::string> endpoint_;
  Asked asked_;
  std::optional<std::string> entry_;
  std::optional<IncidentRecord> best_;
};

// Returns whether there were any requests.
bool SearchRange(Results& results, const Parameters& parameters, const Extent& extent,
                 WindowRange range, IncidentSearch& search) {
  const std::optional<std::string> entry = parameters.Text("entry");
  const std::optional<std::string> endpoint = parameters.Text("endpoint");
  Asked asked{{entry, endpoint}, parameters.Percentile(), range};
  asked.front = parameters.FrontTiers();
  const bool with_why = parameters.Switch("to_store");
  // As by `why`, requests that hung when the results ended are told as they were just before.
  if (const auto cut = parameters.Text("range") ? std::nullopt : CutOffAt(results, extent)) {
    Asked before = asked;
    before.range = Common(range, {range.begin, *cut});
    if (List list(results, extent, before, {*cut, with_why}); list.has_hang()) {
      list.AddTo(search);
      return true;
    }
  }
  if (!parameters.Text("range") && IsSearchedWhole(extent)) asked.range.reset();
  List list(results, extent, asked, {.with_why = with_why});
  list.AddTo(search);
  return list.has_requests();
}

Window FirstResultFrom(Results& results, WindowRange range) try {
  return FirstToThin(results, range).value_or(WindowRange{range.end}).begin;
} catch (const ResultsUnknown&) {
  return range.begin;
}

IncidentSearch SearchIncidents(Results& results, const Question& question,
                               const Parameters& parameters) {
  Extent extent = results.GetExtent();
  IncidentSearch search;
  WindowRange range = RangeToList(results, parameters, extent, search.note);
  if (!parameters.Text("range")) range.begin = std::max(range.begin, range.end - kListedByDefault);
  const bool to_store = parameters.Switch("to_store");
  const Window near = range.begin - Policy::kLookBack;
  while (true) {
    try {
      if (!SearchRange(results, parameters, extent, range, search) && to_store)
        search.empty_until = FirstResultFrom(results, {range.begin, extent.windows.end});
      AddBacklogsToIncidents(results, question, parameters.now(), to_store, search);
      return search;
    } catch (const ResultsUnknown& unknown) {
      const WindowRange hole = unknown.windows;
      search.records.clear();
      if (hole.end <= extent.windows.begin) throw;
      if (to_store && hole.end > near) return {.unreadable = hole};
      if (hole.end >= range.end) throw;
      extent.windows.begin = hole.end;
      range.begin = std::max(range.begin, hole.end);
      AddNote(search.note, "Some results cannot be read, so what began before them is missing.");
    }
  }
}

}  // namespace

IncidentRecord FindIncident(Results& results, const Question& question, Nanos now) {
  const Parameters parameters = WhyParameters(question, now);
  if (ListedIncident::Parse(*parameters.Text("incident")).backlog)
    return FindBacklog(results, question, now);
  return Seeker(results, parameters).Find();
}

Page AnswerIncidents(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "percentile", "entry", "endpoint", "front"}, now);
  return SearchIncidents(results, question, parameters).Rows();
}

Page AnswerIncidentRecords(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(
      question, {"range", "percentile", "entry", "endpoint", "front", "incident", "to_store"}, now);
  if (!parameters.Text("incident")) return SearchIncidents(results, question, parameters).ToPage();
  return IncidentSearch{.records = {FindIncident(results, question, now)}}.ToPage();
}

}  // namespace stitch
