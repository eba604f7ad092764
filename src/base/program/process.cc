#include "base/program/process.h"

#include <link.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <span>
#include <vector>

#include "base/core/hash.h"

namespace stitch {
namespace {

std::atomic<bool> stop_requested = false;
int stop_event = -1;

}  // namespace

void CatchStopSignals() {
  stop_event = eventfd(0, EFD_CLOEXEC);
  struct sigaction action{};
  action.sa_handler = [](int) { RequestStop(); };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

void RequestStop() {
  stop_requested = true;
  eventfd_write(stop_event, 1);
}

bool WaitForStop(Nanos timeout) {
  const Nanos deadline = SteadyClock() + timeout;
  for (Nanos left = timeout; left > 0 && !stop_requested; left = deadline - SteadyClock()) {
    pollfd event{stop_event, POLLIN};
    const timespec wait{left / kSecond, left % kSecond};
    ppoll(&event, 1, &wait, nullptr);
  }
  return stop_requested;
}

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::filesystem::path OwnProgram() { return std::filesystem::read_symlink("/proc/self/exe"); }

// The linker's hash of the program is among its notes.
uint64_t BuildId() {
  uint64_t id = HashBytes(STITCH_VERSION);
  const auto add_notes = [](dl_phdr_info* object, size_t, void* data) {
    uint64_t& sum = *static_cast<uint64_t*>(data);
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* const start = reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr);
      if (segment.p_type == PT_NOTE) sum = HashBytes({start, segment.p_memsz}, sum);
    }
    return 1;  // The program comes first.
  };
  dl_iterate_phdr(add_notes, &id);
  return id | 1;
}

std::vector<std::string> OwnArguments() {
  std::vector<std::string> words;
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; std::getline(command, word, '\0');) words.push_back(word);
  return words;
}

bool PrepareToExecute() {
  std::signal(SIGRTMIN, SIG_IGN);  // A checkup that is due would end it.
  // Asio's sockets would stay open.
  return syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0;
}

void StartAgain(const std::string& flag) {
  std::vector<std::string> words = OwnArguments();
  if (!flag.empty()) words.push_back(flag);
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  if (PrepareToExecute()) execv(OwnProgram().c_str(), arguments.data());
}

}  // namespace stitch
