#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/results/calls.h"
#include "cluster/results/store/block_store.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// Who holds what, as the nodes that answered a survey said. Nothing records where blocks are, so
// no record can name a copy that is not there. It shows every copy of what was sealed before the
// survey began; `catalogs` may be newer than that.
struct Inventory {
  struct Node {
    const WindowSet& Held(const Series& series) const;
    // Its disk hangs or gives errors, so waiting for it to be verified may never end.
    bool Ailing() const { return hung || (unverified && unwilling); }

    std::string address;
    Holdings holdings;
    Holdings stand_ins;
    wire::Survey::Fullness fullness;
    bool unwilling = false;
    bool unverified = false;  // It may hold less than it thinks.
    bool hung = false;
    bool links = false;
  };
  struct Source {
    const Node* node = nullptr;  // None holds it.
    Window reach = 0;
  };

  // A node that holds the longest run at the start of `windows`. `turn` chooses among equals. One
  // whose disk hangs is the last resort.
  Source Find(const Series& series, WindowRange windows, uint64_t turn) const;
  // The first of the windows that any node holds, or their end.
  Window NextHeld(const Series& series, WindowRange windows) const;

  // Call it once `nodes` is complete, and before Find.
  void Index();
  // Of nodes, in order.
  std::span<const uint32_t> Holders(const Series& series) const;

  std::vector<Node> nodes;
  std::map<Series, std::vector<uint32_t>> holders;
  std::string silent;  // Why some node did not answer.
  Catalogs catalogs;   // Of the seal alone.
};

void TakeSurvey(Network& network, const std::vector<std::string>& addresses, WindowRange windows,
                const wire::Catalog& known, Nanos timeout, std::function<void(Inventory)> done,
                bool with_stand_ins = false);

}  // namespace stitch::results
