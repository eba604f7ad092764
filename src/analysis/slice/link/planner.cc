#include "analysis/slice/link/planner.h"

#include <algorithm>
#include <bitset>
#include <utility>

namespace stitch::slice {
namespace {

constexpr size_t kMostOffers = 128;
constexpr size_t kReach = 256;
constexpr size_t kNearest = 12;
constexpr size_t kMaxCuts = 8;
constexpr int kRounds = 2;
constexpr int kPasses = 2;
// A trade that gains less than this more often fits a flaw of the model than the truth.
constexpr Cost kAboutAsLikely = 8 * kBit;
constexpr Cost kUntestedOrder = 16 * kBit;

// Takes the points of the first few times that it is shown.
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

// Ranks lose sight of order behind a backlog, where the first guess still has it. That breaks ties,
// but is no evidence, and so widens no margin.
Cost BonusInLine(const Course& course, const Leg& leg) {
  return leg.next_in_line == course.request.serial ? 3 * kBit : 0;
}

bool Spans(const Course& course, const Leg& leg) {
  return leg.call.at.time >= course.request.at.time && leg.call.at.time <= course.until;
}

}  // namespace

void Planner::Improve(const Strays& strays, std::span<const Course> courses,
                      std::span<const Leg> legs, std::span<uint32_t> owners, bool may_trade,
                      Nanos since) {
  may_trade_ = may_trade;
  since_ = since;
  earliest_ = INT64_MAX;
  for (const Course& course : courses) {
    if (!course.bystander) earliest_ = std::min(earliest_, course.request.at.time);
  }
  strays_ = &strays;
  courses_ = courses;
  legs_ = legs;
  owners_ = owners;
  plans_.assign(courses.size(), {});
  rivalries_.clear();
  for (size_t i = 0; i < legs.size(); ++i) Give(&legs[i], owners[i]);
  if (courses.empty() || std::ranges::all_of(legs, &Leg::fixed)) return;
  ListPoints();
  // A cut that changed nothing would again change nothing, until another has.
  std::bitset<2 * kMaxCuts + 1> futile;
  const auto deal = [&](size_t number, Cut cut) {
    if (futile[number]) return false;
    const bool changed = Deal(cut);
    changed ? futile.reset() : futile.set(number);
    return changed;
  };
  for (int round = 0; round < kRounds; ++round) {
    bool changed = deal(0, {kMaxLegs, 1});
    size_t most = 0;
    for (size_t i = 0; i < courses.size(); ++i) {
      if (!courses[i].bystander) most = std::max(most, plans_[i].size());
    }
    if (most <= 1 && std::ranges::count(owners, kNobody) == 0) break;
    for (size_t from = 0; from + 1 < std::min<size_t>(most, kMaxCuts); ++from) {
      changed |= deal(2 * from + 2, {from, kMaxLegs});
      changed |= deal(2 * from + 1, {from, 1});
    }
    if (!changed) break;
  }
  TradeAll();
}

// A call that the course cannot have goes to nobody.
void Planner::Give(const Leg* leg, uint32_t course) {
  const bool fits =
      course < courses_.size() && plans_[course].size() < kMaxLegs && Spans(courses_[course], *leg);
  owners_[leg - legs_.data()] = fits ? course : kNobody;
  if (fits) plans_[course].insert(std::ranges::upper_bound(plans_[course], leg), leg);
}

void Planner::ListPoints() {
  inputs_.clear();
  outputs_.clear();
  reach_.clear();
  uint32_t source = 0;
  const auto list = [&](const Intake& input, const Issue& output) {
    if (input.at.time != 0) inputs_.push_back({input.at.time, source, &input});
    if (output.at.time != 0) outputs_.push_back({output.at.time, source, nullptr, &output});
    ++source;
  };
  for (const Course& course : courses_) {
    list(course.request, course.reply);
    reach_.push_back(std::max(course.until, reach_.empty() ? 0 : reach_.back()));
  }
  for (const Leg& leg : legs_) list(leg.answer, leg.call);
  for (auto* points : {&inputs_, &outputs_})
    std::ranges::sort(*points, {},
                      [](const Point& one) { return std::pair(one.time, one.source); });
}

template <typename Visit>
void Planner::ForEachPrompt(const Issue& output, size_t nearest, Visit visit) const {
  const Nanos time = output.at.time;
  const size_t oldest = std::ranges::lower_bound(reach_, time) - reach_.begin();
  if (oldest == courses_.size()) return;
  const size_t before = std::ranges::upper_bound(inputs_, time, {}, &Point::time) - inputs_.begin();
  Nearest near(nearest);
  for (size_t back = 0; back < std::min(before, kReach); ++back) {
    const Point& input = inputs_[before - 1 - back];
    if (input.time < courses_[oldest].request.at.time) break;
    if (input.source < courses_.size() && courses_[input.source].until < time) continue;
    if (near.Take(input.time) || Follows(*input.intake, output)) visit(input);
  }
}

void Planner::TakeBlocks(Cut cut) {
  blocks_.clear();
  costs_.assign(courses_.size(), std::nullopt);
  for (size_t i = 0; i < legs_.size(); ++i) {
    if (owners_[i] != kNobody || legs_[i].fixed) continue;
    Block block = {{&legs_[i]}};
    if (!IsOldStray(block) || legs_[i].call.at.time >= earliest_)
      blocks_.push_back(std::move(block));
  }
  for (uint32_t course = 0; course < courses_.size(); ++course) {
    Legs& plan = plans_[course];
    const size_t from = cut.from == kMaxLegs ? plan.size() - 1 : cut.from;
    if (from < plan.size() && !courses_[course].bystander) {
      const auto first = plan.begin() + from;
      const auto end = first + std::min(cut.count, plan.size() - from);
      const auto loose = [](const Leg* leg) { return !leg->fixed; };
      Block block = {.owner = course};
      std::copy_if(first, end, std::back_inserter(block.legs), loose);
      for (const Leg* leg : block.legs) Give(leg, kNobody);
      if (!block.legs.empty()) blocks_.push_back(std::move(block));
      plan.erase(std::remove_if(first, end, loose), end);
    }
  }
}

bool Planner::IsOldStray(const Block& block) const {
  return block.owner == kNobody && LastStepOf(*block.legs[0]) < since_;
}

void Planner::Offer(const Block& block, uint32_t index) {
  if (index == kNobody || std::exchange(offered_[index], &block) == &block) return;
  const Course& course = courses_[index];
  const Legs& plan = plans_[index];
  if (!Spans(course, *block.legs.front()) || !Spans(course, *block.legs.back()) ||
      plan.size() + block.legs.size() > kMaxLegs || (course.bystander && IsOldStray(block)))
    return;
  if (!costs_[index]) costs_[index] = course.likelihood->Of(course, plan);
  std::array<const Leg*, kMaxLegs> both;
  const auto end = std::ranges::merge(plan, block.legs, both.begin()).out;
  Cost cost = course.likelihood->Of(course, {both.begin(), end});
  // Of equal plans, the one in hand stays. A loop's order is worth more, until a reply tests it.
  const bool in_order = course.open && course.request.at.thread == block.legs[0]->call.at.thread;
  if (index == block.owner) cost -= in_order ? kUntestedOrder + 1 : 1;
  for (const Leg* leg : block.legs) cost -= BonusInLine(course, *leg);
  assignment_.Allow(index, cost - *costs_[index]);
}

void Planner::OfferBlock(const Block& block) {
  Cost astray = 0;
  for (const Leg* leg : block.legs) astray += strays_->Of(*leg);
  assignment_.AddRow(astray);
  Offer(block, block.owner);
  const size_t nearest = block.owner == kNobody ? kMostOffers : kNearest;
  ForEachPrompt(block.legs.front()->call, nearest,
                [&](const Point& input) { Offer(block, OwnerOf(input)); });
  const Leg& last = *block.legs.back();
  const Nanos done = LastStepOf(last);
  const auto read = [](const Course& course) { return course.request.at.time; };
  const size_t older =
      std::ranges::upper_bound(courses_, last.call.at.time, {}, read) - courses_.begin();
  const size_t after =
      std::ranges::lower_bound(outputs_, done, {}, &Point::time) - outputs_.begin();
  Nearest near(nearest);
  for (size_t i = after; older > 0 && i < std::min(outputs_.size(), after + kReach); ++i) {
    const Point& output = outputs_[i];
    if (output.time > reach_[older - 1]) break;
    const uint32_t owner = OwnerOf(output);
    if (owner < older && (near.Take(output.time) || Follows(last.answer, *output.issue)))
      Offer(block, owner);
  }
}

// Returns whether any call changed hands.
bool Planner::Deal(Cut cut) {
  TakeBlocks(cut);
  offered_.assign(courses_.size(), nullptr);
  assignment_.Reset(courses_.size());
  for (const Block& block : blocks_) OfferBlock(block);
  assignment_.Solve();
  bool changed = false;
  for (size_t row = 0; row < blocks_.size(); ++row) {
    const uint32_t owner = assignment_.ColumnOf(row);
    changed |= owner != blocks_[row].owner;
    for (const Leg* leg : blocks_[row].legs) Give(leg, owner);
  }
  return changed;
}

// A rival has an input from which one of the course's outputs could have followed about as well.
void Planner::FindRivals(uint32_t index, std::vector<Rivalry>& found) const {
  const Course& course = courses_[index];
  const auto look_before = [&](const Issue& output) {
    if (course.bystander && output.at.time < earliest_) return;
    const Intake* own = &course.request;
    for (const Leg* leg : plans_[index]) {
      if (&leg->call == &output) break;
      if (leg->answer.at.time >= own->at.time && leg->answer.at.time <= output.at.time)
        own = &leg->answer;
    }
    const Cost limit = course.likelihood->OfStep(
                           own == &course.request ? kAfterRequest : kAfterAnswer, *own, output) +
                       kAboutAsLikely;
    ForEachPrompt(output, kNearest, [&](const Point& input) {
      const uint32_t owner = OwnerOf(input), rival = owner != kNobody ? owner : input.source;
      const After after = input.source < courses_.size() ? kAfterRequest : kAfterAnswer;
      if (owner == index || (after == kAfterRequest && output.sort == kOfClient)) return;
      if (course.bystander && (owner == kNobody || courses_[owner].bystander)) return;
      const Likelihood& likelihood =
          *courses_[owner == kNobody || output.sort == kOfClient ? index : owner].likelihood;
      if (likelihood.OfStep(after, *input.intake, output) < limit)
        found.push_back({std::min(index, rival), std::max(index, rival)});
    });
  };
  for (const Leg* leg : plans_[index]) look_before(leg->call);
  if (course.reply.at.time != 0) look_before(course.reply);
  if (!plans_[index].empty() && !course.bystander) found.push_back({index, kNobody});
}

bool Planner::Trade(Rivalry& rivalry) {
  constexpr size_t kLongestRun = 4;
  const std::array sides = {rivalry.one, rivalry.other};
  const size_t number = rivalry.other - courses_.size();
  Legs stray;
  // With a call that no request has go those that may have led up to it.
  const size_t end = number < legs_.size() && owners_[number] == kNobody ? number + 1 : 0;
  for (size_t i = end; i > 0 && end - i < kNearest && stray.size() < kLongestRun; --i) {
    const Leg& leg = legs_[i - 1];
    const Nanos answered = leg.answer.at.time;
    const bool leads =
        i == end || (!stray.empty() && answered != 0 && answered <= stray[0]->call.at.time);
    if (leads && owners_[i - 1] == kNobody && Spans(courses_[rivalry.one], leg))
      stray.insert(stray.begin(), &leg);
  }
  const Legs& others = rivalry.other < courses_.size() ? plans_[rivalry.other] : stray;
  std::array<const Leg*, 2 * kMaxLegs> all;
  const size_t count =
      std::ranges::merge(plans_[rivalry.one], others, all.begin()).out - all.begin();
  uint64_t theirs = 0;  // A bit for each of `all`.
  absl::InlinedVector<uint64_t, 16> loose;
  for (size_t i = 0; i < count; ++i) {
    theirs |= uint64_t{owners_[all[i] - legs_.data()] != rivalry.one} << i;
    if (!all[i]->fixed) loose.push_back(uint64_t{1} << i);
  }
  const auto cost_of = [&](uint64_t split) {
    Cost cost = 0, bonus = 0;
    for (const size_t side : {0, 1}) {
      const Course* course = sides[side] < courses_.size() ? &courses_[sides[side]] : nullptr;
      std::array<const Leg*, kMaxLegs> plan;
      size_t size = 0;
      for (size_t i = 0; i < count; ++i) {
        if ((split >> i & 1) != side) continue;
        const bool fits = course != nullptr && size < kMaxLegs && Spans(*course, *all[i]);
        if (fits) {
          bonus += BonusInLine(*course, *(plan[size++] = all[i]));
        } else {
          cost += strays_->Of(*all[i]);
        }
      }
      if (course != nullptr) cost += course->likelihood->Of(*course, {plan.data(), size});
    }
    return std::pair(cost, cost - bonus);
  };
  Cost least = INT32_MAX / 2;
  std::pair<Cost, uint64_t> best = {least, 0};
  const auto consider = [&](uint64_t moved) {
    const auto [cost, in_line] = cost_of(theirs ^ moved);
    least = std::min(least, cost);
    best = std::min(best, {in_line, theirs ^ moved});
  };
  // A short run of calls changes sides, or all from one on, or one of each side.
  for (size_t first = 0; first < loose.size(); ++first) {
    uint64_t run = 0;
    for (size_t last = first; last < loose.size(); ++last) {
      run |= loose[last];
      if (last - first < kLongestRun || last + 1 == loose.size()) consider(run);
      const uint64_t ends = loose[first] | loose[last];
      if (ends != run && last - first <= kLongestRun && std::has_single_bit(theirs & ends))
        consider(ends);
    }
  }
  const auto [cost, in_line] = cost_of(theirs);
  rivalry.margin = std::max(least - cost, 0);
  const bool rivals = rivalry.other < courses_.size();
  if ((rivals && !may_trade_) || in_line - best.first <= (rivals ? kAboutAsLikely : 0))
    return false;
  for (const uint32_t side : sides) {
    if (side < courses_.size()) plans_[side].clear();
  }
  for (size_t i = 0; i < count; ++i) Give(all[i], sides[best.second >> i & 1]);
  return true;
}

void Planner::TradeAll() {
  std::vector<Rivalry> found;
  std::vector<int> traded(courses_.size(), 0);  // In which pass each course last did.
  const auto since = [&](const Rivalry& pair, int pass) {
    return traded[pair.one] >= pass || (pair.other < traded.size() && traded[pair.other] >= pass);
  };
  for (int pass = 1; pass <= kPasses; ++pass) {
    found.clear();
    std::erase_if(rivalries_, [&](const Rivalry& pair) {
      if (since(pair, pass - 1)) found.push_back({pair.one, pair.other});
      return since(pair, pass - 1);
    });
    for (uint32_t course = 0; course < courses_.size(); ++course) {
      if (traded[course] == pass - 1) FindRivals(course, found);
    }
    std::ranges::sort(found);
    found.erase(std::ranges::unique(found).begin(), found.end());
    for (Rivalry& pair : found) {
      // Such a pair would only get a margin, which counts once one of the two is over.
      if (!may_trade_ && pair.other < courses_.size() && !courses_[pair.one].over &&
          !courses_[pair.other].over)
        continue;
      const bool changed = Trade(pair);
      if (pair.margin < kWidestMargin) rivalries_.push_back(pair);
      if (!changed) continue;
      traded[pair.one] = pass;
      if (pair.other < traded.size()) traded[pair.other] = pass;
    }
  }
}

}  // namespace stitch::slice
