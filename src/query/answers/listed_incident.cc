#include "query/answers/listed_incident.h"

#include <cstdio>

#include "analysis/detect/policy.h"
#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {

ListedIncident ListedIncident::Of(const Finding& finding, Window until) {
  const Incident& about = finding.about;
  const Site site = about.site.value_or(Site());
  const CulpritKey culprit = about.culprit.value_or(CulpritKey());
  const std::string part =
      fmt::format("{} {} {:?} {:?} {:x} {}", about.of_failures() ? fmt::underlying(about.kind) : 0,
                  fmt::underlying(*about.traffic.origin), site.tier, site.name, culprit.tier,
                  fmt::underlying(culprit.kind));
  return {about.lasted().begin, 0, until, static_cast<uint32_t>(HashBytes(finding.entry())),
          static_cast<uint32_t>(HashBytes(part))};
}

ListedIncident ListedIncident::OfBacklog(std::string_view tier, std::string_view queue,
                                         Window began) {
  return {
      began, 0, 0, static_cast<uint32_t>(HashBytes(tier)), static_cast<uint32_t>(HashBytes(queue)),
      true};
}

ListedIncident ListedIncident::Parse(const std::string& text) {
  ListedIncident key{.backlog = text.ends_with('q')};
  if (std::sscanf(text.c_str(), "%9lx-%9lx-%9lx-%8x%8x", &key.began, &key.ended, &key.until,
                  &key.entry, &key.part) != 5 ||
      std::min({key.began, key.ended, key.until}) < 0) {
    throw UsageError("incident: \"{}\" is not from a list of incidents", Printable(text));
  }
  return key;
}

std::string ListedIncident::Text() const {
  return fmt::format("{:x}-{:x}-{:x}-{:08x}{:08x}{}", began, ended, until, entry, part,
                     backlog ? "q" : "");
}

bool ListedIncident::IsAt(std::string_view its_entry) const {
  return entry == static_cast<uint32_t>(HashBytes(its_entry));
}

bool ListedIncident::HasTrafficOf(const ListedIncident& other) const {
  return other.entry == entry && other.backlog == backlog && (!backlog || other.part == part);
}

std::optional<ListedIncident::Distance> ListedIncident::DistanceTo(const ListedIncident& other,
                                                                   Window end) const {
  if (!HasTrafficOf(other) ||
      !Meet({other.began, end}, {began, std::max(ended, began + Policy::kLongestLull)}))
    return std::nullopt;
  return Distance{other.part != part, std::abs(other.began - began)};
}

std::optional<Finding> ListedIncident::Among(std::vector<Finding> findings) const {
  const auto distance = [&](const Finding& each) {
    return DistanceTo(Of(each, until), each.about.lasted().end);
  };
  std::erase_if(findings, [&](const Finding& each) { return !distance(each); });
  if (findings.empty()) return std::nullopt;
  return std::move(*std::ranges::min_element(findings, {}, distance));
}

}  // namespace stitch
