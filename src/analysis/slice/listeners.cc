#include "analysis/slice/listeners.h"

#include <algorithm>

#include "trace/event/socket_state.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostPorts = 128;
constexpr Nanos kAtOnce = 5 * kSecond;

// A new server ends an outage only if clients were waiting for it.
Nanos BeforeANewServer(const Hop& hop, Nanos opened) {
  return opened != 0 && hop.start - opened < kAtOnce ? kNeverListened : 0;
}

}  // namespace

std::vector<Listeners::Port>::iterator Listeners::Find(uint16_t number, std::string_view tier) {
  return std::ranges::find_if(
      ports_, [&](const Port& port) { return port.number == number && port.tier == tier; });
}

void Listeners::Note(const ThreadInfo& thread, const Event& event) {
  const auto state = static_cast<SocketState>(event.flags);
  if (state != SocketState::kListening && state != SocketState::kNotListening) return;
  Port port{static_cast<uint16_t>(event.value), thread.tier};
  if (const auto known = Find(port.number, port.tier); known != ports_.end()) {
    port = *known;
    ports_.erase(known);
  }
  if (state == SocketState::kNotListening) {
    port.closed = event.time;
    port.opened = 0;
  } else if (port.opened == 0) {
    port.opened = event.time;
  }
  if (ports_.size() == kMostPorts) ports_.erase(ports_.begin());
  ports_.push_back(std::move(port));
}

Nanos Listeners::TakeOutage(const Hop& hop, Nanos launched) {
  const auto known = Find(hop.server.port, hop.tier);
  if (known == ports_.end()) return BeforeANewServer(hop, launched);
  const auto [closed, opened] = std::pair(known->closed, known->opened);
  // Connections outlive their listener. A new one shows that another listener shares the port.
  if (hop.start < std::max(closed, opened) || (opened == 0 && hop.link.position != 0)) return 0;
  ports_.erase(known);
  return closed != 0 && opened != 0 ? opened - closed : BeforeANewServer(hop, opened);
}

}  // namespace stitch::slice
