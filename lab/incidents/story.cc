#include "lab/incidents/story.h"

#include <fmt/format.h>

#include "query/answers/words.h"

namespace stitch::stories {
namespace {

std::string Describe(const Story& story, const Edge& edge) {
  std::string text = story.operations[edge.callee].name;
  if (edge.tries > 1) text += fmt::format(" x{} tries", edge.tries);
  if (edge.limit != kForever) text += " within " + DurationText(edge.limit);
  if (edge.since != 0) text += " from " + DurationText(edge.since);
  return edge.needed ? text : text + " (optional)";
}

std::string Describe(const Story& story, const Operation& operation) {
  constexpr std::array kRests = {"", ", cancels the rest", ", leaves the rest"};
  const Tier& tier = story.tiers[operation.tier];
  std::string text = fmt::format("{} at {} ({} hosts): {}", operation.name, tier.name,
                                 tier.hosts.size(), DurationText(operation.work));
  if (operation.usual_part > 0)
    text += fmt::format(", {:.1f}% get {}", 100 * operation.usual_part, operation.usual_code);
  if (operation.tracker != kNobody) text += ", reports its errors";
  for (const Stage& stage : operation.stages) {
    std::vector<std::string> edges;
    edges.reserve(stage.edges.size());
    for (const Edge& edge : stage.edges) edges.push_back(Describe(story, edge));
    text += fmt::format(" [{}{}]", fmt::join(edges, " | "), kRests[stage.rest]);
  }
  return text;
}

}  // namespace

bool Story::Reaches(int operation, const Fault& fault) const {
  const Operation& from = operations[operation];
  if (from.tier == fault.tier) return fault.operation == kAny || fault.operation == operation;
  for (const Stage& stage : from.stages) {
    for (const Edge& edge : stage.edges) {
      if (Reaches(edge.callee, fault)) return true;
    }
  }
  return false;
}

std::string_view NameOf(Fault::Sort sort) {
  constexpr std::array kNames = {"slow",          "hang",      "errors",   "hangs up", "dead",
                                 "route removed", "limit cut", "refusals", "outage",   "cut off"};
  return kNames[sort];
}

std::string Describe(Span span) {
  return fmt::format("{:.1f}..{} s", 1e-9 * span.from,
                     span.to >= kForever ? "" : fmt::format("{:.1f}", 1e-9 * span.to));
}

std::string Describe(const Story& story, const Fault& fault) {
  const Tier& tier = story.tiers[fault.tier];
  std::string text =
      fmt::format("{} at {}, {}", NameOf(fault.sort),
                  fault.host == kAny ? tier.name : tier.hosts[fault.host], Describe(fault.span));
  if (fault.operation != kAny) text += ", " + story.operations[fault.operation].name;
  if (fault.part < 1) text += fmt::format(", {:.0f}%", 100 * fault.part);
  if (fault.delay != 0) {
    text += fmt::format(", {} of {}", DurationText(fault.delay),
                        kKindNames[static_cast<size_t>(fault.kind)]);
  }
  return fault.code == 0 ? text : fmt::format("{}, code {}", text, fault.code);
}

std::string Describe(const Story& story) {
  std::string text = fmt::format("Seed {}: {} from {}{}\n", story.seed, DurationText(story.length),
                                 TimeText(kEpoch), story.statuses_seen ? "" : ", statuses unseen");
  for (const Operation& operation : story.operations) text += Describe(story, operation) + "\n";
  for (const Demand& demand : story.demands) {
    text +=
        fmt::format("{:.1f} a second of {}", demand.rate, story.operations[demand.operation].name);
    if (demand.step != 1)
      text += fmt::format(", times {:.2f} from {}", demand.step, DurationText(demand.step_at));
    text += "\n";
  }
  for (const Fault& fault : story.faults) text += "Fault: " + Describe(story, fault) + "\n";
  return text;
}

}  // namespace stitch::stories
