#include "trace/collector/runtimes/go_watcher.h"

#include <bpf/bpf.h>

#include <thread>

#include "base/core/log.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/collector/programs.h"
#include "trace/collector/runtimes/refusal.h"

namespace stitch {
namespace {

constexpr Nanos kCheckPeriod = kSecond;
// A switch of goroutines costs about two probes. A process that does little else, and much of it,
// would be slowed severalfold, so it goes without them for a while. See
// journal/collector/goroutines.md.
constexpr Nanos kLeastWorkPerSwitch = 10 * kMicrosecond;
constexpr Nanos kRareSwitch = 20 * kMicrosecond;
constexpr Nanos kRespite = 60 * kSecond;
constexpr Nanos kLogged = std::numeric_limits<Nanos>::max();

}  // namespace

GoWatcher::GoWatcher(trace_bpf& programs, Prober& prober)
    : programs_(programs), prober_(prober), table_(bpf_map__fd(programs.maps.go_processes)) {}

std::shared_ptr<const GoNames> GoWatcher::NamesOf(Id process) {
  const std::lock_guard lock(mutex_);
  const auto found = probed_.find(process);
  return found != probed_.end() ? found->second : nullptr;
}

bool GoWatcher::Tend() {
  std::vector<uint32_t> gone, unprobed;
  for (auto& [pid, watched] : watched_) {
    if (watched.tls_probes && watched.tls_probes->are_gone()) {
      unprobed.push_back(pid);
    } else if (!IsRunning(pid) || !PlaceIfDue(pid, watched) || !Check(pid, watched)) {
      gone.push_back(pid);
    }
  }
  for (const uint32_t pid : gone) End(pid);
  for (const uint32_t pid : unprobed) {
    const Id process = watched_.at(pid).process;
    End(pid);
    Begin(process, pid, true);
  }
  for (const auto& [pid, process] : std::exchange(unreached_, {})) Begin(process, pid, true);
  std::erase_if(unseen_, [](const auto& entry) { return !IsRunning(entry.first); });
  return std::ranges::any_of(watched_, [](const auto& entry) { return !entry.second.tls_probes; });
}

std::vector<Unread> GoWatcher::Unfollowed() const {
  std::vector<Unread> all;
  all.reserve(unseen_.size());
  for (const auto& [pid, obstacle] : unseen_) all.push_back({pid, 0, obstacle});
  for (const auto& [pid, watched] : watched_) {
    if (watched.tls_probes && !watched.probes) all.push_back({pid, 0, Obstacle::kBusyScheduler});
    if (!watched.tls_probes && watched.blocked == kLogged)
      all.push_back({pid, 0, Obstacle::kEarlierRelease});
  }
  return all;
}

std::optional<Obstacle> GoWatcher::ObstacleOf(uint32_t pid) const {
  if (const auto unseen = unseen_.find(pid); unseen != unseen_.end()) return unseen->second;
  const auto found = watched_.find(pid);
  if (found == watched_.end()) return std::nullopt;
  const Watched& watched = found->second;
  if (!watched.tls_probes)
    return watched.blocked == kLogged ? Obstacle::kEarlierRelease : Obstacle::kShortLived;
  if (std::ranges::count(watched.binary->plan.unknown, "crypto/tls") != 0)
    return Obstacle::kUnknownCode;
  return watched.binary->of_tls.empty() ? Obstacle::kOtherLibrary : Obstacle::kNotTied;
}

// A few are enough to tell that there are some.
void GoWatcher::NoteUnseen(uint32_t pid, Obstacle obstacle) {
  constexpr size_t kEnough = 64;
  if (unseen_.size() < kEnough) unseen_[pid] = obstacle;
}

std::shared_ptr<const GoWatcher::Binary> GoWatcher::Read(const Descriptor& opened) {
  const std::optional<FileVersion> file = VersionOf(opened);
  if (!file) throw Error("cannot read its program");
  std::erase_if(binaries_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Binary>& known = binaries_[*file];
  if (auto binary = known.lock()) return binary;
  const std::unique_ptr<const GoProgram> program = GoProgram::Open(ElfImage(opened));
  if (program == nullptr) return nullptr;
  auto binary = std::make_shared<Binary>(Binary{
      .plan = PlanProbes(*program), .file = *file, .names = std::make_shared<GoNames>(*program)});
  for (size_t index = 0; index < binary->plan.site_count; ++index) {
    const go_site& site = binary->plan.settings.sites[index];
    (site.handler >= GO_ENCRYPT ? binary->of_tls : binary->others)
        .push_back({program->image().FileOffset(site.address), index});
  }
  known = binary;
  return binary;
}

// The exec can come between the news of a fork and our look at the program. Its probes are then
// right, but are listed under the id that the process had before.
// And the kernel side may forget the id of an idle one. Returns whether either was so.
bool GoWatcher::Renumber(Watched& watched, Id process, uint32_t pid) {
  const std::optional<Descriptor> file = OpenTraced(ProcFolder(pid) / "exe");
  if (!file || VersionOf(*file) != watched.binary->file) return false;
  if (!watched.tls_probes) {
    watched.process = process;
    return true;
  }
  if (!watched.probes || (!watched.idle && SteadyClock() - watched.began > 2 * kSecond) ||
      (watched.monitor != 0 && watched.monitor != SecondThreadOf(pid)) ||
      bpf_map_update_elem(table_, &process, &watched.binary->plan.settings, BPF_ANY) != 0)
    return false;
  const Id earlier = std::exchange(watched.process, process);
  bpf_map_delete_elem(table_, &earlier);
  watched.switches = 0;
  const std::lock_guard lock(mutex_);
  probed_.erase(earlier);
  probed_[process] = watched.binary->names;
  return true;
}

void GoWatcher::Begin(Id process, uint32_t pid, bool idle) {
  if (const auto old = watched_.find(pid); old != watched_.end()) {
    const bool same = old->second.process == process || Renumber(old->second, process, pid);
    old->second.idle &= idle;
    if (same) return;
    End(pid);  // It runs another program now.
  }
  unseen_.erase(pid);
  unreached_.erase(pid);
  // Held, since the process may exec at any moment.
  const std::optional<Descriptor> file = OpenTraced(ProcFolder(pid) / "exe");
  if (!file && errno == EACCES && IsRunning(pid)) {
    NoteUnseen(pid, Obstacle::kOtherUser);
    if (!std::exchange(was_refused_, true))
      Log("goroutines are not followed in other users' processes, which takes CAP_SYS_PTRACE");
  }
  if (!file && errno == ETIMEDOUT) unreached_[pid] = process;
  if (!file) return;
  std::error_code unreadable;
  const std::filesystem::path program =
      std::filesystem::read_symlink(HeldPath(file->get()), unreadable);
  Watched& watched = watched_[pid];
  watched.process = process;
  watched.idle = idle;
  watched.name = fmt::format("{} (pid {})", program.filename().string(), pid);
  try {
    watched.binary = Refusal::UnlessPlanned([&] { return Read(*file); });
  } catch (const Error& error) {
    LogRefusal(pid, watched, error);
  }
  if (watched.binary == nullptr) return End(pid);
  watched.born = BirthOf(pid);
  patience_.Began(watched.binary->file.inode, SteadyClock());
  if (!PlaceIfDue(pid, watched)) End(pid);
}

void GoWatcher::LogRefusal(uint32_t pid, const Watched& watched, const Error& error) {
  if (ReadTracedLink(ProcFolder(pid) / "exe").empty()) return;
  NoteUnseen(pid, Refusal::ObstacleOf(error));
  Log("goroutines of {} are not followed, so its links are inferred: {}", watched.name,
      error.what());
}

// Returns false if it cannot have probes.
bool GoWatcher::PlaceIfDue(uint32_t pid, Watched& watched) {
  if (watched.probes) return true;
  const Nanos now = SteadyClock();
  const bool first = !watched.tls_probes;
  if (first ? now - watched.born < patience_.LeastAge(watched.binary->file.inode, now)
            : now - watched.changed < kRespite)
    return true;
  try {
    if (!Place(pid, watched) || !first) return true;
  } catch (const Error& error) {
    LogRefusal(pid, watched, error);
    return false;
  }
  watched.began = SteadyClock();
  Log("following the goroutines of {}", watched.name);
  for (const std::string& library : watched.binary->plan.unknown)
    Log("{} has an unknown version of {}, so links there are inferred", watched.name, library);
  return true;
}

// Returns false if it is too early.
bool GoWatcher::Place(uint32_t pid, Watched& watched) {
  const auto& [plan, of_tls, others, version, names] = *watched.binary;
  // The runtime's first thread is its monitor, which runs no goroutine and so never execs. Probes
  // that are tied to it end with this program. It is found first, so that it is not the next one's.
  watched.monitor = SecondThreadOf(pid);
  const uint32_t task = prober_.ties_to_threads() ? watched.monitor : pid;
  const Descriptor file = MustOpenTraced(ProcFolder(pid) / "exe");
  if (VersionOf(file) != version) throw Error("it has changed its program");
  const Keeper keeper = task != 0 ? prober_.Allow(file, version, prober_.TieOfGo()) : nullptr;
  if (keeper == nullptr) {
    constexpr Nanos kLongWait = 5 * kSecond;
    if (watched.blocked == 0) watched.blocked = SteadyClock();
    if (SteadyClock() - watched.blocked > kLongWait) {
      Log("{} waits for probes, while a collector has some in an earlier release of its file",
          watched.name);
      watched.blocked = kLogged;
    }
    return false;
  }
  const bpf_program* handler = programs_.progs.on_go_probe;
  if (!watched.tls_probes)
    watched.tls_probes.emplace(prober_, handler, pid, task, file, keeper, of_tls);
  watched.probes.emplace(prober_, handler, pid, task, file, keeper, others);
  {
    const std::lock_guard lock(mutex_);
    probed_[watched.process] = names;
  }
  // They all begin to report at once.
  Must(bpf_map_update_elem(table_, &watched.process, &plan.settings, BPF_ANY), "list the process");
  watched.changed = SteadyClock();
  watched.cpu_time = CpuTimeOf(pid).value_or(0);
  watched.switches = 0;
  return true;
}

// Returns whether the process is still there.
bool GoWatcher::Check(uint32_t pid, Watched& watched) {
  const Nanos elapsed = SteadyClock() - watched.changed;
  if (!watched.probes || elapsed < kCheckPeriod) return true;
  const std::optional<Nanos> cpu_time = CpuTimeOf(pid);
  if (!cpu_time) return false;
  go_process kernel{};
  if (bpf_map_lookup_elem(table_, &watched.process, &kernel) != 0) return false;
  const auto switches = static_cast<Nanos>(
      (kernel.switches - std::exchange(watched.switches, kernel.switches)) * GO_SWITCHES_PER_COUNT);
  const Nanos work = *cpu_time - std::exchange(watched.cpu_time, *cpu_time);
  watched.changed += elapsed;
  if (kernel.state == GO_WATCHED && switches * kRareSwitch > elapsed &&
      switches * kLeastWorkPerSwitch > work) {
    kernel.state = GO_LEAVING;
    bpf_map_update_elem(table_, &watched.process, &kernel, BPF_EXIST);
    Log("{} switches goroutines {} times a second, so for {} s it has no probes and its links are "
        "inferred",
        watched.name, switches * kMillisecond / elapsed * 1000, kRespite / kSecond);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    bpf_map_lookup_elem(table_, &watched.process, &kernel);
  }
  // Only once the stream has said so.
  if (kernel.state == GO_LEFT) watched.probes.reset();
  return true;
}

void GoWatcher::End(uint32_t pid) {
  const auto entry = watched_.extract(pid);
  const Watched& watched = entry.mapped();
  const Nanos now = SteadyClock();
  if (watched.binary != nullptr)
    patience_.Ended(watched.binary->file.inode, now - watched.born, now);
  const std::lock_guard lock(mutex_);
  if (probed_.erase(watched.process) != 0) bpf_map_delete_elem(table_, &watched.process);
}

}  // namespace stitch
