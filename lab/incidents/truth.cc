#include "lab/incidents/truth.h"

#include <algorithm>
#include <map>

#include "trace/event/endpoint.h"

namespace stitch::stories {
namespace {

// A plain incident fails a tenth of an endpoint's requests, or doubles their time, for so long.
constexpr double kPlainPart = 0.1;
constexpr size_t kPlainSeconds = 10;
constexpr size_t kPlainRequests = 50;
constexpr size_t kCalmRequests = 100;  // Before it, to compare with.
constexpr Nanos kLeastDelay = 3 * kMillisecond;
constexpr size_t kPlainHung = 20;
constexpr Nanos kPlainHang = 5 * kSecond;
constexpr Nanos kPlainOutage = 13 * kSecond;  // The manual says 10.
constexpr double kSteadyRate = 10;

}  // namespace

Truth::Truth(const Story& story, const Record& record)
    : story(story), requests(record.requests), calls(record.calls) {
  for (int fault = 0; fault < std::ssize(story.faults); ++fault) {
    Span& felt = felt_.emplace_back(story.faults[fault].span);
    for (const Exchanges* all : {&requests, &calls}) {
      for (const Exchange& each : *all) {
        if (each.HarmedBy(fault)) felt.to = std::max(felt.to, each.filed);
      }
    }
  }
  for (const Demand& demand : story.demands) FindBadSeconds(demand.operation);
}

void Truth::FindBadSeconds(int endpoint) {
  if (story.faults.empty()) return;
  const Exchanges own = requests.Where([&](auto& each) { return each.endpoint == endpoint; });
  const Exchanges calm = own.FiledIn({0, story.faults[0].span.from});
  if (calm.size() < kCalmRequests || calm.Part(&Exchange::ok) < 0.9) return;
  const Nanos usual = calm.Percentile(99).to;
  for (Nanos from = 0; from < story.length; from += kSecond) {
    const Exchanges second = own.FiledIn({from, from + kSecond});
    const Nanos least = std::max({usual, kLeastDelay, second.Percentile(100).to / 3});
    for (int fault = 0; fault < std::ssize(story.faults); ++fault) {
      const double part = second.Part([&](const Exchange& each) {
        return (story.statuses_seen && each.spoiled_by == fault && each.spoilers == 1 << fault) ||
               (story.faults[fault].sort == Fault::kSlow && each.delays[fault] >= least);
      });
      if (part >= kPlainPart)
        bad_seconds_.push_back({fault, endpoint, from, static_cast<size_t>(part * second.size())});
    }
  }
}

bool Truth::IsPlainOutage(const Fault& fault, Span span) const {
  // Once it is over, no host has seen anything that a pause of its clients would not have left.
  if (fault.sort == Fault::kCutOff && fault.span.to < span.to) return false;
  const Span before{fault.span.from - 10 * kSecond, fault.span.from};
  const Exchanges served = requests.FiledIn(before).Where(
      [&](auto& each) { return story.operations[each.endpoint].tier == fault.tier; });
  return fault.span.Within(span).length() >= kPlainOutage && served.size() >= 10 * kSteadyRate;
}

bool Truth::IsPlainHang(int fault, Span span) const {
  const Nanos now = std::min(span.to, story.faults[fault].span.to);
  const Exchanges hung = requests.Where([&](const Exchange& each) {
    return each.delays[fault] >= kPlainHang && each.span.from < now - kPlainHang &&
           each.span.to >= now;
  });
  return now - kPlainHang > span.from && hung.size() >= kPlainHung;
}

bool Truth::IsPlain(int fault, Span span) const {
  if (story.faults[fault].stops()) return IsPlainOutage(story.faults[fault], span);
  if (story.faults[fault].sort == Fault::kHang && IsPlainHang(fault, span)) return true;
  std::map<int, std::pair<size_t, size_t>> by_endpoint;
  for (const BadSecond& second : bad_seconds_) {
    if (second.fault != fault || !span.Has(second.from)) continue;
    auto& [seconds, harmed] = by_endpoint[second.endpoint];
    harmed += second.harmed;
    if (++seconds >= kPlainSeconds && harmed >= kPlainRequests) return true;
  }
  return false;
}

std::vector<int> Truth::FaultsIn(Span span) const {
  std::vector<int> faults;
  for (int fault = 0; fault < std::ssize(felt_); ++fault) {
    if (felt_[fault].Meets(span)) faults.push_back(fault);
  }
  return faults;
}

bool Truth::WorkChangedIn(Span span) const {
  for (const Operation& operation : story.operations) {
    for (const Stage& stage : operation.stages) {
      if (stage.edges[0].since != 0 && span.Has(stage.edges[0].since)) return true;
    }
  }
  return std::ranges::any_of(story.demands, [&](auto& demand) { return span.Has(demand.step_at); });
}

int Truth::TierNamed(std::string_view name) const {
  const auto found = std::ranges::find_if(story.tiers, [&](const Tier& tier) {
    return tier.name == name || std::ranges::any_of(tier.addresses, [&](const Endpoint& address) {
             return EndpointText(address) == name;
           });
  });
  return found == story.tiers.end() ? kNobody : found - story.tiers.begin();
}

}  // namespace stitch::stories
