#include "query/answers/parameters.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/core/duration.h"
#include "base/core/number.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"

namespace stitch {

Parameters::Parameters(const Question& question, std::initializer_list<std::string_view> known,
                       Nanos now)
    : question_(question), now_(now) {
  for (const auto& [name, value] : question.parameters) {
    if (std::ranges::find(known, name) != known.end()) continue;
    throw UsageError("{} has no parameter \"{}\"; it takes: {}", question.name, Printable(name),
                     known.size() == 0 ? "none" : fmt::to_string(fmt::join(known, ", ")));
  }
}

std::optional<std::string> Parameters::Text(const std::string& name) const {
  const auto at = question_.parameters.find(name);
  if (at == question_.parameters.end()) return std::nullopt;
  return at->second;
}

bool Parameters::Switch(const std::string& name) const {
  const std::string text = Text(name).value_or("false");
  if (text != "true" && text != "false") {
    throw UsageError("{}: \"{}\" is neither true nor false", name, Printable(text));
  }
  return text == "true";
}

std::optional<uint64_t> Parameters::Count(const std::string& name, uint64_t most) const {
  const auto text = Text(name);
  if (!text) return std::nullopt;
  uint64_t count = 0;
  if (!ParseNumber(*text, count) || count == 0 || count > most) {
    throw UsageError("{}: \"{}\" is not a whole number from 1 to {}", name, Printable(*text), most);
  }
  return count;
}

std::optional<Nanos> Parameters::Duration(const std::string& name) const {
  const auto text = Text(name);
  if (!text) return std::nullopt;
  const std::optional<Nanos> duration = ParseDuration(*text);
  if (!duration) {
    throw UsageError("{}: \"{}\" is not a duration such as 50ms", name, Printable(*text));
  }
  return duration;
}

double Parameters::Percentile() const {
  const std::string text = Text("percentile").value_or("99");
  double percentile = 0;
  if (!ParseNumber(text, percentile) || !(percentile > 0 && percentile < 100)) {
    throw UsageError("percentile: \"{}\" is not a number between 0 and 100", Printable(text));
  }
  return percentile;
}

std::optional<Origin> Parameters::Origins() const {
  const std::string text = Text("origin").value_or("outside");
  if (text == "all") return std::nullopt;
  const auto name = std::ranges::find(kOriginNames, text);
  if (name == kOriginNames.end()) {
    throw UsageError("origin: \"{}\" is not outside, job, internal, unknown or all",
                     Printable(text));
  }
  return static_cast<Origin>(name - kOriginNames.begin());
}

Tiers Parameters::FrontTiers() const {
  const std::optional<std::string> text = Text("front");
  if (!text) return {};
  Tiers tiers;
  for (const auto tier : absl::StrSplit(*text, ',')) {
    if (tier.empty())
      throw UsageError("front: \"{}\" is not a list of tiers such as web,api", Printable(*text));
    tiers.insert(FromPrintable(std::string(tier)));
  }
  return tiers;
}

RequestId Parameters::Id() const {
  const std::string text = Text("id").value_or("");
  const std::optional<RequestId> id = ParseId(text);
  if (!id) throw UsageError("\"{}\" is not a request id, which is 24 hex digits", Printable(text));
  return *id;
}

std::optional<WindowRange> Parameters::Range(const std::string& name, WindowRange all) const {
  const auto text = Text(name);
  if (!text) return std::nullopt;
  return ParseRange(name, *text, now_, all);
}

}  // namespace stitch
