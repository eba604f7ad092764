#include "query/answers/glossary.h"

#include <gmock/gmock.h>

namespace stitch {
namespace {

using ::testing::HasSubstr;

TEST(Glossary, SuggestsAFullHeapOnlyIfNobodyAskedForTheCollection) {
  Cause cause{
      .owner = {.holder = "VM Thread", .kind = Kind::kWait, .reason = Reason::kGarbageCollection},
      .holder_where = {.stacks = {{"~[libc.so.6]\n", 90}, {"~G1FullGCMarker::mark\n", 10}}}};
  EXPECT_THAT(Gloss(cause), HasSubstr("nearly full"));
  cause.holder_where.function = "App.clear";
  EXPECT_EQ(Gloss(cause), "");
}

TEST(Glossary, NamesAToolThatHasTheWholeHeapCollectedFirst) {
  const Cause cause{
      .owner = {.holder = "VM Thread", .kind = Kind::kWait, .reason = Reason::kGarbageCollection},
      .holder_where = {
          .stacks = {{"~G1FullGCMarker::mark\n", 85}, {"~RecordInstanceClosure::do\n", 15}}}};
  EXPECT_THAT(Gloss(cause), HasSubstr("jcmd"));
}

TEST(Glossary, TellsOnlyOfWhatRose) {
  Cause cause{.owner = {.kind = Kind::kSleep},
              .where = {.stacks = {{"~sqlite3_step\nsave\n", 50, 50}, {"retry\n", 40}}}};
  EXPECT_EQ(Gloss(cause), "");
  cause.where.stacks[0].baseline = 0;
  EXPECT_THAT(Gloss(cause), HasSubstr("SQLite"));
}

}  // namespace
}  // namespace stitch
