#include "analysis/slice/exchange/reuse.h"

#include <algorithm>

#include "analysis/graph/link_time.h"

namespace stitch::slice {
namespace {

// The join takes the nearest call. Clocks that are 5 ms apart, in its units of 1 ms, mislead it up
// to twice that. The network's delay does not: a connection lasts for two round trips.
constexpr Nanos kCloseCall = 12 * kMillisecond;
// Requests are not quite read in the order of their arrival.
constexpr Nanos kRemembered = 4 * kCloseCall;
constexpr size_t kMostUses = 4096;

}  // namespace

bool NoteUseOfAddresses(Host& host, const Object& connection, uint32_t position, Nanos time) {
  if (position > link_time::kLastPosition) return false;
  std::vector<AddressUse>& uses = host.exchange.address_uses;
  const bool close = std::ranges::any_of(uses, [&](const AddressUse& use) {
    return use.key == connection.info.key && use.socket != connection.id &&
           use.accepted == connection.info.accepted && std::abs(time - use.time) <= kCloseCall;
  });
  const auto middle = uses.begin() + std::ssize(uses) / 2;
  if (uses.size() == kMostUses || (!uses.empty() && middle->time < time - kRemembered))
    uses.erase(uses.begin(), middle);
  uses.push_back({connection.info.key, connection.id, connection.info.accepted, time});
  return close;
}

}  // namespace stitch::slice
