// A summary tells fewer entry tiers and endpoints apart than heads do. These make up for that.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "query/answers/results.h"

namespace stitch {

// Wants the endpoint of `traffic`, if it has one.
EntryLatencies::Wanted EndpointOf(const Traffic& traffic);
inline bool AnyEndpoint(std::string_view, const EntryLatencies::Endpoint&) { return true; }

// With the endpoint under its name and its id, since only some collectors may send the name.
Outcomes OutcomesOf(const EntryLatencies& heads, const Traffic& traffic);

// The rest of `all`, of which `some` are a part.
Outcomes Without(const Outcomes& all, const Outcomes& some);

// The sum of the range's heads.
EntryLatencies HeadsOf(Results& results, WindowRange range, const EntryLatencies::Wanted& wanted);

// Adds a sentence to `note` if `heads` may count too few requests for `traffic`.
void NoteLimits(const EntryLatencies& heads, const Traffic& traffic, std::string& note);
// Likewise if they have requests that are not from outside.
void NoteOtherOrigins(const EntryLatencies& heads, EntryFilter entry, std::string& note);

// For one question, whose traffics must outlast it.
class TrafficSums {
 public:
  struct Sum {
    std::optional<Summary> summary;  // Unless it would have no more than the stored one.
    uint64_t found = 0;              // Requests.
    uint64_t requests = 0;           // As heads count them.
    std::string limits;              // From NoteLimits.
  };

  // In requests whose graphs could be read instead. A question that names no endpoint gets less,
  // since each scrape of the metrics asks one.
  static constexpr int64_t kWork = 4'000'000;
  static constexpr int64_t kUnaskedWork = kWork / 8;

  TrafficSums(Results& results, const Extent& extent, int64_t work = kWork)
      : results_(results), graphs_from_(extent.graphs_from), work_(work) {}

  // Null if `stored`, the range's summary, tells all traffic apart. What it lacks of `traffic` is
  // gathered from the sums of ever shorter spans, and at last from graphs, with bounded work.
  const Sum* Gather(const Summary& stored, WindowRange range, const Traffic& traffic);
  // Adds a sentence to `note` if what was gathered for them still lacks some.
  void NoteShortfall(WindowRange range, const Traffic& traffic, std::string_view period,
                     std::string& note) const;
  // The one of the two that is to be read, for an answer with one period.
  const Summary& Whole(const Summary& stored, WindowRange range, const Traffic& traffic,
                       std::string& note);

  // As Period::counts.
  Profile::Endpoints CountEach(WindowRange range, EntryFilter entry);

 private:
  void AddSpans(WindowRange range, const Traffic& traffic, int64_t& work, Summary& sum);
  bool AddGraphs(const WindowInfo& info, const Traffic& traffic, uint64_t more_than, Summary& sum);

  Results& results_;
  Window graphs_from_;
  int64_t work_;
  std::map<std::tuple<Window, Window, Traffic>, Sum> sums_;
  std::map<std::pair<Window, Window>, EntryLatencies> heads_;
};

}  // namespace stitch
