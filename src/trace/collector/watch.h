#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/core/descriptor.h"
#include "base/core/time.h"

namespace stitch {

// Waits for the reason to stop: a signal, the end of a process, or the end of a command of our own,
// to which signals are passed on. Make it before any thread, since it blocks those signals.
class Watch {
 public:
  // Forks the command, if there is one, but holds it back. `pid` may be 0.
  Watch(const std::vector<std::string>& command, int pid);

  // The command's process, or `pid`.
  int pid() const { return pid_; }

  void StartCommand();

  // A signal is passed on after kSignalSpread, as often as `owed` says, if that can tell.
  using Owed = std::function<std::optional<int>(int signal)>;
  void AskBeforePassing(Owed owed) { owed_ = std::move(owed); }

  // Returns the exit code once it is time to stop, and nothing after `timeout` or sooner, as when
  // the descriptor `bell` is readable.
  std::optional<int> Wait(Nanos timeout, int bell = -1);

 private:
  struct Held {
    int signal;
    Nanos due;
    bool typed;
  };

  std::optional<int> OnSignal();

  int pid_;
  bool own_child_;
  Descriptor signals_;
  Descriptor process_;
  Descriptor gate_;
  Owed owed_ = [](int) { return std::nullopt; };
  std::deque<Held> held_;
};

}  // namespace stitch
