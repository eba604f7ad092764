// Finds which calls were for which requests, for all that are in hand at once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "analysis/slice/link/assignment.h"
#include "analysis/slice/link/likelihood.h"

namespace stitch::slice {

// Starts from a guess. Every request gives up some of its calls, and those are dealt again at the
// least total cost. Then rivals trade calls in pairs, which also shows how close each choice was.
class Planner {
 public:
  static constexpr uint32_t kNobody = Assignment::kNoColumn;
  static constexpr Cost kWidestMargin = 16 * kBit;
  using Legs = absl::InlinedVector<const Leg*, 4>;

  // `legs` are in the order of their calls. `owners` has an index in `courses` for each, or
  // kNobody. Unless it `may_trade`, pairs only get their margins. A call that nobody has, and whose
  // last step was before `since`, has been offered to the bystanders already.
  void Improve(const Strays& strays, std::span<const Course> courses, std::span<const Leg> legs,
               std::span<uint32_t> owners, bool may_trade, Nanos since);

  const Legs& LegsOf(uint32_t course) const { return plans_[course]; }

  // The calls of two courses could be dealt another way between them, for only `margin` more.
  struct Rivalry {
    uint32_t one = 0;
    uint32_t other = 0;  // Past the courses, it counts on through the legs that none has.
    Cost margin = 0;

    auto operator<=>(const Rivalry&) const = default;
  };
  std::span<const Rivalry> rivalries() const { return rivalries_; }

 private:
  struct Cut {
    size_t from = 0;  // kMaxLegs for the last.
    size_t count = 1;
  };
  struct Block {
    Legs legs;
    uint32_t owner = kNobody;
  };
  struct Point {
    Nanos time = 0;
    uint32_t source = 0;  // A course, or past those a leg.
    const Intake* intake = nullptr;
    const Issue* issue = nullptr;
  };

  uint32_t OwnerOf(const Point& point) const {
    return point.source < courses_.size() ? point.source : owners_[point.source - courses_.size()];
  }
  void Give(const Leg* leg, uint32_t course);
  void ListPoints();
  // Visits the inputs that the output may follow: the nearest, and those next to it in order.
  template <typename Visit>
  void ForEachPrompt(const Issue& output, size_t nearest, Visit visit) const;

  bool Deal(Cut cut);
  void TakeBlocks(Cut cut);
  bool IsOldStray(const Block& block) const;
  void OfferBlock(const Block& block);
  void Offer(const Block& block, uint32_t course);

  void FindRivals(uint32_t course, std::vector<Rivalry>& found) const;
  // Sets the margin, and returns whether any call has changed hands.
  bool Trade(Rivalry& rivalry);
  void TradeAll();

  bool may_trade_ = true;
  Nanos since_ = 0;
  Nanos earliest_ = 0;  // The first request that is no bystander.
  const Strays* strays_ = nullptr;
  std::span<const Course> courses_;
  std::span<const Leg> legs_;
  std::span<uint32_t> owners_;
  std::vector<Legs> plans_;
  std::vector<Block> blocks_;
  std::vector<std::optional<Cost>> costs_;  // Of each course's plan, once it has had an offer.
  std::vector<const Block*> offered_;       // The last to each course.
  std::vector<Point> inputs_;
  std::vector<Point> outputs_;
  // For the courses up to each, the latest end. Courses are in the order of their requests.
  std::vector<Nanos> reach_;
  Assignment assignment_;
  std::vector<Rivalry> rivalries_;
};

}  // namespace stitch::slice
