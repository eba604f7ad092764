#pragma once

#include <map>

#include "trace/event/sight.h"

namespace stitch {

// Finds the ports that serve TLS of which no plaintext is seen, whatever the library or the reason.
class UnreadTls {
 public:
  // Each second, for each accepted connection that has had an application's data inside TLS.
  void Note(uint16_t port, bool has_plaintext);
  // After those.
  void Tick();

  BlindSet blind() const { return blind_; }

 private:
  struct Port {
    bool noted = false;  // These two are about the present second.
    bool read = false;
    int unread_ticks = 0;
    int idle_ticks = 0;
  };

  std::map<uint16_t, Port> ports_;
  BlindSet blind_ = 0;
};

}  // namespace stitch
