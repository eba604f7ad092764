#include "trace/collector/deputy/file_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/fanotify.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>

#include "trace/collector/deputy/letters.h"

namespace stitch::deputy {

// It begins as zeros.
struct Probed {
  std::atomic<uint16_t>& HoldsOf(uint32_t pid) { return holds[pid % holds.size()]; }

  std::array<std::atomic<uint16_t>, 1 << 22> holds;
  std::atomic<size_t> sites;
  std::array<uint64_t, 1 << 12> offsets;
};

namespace {

// The first byte of the kernel's breakpoint.
#ifdef __aarch64__
constexpr uint8_t kBreakpoint = 0xa0;
#else
constexpr uint8_t kBreakpoint = 0xcc;
#endif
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

// The kernel puts the old instruction back wherever it finds a breakpoint, in any process that has
// some probe. The new content may have that byte by chance, or may yet get it.
bool RemovalMayDamage(int file, const Probed& probed) {
  const size_t sites = probed.sites;
  return sites == probed.offsets.size() ||
         std::ranges::any_of(std::span(probed.offsets).first(sites), [&](uint64_t offset) {
           uint8_t byte = 0;
           return pread(file, &byte, 1, static_cast<off_t>(offset)) != 1 || byte == kBreakpoint;
         });
}

// The end of `line` kills us, even in a frozen cgroup.
[[noreturn]] void AnswerOpens(int gate, int line, Probed& probed) {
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
      if (probed.HoldsOf(event.pid) != 0 || RemovalMayDamage(event.fd, probed)) {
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
  void* memory = mmap(nullptr, sizeof(Probed), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) Must(-1, "list the probed processes");
  probed_.reset(static_cast<Probed*>(memory), [](Probed* all) { munmap(all, sizeof *all); });
  auto [ours, theirs] = MakeLine();
  // Our parent reaps it.
  const auto child = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0);
  if (child == 0) AnswerOpens(gate, theirs.get(), *probed_);
  if (child > 0) files.push_back(std::move(ours));
}

std::shared_ptr<void> FileGuard::HoldBack(uint32_t pid, std::span<const ProbeSite> sites) {
  for (const ProbeSite& site : sites) {
    const auto known = std::span(probed_->offsets).first(probed_->sites);
    if (known.size() == probed_->offsets.size() || std::ranges::count(known, site.offset) != 0)
      continue;
    probed_->offsets[known.size()] = site.offset;
    ++probed_->sites;
  }
  std::atomic<uint16_t>& holds = probed_->HoldsOf(pid);
  ++holds;
  return {&holds, [](std::atomic<uint16_t>* same) { --*same; }};
}

}  // namespace stitch::deputy
