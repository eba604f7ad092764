#include "trace/collector/runtimes/openssl_watcher.h"

#include "base/core/hash.h"
#include "base/core/log.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/programs.h"
#include "trace/collector/runtimes/occupation.h"
#include "trace/collector/runtimes/openssl_plan.h"
#include "trace/collector/runtimes/refusal.h"

namespace stitch {
namespace {

// A process that ends sooner is not worth a look, unless its program is known to use OpenSSL.
constexpr Nanos kFirstLook = 100 * kMillisecond;
// A library may be loaded at any time.
constexpr Nanos kLongestPause = 10 * kSecond;
constexpr Nanos kShortestPause = 5 * kMillisecond;
// Each hit walks the probes of all of its file's processes, for about 50 ns each.
constexpr size_t kMaxPlaced = 128;
constexpr size_t kMaxPrograms = 4096;
constexpr size_t kMaxLogged = 64;

uint64_t KeyOf(const std::string& program) { return HashBytes(program) | 1; }

uint64_t ProgramIn(const std::filesystem::path& folder) {
  return KeyOf(ReadTracedLink(folder / "exe"));
}

}  // namespace

void OpenSslWatcher::Begin(Id process, uint32_t pid) {
  const auto [entry, is_new] = watched_.try_emplace(pid);
  Watched& watched = entry->second;
  if (!is_new && watched.process == process) return;
  const uint64_t program = ProgramIn(ProcFolder(pid));
  const Nanos now = SteadyClock();
  watched = {.process = process,
             .began = now,
             .next_look = patience_.Knows(program) ? now : now + kFirstLook};
}

bool OpenSslWatcher::NoteTls(Id process, uint32_t pid) {
  const auto found = watched_.find(pid);
  if (found == watched_.end()) return false;
  Watched& watched = found->second;
  if (watched.process != process || watched.program == 0 || watched.tenant.uses_tls) return false;
  watched.tenant.uses_tls = true;
  watched.next_look = 0;
  return true;
}

std::optional<Obstacle> OpenSslWatcher::ObstacleOf(uint32_t pid) const {
  const auto found = watched_.find(pid);
  if (found == watched_.end()) return std::nullopt;
  const Watched& watched = found->second;
  if (watched.refused || watched.program == 0) return watched.refused;
  if (!watched.files.empty()) return Obstacle::kNotTied;
  return placed_.size() >= kMaxPlaced ? Obstacle::kTooMany : Obstacle::kShortLived;
}

Nanos OpenSslWatcher::Tend() {
  const Nanos now = SteadyClock();
  std::erase_if(placed_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [key, placed] : placed_) {
    const Probes probes = placed.lock();
    if (!probes->are_gone()) continue;
    for (auto& [pid, watched] : watched_) {
      if (std::erase_if(watched.files, [&](const auto& file) { return file.second == probes; }) !=
          0) {
        watched.next_look = now + kFirstLook;
        watched.library_kib = 0;
      }
    }
  }
  for (auto entry = watched_.begin(); entry != watched_.end();)
    entry = Tend(entry->first, entry->second, now) ? std::next(entry) : watched_.erase(entry);
  Nanos next = now + kSecond;
  for (const auto& [pid, watched] : watched_) next = std::min(next, watched.next_look);
  return std::max(next, now + kShortestPause);
}

bool OpenSslWatcher::Tend(uint32_t pid, Watched& watched, Nanos now) {
  if (now < watched.next_look && (watched.program == 0 || now < watched.next_check)) return true;
  watched.next_check = now + std::min((now - watched.began) / 4, kSecond);
  if (!IsRunning(pid)) {
    if (watched.program != 0) patience_.Ended(watched.program, now - watched.born, now);
    return false;
  }
  if (now < watched.next_look) return true;
  const Nanos age = now - watched.began;
  if (Look(pid, watched, now)) {
    watched.next_look = now + std::clamp(age, kFirstLook, kLongestPause);
  } else {
    watched.next_look = now + std::clamp(age / 8, kShortestPause, kSecond);
  }
  return true;
}

bool OpenSslWatcher::Look(uint32_t pid, Watched& watched, Nanos now) {
  const std::filesystem::path folder = ProcFolder(pid);
  if (watched.program != 0 && !IsDue(pid, folder, watched, now)) return false;
  // Its maps take many times as long to read.
  const uint64_t library_kib = LibraryKib(folder);
  if (library_kib != 0 && library_kib == watched.library_kib) return true;
  const std::string program = ReadTracedLink(folder / "exe");
  bool settled = true;
  for (const Mapping& code : MappedCode(folder)) {
    const bool is_program = code.path == program;
    if (watched.files.contains(code.inode)) continue;
    try {
      if (!HasOpenSsl(folder, code, is_program)) continue;
      if (watched.program == 0) {
        watched.program = KeyOf(program);
        watched.born = BirthOf(pid);
        // Forks have the library at one address.
        watched.tenant = {pid, watched.program ^ (IsOnlyForked(pid) ? code.start : 0)};
        patience_.Began(watched.program, now);
        if (!IsDue(pid, folder, watched, now)) return false;
      }
      Watched* const yielding = YieldsTo(watched);
      auto probes = Place(pid, is_program ? folder / "exe" : FileOf(folder, code));
      settled &= probes.has_value();
      if (!probes) continue;
      watched.files[code.inode] = std::move(*probes);
      if (yielding != nullptr) {
        yielding->files.clear();
        yielding->library_kib = 0;
      }
      LogOnce(fmt::format("reading frames inside TLS from {}", code.path));
    } catch (const Error& error) {
      watched.files[code.inode] = nullptr;
      watched.refused = Refusal::ObstacleOf(error);
      if (!ReadTracedLink(folder / "exe").empty())
        LogOnce(fmt::format("frames inside TLS are not read from {}: {}", code.path, error.what()));
    }
  }
  watched.library_kib = settled ? library_kib : 0;
  return settled;
}

bool OpenSslWatcher::IsDue(uint32_t pid, const std::filesystem::path& folder,
                           const Watched& watched, Nanos now) {
  if (!watched.files.empty()) return true;
  if (placed_.size() >= kMaxPlaced && YieldsTo(watched) == nullptr) {
    LogOnce(fmt::format("frames inside TLS are read in only {} processes at a time", kMaxPlaced));
    return false;
  }
  const bool young =
      now - watched.born < std::max(kFirstLook, patience_.LeastAge(watched.program, now));
  if (young)
    return patience_.MayHurry(watched.program, now) && HoldsTcpSocket(folder) &&
           HasSettledIn(pid, folder);
  // It is past its start, unless word of an exec is yet to come.
  if (watched.tenant.uses_tls) return ProgramIn(folder) == watched.program;
  // Many that have the library never use it.
  return (placed_.size() < kMaxPlaced / 4 || HoldsTcpSocket(folder) || IsServersWorker(folder)) &&
         HasSettledIn(pid, folder);
}

OpenSslWatcher::Watched* OpenSslWatcher::YieldsTo(const Watched& watched) {
  if (placed_.size() < kMaxPlaced || !watched.files.empty()) return nullptr;
  std::vector<Tenant> tenants;
  for (const auto& [key, probes] : placed_) {
    if (!probes.expired()) tenants.push_back(watched_.at(key.second).tenant);
  }
  if (tenants.size() < kMaxPlaced) return nullptr;
  const std::optional<uint32_t> pid = WhoYields(tenants, watched.tenant);
  return pid ? &watched_.at(*pid) : nullptr;
}

bool OpenSslWatcher::HasOpenSsl(const std::filesystem::path& folder, const Mapping& code,
                                bool is_program) {
  if (!is_program) return IsLibssl(code.path);
  if (programs_with_it_.size() == kMaxPrograms) programs_with_it_.clear();
  const std::string key = code.inode + code.path;
  if (const auto known = programs_with_it_.find(key); known != programs_with_it_.end())
    return known->second;
  const std::optional<Descriptor> file = OpenTraced(folder / "exe");
  if (!file) return false;
  std::error_code gone;
  if (std::filesystem::read_symlink(HeldPath(file->get()), gone) != code.path)
    return false;  // An exec.
  return programs_with_it_[key] = !ElfImage(*file).Exported(kOpenSslMark).code.empty();
}

std::optional<OpenSslWatcher::Probes> OpenSslWatcher::Place(uint32_t pid,
                                                            const std::filesystem::path& path) {
  const std::optional<Descriptor> opened = OpenTraced(path);
  if (!opened && errno == ETIMEDOUT) return std::nullopt;
  if (!opened) Must(-1, "open it");
  const Descriptor& file = *opened;
  const std::optional<FileVersion> version = VersionOf(file);
  if (!version) throw Error("cannot read it");
  const Keeper keeper = prober_.Allow(file, *version, Prober::Tie::kProcess);
  if (keeper == nullptr) return std::nullopt;
  const std::vector<Uprobes::Site> sites =
      plans_.contains(*version)
          ? plans_[*version]
          : Refusal::UnlessPlanned([&] { return PlanOpenSslProbes(ElfImage(file)); });
  if (VersionOf(file) != version) return std::nullopt;
  if (plans_.size() == kMaxPlaced) plans_.clear();
  plans_[*version] = sites;
  auto probes = std::make_shared<const Uprobes>(prober_, programs_.progs.on_openssl_probe, pid, pid,
                                                file, keeper, sites);
  placed_[{*version, pid}] = probes;
  return probes;
}

void OpenSslWatcher::LogOnce(const std::string& line) {
  if (logged_.size() < kMaxLogged && logged_.insert(line).second) LogLine(line);
}

}  // namespace stitch
