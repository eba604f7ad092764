// No incident of any kind is a baseline. Each gauge and traffic is searched by itself, and knows
// only its own, so this comes once all are found.
#pragma once

#include <span>
#include <vector>

#include "analysis/detect/incident.h"
#include "analysis/detect/series.h"

namespace stitch {

// Its baseline, or if that has one of `others` that was over before it, the latest calm from
// `earliest` on. Beside one that goes on, what is new shows only against that one.
WindowRange CalmBetween(std::span<const Incident> others, const Incident& of, Window earliest);

// Gives each such a calm, and drops those that were only the recovery from another.
void KeepOutOfBaselines(const Series& series, std::vector<Incident>& incidents);

}  // namespace stitch
