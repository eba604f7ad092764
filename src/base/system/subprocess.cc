#include "base/system/subprocess.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <map>
#include <mutex>

#include "base/core/descriptor.h"

namespace stitch {
namespace {

// The CPU time of each, as last read. Those that have ended are summed under 0.
std::mutex cpu_mutex;
std::map<pid_t, Nanos> cpu_of;
std::atomic<pid_t> latest = 0;

}  // namespace

Subprocess::Subprocess(const std::vector<std::string>& arguments,
                       const std::vector<int>& descriptors) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup destroy = [&] { posix_spawn_file_actions_destroy(&actions); };
  const int end = kFirstDescriptor + static_cast<int>(descriptors.size());
  // Copies with higher numbers, so that none is overwritten before its turn.
  std::vector<Descriptor> copies;
  for (int number = kFirstDescriptor; const int descriptor : descriptors) {
    copies.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, end), "start a process");
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), number++);
  }
  // Asio does not mark its sockets close-on-exec.
  posix_spawn_file_actions_addclosefrom_np(&actions, end);
  std::vector<char*> words(arguments.size() + 1);
  for (size_t i = 0; i < arguments.size(); ++i) words[i] = const_cast<char*>(arguments[i].c_str());
  // Unlike fork, this copies no page tables, which takes long for a large heap.
  const int error = posix_spawn(&pid_, "/proc/self/exe", &actions, nullptr, words.data(), environ);
  if (error != 0) throw Error("cannot start a process: {}", std::strerror(error));
  const std::lock_guard lock(cpu_mutex);
  cpu_of[pid_] = 0;
  latest = pid_;
}

void Subprocess::Kill() const {
  if (pid_ != 0) kill(pid_, SIGKILL);
}

int Subprocess::End() {
  if (pid_ == 0) return status_;
  Kill();
  pid_t own = pid_;
  latest.compare_exchange_strong(own, 0);
  {
    const std::lock_guard lock(cpu_mutex);
    cpu_of[0] += cpu_of.extract(pid_).mapped();
  }
  while (waitpid(pid_, &status_, 0) < 0 && errno == EINTR) {
  }
  pid_ = 0;
  return status_;
}

void BecomeSubprocess(const char* name) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, name);
  for (const int ending : {SIGINT, SIGTERM, SIGHUP}) std::signal(ending, SIG_IGN);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
}

pid_t LatestSubprocess() { return latest; }

Nanos SubprocessCpu() {
  const std::lock_guard lock(cpu_mutex);
  Nanos sum = 0;
  for (auto& [pid, cpu] : cpu_of) {
    clockid_t clock = 0;
    timespec time{};
    if (pid != 0 && clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0)
      cpu = time.tv_sec * kSecond + time.tv_nsec;
    sum += cpu;
  }
  return sum;
}

}  // namespace stitch
