#include "cluster/control/state_log.h"

#include <gmock/gmock.h>

#include <random>

#include "base/core/compress.h"
#include "base/runtime/meta_table.h"

namespace stitch {
namespace {

class StateLogTest : public testing::Test {
 protected:
  std::vector<MetaStore::Entry> Read(const std::string& prefix) {
    return table_.Apply({.reads = {prefix}}).entries;
  }

  StateLog Loaded(uint64_t version) {
    StateLog log;
    EXPECT_TRUE(log.Catch(Read(std::string(kControlPrefix)), version, true));
    return log;
  }

  // Returns the bytes written. A node that follows and one that starts must both get `next`.
  size_t Commit(pb::ControlState next) {
    MetaStore::Transaction transaction;
    log_.Store(next, transaction.writes);
    EXPECT_LE(transaction.writes.size(), 100);
    table_.Apply(transaction);
    next.set_version(log_.state().version() + 1);
    next.set_format(2);
    if (!log_.Catch(Read(StateLog::ChangeKey(next.version())), next.version(), false)) {
      log_ = Loaded(next.version());
    }
    EXPECT_TRUE(log_.state().SerializeAsString() == next.SerializeAsString());
    EXPECT_TRUE(Loaded(next.version()).state().SerializeAsString() == next.SerializeAsString());
    size_t bytes = 0;
    for (const auto& write : transaction.writes) bytes += write.value.value_or("").size();
    return bytes;
  }

  void Add(pb::ControlState& state, int count) {
    for (int i = 0; i < count; ++i) {
      state.set_roster_revision(state.roster_revision() + 1);
      pb::Tenure& tenure = *state.add_roster();
      tenure.set_id(state.roster_revision());
      tenure.set_stream(random_());
      for (int hash = 0; hash < 16; ++hash) tenure.mutable_origin()->add_within(random_());
    }
  }

  MetaTable table_;
  StateLog log_;
  std::mt19937_64 random_{1};
};

TEST_F(StateLogTest, ChangesOfAnySizeReadBackAndLeaveNoKeyBehind) {
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    pb::ControlState next = log_.state();
    const uint64_t odds = round % 10 == 0 ? 3 : 300;
    for (pb::Tenure& tenure : *next.mutable_roster()) {
      if (random_() % odds == 0) tenure.set_epoch(tenure.epoch() + 1);
    }
    EraseIf(*next.mutable_former(), [&](const auto&) { return random_() % odds == 0; });
    EraseIf(*next.mutable_roster(), [&](pb::Tenure tenure) {
      if (random_() % odds != 0) return false;
      tenure.clear_origin();
      tenure.set_left_at(1);
      if (random_() % 2 == 0) InsertById(*next.mutable_former(), tenure);
      return true;
    });
    Add(next, round % 25 == 0 ? 500 : 1);
    Commit(next);
  }
  pb::ControlState empty = log_.state();
  empty.clear_roster();
  empty.clear_former();
  for (int round = 0; round < 50; ++round) Commit(empty);
  EXPECT_THAT(Read("stitch/control/tenure/"), testing::IsEmpty());
  EXPECT_LE(table_.entries.size(), 35);
}

TEST_F(StateLogTest, AChangeCostsWhatItChanges) {
  pb::ControlState next;
  Add(next, 1000);
  const size_t all = Commit(next);
  while (log_.has_unstored()) Commit(log_.state());
  next.mutable_roster(7)->set_epoch(2);
  EXPECT_LT(Commit(next), 300);
  for (pb::Tenure& tenure : *next.mutable_roster()) tenure.set_epoch(3);
  EXPECT_LT(Commit(next), all / 4) << "origins are not written again";
}

TEST_F(StateLogTest, AStateInOneKeyIsTakenOver) {
  pb::ControlState old;
  old.set_format(1);
  old.set_version(77);
  Add(old, 300);
  table_.Apply({.writes = {{"stitch/control/state", Compress(old.SerializeAsString())}}});
  log_ = Loaded(77);
  ASSERT_EQ(log_.state().roster_size(), 300);
  for (int round = 0; round < 50; ++round) Commit(old);
  EXPECT_EQ(Read("stitch/control/tenure/").size(), 300);
}

}  // namespace
}  // namespace stitch
