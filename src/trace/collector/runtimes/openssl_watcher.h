#pragma once

#include <map>
#include <set>
#include <string>

#include "trace/collector/proc.h"
#include "trace/collector/runtimes/patience.h"
#include "trace/collector/runtimes/places.h"
#include "trace/collector/runtimes/uprobes.h"
#include "trace/event/event.h"
#include "trace/event/unread.h"

struct trace_bpf;

namespace stitch {

// Keeps probes in the traced processes that have OpenSSL, as a library or in their own program.
class OpenSslWatcher {
 public:
  OpenSslWatcher(trace_bpf& programs, Prober& prober) : programs_(programs), prober_(prober) {}

  // For each traced process, at least once.
  void Begin(Id process, uint32_t pid);
  // It has used a connection with TLS. Returns whether that calls for Tend.
  bool NoteTls(Id process, uint32_t pid);
  // Returns when to call it again, by SteadyClock.
  Nanos Tend();
  // Why its TLS may not be read. Nothing if it is not known to have OpenSSL.
  std::optional<Obstacle> ObstacleOf(uint32_t pid) const;

 private:
  using Probes = std::shared_ptr<const Uprobes>;
  struct Watched {
    Id process = 0;
    Nanos began = 0;
    Nanos next_look = 0;
    Nanos next_check = 0;  // That it still runs.
    uint64_t program = 0;  // These three are 0 until it is seen to have the library.
    Nanos born = 0;
    Tenant tenant;
    std::optional<Obstacle> refused;
    uint64_t library_kib = 0;             // At the last look that settled all files.
    std::map<std::string, Probes> files;  // By Mapping::inode. Null for one that cannot have any.
  };

  // Returns whether the process still runs.
  bool Tend(uint32_t pid, Watched& watched, Nanos now);
  // Returns whether every file is settled.
  bool Look(uint32_t pid, Watched& watched, Nanos now);
  bool IsDue(uint32_t pid, const std::filesystem::path& folder, const Watched& watched, Nanos now);
  // Whose place it may have. Null if it needs nobody's, or nobody yields.
  Watched* YieldsTo(const Watched& watched);
  bool HasOpenSsl(const std::filesystem::path& folder, const Mapping& code, bool is_program);
  // Nothing if it is too early. Throws Error.
  std::optional<Probes> Place(uint32_t pid, const std::filesystem::path& path);
  void LogOnce(const std::string& line);

  trace_bpf& programs_;
  Prober& prober_;
  Patience patience_;
  std::map<uint32_t, Watched> watched_;  // By pid.
  // By file and pid.
  std::map<std::pair<FileVersion, uint32_t>, std::weak_ptr<const Uprobes>> placed_;
  std::map<FileVersion, std::vector<Uprobes::Site>> plans_;
  std::map<std::string, bool> programs_with_it_;
  std::set<std::string> logged_;
};

}  // namespace stitch
