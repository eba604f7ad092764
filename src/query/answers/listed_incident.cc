#include "query/answers/listed_incident.h"

#include <cstdio>

#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {

ListedIncident ListedIncident::Of(const Finding& finding, Window until) {
  return {finding.about.lasted().begin, 0, until, static_cast<uint32_t>(HashBytes(finding.entry())),
          PartOf(finding.about)};
}

uint32_t ListedIncident::PartOf(const Incident& incident) {
  const Site site = incident.site.value_or(Site());
  const CulpritKey culprit = incident.culprit.value_or(CulpritKey());
  return static_cast<uint32_t>(HashBytes(fmt::format(
      "{} {} {:?} {:?} {:x} {}", incident.of_failures() ? fmt::underlying(incident.kind) : 0,
      fmt::underlying(*incident.traffic.origin), site.tier, site.name, culprit.tier,
      fmt::underlying(culprit.kind))));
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

}  // namespace stitch
