#include "analysis/slice/link/planner.h"

#include <algorithm>
#include <bitset>
#include <ranges>

namespace stitch::slice {
namespace {

// A block is offered to the courses with the nearest steps before and after it, and to those
// within a longer reach whose steps are next to it in order.
constexpr size_t kNearest = 8;
constexpr size_t kMostOffers = 128;
constexpr size_t kReach = 256;
constexpr size_t kMaxRounds = 4;
constexpr size_t kMaxCuts = 8;

// Takes the moments of the first few times that it is shown.
class Nearest {
 public:
  explicit Nearest(size_t times) : times_(times) {}
  bool Take(Nanos time) {
    seen_ += std::exchange(last_, time) != time;
    return seen_ <= times_ && ++taken_ <= kMostOffers;
  }

 private:
  size_t times_;
  size_t seen_ = 0;
  size_t taken_ = 0;
  Nanos last_ = -1;
};

bool Follows(const Intake& intake, const Issue& issue) {
  return issue.after[0] == intake.serial || issue.after[1] == intake.serial ||
         std::abs(static_cast<int16_t>(issue.rank - intake.due[issue.sort])) <= 1;
}

}  // namespace

void Planner::Improve(const Likelihood& likelihood, std::span<const Course> courses,
                      std::span<const Leg> legs, std::span<uint32_t> owners) {
  likelihood_ = &likelihood;
  courses_ = courses;
  plans_.assign(courses.size(), {});
  strays_.clear();
  for (size_t i = 0; i < legs.size(); ++i) {
    const uint32_t owner = owners[i];
    const bool fits = owner != kNobody && plans_[owner].size() < kMaxLegs &&
                      legs[i].call.time >= courses[owner].request.time &&
                      legs[i].call.time <= courses[owner].until;
    (fits ? plans_[owner] : strays_).push_back(&legs[i]);
  }
  // A cut that changed nothing would again change nothing, until another has.
  std::bitset<2 * kMaxCuts> futile;
  const auto deal = [&](size_t number, Cut cut) {
    if (futile[number]) return false;
    const bool changed = Deal(cut);
    changed ? futile.reset() : futile.set(number);
    return changed;
  };
  for (size_t round = 0; round < kMaxRounds; ++round) {
    bool changed = deal(0, {kMaxLegs, 1});
    const size_t most = std::ranges::max_element(plans_, {}, &Legs::size)->size();
    if (most <= 1 && strays_.empty()) break;
    for (size_t from = 0; from + 1 < std::min<size_t>(most, kMaxCuts); ++from) {
      changed |= deal(2 * from + 1, {from, 1});
      changed |= deal(2 * from + 2, {from, kMaxLegs});
    }
    if (!changed) break;
  }
  std::ranges::fill(owners, kNobody);
  for (uint32_t course = 0; course < courses.size(); ++course) {
    for (const Leg* leg : plans_[course]) owners[leg - legs.data()] = course;
  }
}

void Planner::TakeBlocks(Cut cut) {
  blocks_.clear();
  bare_.clear();
  for (uint32_t course = 0; course < courses_.size(); ++course) {
    Legs& plan = plans_[course];
    const size_t from = cut.from == kMaxLegs ? plan.size() - 1 : cut.from;
    if (from < plan.size()) {
      const auto first = plan.begin() + from;
      const auto end = first + std::min(cut.count, plan.size() - from);
      blocks_.push_back({{first, end}, course});
      plan.erase(first, end);
    }
    bare_.push_back(likelihood_->Of(courses_[course], plan));
  }
  for (const Leg* leg : strays_) blocks_.push_back({{leg}});
  strays_.clear();
}

void Planner::ListMoments() {
  inputs_.clear();
  outputs_.clear();
  for (uint32_t index = 0; index < courses_.size(); ++index) {
    const Course& course = courses_[index];
    inputs_.push_back({course.request.time, index, &course.request});
    if (course.reply.time != 0)
      outputs_.push_back({course.reply.time, index, nullptr, &course.reply});
    for (const Leg* leg : plans_[index]) {
      outputs_.push_back({leg->call.time, index, nullptr, &leg->call});
      if (leg->answer.time != 0) inputs_.push_back({leg->answer.time, index, &leg->answer});
    }
  }
  for (auto* moments : {&inputs_, &outputs_})
    std::ranges::sort(*moments, {},
                      [](const Moment& one) { return std::pair(one.time, one.course); });
  Nanos latest = 0;
  for (Moment& input : inputs_)
    input.bound = latest = std::max(latest, courses_[input.course].until);
  Nanos earliest = INT64_MAX;
  for (Moment& output : std::views::reverse(outputs_))
    output.bound = earliest = std::min(earliest, courses_[output.course].request.time);
}

void Planner::Offer(const Block& block, uint32_t index) {
  const Course& course = courses_[index];
  const Legs& plan = plans_[index];
  if (std::exchange(offered_[index], &block) == &block ||
      block.legs.front()->call.time < course.request.time ||
      block.legs.back()->call.time > course.until || plan.size() + block.legs.size() > kMaxLegs)
    return;
  std::array<const Leg*, kMaxLegs> both;
  const auto end = std::ranges::merge(plan, block.legs, both.begin()).out;
  // Of equal plans, the one in hand stays.
  assignment_.Allow(
      index, likelihood_->Of(course, {both.begin(), end}) - bare_[index] - (index == block.owner));
}

void Planner::OfferBlock(const Block& block) {
  Cost astray = 0;
  for (const Leg* leg : block.legs) astray += likelihood_->OfStray(*leg);
  assignment_.AddRow(astray);
  if (block.owner != kNobody) Offer(block, block.owner);
  const Issue& call = block.legs.front()->call;
  const size_t before =
      std::ranges::upper_bound(inputs_, call.time, {}, &Moment::time) - inputs_.begin();
  const size_t nearest = block.owner == kNobody ? kMostOffers : kNearest;
  Nearest inputs(nearest);
  for (size_t back = 0; back < std::min(before, kReach); ++back) {
    const Moment& input = inputs_[before - 1 - back];
    if (input.bound < call.time) break;
    if (courses_[input.course].until < call.time) continue;
    if (inputs.Take(input.time) || Follows(*input.intake, call)) Offer(block, input.course);
  }
  const Leg& last = *block.legs.back();
  const Nanos done = last.answer.time != 0 ? last.answer.time : last.call.time;
  const size_t after =
      std::ranges::lower_bound(outputs_, done, {}, &Moment::time) - outputs_.begin();
  Nearest outputs(nearest);
  for (size_t i = after; i < std::min(outputs_.size(), after + kReach); ++i) {
    const Moment& output = outputs_[i];
    if (output.bound > call.time) break;
    if (courses_[output.course].request.time > call.time) continue;
    if (outputs.Take(output.time) || Follows(last.answer, *output.issue))
      Offer(block, output.course);
  }
}

// Returns whether any call changed hands.
bool Planner::Deal(Cut cut) {
  TakeBlocks(cut);
  ListMoments();
  offered_.assign(courses_.size(), nullptr);
  assignment_.Reset(courses_.size());
  for (const Block& block : blocks_) OfferBlock(block);
  assignment_.Solve();
  bool changed = false;
  for (size_t row = 0; row < blocks_.size(); ++row) {
    const uint32_t owner = assignment_.ColumnOf(row);
    changed |= owner != blocks_[row].owner;
    Legs& plan = owner != kNobody ? plans_[owner] : strays_;
    for (const Leg* leg : blocks_[row].legs) plan.insert(std::ranges::upper_bound(plan, leg), leg);
  }
  return changed;
}

}  // namespace stitch::slice
