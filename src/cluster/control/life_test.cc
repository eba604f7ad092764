#include "cluster/control/life.h"

#include <gtest/gtest.h>

#include "base/core/compress.h"
#include "cluster/control/state_log.h"

namespace stitch {
namespace {

TEST(Life, AnEndedStreamIsNeverAwaitedAgainWhateverItWasBefore) {
  for (int stage = 0; stage < pb::Tenure::ENDED; ++stage) {
    pb::Tenure tenure;
    tenure.set_stage(static_cast<pb::Tenure::Stage>(stage));
    tenure.set_ending(pb::CLOSED);
    EXPECT_FALSE(Undergo(LifeEvent::kIsHeard, tenure));
    EXPECT_FALSE(IsPassed(tenure) || IsBeingRetired(tenure));
    EXPECT_EQ(OutcomeOf(tenure), pb::CLOSED);
  }
}

TEST(Life, TheFlagsOfEarlierReleasesAreReadAsStages) {
  pb::ControlState stored;
  stored.set_version(1);
  const auto add = [&](pb::Ending ending) {
    pb::Tenure* tenure = stored.add_roster();
    tenure->set_id(stored.roster_size());
    tenure->set_ending(ending);
    return tenure;
  };
  add(pb::NOT_ENDED)->set_old_leaving(true);
  add(pb::NOT_ENDED)->set_old_retiring(true);
  add(pb::RETIRED)->set_old_retiring(true);
  add(pb::SILENT)->set_old_went_on(true);
  add(pb::SILENT)->set_old_hidden(true);
  StateLog log;
  log.Catch({{"stitch/control/state", Compress(stored.SerializeAsString())}}, 1, true);
  std::vector<pb::Tenure::Stage> stages;
  for (const pb::Tenure& tenure : log.state().roster()) stages.push_back(StageOf(tenure));
  EXPECT_EQ(stages, (std::vector{pb::Tenure::LEAVING, pb::Tenure::RETIRING, pb::Tenure::ENDED,
                                 pb::Tenure::WENT_ON, pb::Tenure::HIDDEN}));
}

}  // namespace
}  // namespace stitch
