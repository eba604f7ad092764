#include "trace/collector/deputy/file_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/fanotify.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <csignal>

#include "trace/collector/deputy/letters.h"
#include "trace/collector/runtimes/probe_links.h"

namespace stitch::deputy {
namespace {

constexpr size_t kPids = 1 << 22;
constexpr size_t kBytesOfHolds = kPids * sizeof(uint16_t);
// Each keeps a descriptor, and the kernel fails an open for whose event we have none left.
constexpr int kMostHeld = 512;

// The kernel drops a mark's list of ignored events when its file is written. So a writer passes
// freely, and whoever opens the file after that waits for an answer, or until the result is closed.
Descriptor AskAtOpensAfterWrite(int file) {
  Descriptor gate(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY), "start fanotify");
  const auto mark = [&](unsigned flags, uint64_t events) {
    Must(fanotify_mark(gate.get(), FAN_MARK_ADD | flags, events, AT_FDCWD, HeldPath(file).c_str()),
         "guard it with fanotify");
  };
  mark(FAN_MARK_IGNORED_MASK, FAN_OPEN_PERM);
  mark(0, FAN_OPEN_PERM | FAN_MODIFY | FAN_CLOSE_WRITE);
  return gate;
}

// The end of `line` kills us, even in a frozen cgroup.
[[noreturn]] void AnswerOpens(int gate, int line, uint16_t* holds) {
  gate = dup2(gate, STDIN_FILENO);
  line = dup2(line, STDOUT_FILENO);
  syscall(SYS_close_range, STDERR_FILENO, ~0U, 0);
  fcntl(line, F_SETOWN, getpid());
  fcntl(line, F_SETSIG, SIGKILL);
  fcntl(line, F_SETFL, O_ASYNC | O_NONBLOCK);
  std::array<pollfd, 2> awaited = {{{gate, POLLIN}, {line, POLLIN}}};
  bool told = false;
  for (int held = 0; held < kMostHeld;) {
    fanotify_event_metadata event{};
    if (TEMP_FAILURE_RETRY(poll(awaited.data(), awaited.size(), -1)) < 0 ||
        awaited[1].revents != 0 || read(gate, &event, sizeof event) < 0)
      break;
    if (!std::exchange(told, true)) std::ignore = write(line, "w", 1);
    if (event.mask & FAN_OPEN_PERM) {
      // An answer names its event by the descriptor, which must therefore stay open.
      if (std::atomic_ref(holds[event.pid % kPids]) != 0) {
        ++held;
        continue;
      }
      const fanotify_response answer = {event.fd, FAN_ALLOW};
      std::ignore = write(gate, &answer, sizeof answer);
    }
    close(event.fd);
  }
  _exit(0);
}

}  // namespace

bool CanGuard() try {
  AskAtOpensAfterWrite(Descriptor(open("/proc/self/exe", O_PATH | O_CLOEXEC), "find us").get());
  return true;
} catch (const Error&) {
  return false;
}

FileGuard::FileGuard(int file) {
  const int gate = files.emplace_back(AskAtOpensAfterWrite(file)).get();
  void* memory = mmap(nullptr, kBytesOfHolds, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) Must(-1, "list the probed processes");
  holds_.reset(static_cast<uint16_t*>(memory), [](uint16_t* all) { munmap(all, kBytesOfHolds); });
  auto [ours, theirs] = MakeLine();
  // Our parent reaps it.
  const auto child = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0);
  if (child == 0) AnswerOpens(gate, theirs.get(), holds_.get());
  if (child > 0) files.push_back(std::move(ours));
}

std::shared_ptr<void> FileGuard::HoldBack(uint32_t pid) {
  uint16_t* const holds = holds_.get() + pid % kPids;
  ++std::atomic_ref(*holds);
  return {holds, [](uint16_t* same) { --std::atomic_ref(*same); }};
}

}  // namespace stitch::deputy
