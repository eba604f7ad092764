// What a dispatcher knows of the assemblers: who is busy, who was late, and how long jobs take.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "cluster/results/context.h"

namespace stitch::results {

class Crew {
 public:
  explicit Crew(const Context& context) : context_(context) {}

  // The idlest that is fit and not among `tried`, and in the end this node. `favourite` has the
  // job's disk, so it goes first unless it has the job's weight more on hand.
  std::string Choose(const std::string& favourite, const std::vector<std::string>& tried,
                     uint64_t weight) const;
  bool IsLive(const std::string& address) const;
  // What a job of this weight should take, going by the latest.
  Nanos Expected(uint64_t weight, Rank rank) const;

  void Began(const std::string& address, uint64_t weight) { hands_[address].busy += weight; }
  void Ended(const std::string& address, uint64_t weight) { hands_[address].busy -= weight; }
  void Succeeded(const std::string& address, uint64_t weight, Rank rank, Nanos took);
  // It failed or was overtaken, and gets no jobs for a while.
  void Shun(const std::string& address);

 private:
  struct Hand {
    uint64_t busy = 0;
    Nanos shunned_until = 0;
    Nanos shunned_for = 0;  // The last time, unless it has succeeded since.
  };

  const Hand& HandOf(const std::string& address) const;
  bool IsFit(const pb::Member& member) const;

  const Context& context_;
  std::map<std::string, Hand> hands_;
  struct Usual {
    double weight = 4 << 20;
    double took = 100 * kMillisecond;
  };
  std::array<Usual, 2> usual_;  // Of recent jobs: the fresh ones, and the others.
};

}  // namespace stitch::results
