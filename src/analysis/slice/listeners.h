// For how long nothing listened at a server's port. That tells an outage from a pause of clients.
#pragma once

#include <string>
#include <vector>

#include "analysis/graph/hop.h"

namespace stitch::slice {

class Listeners {
 public:
  // A Type::kState event with no object.
  void Note(const ThreadInfo& thread, const Event& event);

  // The hop's `not_listening`. If it is the first of a new program, `launched` is when that began,
  // which stands in where no event tells of a listener, as of a Unix socket.
  Nanos TakeOutage(const Hop& hop, Nanos launched);

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(ports_);
  }

 private:
  // One that has changed since it last served. A time is 0 if it has not been seen.
  struct Port {
    uint16_t number = 0;
    std::string tier;
    Nanos closed = 0;
    Nanos opened = 0;
  };

  std::vector<Port>::iterator Find(uint16_t number, std::string_view tier);

  std::vector<Port> ports_;
};

}  // namespace stitch::slice
