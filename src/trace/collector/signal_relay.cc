#include "trace/collector/signal_relay.h"

#include <algorithm>
#include <cstdlib>

namespace stitch {

int SignalRelay::Owed(int signal, const signal_history& ours, const signal_history& commands,
                      Nanos now) {
  auto& [read, judged] = counts_.at(signal);
  if (read >= ours.count) return 1;  // The kernel side did not see it.
  ++read;
  int owed = 0;
  for (; judged < ours.count; ++judged) {
    // A later time stands in for one that is no longer kept.
    const auto sent = static_cast<Nanos>(ours.times[judged % SIGNAL_TIMES]);
    // That one has yet to be read. The two clocks may differ by a little.
    if (now - sent < kSignalSpread - kMillisecond) break;
    // Its own workers, or a timer, may have sent the command a like signal just then.
    const uint32_t sender = ours.senders[judged % SIGNAL_TIMES];
    owed += std::ranges::none_of(commands.times, [&](const auto& time) {
      return time != 0 && commands.senders[&time - commands.times] == sender &&
             std::abs(static_cast<Nanos>(time) - sent) <= kSignalSpread;
    });
  }
  return owed;
}

}  // namespace stitch
