#include <fmt/format.h>

#include <deque>
#include <memory>

#include "query/answers/answers.h"
#include "query/answers/cut_off.h"
#include "query/answers/finding_json.h"
#include "query/answers/finding_text.h"
#include "query/answers/inquiry.h"
#include "query/answers/listed_incident.h"
#include "query/answers/reading.h"
#include "query/answers/typed_range.h"

namespace stitch {
namespace {

constexpr size_t kLooksAtOnce = 4;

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

class List {
 public:
  // With `until`, of the results as they were then.
  List(Results& results, const Extent& extent, const Asked& asked, Window until = 0)
      : results_(results), extent_(extent), asked_(asked), until_(until) {
    if (until != 0) GoBackTo(until, extent_);
  }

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

  bool has_hang() const { return has_hang_; }

  void Write(Page& page) {
    if (rows_.size() >= Inquiry::kMostListed)
      AddNote(page.note, fmt::format("Only {} are listed. {}", rows_.size(), kAskForAShorterRange));
    if (looks_ == 0)
      AddNote(page.note, fmt::format("Short incidents may be missing. {}", kAskForAShorterRange));
    if (outcomes_.unseen > 0)
      AddNote(page.note, fmt::format("E{}.", UnseenText(outcomes_).substr(1)));
    std::ranges::stable_sort(rows_, {}, &Row::began);
    for (const Row& row : rows_) page.lines += row.line;
  }

 private:
  struct Row {
    Window began = 0;
    Window precision = 0;
    std::string entry;
    std::string line{};
  };

  // Those that began before `from` are left to the search of a longer range. Returns where to look
  // again.
  std::vector<WindowRange> Take(Inquiry& inquiry, Window from) {
    inquiry.Complete();
    if (from == 0) outcomes_ = inquiry.reader().series().total.OutcomesOf(asked_.traffic);
    std::vector<WindowRange> suspects = inquiry.TakeSuspects(looks_);
    looks_ -= suspects.size();
    const size_t known = rows_.size();
    for (Finding& each :
         inquiry.Incidents(Inquiry::kMostListed - std::min(known, Inquiry::kMostListed))) {
      if (each.about.lasted().begin < from || IsAmongTheFirst(known, each)) continue;
      inquiry.examiner().AddCulpritsOfGraphs(results_, each);
      Add(each);
    }
    return suspects;
  }

  bool IsAmongTheFirst(size_t count, const Finding& finding) const {
    return std::ranges::any_of(std::span(rows_).first(count), [&](const Row& row) {
      return row.entry == finding.entry() && std::abs(row.began - finding.about.lasted().begin) <=
                                                 Policy::kLongestLull + row.precision;
    });
  }

  void Add(Finding& finding) {
    const Incident& about = finding.about;
    finding.tells_end = true;
    has_hang_ |= StateOf(finding) == "hang";
    const auto listed = ListedIncident::Of(finding, until_);
    rows_.push_back({about.lasted().begin, about.precision, std::string(finding.entry())});
    JsonWriter json(rows_.back().line);
    json.Line([&] {
      WriteIncident(json, finding);
      json.Field("baseline_from_ns", StartOf(about.baseline.begin))
          .Field("baseline_to_ns", StartOf(about.baseline.end))
          .Field("incident", listed.Text())
          .Field("link", LinkTo(finding, asked_, listed));
    });
  }

  Results& results_;
  Extent extent_;
  Asked asked_;
  Window until_;
  Outcomes outcomes_;  // Of all that was searched.
  bool has_hang_ = false;
  size_t looks_ = Policy::kMostSuspects;
  std::vector<Row> rows_;
};

}  // namespace

Page AnswerIncidents(Results& results, const Question& question, Nanos now) {
  const Parameters parameters(question, {"range", "percentile", "entry", "endpoint", "front"}, now);
  const std::optional<std::string> entry = parameters.Text("entry");
  const std::optional<std::string> endpoint = parameters.Text("endpoint");
  Extent extent = results.GetExtent();
  Page page;
  WindowRange range = RangeToList(results, parameters, extent, page.note);
  if (!parameters.Text("range")) range.begin = std::max(range.begin, range.end - kListedByDefault);
  while (true) {
    try {
      Asked asked{{entry, endpoint}, parameters.Percentile(), range};
      asked.front = parameters.FrontTiers();
      asked.lists = true;
      // As by `why`, requests that hung when the results ended are told as they were just before.
      if (const auto cut = parameters.Text("range") ? std::nullopt : CutOffAt(results, extent)) {
        Asked before = asked;
        before.range = Common(range, {range.begin, *cut});
        List list(results, extent, before, *cut);
        list.Search();
        if (list.has_hang()) {
          list.Write(page);
          return page;
        }
      }
      if (!parameters.Text("range") && IsSearchedWhole(extent)) asked.range.reset();
      List list(results, extent, asked);
      list.Search();
      list.Write(page);
      return page;
    } catch (const ResultsUnknown& unknown) {
      if (unknown.windows.end <= extent.windows.begin || unknown.windows.end >= range.end) throw;
      extent.windows.begin = range.begin = std::max(range.begin, unknown.windows.end);
      AddNote(page.note, "Some results cannot be read, so what began before them is missing.");
    }
  }
}

}  // namespace stitch
