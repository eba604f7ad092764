// Every definition passes the gate on its way into a batch, and a batch has no other text but its
// host's name. A source that knows its names to be made at run time masks more before that.
#pragma once

#include "trace/event/event.h"

namespace stitch {

class Gate {
 public:
  Gate() = default;
  Gate(bool kernel_only, bool names_routes, bool names_clients = false)
      : kernel_only_(kernel_only),
        names_routes_(names_routes && !kernel_only),
        names_clients_(names_clients && !kernel_only) {}

  bool names_routes() const { return names_routes_; }

  // What may leave the host of each.
  ThreadInfo Pass(ThreadInfo thread) const;
  ObjectInfo Pass(ObjectInfo object) const;

 private:
  std::string LabelOf(ObjectKind kind, std::string label) const;

  bool kernel_only_ = false;
  bool names_routes_ = false;
  bool names_clients_ = false;
};

}  // namespace stitch
