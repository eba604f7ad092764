#include <gmock/gmock.h>

#include <set>

#include "base/core/known_bug.h"
#include "lab/incidents/hearing.h"

namespace stitch::stories {
namespace {

// `stitch-lab incidents --seed N` prints each.
const std::set<uint64_t> kBroken = {620228, 1700358};

using Stories = ::testing::TestWithParam<uint64_t>;

TEST_P(Stories, AreToldTruly) {
  const auto check = [] { EXPECT_THAT(Hear(GetParam()).breaches, ::testing::IsEmpty()); };
  if (!kBroken.contains(GetParam())) return check();
  KnownBug("verdicts on made-up incidents break a rule", check);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Stories, ::testing::Range<uint64_t>(1, 21),
                         ::testing::PrintToStringParamName());
// Each once broke a rule in a way of its own.
INSTANTIATE_TEST_SUITE_P(Finds, Stories,
                         ::testing::Values(1237, 1336, 1389, 1583, 1661, 100014, 100023, 100024,
                                           100109, 100218, 100322, 100683, 101134, 101210, 101230,
                                           101280, 101628, 600005, 600192, 600217, 600397, 600404,
                                           601107, 601942, 610074, 610519, 620228, 670196, 670324,
                                           670360, 670482, 670664, 670794, 670957, 671511, 671706,
                                           680210, 680880, 681034, 681349, 681482, 682138, 682289,
                                           682687, 683080, 683828, 683855, 683890, 684497, 684516,
                                           685011, 685446, 685887, 700043, 700134, 700196, 700376,
                                           701061, 701420, 701481, 1700243, 1700358, 1700360),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace stitch::stories
