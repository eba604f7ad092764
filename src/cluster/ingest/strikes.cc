#include "cluster/ingest/strikes.h"

#include "base/core/log.h"
#include "cluster/control/set_aside.h"

namespace stitch {
namespace {

constexpr Nanos kRetryDelay = 200 * kMillisecond;
constexpr size_t kLongestCause = 200;

}  // namespace

void Strikes::Report(const SlicerCrash& crash) {
  const pb::Tenure* tenure = control_.TenureOf(crash.job.stream);
  Log("slicing stream {:016x} of host {:?} from batch {} {}", crash.job.stream,
      tenure ? tenure->host() : "", crash.job.sequence, crash.cause);
  pb::Strike strike;
  strike.set_id(loop_.Random());
  strike.set_build(control_.options().build);
  strike.set_sequence(crash.job.sequence);
  strike.set_cause(crash.cause.substr(0, kLongestCause));
  strike.set_fatal(crash.fatal);
  ++pending_[crash.job.stream];
  Store(crash.job.stream, strike);
}

void Strikes::Store(StreamId stream, const pb::Strike& strike) {
  const auto add = [=](Control::Edit& edit) {
    pb::Tenure* tenure = TenureWith(stream, strike.sequence(), edit.state);
    return tenure != nullptr && AddStrike(strike, *tenure);
  };
  control_.Update(add, [=, this](bool stored) {
    if (!stored) return loop_.After(kRetryDelay, [=, this] { Store(stream, strike); });
    if (--pending_[stream] == 0) pending_.erase(stream);
  });
}

}  // namespace stitch
