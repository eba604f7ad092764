// What connections take from the machine, and tests replace.
#pragma once

#include "base/system/resolver.h"
#include "base/system/system.h"

namespace stitch {

struct Surroundings {
  // A caller gives up a connection that is unused or unanswered for this long. The other end waits
  // twice as long, so that it never hangs up on a call that is on its way.
  Nanos silence_limit = 60 * kSecond;
  std::function<Nanos()> wall_clock = WallClock;
  Resolver::LookUp look_up = LookUpName;
};

std::unique_ptr<SystemNetwork> OpenNetwork(SystemLoop& loop, const Security& security,
                                           Surroundings surroundings);

}  // namespace stitch
