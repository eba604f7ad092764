#include "trace/collector/deputy.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/perf_event.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <mutex>

#include "trace/collector/requirements.h"

namespace stitch::deputy {
namespace {

constexpr std::array kWider = {CAP_SYS_ADMIN, CAP_LEASE};

struct Order {
  enum Kind : uint32_t { kTimer, kUprobe, kLease } kind = kTimer;
  int32_t target = 0;   // A CPU or a task.
  uint64_t number = 0;  // A period or an offset.
};

struct Child {
  std::mutex mutex;  // One order at a time.
  Descriptor line;
  uint64_t capabilities = 0;
};

// Never destroyed: a thread that hangs on a dead file server may still use it.
Child& TheChild() {
  static auto* const child = new Child;
  return *child;
}

int OpenEvent(perf_event_attr& event, int task, int cpu) {
  event.size = sizeof event;
  return static_cast<int>(
      syscall(SYS_perf_event_open, &event, task, cpu, -1, PERF_FLAG_FD_CLOEXEC));
}

int CarryOut(const Order& order, int file) {
  if (order.kind == Order::kLease) return fcntl(file, F_SETLEASE, F_RDLCK);
  perf_event_attr event{};
  if (order.kind == Order::kTimer) {
    event.type = PERF_TYPE_SOFTWARE;
    event.config = PERF_COUNT_SW_CPU_CLOCK;
    event.sample_period = order.number;
    event.exclude_idle = 1;
    return OpenEvent(event, -1, order.target);
  }
  if (!(std::ifstream("/sys/bus/event_source/devices/uprobe/type") >> event.type)) return -1;
  const std::string path = "/proc/self/fd/" + std::to_string(file);
  event.uprobe_path = reinterpret_cast<uint64_t>(path.c_str());
  event.probe_offset = order.number;
  // An event of one CPU runs its BPF program on all.
  return order.target == 0 ? OpenEvent(event, -1, 0) : OpenEvent(event, order.target, -1);
}

// A message with room for one descriptor.
template <typename Body>
struct Letter {
  explicit Letter(Body& body) : span{&body, sizeof body} {}
  Letter(const Letter&) = delete;

  iovec span;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr head{.msg_iov = &span,
              .msg_iovlen = 1,
              .msg_control = control.data(),
              .msg_controllen = CMSG_LEN(sizeof(int))};
};

template <typename Body>
bool Send(int line, Body body, int file) {
  Letter letter(body);
  cmsghdr* rights = CMSG_FIRSTHDR(&letter.head);
  rights->cmsg_len = CMSG_LEN(sizeof file);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), &file, sizeof file);
  if (file < 0) letter.head.msg_controllen = 0;
  return TEMP_FAILURE_RETRY(sendmsg(line, &letter.head, MSG_NOSIGNAL)) == sizeof body;
}

template <typename Body>
bool Receive(int line, Body& body, int& file) {
  Letter letter(body);
  if (TEMP_FAILURE_RETRY(recvmsg(line, &letter.head, MSG_CMSG_CLOEXEC)) != sizeof body)
    return false;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&letter.head))
    std::memcpy(&file, CMSG_DATA(rights), sizeof file);
  return true;
}

[[noreturn]] void Serve(int line) {
  prctl(PR_SET_NAME, "stitch-deputy");
  prctl(PR_SET_DUMPABLE, 0);  // So that the collector's user cannot write to our memory.
  line = dup2(line, 0);
  syscall(SYS_close_range, 1, ~0U, 0);
  for (;;) {
    Order order;
    int file = -1;
    if (!Receive(line, order, file)) _exit(0);
    const int result = CarryOut(order, file);
    const int event = order.kind == Order::kLease ? -1 : result;
    Send(line, result < 0 ? errno : 0, event);
    for (const int used : {file, event}) {
      if (used >= 0) close(used);
    }
  }
}

int Ask(const Order& order, int file) {
  Child& child = TheChild();
  if (child.capabilities == 0) return CarryOut(order, file);
  const std::lock_guard lock(child.mutex);
  int error = ECHILD, result = 0;
  if (Send(child.line.get(), order, file)) Receive(child.line.get(), error, result);
  // The kernel leaves out a descriptor for which we have no room.
  if (error == 0 && result == 0 && order.kind != Order::kLease) error = EMFILE;
  errno = error;
  return error == 0 ? result : -1;
}

}  // namespace

void Appoint() {
  uint64_t wider = 0;
  for (const int capability : kWider) wider |= uint64_t{HasCapability(capability)} << capability;
  // CAP_SYS_ADMIN may be standing in for the two that tracing needs.
  if (wider == 0 || HasCapability(CAP_SETUID) || !HasCapability(CAP_BPF) ||
      !HasCapability(CAP_PERFMON))
    return;
  std::array<int, 2> ends{};
  Must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
  TheChild().line = Descriptor(ends[0], "");
  const Descriptor theirs(ends[1], "");
  if (Must(fork(), "start the collector's deputy") == 0) Serve(theirs.get());
  TheChild().capabilities = wider;
  for (const int capability : kWider) DropCapability(capability);
}

bool Has(int capability) {
  return (TheChild().capabilities >> capability & 1) != 0 || HasCapability(capability);
}

int OpenTimer(int cpu, Nanos period) {
  return Ask({Order::kTimer, cpu, static_cast<uint64_t>(period)}, -1);
}

int OpenUprobe(const Descriptor& file, uint64_t offset, uint32_t task) {
  return Ask({Order::kUprobe, static_cast<int32_t>(task), offset}, file.get());
}

int Lease(const Descriptor& file) { return Ask({Order::kLease}, file.get()); }

}  // namespace stitch::deputy
