#include "trace/collector/lock_namer.h"

#include <gtest/gtest.h>

namespace stitch {
namespace {

std::string AfterWait(LockNamer& name, uint32_t caller, uint32_t epoch) {
  if (name.NoteWait(caller, epoch)) name.Describe(caller, "in f" + std::to_string(caller));
  return name.text();
}

TEST(LockNamer, IsNeverThatOfAFreedLockOnceANewCallerWaits) {
  LockNamer name;
  EXPECT_EQ(AfterWait(name, 1, 0), "in f1");
  EXPECT_TRUE(name.NoteWait(2, 0));
  EXPECT_EQ(name.text(), "");
  name.Describe(2, "in f2");
  EXPECT_EQ(name.text(), "in f2");
}

TEST(LockNamer, FollowsAnyOrderOfLocksWithinTwoEpochs) {
  LockNamer name;
  for (uint32_t life = 0; life < 200; ++life) {
    const uint32_t caller = life * life % 23 + 1;
    AfterWait(name, caller, 2 * life);
    EXPECT_EQ(AfterWait(name, caller, 2 * life + 1), "in f" + std::to_string(caller));
  }
}

TEST(LockNamer, IsSteadyWithManyCallers) {
  LockNamer name;
  for (uint32_t epoch = 0; epoch < 9; ++epoch) {
    for (uint32_t caller = 1; caller < 20; ++caller) {
      const std::string text = AfterWait(name, caller, epoch);
      EXPECT_TRUE(epoch == 0 || text == "in f1") << text;
    }
  }
}

TEST(LockNamer, OfAVariableHoldsForNewCallers) {
  LockNamer name;
  name.NoteWait(1, 0);
  name.Describe(1, "ledger_mutex");
  name.NoteWait(2, 0);
  EXPECT_EQ(name.text(), "ledger_mutex");
}

}  // namespace
}  // namespace stitch
