#include "trace/collector/delays/survey.h"

#include <bpf/bpf.h>

#include <algorithm>

#include "base/core/descriptor.h"
#include "trace/collector/programs.h"
#include "trace/event/socket_state.h"

namespace stitch {
namespace {

// A survey after a gap walks the table of objects, on a host that is already short of time.
constexpr Nanos kRest = 250 * kMillisecond;
// A gap puts requests in doubt that began this long before it, or as long as it lasts.
constexpr Nanos kLeastDoubt = 150 * kMillisecond;

void Run(trace_bpf& programs, uint64_t age) {
  bpf_test_run_opts run{.sz = sizeof(run), .ctx_in = &age, .ctx_size_in = sizeof(age)};
  Must(bpf_prog_test_run_opts(bpf_program__fd(programs.progs.survey_connections), &run),
       "survey the connections");
}

class Surveys : public Extension {
 public:
  void Start(trace_bpf& programs) override { programs_ = &programs; }

  void Step(Harvest& harvest) override {
    if (harvest.hole_end != 0) {
      if (begin_ == 0) begin_ = harvest.hole_begin;
      end_ = harvest.hole_end;
      return;
    }
    if (!harvest.HasPassed(last_ + (begin_ != 0 ? kRest : kSurveyPeriod))) return;
    const Nanos now = SteadyClock();
    Run(*programs_, begin_ == 0 ? 0 : now - begin_ + std::max(kLeastDoubt, end_ - begin_));
    begin_ = 0;
    last_ = now;
  }

 private:
  trace_bpf* programs_ = nullptr;
  Nanos begin_ = 0;  // Of the gaps since the last survey.
  Nanos end_ = 0;
  Nanos last_ = 0;
};

}  // namespace

std::unique_ptr<Extension> SurveyRegularly() { return std::make_unique<Surveys>(); }

}  // namespace stitch
