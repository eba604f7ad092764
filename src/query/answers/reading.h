// Ways of reading Results that several answers share.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "query/answers/parameters.h"
#include "query/answers/results.h"

namespace stitch {

inline constexpr std::string_view kNotShownYet =
    "Provisional results have outgrown their share of --disk. Some have only their slow requests "
    "until they are final.";

// Whether that is so of a window. A few requests may move to another while it is read.
inline bool IsNotShownYet(const WindowInfo& info, uint64_t counted, uint64_t found) {
  constexpr uint64_t kFew = 10;
  return !info.stored() && 2 * found + kFew < counted;
}

// A host is late if results this old still lack it.
inline constexpr Window kLateWindows = 5 * kSecond / kWindowLength;

// The part of `range` that has results. Throws NotFound if all of it has expired, and adds a
// sentence to `note` if a part has, or was sealed without a host.
WindowRange Kept(WindowRange range, const Extent& extent, std::string& note);

// Whether the results end well before "range" does. If hosts should have gone on, all have fallen
// silent, or the stitchers behind.
bool AsksPastTheResults(const Parameters& parameters, const Extent& extent);

// Adds a sentence to `note` if "range" lacks a host, or all of them. `range` is its part that has
// results. One that reaches the present always lacks its last moment, which needs no note.
void NoteWhatIsYetToCome(Results& results, const Parameters& parameters, WindowRange range,
                         const Extent& extent, std::string& note);

// Adds a sentence to `note` if some of `range` has only a sample of its requests.
void NoteSampled(WindowRange range, const Extent& extent, std::string& note);

// Whether some host has yet to report the end of `range`.
bool AwaitsAHost(Results& results, const Extent& extent, WindowRange range);

// Kept, NoteWhatIsYetToCome and NoteSampled, for "range" or else all results.
WindowRange RangeToList(Results& results, const Parameters& parameters, const Extent& extent,
                        std::string& note);

// Widens a range to the sums that are kept, and notes it if that changes it.
WindowRange Summable(Results& results, WindowRange range, std::string& note);
void NoteWidened(WindowRange range, WindowRange widened, std::string& note);

// RangeToList that is Summable, and by default only a live cluster's latest 15 minutes.
WindowRange RangeToSum(Results& results, const Parameters& parameters, Extent extent,
                       std::string& note);

inline bool LacksGraphs(WindowRange range, const Extent& extent) {
  return range.begin < std::min(range.end, extent.graphs_from);
}

// Requests are picked by their graphs, which expire before their sums do. Throws NotFound if the
// range has none left.
void RequireGraphs(WindowRange range, const Extent& extent);

// What is left of the requests in a range whose graphs have expired before `graphs_from`.
void NoteExpiredGraphs(WindowRange range, Window graphs_from, const Extent& extent,
                       std::string& note);

// `hosts`, and those that keep stored windows of `range` provisional, in order.
std::vector<std::string> WithAwaited(std::vector<std::string> hosts, WindowRange range,
                                     const Extent& extent);
// The hosts that some stored window of `range` lacks, in order.
std::vector<std::string> AbsentHosts(WindowRange range, const Extent& extent);
// Those of them that were known at the seal. This is part of the final results, and never changes.
std::vector<std::string> SealedWithout(WindowRange range, const Extent& extent);
// Adds a sentence to `note` if any host is absent.
void NoteAbsences(WindowRange range, const Extent& extent, std::string& note);

// The same for a question about one host, if its collector was stopped and has not come back.
void NoteStopped(const std::string& host, WindowRange range, const Extent& extent,
                 std::string& note);

// Makes the results end as they did while `end` was the present. Throws NotFound if it had none.
void GoBackTo(Window end, Extent& extent);

void AddNote(std::string& note, std::string_view sentence);

// Unclean ends are left out: they count ends, not events.
uint64_t LostEvents(const LossCounts& lost);

inline constexpr Window kFirstPart = 4096;

// In order, until `visit` returns false. A long range is read in parts, which grow from
// `first_part` windows, since a caller that fills a page stops early.
void ForEachWindow(Results& results, WindowRange range,
                   const std::function<bool(WindowInfo&)>& visit, Window first_part = kFirstPart,
                   const EntryLatencies::Wanted& wanted = {});

// Throws NotFound, with the reason, or Error while the request may yet turn up.
void WithRequest(Results& results, RequestId id,
                 const std::function<void(const Request&, bool final)>& visit);

}  // namespace stitch
