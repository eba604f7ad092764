// Lets the lab score each rule. A hop does not say by which its calls were linked.
#pragma once

#include <string_view>

#include "analysis/graph/hop.h"
#include "analysis/slice/work/objection.h"

namespace stitch::slice {

// It is told of each hop that a slicer writes on this thread, open hops included, and of its calls.
struct LinkObserver {
  virtual ~LinkObserver() = default;
  virtual void Linked(const Call& call, std::string_view rule) = 0;
  virtual void Judged(Link hop, Objections objections) = 0;
};
void ObserveLinks(LinkObserver* by);

}  // namespace stitch::slice
