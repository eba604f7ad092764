// Another process of this very program, even if an upgrade has replaced its file since.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

class Subprocess {
 public:
  static constexpr int kFirstDescriptor = 3;

  // `arguments` begin with its name. It gets `descriptors` under the numbers from kFirstDescriptor
  // on, and no others but the standard three. Throws Error.
  Subprocess(const std::vector<std::string>& arguments, const std::vector<int>& descriptors);
  Subprocess(const Subprocess&) = delete;
  ~Subprocess() { End(); }

  // Does not wait.
  void Kill() const;
  // Kills it if need be, and returns its status as from waitpid.
  int End();

 private:
  pid_t pid_ = 0;
  int status_ = 0;
};

// The subprocess calls this first. It then ends with the thread that started it, and not by a
// signal to the group, which is for its parent. If memory runs out, the kernel kills it first.
void BecomeSubprocess(const char* name);

// 0 if it has ended. For a signal handler that is about to replace this program, which ends it.
pid_t LatestSubprocess();

// What all subprocesses have used so far, living or not. For any thread.
Nanos SubprocessCpu();

}  // namespace stitch
