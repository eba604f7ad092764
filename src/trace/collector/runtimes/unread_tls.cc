#include "trace/collector/runtimes/unread_tls.h"

#include "base/core/log.h"

namespace stitch {
namespace {

constexpr int kTicksForProbes = 5;  // A new server gets them sooner.
constexpr int kTicksToForget = 600;

}  // namespace

void UnreadTls::Note(uint16_t port, bool has_plaintext) {
  Port& known = ports_[port];
  known.noted = true;
  known.read |= has_plaintext;
}

void UnreadTls::Tick() {
  blind_ = 0;
  std::erase_if(ports_,
                [](const auto& entry) { return entry.second.idle_ticks >= kTicksToForget; });
  for (auto& [number, port] : ports_) {
    if (port.read) {
      port.unread_ticks = 0;
    } else if (port.noted && ++port.unread_ticks == kTicksForProbes) {
      Log("endpoints and statuses inside the TLS on port {} are not seen", number);
    }
    if (port.unread_ticks >= kTicksForProbes) blind_ = BitOf(Blind::kTls);
    port.idle_ticks = port.noted ? 0 : port.idle_ticks + 1;
    port.noted = port.read = false;
  }
}

}  // namespace stitch
