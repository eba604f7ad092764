#include "trace/collector/deputy/keeper.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <deque>
#include <future>
#include <map>

#include "base/core/proc_id.h"
#include "trace/collector/deputy/chief.h"
#include "trace/collector/deputy/file_guard.h"
#include "trace/collector/deputy/mounts.h"
#include "trace/collector/runtimes/probe_links.h"

namespace stitch::deputy {
namespace {

constexpr size_t kMostRemovals = 16;  // Each takes a thread.

// This ends us even in a frozen cgroup. Only fanotify would tell us, if we were running.
Descriptor DieAtWrite(int file) try {
  Descriptor watch(inotify_init1(IN_CLOEXEC), "start inotify");
  Must(fcntl(watch.get(), F_SETOWN, getpid()) | fcntl(watch.get(), F_SETSIG, SIGKILL) |
           fcntl(watch.get(), F_SETFL, O_ASYNC) |
           inotify_add_watch(watch.get(), HeldPath(file).c_str(), IN_MODIFY | IN_CLOSE_WRITE),
       "watch it");
  return watch;
} catch (const Error&) {
  return {};  // A user has few instances, and they may all be taken.
}

// A dying process releases its files in rounds, and what a file held in the round after it. A link
// holds a perf event, so what must outlast the probes lies in the queues of sockets three deep.
Descriptor Bury(std::span<const int> files, int depth = 3) {
  auto [queue, mouth] = MakeLine();
  if (!SendLetter(mouth.get(), {}, "", files)) Must(-1, "put a guard aside");
  return depth == 1 ? std::move(queue) : Bury(std::array{queue.get()}, depth - 1);
}

class Keeper {
 public:
  Keeper() { Watch(kLine, kOrder); }

  void Run() {
    for (epoll_event event{}; TEMP_FAILURE_RETRY(epoll_wait(events_.get(), &event, 1, -1)) == 1;) {
      if (event.data.u64 == kWritten) break;
      if (event.data.u64 != kOrder) {
        Remove(event.data.u64);
      } else if (!AnswerNext(std::bind_front(&Keeper::CarryOut, this))) {
        break;
      }
    }
    close(kLine);
    while (!placed_.empty()) Remove(placed_.begin()->first);
  }

 private:
  // What an event is about. Later numbers are those of placements.
  enum : uint8_t { kOrder, kWritten };

  struct Probes {
    std::shared_ptr<void> hold;  // First, so that it goes last.
    std::vector<Descriptor> links;
  };
  struct Placed {
    Descriptor handle;
    Descriptor process;
    Probes probes;
  };

  void Watch(int file, uint64_t what) {
    epoll_event event{EPOLLIN, {.u64 = what}};
    Must(epoll_ctl(events_.get(), EPOLL_CTL_ADD, file, &event), "watch a descriptor");
  }

  Letter CarryOut(const Question& order) {
    if (order.order == Order::kKeep && !order.files.empty() && buried_.get() < 0)
      return Keep(order.files);
    if (order.order == Order::kPlace && order.files.size() == 2 &&
        order.text.size() >= sizeof(Placement))
      return Place(order.text, order.files[0], order.files[1]);
    return {{.error = EINVAL}};
  }

  Letter Keep(std::span<const int> files) {
    if (files.size() == 1) {
      buried_ = Bury(files);
    } else {
      watch_ = DieAtWrite(files[1]);
      const std::vector<Descriptor> gate = std::move(guard_.emplace(files[1]).files);
      std::vector<int> kept = NumbersOf(gate);
      for (const int each : kept) Watch(each, kWritten);
      kept.push_back(files[0]);
      buried_ = Bury(kept);
    }
    return {};
  }

  Letter Place(std::string_view text, int program, int file) {
    Placement placement;
    text.remove_prefix(text.copy(reinterpret_cast<char*>(&placement), sizeof placement));
    std::vector<ProbeSite> sites(text.size() / sizeof(ProbeSite));
    text.copy(reinterpret_cast<char*>(sites.data()), sites.size() * sizeof(ProbeSite));
    // This fails for 0, which would mean all processes.
    Placed placed{.process = {static_cast<int>(syscall(SYS_pidfd_open, placement.process, 0)),
                              "find its process"}};
    const std::optional<Descriptor> aside =
        OnOwnMount(file, fmt::format("/proc/{}", IdInProc(static_cast<int>(placement.process))));
    if (aside) file = aside->get();
    if (guard_) placed.probes.hold = guard_->HoldBack(placement.process, sites);
    if (placement.thread == 0) {
      placed.probes.links.push_back(LinkMany(program, placement.process, file, sites));
    } else {
      for (const ProbeSite& site : sites)
        placed.probes.links.push_back(LinkOne(program, placement.thread, file, site));
    }
    Letter answer;
    std::tie(placed.handle, answer.files.emplace_back()) = MakeLine();
    Watch(placed.handle.get(), ++last_);
    Watch(placed.process.get(), last_);
    placed_[last_] = std::move(placed);
    return answer;
  }

  // The kernel takes its time over a removal, but can do many at once.
  void Remove(uint64_t number) {
    Probes probes = std::move(placed_.extract(number).mapped().probes);
    std::erase_if(removals_, [](const std::future<void>& removal) {
      return removal.wait_for(std::chrono::seconds(0)) != std::future_status::timeout;
    });
    if (removals_.size() == kMostRemovals) removals_.pop_front();  // Which waits for it.
    try {
      removals_.push_back(
          std::async(std::launch::async, [](Probes /*closed*/) {}, std::move(probes)));
    } catch (const std::system_error&) {
      return;  // There is no thread to be had, and the links were closed on this one.
    }
  }

  Descriptor buried_;  // First, so that it goes last.
  std::optional<FileGuard> guard_;
  Descriptor watch_;
  Descriptor events_{epoll_create1(EPOLL_CLOEXEC), "watch for events"};
  uint64_t last_ = kWritten;
  std::map<uint64_t, Placed> placed_;
  std::deque<std::future<void>> removals_;
};

}  // namespace

void BeKeeper() try { Keeper().Run(); } catch (const Error&) {
  return;  // The collector finds its line closed.
}

}  // namespace stitch::deputy
