#include "trace/collector/watch.h"

#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/program/process.h"
#include "trace/collector/deputy/deputy.h"
#include "trace/collector/signal_relay.h"

namespace stitch {
namespace {

// The exit codes are those of a shell.
[[noreturn]] void RunCommand(std::vector<std::string> command, int gate, const sigset_t& mask) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  char go = 0;
  if (read(gate, &go, 1) != 1) _exit(1);
  sigprocmask(SIG_SETMASK, &mask, nullptr);
  execvp(arguments[0], arguments.data());
  const int error = errno;
  fmt::print(stderr, "stitch: cannot run {}: {}\n", command[0], std::strerror(error));
  _exit(error == ENOENT ? 127 : 126);
}

}  // namespace

Watch::Watch(const std::vector<std::string>& command, int pid)
    : pid_(pid), own_child_(!command.empty()) {
  sigset_t watched, before;
  sigemptyset(&watched);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGCHLD}) sigaddset(&watched, signal);
  // As under nohup. A blocked signal is queued even if it is ignored.
  if (struct sigaction hang_up{};
      !own_child_ && sigaction(SIGHUP, nullptr, &hang_up) == 0 && hang_up.sa_handler == SIG_IGN)
    sigdelset(&watched, SIGHUP);
  if (own_child_) {
    for (const int signal : {SIGABRT, SIGUSR1, SIGUSR2, SIGALRM, SIGSTKFLT, SIGTTIN, SIGTTOU,
                             SIGURG, SIGVTALRM, SIGPROF, SIGWINCH, SIGIO, SIGPWR}) {
      sigaddset(&watched, signal);
    }
    for (int signal = SIGRTMIN; signal <= SIGRTMAX; ++signal) sigaddset(&watched, signal);
  }
  std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the command's exit code would be lost.
  sigset_t blocked = watched;
  for (const int signal : {SIGPIPE, SIGXFSZ}) sigaddset(&blocked, signal);  // Errors tell more.
  sigprocmask(SIG_BLOCK, &blocked, &before);
  signals_ = Descriptor(signalfd(-1, &watched, SFD_CLOEXEC), "watch for signals");
  if (own_child_) {
    std::array<int, 2> ends{};
    Must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a socket pair");
    const Descriptor childs(ends[0], "");
    gate_ = Descriptor(ends[1], "");
    pid_ = Must(fork(), "start the command");
    if (pid_ == 0) {
      gate_ = {};
      RunCommand(command, childs.get(), before);
    }
  } else if (pid != 0) {
    process_ = Descriptor(syscall(SYS_pidfd_open, pid, 0), fmt::format("find process {}", pid));
  }
  RaiseOpenFileLimit();  // Ours alone: the command keeps the one that it was meant to have.
}

void Watch::StartCommand() {
  if (own_child_) Must(send(gate_.get(), "g", 1, MSG_NOSIGNAL), "start the command");
}

std::optional<int> Watch::Wait(Nanos timeout, int bell) {
  for (; !held_.empty() && SteadyClock() >= held_.front().due; held_.pop_front()) {
    const Held& held = held_.front();
    for (int times = owed_(held.signal).value_or(held.typed ? 0 : 1); times > 0; --times)
      deputy::AskChief({deputy::Order::kSignal, held.signal});
  }
  if (!held_.empty()) timeout = std::min(timeout, kSignalSpread);
  std::array<pollfd, 3> watched = {
      {{signals_.get(), POLLIN}, {process_.get(), POLLIN}, {bell, POLLIN}}};
  if (poll(watched.data(), watched.size(), (timeout + kMillisecond - 1) / kMillisecond) <= 0)
    return std::nullopt;
  if (watched[0].revents != 0) return OnSignal();
  return watched[1].revents != 0 ? std::optional(0) : std::nullopt;
}

std::optional<int> Watch::OnSignal() {
  signalfd_siginfo signal{};
  Must(read(signals_.get(), &signal, sizeof(signal)), "read a signal");
  if (signal.ssi_signo == SIGCHLD) {
    // As the first process of a PID namespace, we inherit its orphans.
    int status = 0;
    for (int child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (own_child_ && child == pid_)
        return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    }
    return std::nullopt;
  }
  if (!own_child_) return 0;
  // The shell must see us stop when its terminal stops a job in the background.
  if (signal.ssi_code == SI_KERNEL &&
      (signal.ssi_signo == SIGTTIN || signal.ssi_signo == SIGTTOU)) {
    raise(SIGSTOP);
    return std::nullopt;
  }
  // A key at the terminal has reached the command already, if it is still in our group.
  const bool typed =
      signal.ssi_code == SI_KERNEL && signal.ssi_signo != SIGHUP && getpgid(pid_) == getpgrp();
  held_.push_back({static_cast<int>(signal.ssi_signo), SteadyClock() + kSignalSpread, typed});
  return std::nullopt;
}

}  // namespace stitch
