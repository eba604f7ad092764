#pragma once

#include <map>
#include <set>
#include <string>

#include "trace/collector/proc.h"
#include "trace/collector/runtimes/patience.h"
#include "trace/collector/runtimes/uprobes.h"
#include "trace/event/event.h"

struct trace_bpf;

namespace stitch {

// Keeps probes in the traced processes that have OpenSSL, as a library or in their own program.
class OpenSslWatcher {
 public:
  // If all of the machine is traced, a file's probes serve every process, from its first instant.
  OpenSslWatcher(trace_bpf& programs, Prober& prober, bool whole_machine)
      : programs_(programs), prober_(prober), whole_machine_(whole_machine) {}

  // For each traced process, at least once.
  void Begin(Id process, uint32_t pid);
  // Once a second, and a few times a second for as long as it returns true.
  bool Tend();

 private:
  using Probes = std::shared_ptr<const Uprobes>;
  struct Watched {
    Id process = 0;
    Nanos began = 0;
    Nanos next_look = 0;
    Nanos next_check = 0;  // That it still runs.
    uint64_t program = 0;  // These two are 0 until it is seen to have the library.
    Nanos born = 0;
    uint64_t library_kib = 0;             // At the last look that settled all files.
    std::map<std::string, Probes> files;  // By Mapping::inode. Null for one that cannot have any.
  };

  // Returns whether the process is still worth watching.
  bool Tend(uint32_t pid, Watched& watched, Nanos now);
  // Returns whether every file is settled.
  bool Look(uint32_t pid, Watched& watched, Nanos now);
  bool HasOpenSsl(const std::filesystem::path& folder, const Mapping& code, bool is_program);
  // Nothing if it is too early. Throws Error.
  std::optional<Probes> Place(uint32_t pid, const std::filesystem::path& path, bool old_enough);
  void LogOnce(const std::string& line);

  trace_bpf& programs_;
  Prober& prober_;
  const bool whole_machine_;
  Patience patience_;
  std::map<uint32_t, Watched> watched_;  // By pid.
  // By file and pid, or kEveryProcess.
  std::map<std::pair<FileVersion, uint32_t>, std::weak_ptr<const Uprobes>> placed_;
  std::map<FileVersion, std::vector<Uprobes::Site>> plans_;
  std::map<std::string, bool> programs_with_it_;
  std::set<std::string> logged_;
};

}  // namespace stitch
