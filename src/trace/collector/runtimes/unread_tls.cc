#include "trace/collector/runtimes/unread_tls.h"

namespace stitch {
namespace {

constexpr int kTicksForProbes = 5;  // A new server gets them sooner.
constexpr int kTicksToForget = 600;

}  // namespace

void UnreadTls::Note(uint16_t port, bool has_plaintext, uint32_t pid) {
  Port& known = ports_[port];
  known.noted = true;
  if (pid != 0) known.pid = pid;
  known.read |= has_plaintext;
}

void UnreadTls::Tick() {
  unread_.clear();
  std::erase_if(ports_,
                [](const auto& entry) { return entry.second.idle_ticks >= kTicksToForget; });
  for (auto& [number, port] : ports_) {
    if (port.read) {
      port.unread_ticks = 0;
    } else if (port.noted) {
      ++port.unread_ticks;
    }
    if (port.unread_ticks >= kTicksForProbes) unread_.push_back({port.pid, number});
    port.idle_ticks = port.noted ? 0 : port.idle_ticks + 1;
    port.noted = port.read = false;
  }
}

}  // namespace stitch
