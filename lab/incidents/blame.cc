// Rule 3: blame goes to what changed, and for failures request by request.
#include <fmt/format.h>

#include <cmath>

#include "lab/incidents/rules.h"

namespace stitch::stories {
namespace {

constexpr double kShareSlack = 0.1;  // As in docs/accuracy.md.
constexpr size_t kEnoughForShares = 100;

std::vector<Fault> FaultsAt(const Answer& answer, int tier, Span span) {
  std::vector<Fault> faults;
  for (const int index : answer.truth.FaultsIn(span)) {
    if (const Fault& fault = answer.truth.story.faults[index]; fault.tier == tier)
      faults.push_back(fault);
  }
  return faults;
}

void CheckHost(const Answer& answer, const Json& cause, Span span, Breaches& breaches) {
  const std::string host = TextOf(cause, "host");
  const Tier& tier = answer.truth.story.tiers[answer.TierOf(cause)];
  if (std::ranges::count(tier.hosts, host) == 0) return;  // None, or the caller's.
  const std::vector<Fault> faults = FaultsAt(answer, answer.TierOf(cause), span);
  if (std::ranges::none_of(faults, [&](const Fault& fault) {
        return fault.host == kAny || tier.hosts[fault.host] == host;
      }))
    breaches.try_emplace({kWhatChangedIsBlamed, "a healthy host is named"}, answer.verdict);
  const Exchanges harmed =
      answer.WorkOf(answer.TierOf(cause)).FiledIn(answer.range).Where(&Exchange::harmed);
  const double there = harmed.Part([&](auto& each) { return tier.hosts[each.host] == host; });
  const auto everywhere = [](const Fault& fault) { return fault.host == kAny; };
  if (std::ranges::all_of(faults, everywhere) && harmed.size() >= kEnoughForShares &&
      there < 0.5 + kShareSlack)
    breaches.try_emplace({kWhatChangedIsBlamed, "one of like hosts is named"}, answer.verdict);
}

void CheckRise(const Answer& answer, Breaches& breaches) {
  const Json& first = answer.why["causes"][0];
  const std::string change = TextOf(answer.why, "change");
  // Those are claims about the work, which rule 4 checks.
  if (change == "mix" || change == "more_calls") return;
  const std::vector<Fault> faults = FaultsAt(answer, answer.TierOf(first), answer.lasted);
  if (faults.empty()) {
    breaches.try_emplace({kWhatChangedIsBlamed, "an unchanged tier is first in a " + answer.state},
                         answer.verdict);
    return;
  }
  CheckHost(answer, first, answer.lasted, breaches);
  const auto explains = [&](const Fault& fault) {
    return fault.sort > Fault::kHang || first.contains("peer") || first.contains("peer_tier") ||
           first["kind"] == kKindNames[static_cast<size_t>(fault.kind)];
  };
  if (std::ranges::none_of(faults, explains))
    breaches.try_emplace({kWhatChangedIsBlamed, "the wrong kind of time"}, answer.verdict);
}

// Where two faults each would have failed a request, either may have it.
void CheckShare(const Answer& answer, const Json& cause, Breaches& breaches) {
  const Json& failures = answer.why["failures"];
  const Exchanges bad = answer.Requests(TextOf(failures, "endpoint"))
                            .FiledIn(answer.range)
                            .Where(failures["refusals"] ? &Exchange::refused : &Exchange::failed);
  const Exchanges spoiled = bad.Where([](auto& each) { return each.spoiled_by != kNobody; });
  const Exchanges usual = answer.Requests().FiledIn(answer.baseline);
  if (spoiled.size() < kEnoughForShares || usual.Part(&Exchange::harmed) > 0) return;
  uint8_t there = 0;
  for (const int fault : answer.truth.FaultsIn(answer.range))
    there |= answer.truth.story.faults[fault].tier == answer.TierOf(cause) ? 1 << fault : 0;
  const double least = spoiled.Part([&](auto& each) { return (each.spoilers & ~there) == 0; });
  const double most = spoiled.Part([&](auto& each) { return (each.spoilers & there) != 0; });
  if (const double share = cause["share"];
      share < least - kShareSlack || share > most + kShareSlack) {
    breaches.try_emplace({kWhatChangedIsBlamed, "a wrong share of the failures"},
                         fmt::format("{:.2f} for \"{}\", truly {:.2f} to {:.2f}", share,
                                     TextOf(cause, "text"), least, most));
  }
}

void CheckFailures(const Answer& answer, Breaches& breaches) {
  const Json& failures = answer.why["failures"];
  if (failures["causes"].empty())
    breaches.try_emplace({kWhatChangedIsBlamed, "failures have no culprit"}, answer.verdict);
  for (const Json& cause : failures["causes"]) {
    if (FaultsAt(answer, answer.TierOf(cause), answer.failing).empty()) {
      breaches.try_emplace({kWhatChangedIsBlamed, &cause == &failures["causes"][0]
                                                      ? "an unchanged tier is first in failures"
                                                      : "an unchanged tier shares failures"},
                           answer.verdict);
      continue;
    }
    CheckHost(answer, cause, answer.failing, breaches);
    if (answer.state == "failures" && !failures.contains("site"))
      CheckShare(answer, cause, breaches);
  }
}

}  // namespace

void CheckBlame(const Answer& answer, Breaches& breaches) {
  if (!answer.why["causes"].empty()) CheckRise(answer, breaches);
  // By the manual, what has failed ever since tracing began is an incident too.
  const bool always = answer.verdict.find("from the start of the results") != std::string::npos;
  if (!answer.why["failures"].is_null() && !always) CheckFailures(answer, breaches);
}

}  // namespace stitch::stories
