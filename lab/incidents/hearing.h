// Plays a story, asks `why` and `incidents` through the log of incidents as it goes on, and checks
// each answer.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace stitch::stories {

enum Rule : uint8_t {
  kAllAreTold,
  kEachIsAPeriod,
  kWhatChangedIsBlamed,
  kEachClauseIsTrue,
  kAnIdOpensItsIncident
};
inline constexpr std::array kRuleNames = {
    "Every incident is told", "Each is a period, and none is a baseline", "What changed is blamed",
    "Each clause is true", "An id opens its own incident"};

// The first example of each way in which a rule was broken.
using Breaches = std::map<std::pair<Rule, std::string>, std::string>;

struct Hearing {
  Breaches breaches;
  size_t plain_incidents = 0;
  size_t verdicts = 0;
  std::string log;  // The story, and every answer.
};

Hearing Hear(uint64_t seed);

}  // namespace stitch::stories
