#pragma once

#include <memory>

#include "cluster/results/chain.h"
#include "cluster/results/schedule.h"

namespace stitch::results {

// Runs the provisional chain, whose steps go into Site::catalogs with no seal. So it needs no etcd.
class Previewer {
 public:
  // `changed` must lead to another Poke, in a task of its own.
  Previewer(Site& site, Task changed) : site_(site), changed_(std::move(changed)) {}

  // Does whatever can be done now. For the coordinator only.
  void Poke(const Front& front, const Chains& chains);
  void Stop() { chain_.reset(); }

 private:
  void Record(const Chain::Step& step);
  void Join(const Front& front);

  Site& site_;
  Task changed_;
  Pacer pacer_;
  std::shared_ptr<Chain> chain_;
  int failures_ = 0;  // In a row, like the next.
  int timeouts_ = 0;
  Nanos not_before_ = 0;
};

}  // namespace stitch::results
