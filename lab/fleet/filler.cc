#include "lab/fleet/filler.h"

#include <array>
#include <cerrno>

#include "trace/event/syscall.h"

namespace stitch::fleet {
namespace {

constexpr std::array<uint16_t, 12> kPlainCalls = {
    sys::epoll_ctl, sys::newfstatat,     sys::setsockopt, sys::lseek,   sys::getpid, sys::ioctl,
    sys::fcntl,     sys::rt_sigprocmask, sys::mmap,       sys::madvise, sys::munmap, sys::openat};
constexpr Syscall kReadFile{Op::kRead, sys::pread64};
constexpr Syscall kWriteFile{Op::kWrite, sys::write};

void PlainCall(Pen& pen, Random& random) {
  // The lesser of two draws makes the first calls the commonest.
  const uint32_t which =
      std::min(random.Below(kPlainCalls.size()), random.Below(kPlainCalls.size()));
  pen.Call({Op::kOther, kPlainCalls[which]}, 0, random.OneIn(40) ? -ENOENT : 0);
}

void ReadFromDisk(const Kit& kit, Pen& pen, Random& random) {
  pen.Block(kReadFile, kit.data_file, 0, Off::kDisk);
  pen.ResumeAt(pen.time + random.Around(12'000));
  pen.Exit(kReadFile, kit.data_file, 8192);
}

void Errand(const Kit& kit, Pen& pen, Random& random, std::vector<Event>& events) {
  Pen helper(events, random, kit.helper, pen.WakeOne(kit.helper_futex, kit.helper));
  pen.Block(kConditionWait, kit.result_futex);
  helper.SwitchIn();
  helper.Exit(kConditionWait, kit.helper_futex);
  PlainCall(helper, random);
  helper.time = std::max(helper.time, pen.time);
  pen.time = helper.WakeOne(kit.result_futex, kit.thread);
  helper.Block(kConditionWait, kit.helper_futex);
  pen.SwitchIn();
  pen.Exit(kConditionWait, kit.result_futex);
  pen.time = std::max(pen.time, helper.time);
}

}  // namespace

void Fill(const Work& work, Random& random, std::vector<Event>& events) {
  const Kit& kit = work.kit;
  const size_t first = events.size();
  Pen pen(events, random, kit.thread, 0);
  while (events.size() - first + 1 < work.events) {
    const bool may_block = kit.helper != 0 && events.size() - first + 16 < work.events;
    uint32_t draw = random.Below(may_block ? 200 : 194);
    // Two draws in three are for one of the last three kinds, which have no quiet events.
    if (!kit.plain && !random.OneIn(3))
      draw = 191 + random.Below(may_block ? 9 : kit.helper != 0 ? 6 : 3);
    if (draw < 84) {
      PlainCall(pen, random);
    } else if (draw < 134) {
      pen.Call(kReadFile, kit.data_file, random.OneIn(4) ? 64 + random.Below(64) : 8192);
    } else if (draw < 164) {
      pen.Call(kWriteFile, kit.log_file, 90 + random.Below(40));
    } else if (draw < 191) {
      pen.WakeOne(kit.idle_futex, 0);
    } else if (draw < 194) {
      pen.SwitchOut(Off::kPreempted, kit.neighbour);
      pen.SwitchIn(kit.neighbour);
    } else if (draw < 197) {
      ReadFromDisk(kit, pen, random);
    } else {
      Errand(kit, pen, random, events);
    }
  }
  Fit(std::span(events).subspan(first), pen.time, work.begin, work.end);
}

}  // namespace stitch::fleet
