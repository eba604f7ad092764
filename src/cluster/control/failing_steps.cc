#include "cluster/control/failing_steps.h"

#include "base/core/log.h"

namespace stitch {
namespace {

constexpr size_t kLongestError = 512;  // It goes into every heartbeat.

}  // namespace

void FailingSteps::Note(std::string_view step, std::string_view error, Nanos now) {
  auto known = steps_.find(step);
  if (known != steps_.end() && (error.empty() || known->second.Stale(now))) {
    if (error.empty() && known->second.Lasting()) Log("{} works again", step);
    steps_.erase(std::exchange(known, steps_.end()));
  }
  if (error.empty()) return;
  if (known == steps_.end()) known = steps_.emplace(step, Failures{now, now}).first;
  Failures& failures = known->second;
  failures.between = now - std::exchange(failures.last, now);
  failures.error = error.substr(0, kLongestError);
  if (failures.Lasting() && failures.complaints.Due(now))
    Log("{} has kept failing for {} s: {}", step, (now - failures.first) / kSecond, error);
}

std::vector<pb::FailingStep> FailingSteps::List(Nanos now) const {
  std::vector<pb::FailingStep> list;
  for (const auto& [step, failures] : steps_) {
    if (!failures.Lasting() || failures.Stale(now)) continue;
    pb::FailingStep& one = list.emplace_back();
    one.set_step(step);
    one.set_error(failures.error);
    one.set_failing_for(now - failures.first);
  }
  return list;
}

}  // namespace stitch
