// The part of the path that explains a queue by what its thread did meanwhile.
//
// In a deep queue, thousands of hops wait through the same thousands of spans. So the thread's time
// is explained once, a block of spans at a time and by the usual rules, into running sums. A long
// wait is then their difference at two cuts, and a walk of its two ends.
#include <algorithm>
#include <ranges>

#include "analysis/slice/path/path.h"

namespace stitch::slice {
namespace {

constexpr ptrdiff_t kBlock = 16;
constexpr ptrdiff_t kMostWalked = 4 * kBlock;
constexpr size_t kManyColumns = 128;
constexpr size_t kMostMarks = 1 << 18;

// `like` is a column with no marks.
Column& AddMark(RunningSums& sums, Column like, const Endpoint& peer, Nanos amount) {
  uint64_t key = Mix(like.owner.Hash(),
                     uint64_t{like.stack} << 16 | static_cast<int>(like.reason) << 8 | like.of);
  for (const Owner& wait : like.behind) key = Mix(key, wait.Hash());
  like.key = peer == Endpoint() ? key : Mix(key, KeyOf(peer));
  auto column = std::ranges::lower_bound(sums.columns, like.key, {}, &Column::key);
  if (column == sums.columns.end() || column->key != like.key) {
    like.marks.emplace_back();
    column = sums.columns.insert(column, std::move(like));
  }
  column->marks.push_back({sums.cuts.back(), column->marks.back().sum + amount});
  ++sums.marks;
  return *column;
}

size_t MarkAt(const Column& column, Nanos cut) {
  if (column.marks[1].cut > cut) return 0;
  if (column.marks.back().cut <= cut) return column.marks.size() - 1;
  return std::ranges::upper_bound(column.marks, cut, {}, &Column::Mark::cut) -
         column.marks.begin() - 1;
}

}  // namespace

void PathFinder::AddQueued(const Timeline& timeline, Nanos from, Nanos to) {
  const ptrdiff_t last = timeline.Before(to);
  // The far span is seldom in the cache.
  if (last <= kMostWalked || timeline[last - kBlock / 2].start <= from ||
      timeline[last - kMostWalked].start <= from || scouting_ || behind_ != 0)
    return WalkQueued(timeline, from, to);
  RunningSums& sums = SumsOf(timeline, from, last);
  // An open hop is known by its latest share, so the last span is always walked.
  const auto low = std::ranges::lower_bound(sums.cuts, from);
  const auto high = std::ranges::lower_bound(low, sums.cuts.end(), to);
  if (high - low < 2) return WalkQueued(timeline, from, to);
  WalkQueued(timeline, high[-1], to);
  AddSums(sums, {*low, high[-1]});
  WalkQueued(timeline, from, *low);
}

// Those of `thread_`, from about `from` to about its span `last`.
RunningSums& PathFinder::SumsOf(const Timeline& timeline, Nanos from, ptrdiff_t last) {
  std::vector<RunningSums>& all = host_.path.sums;
  const uint64_t key = uint64_t{thread_} << 1 | in_hand_;
  auto sums = std::ranges::lower_bound(all, key, {}, &RunningSums::key);
  const ptrdiff_t first = timeline.Before(from) + 1;
  if (sums == all.end() || sums->key != key) {
    sums = all.insert(sums, {key, {timeline[first].start}});
  } else if (sums->cuts[0] > timeline[first + kMostWalked / 2].start) {
    // Going twice as far back makes this rare.
    *sums = {key, {timeline[std::max<ptrdiff_t>(2 * first - last, 1)].start}};
  }
  // A thread's latest spans may yet turn out to be of another kind.
  last = std::min(last, std::ssize(timeline) - kBlock / 2);
  for (ptrdiff_t cut; (cut = timeline.Before(sums->cuts.back() + 1) + kBlock) <= last;) {
    if (!scout_) scout_ = std::make_unique<PathFinder>(host_);
    scout_->SumBlock(*this, timeline, timeline[cut].start, *sums);
  }
  return *sums;
}

void PathFinder::SumBlock(const PathFinder& asker, const Timeline& timeline, Nanos cut,
                          RunningSums& sums) {
  const Nanos begin = sums.cuts.back();
  const Work work = {.start = std::min(begin, asker.work_->start), .end = asker.work_->end};
  Begin(work, true);
  sampled_.Begin({begin, host_.now});
  std::tie(thread_, in_hand_, scouting_) = std::tuple(asker.thread_, asker.in_hand_, true);
  WalkQueued(timeline, begin, cut);
  sums.cuts.push_back(cut);
  sums_.Drain([&](const Owner& owner, Nanos time) {
    Column& column = AddMark(sums, {.owner = owner}, {}, time);
    const Thread* taker = column.marks.size() == 2 ? host_.threads.Find(owner.holder) : nullptr;
    if (taker == nullptr || owner.kind != Kind::kRunqueue) return;
    const ThreadInfo& info = taker->info;
    column.crowd = info.tid != info.pid ? info.process : static_cast<Id>(HashBytes(info.name));
  });
  details_.Drain([&](const Detail& detail, Nanos time) {
    Column like = {.reason = detail.reason, .owner = detail.owner};
    for (uint8_t wait = detail.behind; wait != 0; wait = waits_[wait - 1].behind)
      like.behind.push_back(waits_[wait - 1].owner);
    if (detail.lead == 0) return void(AddMark(sums, std::move(like), {}, time));
    like.of = Column::kAwaiting;
    const Lead& lead = leads_[detail.lead - 1];
    AddMark(sums, std::move(like), lead.peer, time).leads.push_back(lead);
  });
  for (const SampledTime::Seen& seen : sampled_.seen()) {
    const auto of = seen.of_holder ? Column::kHoldersSamples : Column::kSamples;
    AddMark(sums, {.of = of, .reason = seen.reason, .stack = seen.stack, .owner = seen.owner}, {},
            seen.weight);
  }
}

void PathFinder::AddSums(const RunningSums& sums, Interval cuts) {
  struct Part {
    Nanos amount;
    const Column* column;
    size_t low, high;
  };
  thread_local std::vector<Part> parts;
  thread_local Sums<Owner> crowds;  // From 1, the part that is taking in each one's moments.
  parts.clear();
  crowds.Clear();
  // Thousands of threads may each have had the CPU for a moment. One then stands for others of its
  // crowd, until it has this much.
  const Nanos moment =
      sums.columns.size() > kManyColumns ? (cuts.end - cuts.begin) / Nanos{2 * kManyColumns} : 0;
  for (const Column& column : sums.columns) {
    const size_t low = MarkAt(column, cuts.begin), high = MarkAt(column, cuts.end);
    if (low == high) continue;
    const Nanos amount = column.marks[high].sum - column.marks[low].sum;
    if (column.crowd != 0 && amount < moment && !crowds.Crowds({column.crowd})) {
      Nanos& part = crowds.Of({column.crowd});
      if (part != 0 && parts[part - 1].amount < moment) {
        parts[part - 1].amount += amount;
        continue;
      }
      part = std::ssize(parts) + 1;
    }
    parts.push_back({amount, &column, low, high});
  }
  // A path has room for only so many waits, leads and stacks.
  std::ranges::sort(parts, {}, [](const Part& one) { return std::pair(-one.amount, one.column); });
  for (const auto& [amount, column, low, high] : parts) {
    if (column->of >= Column::kSamples) {
      sampled_.Add({column->owner, column->of == Column::kHoldersSamples, column->reason,
                    column->stack, amount},
                   high - low);
      continue;
    }
    Detail detail = {column->owner, 0, 0, column->reason};
    bool followed = steps_ > 0;
    for (const Owner& wait : column->behind | std::views::reverse) {
      const uint8_t index = followed ? WaitIndex(wait) : 0;
      followed = index != 0;
      if (!followed) detail = {wait};
      if (!followed) break;
      behind_ = index;
    }
    detail.behind = std::exchange(behind_, 0);
    for (size_t mark = high; followed && column->of == Column::kAwaiting && mark-- > low;)
      detail.lead = LeadIndex(column->leads[mark]);
    Sum(detail, amount);
  }
}

void ForgetSums(Host& host, Nanos horizon) {
  size_t marks = 0;
  std::erase_if(host.path.sums, [&](RunningSums& sums) {
    if (sums.cuts.back() <= horizon) return true;
    // Waiting until half can go keeps the cost of moving the rest constant.
    if (sums.cuts[sums.cuts.size() / 2] < horizon) {
      sums.cuts.erase(sums.cuts.begin(), std::ranges::lower_bound(sums.cuts, horizon));
      std::erase_if(sums.columns, [&](Column& column) {
        const auto stale = static_cast<ptrdiff_t>(MarkAt(column, sums.cuts[0]));
        column.marks.erase(column.marks.begin(), column.marks.begin() + stale);
        if (column.of == Column::kAwaiting)
          column.leads.erase(column.leads.begin(), column.leads.begin() + stale);
        sums.marks -= stale;
        return column.marks.size() == 1;
      });
    }
    marks += sums.marks;
    return false;
  });
  // They are made again from the timelines, whose old spans have been summed meanwhile.
  if (marks > kMostMarks) host.path.sums.clear();
}

}  // namespace stitch::slice
