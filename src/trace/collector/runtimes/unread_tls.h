#pragma once

#include <map>
#include <vector>

#include "trace/event/unread.h"

namespace stitch {

// Finds the ports that serve TLS of which no plaintext is seen, whatever the library or the reason.
class UnreadTls {
 public:
  // Each second, for each accepted connection that has had an application's data inside TLS.
  void Note(uint16_t port, bool has_plaintext, uint32_t pid = 0);
  // After those.
  void Tick();

  // Each with a process that has served it lately.
  const std::vector<Unread>& ports() const { return unread_; }

 private:
  struct Port {
    bool noted = false;  // These two are about the present second.
    bool read = false;
    uint32_t pid = 0;
    int unread_ticks = 0;
    int idle_ticks = 0;
  };

  std::map<uint16_t, Port> ports_;
  std::vector<Unread> unread_;
};

}  // namespace stitch
