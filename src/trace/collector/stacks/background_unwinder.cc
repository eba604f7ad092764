#include "trace/collector/stacks/background_unwinder.h"

#include "trace/collector/give_way.h"
#include "trace/collector/process_memory.h"

namespace stitch {
namespace {

constexpr Nanos kLongestErrand = 10 * kMillisecond;

}  // namespace

BackgroundUnwinder::Kept::Kept(const StackCopy& given)
    : bytes(given.bytes.begin(), given.bytes.end()),
      outer_bytes(given.outer_bytes.begin(), given.outer_bytes.end()),
      trail(given.trail.begin(), given.trail.end()),
      stack(given) {
  stack.bytes = bytes;
  stack.outer_bytes = outer_bytes;
  stack.trail = trail;
}

bool BackgroundUnwinder::Kept::CopySleeper() {
  constexpr size_t kBytes = 32 << 10;
  try {
    stack.bytes = bytes = ProcessMemory(stack.pid).Array<uint8_t>(stack.sp, kBytes);
    return true;
  } catch (const Error&) {
    return false;  // It has ended, or is another user's.
  }
}

BackgroundUnwinder::BackgroundUnwinder(Readers* readers)
    : unwinder_(readers), worker_([this](const std::stop_token& stop) { Work(stop); }) {}

void BackgroundUnwinder::Add(const StackCopy& stack) {
  Frames& frames = unwound_.emplace_back();
  if (stack.sleeper != 0) return put_off_.push_back({unwound_.size() - 1, Kept(stack)});
  if (const std::unique_lock lock(unwinding_, std::try_to_lock); lock) {
    if (unwinder_.ReadsMemoryOf(stack.process))
      return put_off_.push_back({unwound_.size() - 1, Kept(stack)});
    frames = unwinder_.Unwind(stack, Unwinder::Files::kKnownOnly);
  }
  if (!frames) Want(Kept(stack));
}

std::vector<BackgroundUnwinder::Frames> BackgroundUnwinder::Take() {
  if (!put_off_.empty()) {
    const auto stacks = std::make_shared<std::vector<PutOff>>(std::exchange(put_off_, {}));
    if (errands_.Run([this, stacks] { UnwindPutOff(*stacks); }, 2 * kLongestErrand)) {
      for (PutOff& stack : *stacks) unwound_[stack.index] = std::move(stack.frames);
    }
  }
  return std::exchange(unwound_, {});
}

void BackgroundUnwinder::UnwindPutOff(std::vector<PutOff>& stacks) {
  const Nanos end = SteadyClock() + kLongestErrand;
  const std::unique_lock lock(unwinding_, std::try_to_lock);
  const ProcessMemory::Glance glance;  // All of these samples are older.
  for (PutOff& stack : stacks) {
    if (!lock || SteadyClock() > end) return;
    if (stack.kept.stack.sleeper != 0 && !stack.kept.CopySleeper()) continue;
    stack.frames = unwinder_.Unwind(stack.kept.stack, Unwinder::Files::kKnownOnly);
    if (!stack.frames) Want(std::move(stack.kept));
  }
}

void BackgroundUnwinder::Want(Kept stack) {
  constexpr size_t kMostWanted = 32;
  // Two seconds of a CPU. Such a process is served even if others have used up our share.
  constexpr int kMostUnnamed = 200;
  constexpr size_t kMostCounted = 4096;
  const std::lock_guard lock(asking_);
  if (unnamed_.size() == kMostCounted) unnamed_.clear();
  if (++unnamed_[stack.stack.process] >= kMostUnnamed && !overdue_) {
    overdue_ = std::move(stack);
    return;
  }
  if (wanted_.size() == kMostWanted) wanted_.pop_front();
  wanted_.push_back(std::move(stack));
  asked_.notify_one();
}

void BackgroundUnwinder::Work(const std::stop_token& stop) {
  GiveWay(100 * kMillisecond);
  SmallShare share(500 * kMillisecond);
  std::unique_lock lock(asking_);
  for (Nanos next_sweep = 0; !stop.stop_requested();) {
    if (SteadyClock() >= next_sweep) {
      lock.unlock();
      {
        const std::lock_guard reading(unwinding_);
        unwinder_.Sweep();
      }
      lock.lock();
      next_sweep = SteadyClock() + Unwinder::kSweepPeriod;
    }
    const bool may_work =
        share.Await(asked_, lock, stop, Unwinder::kSweepPeriod, [&] { return !wanted_.empty(); });
    if (!may_work && !overdue_) continue;
    if (overdue_) wanted_.push_back(std::move(*overdue_));
    overdue_.reset();
    const Kept next = std::move(wanted_.back());
    wanted_.pop_back();
    lock.unlock();
    {
      const std::lock_guard reading(unwinding_);
      unwinder_.Unwind(next.stack, Unwinder::Files::kMayRead);
    }
    lock.lock();
    unnamed_.erase(next.stack.process);
  }
}

}  // namespace stitch
