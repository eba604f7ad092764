#include "query/export/places.h"

#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/number.h"
#include "base/runtime/meta_keys.h"

namespace stitch {
namespace {

constexpr Nanos kDurablePeriod = 60 * kSecond;
constexpr size_t kMostPlaces = 1000;
constexpr size_t kDeletedAtOnce = 40;
constexpr Nanos kDay = 86400 * kSecond;
// A follower that has stood still for longer is no hint to where a new one should begin.
constexpr Nanos kHintsFor = 7 * kDay;
constexpr Nanos kKeptFor = 90 * kDay;

template <typename Number>
Number NumberOf(const Question& question, const std::string& name) {
  const auto given = question.parameters.find(name);
  Number number = 0;
  if (given == question.parameters.end() || !ParseNumber(given->second, number))
    throw UsageError("a place needs a number as its {}", name);
  return number;
}

// Its window, and when it was written.
std::pair<Window, Nanos> PlaceIn(const MetaStore::Entry& entry) {
  std::pair<Window, Nanos> place;
  std::istringstream(entry.value) >> place.first >> place.second;
  return place;
}

// By the key less its prefix. A follower only moves forward.
auto LatestPlaces(const MetaStore::Outcome& read) {
  std::map<std::string, std::pair<Window, Nanos>> places;
  for (const MetaStore::Entry& entry : read.entries) {
    const std::string_view prefix =
        entry.key.starts_with(kPlacePrefix) ? kPlacePrefix : kKeptPlacePrefix;
    auto& place = places[entry.key.substr(prefix.size())];
    place = std::max(place, PlaceIn(entry));
  }
  return places;
}

}  // namespace

MetaStore::Outcome Places::Run(MetaStore::Transaction transaction) {
  std::optional<MetaStore::Outcome> outcome = store_(std::move(transaction));
  // Another stitcher is no better off, so the follower is not to wait for one.
  if (!outcome) throw NotFound("etcd does not answer, and has the followers' places");
  return std::move(*outcome);
}

Page Places::Ask(const Question& question) {
  if (question.name != "place") return others_.Ask(question);
  const auto errand = fmt::format("{:016x}/", NumberOf<uint64_t>(question, "errand"));
  const auto own = fmt::format("{}{:016x}", errand, NumberOf<uint64_t>(question, "id"));
  if (question.parameters.contains("next")) {
    Write(own, NumberOf<Window>(question, "next"));
    return {};
  }
  nlohmann::json answer{{"next", nullptr}, {"earliest", nullptr}};
  for (const auto& [name, place] :
       LatestPlaces(Run({.reads = {kPlacePrefix + errand, kKeptPlacePrefix + errand}}))) {
    const auto [next, written] = place;
    if (name == own) answer["next"] = next;
    if (now_() - written < kHintsFor && (answer["earliest"].is_null() || next < answer["earliest"]))
      answer["earliest"] = next;
  }
  return {answer.dump()};
}

void Places::Write(const std::string& name, Window next) {
  const std::string value = fmt::format("{} {}", next, now_());
  MetaStore::Transaction write{.writes = {{kPlacePrefix + name, value}}};
  MetaStore::Transaction durable{.writes = {{kKeptPlacePrefix + name, value}}};
  const auto known = Run({.reads = {kPlacePrefix + name, kKeptPlacePrefix + name}}).entries;
  // A new follower takes the room of those that are long gone.
  if (known.empty()) {
    size_t kept = 0;
    for (const auto& [other, place] :
         LatestPlaces(Run({.reads = {kPlacePrefix, kKeptPlacePrefix}}))) {
      const bool gone = now_() - place.second > kKeptFor;
      kept += !gone;
      if (!gone || write.writes.size() > kDeletedAtOnce) continue;
      write.writes.push_back({kPlacePrefix + other});
      durable.writes.push_back({kKeptPlacePrefix + other});
    }
    if (kept >= kMostPlaces)
      throw NotFound("the cluster keeps the places of {} followers already", kMostPlaces);
  }
  Run(std::move(write));
  const auto copy = std::ranges::find(known, kKeptPlacePrefix + name, &MetaStore::Entry::key);
  if (copy == known.end() || std::abs(now_() - PlaceIn(*copy).second) >= kDurablePeriod)
    Run(std::move(durable));
}

}  // namespace stitch
