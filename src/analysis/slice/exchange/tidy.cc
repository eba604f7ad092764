#include "analysis/slice/exchange/tidy.h"

namespace stitch::slice {

Nanos TidyUnread(Host& host) {
  Nanos earliest = host.now;
  std::erase_if(host.exchange.unread, [&](Id id) {
    Object* object = host.objects.Find(id);
    if (object == nullptr) return true;
    Socket& socket = SocketOf(*object);
    if (!socket.arrivals.empty() && !object->closed &&
        host.now - socket.arrivals[0].time < kDefinitionPeriod) {
      if (object->info.accepted) earliest = std::min(earliest, socket.arrivals[0].time);
      return false;
    }
    LoosenArrivals(host, *object);
    socket.listed = IsUnreadRequest(host, *object);
    if (socket.listed) object->seen = host.now;
    return !socket.listed;
  });
  return earliest;
}

}  // namespace stitch::slice
