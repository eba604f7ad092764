// One incident as one search found it: what identifies it, and its words in every view. Searches of
// other ranges, or of later results, date an incident a little differently and may name it after
// another of its signs. The rules here alone decide whether two of them have found the same one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "analysis/detect/policy.h"
#include "query/answers/listed_incident.h"
#include "query/answers/question.h"

namespace stitch {

struct IncidentRecord {
  // One culprit's rise, its failures, a stop or a backlog.
  struct Strand {
    uint32_t part = 0;  // As in ListedIncident.
    WindowRange time;   // As far as it was seen.
    Window vague = 0;   // Either end may be off by so much.
  };
  struct Match {
    auto operator<=>(const Match&) const = default;
    // No other incident can match better, so none need be sought.
    bool is_sure() const { return !by_alias && apart <= Policy::kLongestLull; }

    bool by_alias = false;
    Window apart = 0;  // Of the two starts.
    bool by_another_name = false;
  };

  static constexpr size_t kMostAliases = 256;

  // Also reads the two lines that 0.6.0 stored.
  static IncidentRecord Parse(std::string_view text);
  std::string Text() const;

  WindowRange time() const;
  // The one that its id names, or else the first.
  const Strand& named() const;
  // The id that a search would give it now, which is not `id` if that was given earlier.
  ListedIncident latest_id() const;
  // Nothing if that is another incident's id.
  std::optional<Match> MatchOf(const ListedIncident& asked) const;
  // Nothing unless `later` may be what this one has become.
  std::optional<Match> MatchOf(const IncidentRecord& later) const;
  // Whether this one has that strand of `other`, for all of its time.
  bool Tells(const IncidentRecord& other, const Strand& strand) const;
  bool Tells(const IncidentRecord& other) const;

  // Also in its words.
  void Rename(const ListedIncident& name);
  // From now on, the ids of what it was before name it too.
  void AnswerTo(const IncidentRecord& earlier);
  // Its words no longer say that it goes on, since that is not known.
  void EndWhereLastSeen();

  ListedIncident id;
  std::vector<Strand> strands{};
  std::vector<Strand> aliases{};  // Lesser signs of it, which are not told by themselves.
  bool ended = false;
  bool stop = false;
  bool lost = false;  // It was going on, and later searches show neither it nor its end.
  std::string row{};  // Its line of `incidents`.
  std::string why{};  // Its answer of `why`, or nothing if that was not asked for.
};

// The one of `records` that matches `wanted` best, or their end.
auto BestMatch(auto& records, const auto& match_of) {
  auto best = records.end();
  std::optional<IncidentRecord::Match> least;
  for (auto each = records.begin(); each != records.end(); ++each) {
    const std::optional<IncidentRecord::Match> match = match_of(*each);
    if (match && (!least || *match < *least)) std::tie(best, least) = std::pair(each, match);
  }
  return best;
}

// The answer to the question `incident_records`, which the log of incidents asks.
struct IncidentSearch {
  static IncidentSearch Parse(const Page& page);
  Page ToPage() const;
  // The answer of `incidents`.
  Page Rows() const;

  std::vector<IncidentRecord> records;
  std::string note;
  bool too_many = false;   // A shorter range may show more.
  WindowRange unreadable;  // If not empty, there was no search, for lack of these results.
  Window empty_until = 0;  // If the range has no results, where the next ones begin.
};

}  // namespace stitch
