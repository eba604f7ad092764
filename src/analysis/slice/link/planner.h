// Finds which calls were for which requests, for all that are in hand at once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "analysis/slice/link/assignment.h"
#include "analysis/slice/link/likelihood.h"

namespace stitch::slice {

// Starts from a guess. In each round every request gives up some of its calls, and those are dealt
// again at the least total cost.
class Planner {
 public:
  static constexpr uint32_t kNobody = Assignment::kNoColumn;
  using Legs = absl::InlinedVector<const Leg*, 4>;

  // `legs` are in the order of their calls. `owners` has an index in `courses` for each, or
  // kNobody.
  void Improve(const Likelihood& likelihood, std::span<const Course> courses,
               std::span<const Leg> legs, std::span<uint32_t> owners);

  const Legs& LegsOf(uint32_t course) const { return plans_[course]; }

 private:
  struct Cut {
    size_t from = 0;  // kMaxLegs for the last.
    size_t count = 1;
  };
  struct Block {
    Legs legs;
    uint32_t owner = kNobody;
  };
  // A step that a course still has in this round.
  struct Moment {
    Nanos time = 0;
    uint32_t course = 0;
    const Intake* intake = nullptr;
    const Issue* issue = nullptr;
    // Of the inputs up to this one, the latest end of a course. Of the outputs from this one on,
    // the earliest start.
    Nanos bound = 0;
  };

  bool Deal(Cut cut);
  void TakeBlocks(Cut cut);
  void ListMoments();
  void OfferBlock(const Block& block);
  void Offer(const Block& block, uint32_t course);

  const Likelihood* likelihood_ = nullptr;
  std::span<const Course> courses_;
  std::vector<Legs> plans_;
  Legs strays_;
  std::vector<Block> blocks_;
  std::vector<Cost> bare_;             // Of each course without its block.
  std::vector<const Block*> offered_;  // The last to each course.
  std::vector<Moment> inputs_;
  std::vector<Moment> outputs_;
  Assignment assignment_;
};

}  // namespace stitch::slice
