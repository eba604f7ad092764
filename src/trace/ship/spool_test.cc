#include "trace/ship/spool.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/wire.h"
#include "base/sim/world.h"

namespace stitch {
namespace {

TEST(Spool, AnotherVersionIsRefusedAndNotTakenForDamage) {
  WireWriter note;
  note.Raw("STSPOOL\x02");
  note.Fixed(Nanos{5});
  const uint64_t checksum = HashBytes(note.view());
  for (const bool sound : {true, false}) {
    WireWriter file = note;
    file.Fixed(checksum + !sound);
    sim::World world(1);
    sim::Machine& host = world.AddMachine("host");
    host.disk().Append("00000000000000ab.measured", {Bytes(file.Take())});
    host.Start();
    const auto open = [&] { const Spool spool(host.process(), host.disk(), 0); };
    if (sound) {
      EXPECT_THROW(open(), Error);
    } else {
      EXPECT_NO_THROW(open());
    }
    EXPECT_EQ(host.disk().List().size(), 1);
  }
}

}  // namespace
}  // namespace stitch
