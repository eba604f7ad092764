#include "lab/fleet/planner.h"

#include "lab/fleet/filler.h"

namespace stitch::fleet {

Planner::Planner(const Options& options, std::ostream* truth)
    : options_(options),
      random_(options.seed),
      fleet_(options, random_),
      truth_(options, fleet_, truth) {
  At(kMillisecond, Action::kNewRequest, static_cast<Hop*>(nullptr));
  if (options.incident == Incident::kLock) {
    Host& host = *fleet_.tiers[kLedger].hosts[0];
    host.compactor.lock = host.locks.data();
    Turn turn(*this, host.compactor);
    Compact(host.compactor, turn,
            static_cast<Nanos>(options.incident_from * static_cast<double>(options.duration)));
  }
}

void Planner::RunUntil(Nanos end) {
  while (!steps_.empty() && steps_.top().time < end) {
    const Step step = steps_.top();
    steps_.pop();
    last_step_ = now_ = step.time;
    Run(step);
  }
  now_ = end;
  for (Host& host : fleet_.hosts) {
    for (Worker& loop : host.loops) Park(loop);
  }
}

void Planner::Run(const Step& step) {
  switch (step.action) {
    case Action::kNewRequest:
      return NewRequest();
    case Action::kArrive:
      return Arrive(*step.hop);
    case Action::kEnqueue:
      return Enqueue(*step.hop);
    case Action::kReplyArrives:
      return ReplyArrives(*step.hop);
    case Action::kLook:
      return Look(*step.worker);
    case Action::kCall:
      return Call(*step.worker);
    case Action::kCollect:
      return Collect(*step.worker);
    case Action::kTryLock:
      return TryLock(*step.worker);
    case Action::kUnlock:
      return Unlock(*step.worker);
  }
}

bool Planner::During(Incident incident) const {
  const double part = static_cast<double>(now_) / static_cast<double>(options_.duration);
  return options_.incident == incident && part >= options_.incident_from &&
         part < options_.incident_to;
}

void Planner::Turn::Work(double part) {
  Random& random = planner_.random_;
  const double mean = part * planner_.fleet_.tiers[worker_.host->tier].filler;
  const auto events =
      static_cast<uint32_t>(2 * mean * (0.3 + 0.4 * random.Fraction()) + 2 * random.Fraction());
  const Nanos begin = time;
  time += random.Around(1000 + kFillerGap * events / 2) + kFillerGap * events / 2;
  if (events > 1) worker_.host->tape.work.push_back({worker_.kit, begin, time, events});
}

}  // namespace stitch::fleet
