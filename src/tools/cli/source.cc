#include "tools/cli/source.h"

#include <nlohmann/json.hpp>

#include "base/program/flags.h"
#include "query/answers/local_answerer.h"
#include "query/answers/remote.h"
#include "query/answers/typed_range.h"
#include "query/offline/offline.h"

namespace stitch {

Source::Source(CLI::App& command, From from) : command_(command), question_{command.get_name()} {
  AddClusterFlags(command, cluster_)->required(from == From::kCluster);
  if (from == From::kCluster) return;
  command.add_option("--input", inputs_, "A recording or a folder of them, instead of a cluster")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->excludes("--cluster");
}

CLI::Option* Source::AddParameter(const std::string& name, const std::string& type,
                                  const std::string& help, bool positional) {
  std::string key = name;
  std::ranges::replace(key, '-', '_');
  const auto set = [this, key, is_range = type == "A..B"](const std::string& value) {
    question_.parameters[key] = value;
    if (is_range) typed_ranges_.push_back(key);
  };
  return command_.add_option_function<std::string>(positional ? name : "--" + name, set, help)
      ->type_name(type);
}

void Source::AddId() {
  AddParameter("id", "ID", "A request's id, from why or requests", true)->required();
}

void Source::AddEntry() {
  AddParameter("entry", "TIER", "Only requests that entered at this tier");
}

void Source::AddFront() {
  AddParameter("front", "TIER,..",
               "The tiers at which users' requests arrive (default: found from who calls whom)");
}

void Source::AddOrigin() {
  AddParameter("origin", "WHICH",
               "Who sent the requests: outside (the default), job, internal, unknown or all");
}

void Source::AddRange() {
  AddParameter("range", "A..B",
               "Such as 5m, 08:00..08:05, now-1h..now or '2027-01-06 08:00..08:05'");
}

void Source::AddSlowerThan() {
  AddParameter("slower-than", "TIME", "Only requests that took at least this long, such as 50ms");
}

Answerer& Source::Open() {
  if (answerer_) return *answerer_;
  if (!inputs_.empty()) {
    results_ = StitchRecordings(inputs_);
    answerer_ = std::make_unique<LocalAnswerer>(*results_);
  } else if (!cluster_.addresses.empty()) {
    answerer_ = AskCluster(cluster_);
  } else {
    throw UsageError("{} needs --cluster ADDR or --input PATH", command_.get_name());
  }
  return *answerer_;
}

Question& Source::question() {
  const auto newest = [this] {
    const Nanos end = nlohmann::json::parse(Open().Ask({"extent"}).lines)["newest_ns"];
    return end == 0 ? WallClock() : std::min(end, WallClock());
  };
  for (const std::string& key : std::exchange(typed_ranges_, {})) {
    question_.parameters[key] = InLocalZone(question_.parameters[key], newest);
  }
  return question_;
}

}  // namespace stitch
