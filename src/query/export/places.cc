#include "query/export/places.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/number.h"

namespace stitch {
namespace {

constexpr const char* kPrefix = "stitch/exports/";
constexpr size_t kMostPlaces = 1000;
constexpr size_t kDeletedAtOnce = 50;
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

}  // namespace

MetaStore::Outcome Places::Run(MetaStore::Transaction transaction) {
  std::optional<MetaStore::Outcome> outcome = store_(std::move(transaction));
  // Another stitcher is no better off, so the follower is not to wait for one.
  if (!outcome) throw NotFound("etcd does not answer, and has the followers' places");
  return std::move(*outcome);
}

Page Places::Ask(const Question& question) {
  if (question.name != "place") return others_.Ask(question);
  const auto errand = fmt::format("{}{:016x}/", kPrefix, NumberOf<uint64_t>(question, "errand"));
  const auto own = fmt::format("{}{:016x}", errand, NumberOf<uint64_t>(question, "id"));
  if (question.parameters.contains("next")) {
    Write(own, NumberOf<Window>(question, "next"));
    return {};
  }
  nlohmann::json answer{{"next", nullptr}, {"earliest", nullptr}};
  for (const MetaStore::Entry& entry : Run({.reads = {errand}}).entries) {
    const auto [next, written] = PlaceIn(entry);
    if (entry.key == own) answer["next"] = next;
    if (now_() - written < kHintsFor && (answer["earliest"].is_null() || next < answer["earliest"]))
      answer["earliest"] = next;
  }
  return {answer.dump()};
}

void Places::Write(const std::string& key, Window next) {
  MetaStore::Transaction write{.writes = {{key, fmt::format("{} {}", next, now_())}}};
  // A new follower takes the room of those that are long gone.
  if (Run({.reads = {key}}).entries.empty()) {
    size_t kept = 0;
    for (const MetaStore::Entry& entry : Run({.reads = {kPrefix}}).entries) {
      const bool gone = now_() - PlaceIn(entry).second > kKeptFor;
      if (gone && write.writes.size() <= kDeletedAtOnce) write.writes.push_back({entry.key});
      kept += !gone;
    }
    if (kept >= kMostPlaces)
      throw NotFound("the cluster keeps the places of {} followers already", kMostPlaces);
  }
  Run(std::move(write));
}

}  // namespace stitch
