#include "query/http/counters.h"

#include <algorithm>

#include "query/answers/service_sums.h"
#include "query/answers/typed_range.h"

namespace stitch {
namespace {

using Json = Exposition::Json;

constexpr Nanos kIdle = 6 * 3600 * kSecond;  // A series then gives up its place.
// The values of a series. Its buckets follow them.
constexpr std::array kFields = {"calls", "ns", "failed", "refused", "unseen"};
constexpr size_t kValues = kFields.size() + kBucketBounds.size();

}  // namespace

Counters::Sums Counters::Read(Answerer& answerer, Nanos from, Nanos to) {
  if (from >= to) return {};
  Sums sums;
  const auto add = [&](std::string_view line) {
    Json row = Json::parse(line);
    const auto text = [&](const char* key) {
      return row[key].is_null() ? "" : row[key].get<std::string>();
    };
    const bool edge = !row["caller"].is_null();
    const Names names =
        edge ? Names{text("caller"), text("callee")} : Names{text("callee"), text("operation")};
    Values& values = sums.emplace_back(Key{edge, names}, Values(kValues)).second;
    for (size_t i = 0; i < kValues; ++i)
      values[i] =
          (i < kFields.size() ? row[kFields[i]] : row["buckets"][i - kFields.size()]).get<double>();
  };
  ForEachLine(answerer, {"services", {{"range", UnixRange(from, to)}, {"buckets", "true"}}}, add,
              [](auto) {});
  std::ranges::sort(sums, std::greater(), [](const auto& sum) { return sum.second[0]; });
  return sums;
}

void Counters::Count(Key key, const Values& values, Nanos at) {
  auto& [edge, names] = key;
  auto& all = series_[edge ? 1 : 0];
  // The last quarter of the places is for the rest of each tier.
  if (!all.contains(names) && 4 * all.size() >= 3 * kMostSeries) names.second = kOthers;
  if (!all.contains(names) && all.size() + 1 >= kMostSeries) names.first = kOthers;
  Series& series = all.try_emplace(names, Values(kValues)).first->second;
  series.used = at;
  series.values += values;
}

// A counter cannot fall, so what has left a series stays in it.
void Counters::CountWhatWasAdded(Answerer& answerer) {
  std::map<Key, Values> now;
  for (const auto& [key, values] : Read(answerer, provisional_from_, counted_until_))
    now.try_emplace(key, kValues).first->second += values;
  for (auto& [key, added] : now) {
    // One long range folds rare series together that the short ones had apart.
    if (key.second.first == kOthers || key.second.second == kOthers) continue;
    Values& counted = provisional_.try_emplace(key, kValues).first->second;
    added -= counted;
    added[added < 0.0] = 0;
    if (added.max() == 0) continue;
    counted += added;
    Count(key, added, counted_until_);
  }
}

void Counters::Update(Answerer& answerer, const Json& status) {
  const Json extent = Json::parse(answerer.Ask({"extent"}).lines);
  const Nanos oldest = extent["oldest_ns"];
  const Nanos newest = extent["newest_ns"];
  if (newest <= oldest) return;
  // What it counted before a restart must not count again.
  if (counted_until_ == 0 && status.contains("now_ns")) {
    // A replay's results move on at another time than the clock's.
    const Nanos now = extent["live"] ? newest : status["now_ns"].get<Nanos>();
    counted_until_ = std::min(newest, StartOf(WindowOf(now - (SteadyClock() - started_))));
  }
  const Nanos from = std::max(counted_until_, oldest);
  const Nanos stored = std::max(from, std::min(extent["stored_before_ns"].get<Nanos>(), newest));
  if (status.value("results_lost", false)) counted_until_ = stored;  // It may never be read.
  provisional_from_ = provisional_from_ == 0 ? from : std::max(provisional_from_, oldest);
  if (const auto revision = extent.value<uint64_t>("revision", 0); revision != revision_) {
    CountWhatWasAdded(answerer);
    revision_ = revision;
  }
  if (extent["final_before_ns"] >= from) {
    provisional_from_ = from;
    provisional_.clear();
  }
  for (const auto& [key, values] : Read(answerer, from, stored)) {
    provisional_.try_emplace(key, kValues).first->second += values;
    Count(key, values, stored);
  }
  counted_until_ = stored;
  for (auto& all : series_)
    std::erase_if(all, [&](const auto& each) { return each.second.used + kIdle < stored; });
}

void Counters::Write(Answerer& answerer, const Json& status, Exposition& out) {
  const std::lock_guard lock(mutex_);
  Update(answerer, status);
  for (const bool edge : {false, true}) {
    const std::string_view noun = edge ? "call" : "request";
    const auto labels = [&](const Names& names) {
      return Json{{edge ? "caller" : "entry", names.first},
                  {edge ? "callee" : "endpoint", names.second}};
    };
    const auto& all = series_[edge ? 1 : 0];
    out.Family(fmt::format("{}_duration_seconds", noun), "How long they took.", "histogram");
    for (const auto& [names, series] : all) {
      Json bucket = labels(names);
      for (size_t i = 0; i <= kBucketBounds.size(); ++i) {
        const bool last = i == kBucketBounds.size();
        bucket["le"] = last ? "+Inf" : fmt::to_string(Seconds(kBucketBounds[i]));
        out.Sample(bucket, series.values[last ? 0 : kFields.size() + i], "_bucket");
      }
      out.Sample(labels(names), Seconds(series.values[1]), "_sum");
      out.Sample(labels(names), series.values[0], "_count");
    }
    constexpr std::array kHelp = {"Those with a server's error or no reply.",
                                  "Those with a client's error, other than not found.",
                                  "Those whose status was not seen."};
    for (size_t i = 0; i < kHelp.size(); ++i) {
      out.Family(fmt::format("{}s_{}_total", noun, kFields[2 + i]), kHelp[i]);
      for (const auto& [names, series] : all) out.Sample(labels(names), series.values[2 + i]);
    }
  }
}

}  // namespace stitch
