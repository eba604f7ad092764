// All that the join learns about one stream in one window.
#pragma once

#include <string>

#include "base/wire.h"
#include "graph/hop.h"
#include "graph/ledger.h"

namespace stitch {

class HostWindowWriter {
 public:
  // A closed hop. The join books its events.
  void AddHop(const Hop& hop);

  // A call that was made by the window's end for a hop that is in no window yet, or that may still
  // prove to be. Repeated in each window while that holds. It keeps the callee from being a root.
  void AddOpenCall(Link link, uint32_t size);

  // A hop that has been open for long, up to now. Its last segment is its current wait, and its
  // events are not booked. Repeated in each window while it is open.
  void AddOpenHop(const Hop& hop);

  // Events that arrived, those that the slicer settled as unmatched, and losses.
  Ledger& ledger() { return ledger_; }

  // The encoded window. The writer is empty afterwards.
  std::string Finish();

  // For the slicer's checkpoint.
  void Save(WireWriter& out) const;
  void Load(WireReader& in);

 private:
  Ledger ledger_;
};

}  // namespace stitch
