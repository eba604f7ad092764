#include <gmock/gmock.h>

#include "analysis/slice/trace_test.h"

namespace stitch {
namespace {

using testing::ElementsAre;

struct Reuse : testing::Test {
  std::vector<bool> Ambiguous() {
    std::vector<bool> marks;
    for (const Hop& hop : trace.Slice().hops) marks.push_back(hop.doubts.Has(Doubt::kAmbiguous));
    return marks;
  }

  static constexpr Nanos kTimes[] = {1'000, 1'300, 1'600, 11'000, 30'000};
  Trace trace;
  const Id thread = trace.Thread("server");
};

TEST_F(Reuse, ACalleeIsDoubtedIfAnotherHasJustHadItsAddresses) {
  for (const Nanos time : kTimes) {
    const Id client = trace.ThroughFirewall(true);
    trace.At(time).Receive(thread, client).At(time + 100).Write(thread, client);
  }
  EXPECT_THAT(Ambiguous(), ElementsAre(false, true, true, true, false));
}

TEST_F(Reuse, ACallerIsDoubtedIfAnotherHasJustHadItsAddresses) {
  const Id client = trace.Inbound();
  for (const Nanos time : kTimes) {
    const Id server = trace.ThroughFirewall(false);
    trace.At(time).Receive(thread, client).Write(thread, server);
    trace.At(time + 100).Receive(thread, server).Write(thread, client);
  }
  EXPECT_THAT(Ambiguous(), ElementsAre(false, true, true, true, false));
}

TEST_F(Reuse, NeitherEndOfOneConnectionIsARival) {
  const Id client = trace.Inbound(), callee = trace.Thread("callee", 2);
  const Id near = trace.ThroughFirewall(false), far = trace.ThroughFirewall(true);
  for (const Nanos time : kTimes) {
    trace.At(time).Receive(thread, client).Write(thread, near);
    trace.At(time + 50).Receive(callee, far).Write(callee, far);
    trace.At(time + 100).Receive(thread, near).Write(thread, client);
  }
  EXPECT_EQ(Ambiguous(), std::vector<bool>(10));
}

}  // namespace
}  // namespace stitch
