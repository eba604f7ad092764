#include "base/program/crash_restart.h"

#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <csignal>
#include <cstdlib>

#include "base/program/process.h"
#include "base/system/subprocess.h"

namespace stitch {
namespace {

// In the next run's environment: the three numbers of a Crash, and a subprocess to wait for.
constexpr const char* kVariable = "CRASH_OF_STITCH";
constexpr int kRestartSignal = SIGUSR2;

// Made beforehand, since the heap may be damaged by then.
struct NextRun {
  std::vector<std::string> words = OwnArguments();
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::array<char, 128> note{};
};
NextRun* next_run = nullptr;
std::atomic<bool> crashed = false;

// The main thread does the rest, since a process inherits the niceness and the parent's death
// signal of the thread that executes it.
[[noreturn]] void OnCrash(const Crash& crash) {
  if (!crashed.exchange(true)) {
    char* at = std::ranges::copy(std::string_view(kVariable), next_run->note.data()).out;
    for (char before = '='; const uint64_t number : {crash.work, crash.part, uint64_t(crash.signal),
                                                     uint64_t(LatestSubprocess())}) {
      *at++ = std::exchange(before, ' ');
      at = std::to_chars(at, &next_run->note.back(), number).ptr;
    }
    tgkill(getpid(), getpid(), kRestartSignal);
  }
  while (true) pause();
}

void Restart(int signal) {
  if (crashed) {
    constexpr std::string_view kWords = "a job has crashed or stalled, so it starts again\n";
    std::ignore = write(STDERR_FILENO, kWords.data(), kWords.size());
    // By its path it could be a later release by now.
    if (PrepareToExecute())
      execve("/proc/self/exe", next_run->arguments.data(), next_run->environment.data());
  }
  std::signal(signal, SIG_DFL);
  raise(signal);
}

std::optional<Crash> TakeLastCrash() {
  const char* const note = std::getenv(kVariable);
  if (note == nullptr) return std::nullopt;
  std::vector<std::string> numbers = absl::StrSplit(note, ' ');
  numbers.resize(4);
  unsetenv(kVariable);
  prctl(PR_SET_NAME, program_invocation_short_name);  // It would be "exe".
  const auto number = [&](int i) { return std::strtoull(numbers[i].c_str(), nullptr, 10); };
  if (const auto subprocess = static_cast<pid_t>(number(3)); subprocess > 0)
    waitpid(subprocess, nullptr, 0);
  return Crash{number(0), number(1), static_cast<int64_t>(number(2))};
}

}  // namespace

std::optional<Crash> RestartAfterCrashes(bool (*is_slowed)()) {
  const std::optional<Crash> last = TakeLastCrash();
  next_run = new NextRun;
  for (std::string& word : next_run->words) next_run->arguments.push_back(word.data());
  next_run->arguments.push_back(nullptr);
  for (char** variable = environ; *variable != nullptr; ++variable)
    next_run->environment.push_back(*variable);
  next_run->environment.insert(next_run->environment.end(), {next_run->note.data(), nullptr});
  struct sigaction action{};
  action.sa_handler = Restart;
  action.sa_flags = SA_NODEFER;  // Or the next run would have it blocked.
  sigaction(kRestartSignal, &action, nullptr);
  // The last run's main thread may have been in another handler.
  sigprocmask(SIG_SETMASK, &action.sa_mask, nullptr);
  CatchCrashes({OnCrash, is_slowed});
  return last;
}

}  // namespace stitch
