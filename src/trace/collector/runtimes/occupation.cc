#include "trace/collector/runtimes/occupation.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "trace/collector/deputy/deputy.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/collector/syscalls.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

// `number` is this machine's.
int OpOf(int number) {
  static const auto ops = [] {
    std::array<syscall_rule, SYSCALL_SLOTS> rules{};
    std::array<uint16_t, SYSCALL_SLOTS> table{};
    FillSyscallRules(rules);
    FillEventNumbers(table);
    for (uint16_t& entry : table) entry = entry < rules.size() ? rules[entry].op : 0;
    return table;
  }();
  return number >= 0 && number < SYSCALL_SLOTS ? ops[number] : 0;
}

bool IsSocket(const fs::path& link, std::string_view protocol) {
  return deputy::AskClerk({.order = deputy::Order::kNameProtocol, .text = link.native()})
             .text.find(protocol) != std::string::npos;
}

bool IsTcpSocket(const fs::path& link) { return IsSocket(link, "TCP"); }

bool WaitsForWork(const fs::path& thread) {
  std::istringstream call(TextInProc(thread / "syscall"));
  int number = 0;
  uint64_t first = 0;
  if (!(call >> number >> std::hex >> first)) return false;
  const int op = OpOf(number);
  const fs::path link = thread / "fd" / std::to_string(first);
  // That is how connections are handed over. A plain read may be of a starting program's input.
  if (number == SYS_recvmsg && IsSocket(link, "UNIX")) return true;
  return op == OP_POLL || op == OP_ACCEPT || op == OP_SLEEP || op == OP_URING ||
         (op == OP_READ && IsTcpSocket(link));
}

}  // namespace

bool HasSettledIn(uint32_t pid, const fs::path& folder) {
  if (std::ranges::any_of(ListTraced(folder / "../../task"), WaitsForWork, &TracedEntry::path))
    return true;
  // A saturated server is never seen to wait, a forked worker may wait at a lock or a pipe, and
  // Yama or AppArmor may hide all waits. A socket alone says less, since it may be inherited.
  const bool is_worker = IsOnlyForked(pid) && SteadyClock() - BirthOf(pid) > kSecond;
  const bool hidden = TextInProc(folder / "syscall").empty();
  return (hidden || is_worker || CpuTimeOf(pid) > kSecond) && HoldsTcpSocket(folder);
}

bool HoldsTcpSocket(const fs::path& folder) {
  const fs::path links = folder / "fd";
  return deputy::AskClerk({.order = deputy::Order::kHasTcpSocket, .text = links.native()}).number !=
         0;
}

bool IsServersWorker(const fs::path& folder) {
  const fs::path parent = ParentFolder(folder);
  return ReadTracedLink(parent / "exe") == ReadTracedLink(folder / "exe") && HoldsTcpSocket(parent);
}

}  // namespace stitch
