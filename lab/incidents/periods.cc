// Rules 1 and 2: every incident is told, as a period of its own that is no other's baseline.
#include <fmt/format.h>

#include <regex>

#include "lab/incidents/rules.h"

namespace stitch::stories {
namespace {

constexpr Nanos kTimeToSeeAnEnd = 15 * kSecond;
constexpr double kSpoiledBaseline = 0.05;  // The part of its requests that a fault harmed.

void Hidden(const Truth& truth, int index, std::string_view question, Breaches& breaches) {
  const Fault& fault = truth.story.faults[index];
  breaches.try_emplace({fault.stops() ? kEachIsAPeriod : kAllAreTold,
                        fmt::format("{} hides: {}", question, NameOf(fault.sort))},
                       Describe(truth.story, fault));
}

// One of `others` has only its sentence, and may lack that too.
bool Mentions(const Truth& truth, const Json& other, int index) {
  const Fault& fault = truth.story.faults[index];
  if (!SpanOf(other, "began_ns", "ended_ns").Meets(truth.Felt(index))) return false;
  const int entry = truth.TierNamed(TextOf(other, "entry"));
  if (fault.stops()) return entry == fault.tier && other.contains("per_second");
  if (!other.contains("verdict")) {
    return std::ranges::any_of(truth.story.demands, [&](const Demand& demand) {
      return truth.story.operations[demand.operation].tier == entry &&
             truth.story.Reaches(demand.operation, fault);
    });
  }
  static const std::regex as_caller(R"(when \S+ calls it|from \S+)");
  return std::regex_replace(TextOf(other, "verdict"), as_caller, "")
             .find(truth.story.tiers[fault.tier].name) != std::string::npos;
}

void CheckTimes(const Answer& answer, Breaches& breaches) {
  const Nanos now = answer.now;
  const Truth& truth = answer.truth;
  Span felt{kForever, 0};
  for (const int fault : truth.FaultsIn(answer.lasted))
    felt = {std::min(felt.from, truth.Felt(fault).from), std::max(felt.to, truth.Felt(fault).to)};
  if (felt.length() == 0 || truth.WorkChangedIn({answer.baseline.from, answer.range.to})) return;
  const Span allowed = felt.Widened(TimeSlack(now - felt.from));
  const std::string example = fmt::format("{}, truly {}", Describe(answer.lasted), Describe(felt));
  if (answer.lasted.from < allowed.from)
    breaches.try_emplace({kEachIsAPeriod, "begins before any fault"}, example);
  if (answer.lasted.to > allowed.to && now > felt.to + kTimeToSeeAnEnd)
    breaches.try_emplace({kEachIsAPeriod, "outlasts every fault"}, example);
}

// The list may tell a fault in several rows, but may leave out no plain stretch of it.
void CheckCover(const Truth& truth, int fault, std::span<const Answer> listed, Nanos now,
                Breaches& breaches) {
  Span told{kForever, 0};
  for (const Answer& answer : listed) {
    if (answer.Tells(fault))
      told = {std::min(told.from, answer.lasted.from), std::max(told.to, answer.lasted.to)};
  }
  if (told.length() == 0) return Hidden(truth, fault, "incidents", breaches);
  if (truth.IsPlain(fault, {0, told.from}) || truth.IsPlain(fault, {told.to, now})) {
    breaches.try_emplace(
        {kEachIsAPeriod, "only a part is listed"},
        fmt::format("{} of {}", Describe(told), Describe(truth.story, truth.story.faults[fault])));
  }
}

// Faults at two tiers, one after the other, are two incidents.
void CheckNotMerged(const Answer& answer, Breaches& breaches) {
  const Truth& truth = answer.truth;
  const Span lasted = answer.lasted;
  const std::vector<int> faults = truth.FaultsIn(lasted);
  if (faults.size() != 2) return;  // A third may bridge them.
  const Fault& first = truth.story.faults[faults[0]];
  const Fault& second = truth.story.faults[faults[1]];
  const auto told = [&](int fault) { return answer.Tells(fault) && truth.IsPlain(fault, lasted); };
  if (first.tier != second.tier && !first.span.Meets(second.span) &&
      std::ranges::all_of(faults, told))
    breaches.try_emplace({kAllAreTold, "two in a row are merged"}, answer.verdict);
}

}  // namespace

void CheckList(const Truth& truth, std::span<const Answer> listed, Nanos now, Breaches& breaches) {
  for (const int fault : truth.FaultsIn({0, now})) {
    if (truth.IsPlain(fault, {0, now})) CheckCover(truth, fault, listed, now, breaches);
  }
  for (const Answer& answer : listed) {
    CheckTimes(answer, breaches);
    CheckNotMerged(answer, breaches);
  }
}

void CheckBareWhy(const Answer& answer, Span searched, Breaches& breaches) {
  const Truth& truth = answer.truth;
  for (const int fault : truth.FaultsIn(searched)) {
    const auto mentions = [&](const Json& other) { return Mentions(truth, other, fault); };
    if (!truth.IsPlain(fault, searched)) continue;
    if (!answer.Tells(fault) && std::ranges::none_of(answer.why["others"], mentions))
      Hidden(truth, fault, "why", breaches);
    else if (answer.state == "calm")
      breaches.try_emplace({kAllAreTold, "calm beside an incident"}, answer.verdict);
  }
}

void CheckBaseline(const Answer& answer, Breaches& breaches) {
  if (!answer.is_incident() || answer.state == "stopped") return;
  const Truth& truth = answer.truth;
  const Exchanges baseline = answer.Requests().FiledIn(answer.baseline);
  for (const int index : truth.FaultsIn(answer.baseline)) {
    // Beside a fault that goes on, what is new shows only against that fault.
    if (truth.Felt(index).Meets(answer.range) || !truth.IsPlain(index, {0, kForever})) continue;
    const Fault& fault = truth.story.faults[index];
    const double part =
        fault.stops() && fault.tier == answer.entry
            ? 1.0 * fault.span.Within(answer.baseline).length() / answer.baseline.length()
            : baseline.Part([&](const Exchange& each) { return each.HarmedBy(index); });
    if (part > kSpoiledBaseline) {
      breaches.try_emplace(
          {kEachIsAPeriod,
           fmt::format("an {} is {} of a baseline", fault.stops() ? "outage" : "incident",
                       part > 0.5 ? "most" : "part")},
          fmt::format("{} has {}", Describe(answer.baseline), Describe(truth.story, fault)));
    }
  }
}

}  // namespace stitch::stories
