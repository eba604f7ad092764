#include "analysis/join/sightings.h"

#include <algorithm>

#include "analysis/join/roll.h"

namespace stitch::join {
namespace {

bool IsStale(const Sighting& sighting, Window now) {
  return HourOf(sighting.window) < HourOf(now - kRememberedWindows) - WindowOf(3600 * kSecond);
}

bool Counts(const Sighting& sighting, Window window, Window visible) {
  return sighting.window <= visible && !IsStale(sighting, window);
}

Sighting In(Window window, Sighting sighting) {
  sighting.window = window;
  return sighting;
}

// Whether `other`, which sorts before it, then says nothing more. A join that lacked a host has
// other misses than its repair, and they must not keep the two residues apart for a day.
bool Supersedes(const Sighting& sighting, const Sighting& other) {
  return other.stream == sighting.stream && other.guise == sighting.guise &&
         HourOf(other.window) <= HourOf(sighting.window);
}

}  // namespace

bool Sightings::Add(const Sighting& sighting) {
  const auto first = all_.lower_bound(In(HourOf(sighting.window), sighting));
  return (first == all_.end() || *first > sighting) && all_.insert(sighting).second;
}

std::vector<Guise> Sightings::Of(StreamId stream, Window window, Window visible) const {
  std::vector<Guise> guises;
  for (auto at = all_.lower_bound({stream}); at != all_.end() && at->stream == stream; ++at) {
    if (at->met != 0 && Counts(*at, window, visible)) guises.push_back(at->guise);
  }
  return guises;
}

std::vector<Guise> Sightings::NeverMet(Window window, Window visible) const {
  std::vector<Guise> guises;
  const Sighting* later = nullptr;
  // Of each stream and guise, those that met come last.
  for (auto at = all_.rbegin(); at != all_.rend(); ++at) {
    if (!Counts(*at, window, visible)) continue;
    const bool last = later == nullptr || later->stream != at->stream || later->guise != at->guise;
    if (last && at->met == 0) guises.push_back(at->guise);
    later = &*at;
  }
  return guises;
}

absl::flat_hash_map<Guise, bool> Sightings::AllMet(Window window) const {
  absl::flat_hash_map<Guise, bool> guises;
  for (const Sighting& sighting : all_) {
    if (sighting.met != 0 && Counts(sighting, window, window))
      guises[sighting.guise] |= sighting.stream == Sighting::kLate;
  }
  return guises;
}

void Sightings::Forget(Window frontier) {
  std::vector<Sighting> kept, unsettled;
  for (const Sighting& sighting : all_) {
    if (IsStale(sighting, frontier)) continue;
    if (sighting.window >= frontier) {
      unsettled.push_back(sighting);
      continue;
    }
    while (!kept.empty() && Supersedes(sighting, kept.back())) kept.pop_back();
    kept.push_back(In(HourOf(sighting.window), sighting));
  }
  std::vector<Sighting> left;
  std::ranges::merge(kept, unsettled, std::back_inserter(left));
  if (!std::ranges::equal(left, all_)) all_ = {left.begin(), left.end()};
}

}  // namespace stitch::join
