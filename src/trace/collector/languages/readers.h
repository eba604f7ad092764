#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <functional>
#include <map>

#include "trace/collector/languages/reader.h"

namespace stitch {

// The readers of the processes that were sampled lately.
class Readers {
 public:
  using TellKernel = std::function<void(Id process, const runtime_plan&)>;
  explicit Readers(TellKernel tell) : tell_(std::move(tell)) {}

  // Whether Open is worth a try, given when the process's maps were read.
  bool IsDue(Id process, Nanos maps_read) const;

  struct File {
    std::filesystem::path path;
    uint64_t bias;
  };
  // Blocks. `files` are those of the process that may hold a runtime.
  void Open(Id process, uint32_t pid, const std::vector<File>& files);

  // Even one that cannot be read.
  bool HasRuntime(Id process) const;
  // Null if it has none.
  RuntimeReader* Of(Id process);
  void SwitchOff(Id process, std::string_view why);

  // Whether a runtime that cannot be read has run lately. Any thread may ask.
  bool blind() const { return SteadyClock() < blind_until_; }

 private:
  struct Process {
    enum class State : uint8_t { kNative, kStarting, kRead, kUnreadable } state = State::kNative;
    std::string release;
    std::unique_ptr<RuntimeReader> reader;
    Nanos tried = 0;
    Nanos used = 0;
    Nanos forgot = 0;
  };

  void Trim(Nanos now);

  TellKernel tell_;
  absl::flat_hash_map<Id, Process> processes_;
  absl::flat_hash_set<std::string> logged_;
  Nanos trimmed_ = 0;
  std::atomic<Nanos> blind_until_ = 0;
};

// Whether a runtime could be in a file that is mapped from `path`, by a process of that `program`.
bool MayHoldRuntime(std::string_view path, std::string_view program);

// Whether each runtime that runs on this host is known, by its release. It reads only their files.
std::map<std::string, bool> RunningReleases();

}  // namespace stitch
