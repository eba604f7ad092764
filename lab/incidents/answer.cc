#include "lab/incidents/answer.h"

namespace stitch::stories {

std::string TextOf(const Json& object, const char* key) {
  return object.contains(key) && object[key].is_string() ? object[key] : "";
}

Span SpanOf(const Json& object, const char* from, const char* to) {
  const auto time = [&](const char* key) {
    return object.contains(key) && object[key].is_number() ? object[key].get<Nanos>() - kEpoch
                                                           : kForever;
  };
  return {time(from), time(to)};
}

Answer::Answer(const Truth& truth, Json whole, Nanos now, const Json& row)
    : truth(truth),
      why(std::move(whole)),
      now(now),
      state(why["state"]),
      verdict(why["verdict"]),
      entry(truth.TierNamed(TextOf(why, "entry"))),
      range(SpanOf(why["range"], "from_ns", "to_ns")),
      baseline(SpanOf(why["baseline"], "from_ns", "to_ns")),
      lasted(SpanOf(row.is_null() ? why : row, "began_ns", "ended_ns")) {
  failing = lasted = {std::min(lasted.from, range.from), std::min(lasted.to, now)};
  if (row.is_null() && state != "failures")
    failing = {0, std::min(SpanOf(why["failures"], "began_ns", "ended_ns").to, now)};
}

int Answer::TierOf(const Json& cause) const {
  for (const char* key : {"peer_tier", "peer", "tier"}) {
    if (const int tier = truth.TierNamed(TextOf(cause, key)); tier != kNobody) return tier;
  }
  return kNobody;
}

bool Answer::Tells(int index) const {
  const Fault& fault = truth.story.faults[index];
  if (fault.stops()) {
    return why.contains("stopped") &&
           truth.TierNamed(TextOf(why["stopped"], "entry")) == fault.tier &&
           SpanOf(why["stopped"], "since_ns", "ended_ns").Meets(fault.span);
  }
  const auto names = [&](const Json& causes) {
    return std::ranges::any_of(causes, [&](auto& cause) { return TierOf(cause) == fault.tier; });
  };
  const Span felt = truth.Felt(index);
  return (lasted.Meets(felt) && names(why["causes"])) ||
         (failing.Meets(felt) && !why["failures"].is_null() && names(why["failures"]["causes"]));
}

Exchanges Answer::Requests(std::string_view endpoint) const {
  const std::string name = endpoint.empty() ? TextOf(why, "endpoint") : std::string(endpoint);
  return truth.requests.Where([&](const Exchange& each) {
    const Operation& operation = truth.story.operations[each.endpoint];
    return name.empty() ? entry == kNobody || operation.tier == entry : operation.name == name;
  });
}

Exchanges Answer::WorkOf(int tier) const {
  const auto there = [&](const auto& each) {
    return truth.story.operations[each.operation].tier == tier;
  };
  return (std::ranges::any_of(truth.story.demands, there) ? truth.requests : truth.calls)
      .Where(there);
}

}  // namespace stitch::stories
