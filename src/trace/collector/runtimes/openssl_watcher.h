#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "trace/collector/runtimes/uprobes.h"

struct trace_bpf;

namespace stitch {

// Keeps probes in the traced processes that have loaded libssl.
class OpenSslWatcher {
 public:
  explicit OpenSslWatcher(trace_bpf& programs) : programs_(programs) {}

  // For each traced process, once.
  void Begin(uint32_t pid);
  // A few times a second.
  void Tend();

 private:
  struct Watched {
    Nanos began = 0;
    Nanos next_look = 0;
    std::optional<Uprobes> probes;
  };

  void Look(uint32_t pid, Watched& watched);
  void LogOnce(const std::string& line);

  trace_bpf& programs_;
  Uprobes::Removals removals_;
  std::map<uint32_t, Watched> watched_;  // By pid.
  std::set<std::string> logged_;
};

}  // namespace stitch
