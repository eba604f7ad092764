// Decides when the jobs that yield may start: fresh work first, then questions, then the rest.
//
// The kernel's priorities cannot do that alone. Under a container's quota a nice thread runs on an
// idle core, and uses up the time of all. So such a job starts only on a core that those before it
// leave free, and the cores are counted by how fast fresh jobs run. See
// journal/cluster/cpu-precedence.md.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "base/runtime/runtime.h"

namespace stitch {

// For one thread.
class Precedence {
 public:
  enum Rank : uint8_t { kFresh, kQuestion, kSpare };
  struct Run {
    Nanos began = 0;
    Nanos ended = 0;
    Nanos cpu = 0;
  };

  explicit Precedence(int most_cores) : most_cores_(most_cores), cores_(most_cores) {}

  void set_quota(double cores) { quota_ = cores; }
  void Offer(Rank rank, Task start) { ranks_[rank].waiting.push_back(std::move(start)); }
  void Ended(Rank rank, const Run& run);
  // Starts what may run. Unless a job ends or comes first, call it again at the time returned.
  std::optional<Nanos> Start(Nanos now);
  Loop::Load LoadAt(Nanos now);

 private:
  struct OfRank {
    std::deque<Task> waiting;
    int running = 0;
    Nanos owed_at = 0;  // From then on it gets one job in any case, so that it never starves.
  };

  void CountCores(const Run& fresh);

  const int most_cores_;
  int cores_;
  double quota_ = most_cores_;
  std::array<OfRank, kSpare + 1> ranks_;
  Nanos counted_at_ = 0;
  Nanos fresh_cpu_ = 0;  // Since then, like the next.
  Nanos fresh_time_ = 0;
  Loop::Load load_;
  Nanos loaded_at_ = 0;
  double fresh_share_ = 0;  // Of the cores since then, like the next.
  double any_share_ = 0;
};

}  // namespace stitch
