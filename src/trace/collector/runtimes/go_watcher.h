#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>
#include <optional>

#include "trace/collector/runtimes/go_names.h"
#include "trace/collector/runtimes/go_plan.h"
#include "trace/collector/runtimes/patience.h"
#include "trace/collector/runtimes/uprobes.h"
#include "trace/event/event.h"
#include "trace/event/unread.h"

struct trace_bpf;

namespace stitch {

// Keeps probes in the traced processes that are Go programs. Only NamesOf is for other threads.
class GoWatcher {
 public:
  GoWatcher(trace_bpf& programs, Prober& prober);

  // For each traced process, at least once. `idle` if it has had no event yet.
  void Begin(Id process, uint32_t pid, bool idle);
  // Once a second, and a few times a second for as long as it returns true.
  bool Tend();
  // Some of the processes whose goroutines are not followed.
  std::vector<Unread> Unfollowed() const;
  // Why its TLS may not be read. Nothing if it is not known to be a Go program.
  std::optional<Obstacle> ObstacleOf(uint32_t pid) const;

  // Null unless the process has probes.
  std::shared_ptr<const GoNames> NamesOf(Id process);

 private:
  struct Binary {
    GoPlan plan;
    std::vector<Uprobes::Site> of_tls;
    std::vector<Uprobes::Site> others;
    FileVersion file;
    std::shared_ptr<const GoNames> names;
  };
  struct Watched {
    Id process = 0;
    bool idle = false;
    std::string name;  // For the log.
    std::shared_ptr<const Binary> binary;
    std::optional<Uprobes> tls_probes;  // From the first placement on.
    std::optional<Uprobes> probes;      // The rest.
    uint32_t monitor = 0;               // The runtime's first thread at that time, or 0.
    Nanos born = 0;
    Nanos began = 0;
    Nanos blocked =
        0;  // Since when it cannot have probes yet. The end of time once that is logged.
    Nanos changed = 0;  // When probes were last placed, checked or taken away.
    Nanos cpu_time = 0;
    uint64_t switches = 0;
  };

  std::shared_ptr<const Binary> Read(const Descriptor& opened);
  bool Renumber(Watched& watched, Id process, uint32_t pid);
  bool Place(uint32_t pid, Watched& watched);
  bool PlaceIfDue(uint32_t pid, Watched& watched);
  bool Check(uint32_t pid, Watched& watched);
  void LogRefusal(uint32_t pid, const Watched& watched, const Error& error);
  void NoteUnseen(uint32_t pid, Obstacle obstacle);
  void End(uint32_t pid);

  trace_bpf& programs_;
  Prober& prober_;
  const int table_;  // The kernel's map of processes.
  Patience patience_;
  bool was_refused_ = false;
  std::map<uint32_t, Watched> watched_;  // By pid.
  std::map<uint32_t, Obstacle> unseen_;  // By pid.
  std::map<uint32_t, Id> unreached_;     // By pid. Their file server did not answer.
  // Processes of one binary share it.
  std::map<FileVersion, std::weak_ptr<const Binary>> binaries_;

  std::mutex mutex_;
  absl::flat_hash_map<Id, std::shared_ptr<const GoNames>> probed_;  // Guarded by mutex_.
};

}  // namespace stitch
