#include "trace/collector/runtimes/openssl_watcher.h"

#include <fcntl.h>

#include <fstream>

#include "base/core/log.h"
#include "trace/collector/proc.h"
#include "trace/collector/programs.h"
#include "trace/collector/runtimes/openssl_plan.h"

namespace stitch {
namespace {

// A process that ends sooner is not worth the probes.
constexpr Nanos kFirstLook = 100 * kMillisecond;
// A library may be loaded later than the program, but seldom later than this.
constexpr Nanos kLastLook = 30 * kSecond;
constexpr Nanos kCheckPeriod = 2 * kSecond;
// Each holds up to five descriptors.
constexpr size_t kMaxProbed = 128;
constexpr size_t kMaxLogged = 64;

// As the process sees it. Empty if it has none.
std::string FindLibrary(const std::filesystem::path& proc_folder) {
  std::ifstream maps(proc_folder / "maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/libssl.so") != line.npos && !line.ends_with(" (deleted)"))
      return line.substr(line.find('/'));
  }
  return "";
}

}  // namespace

void OpenSslWatcher::Begin(uint32_t pid) {
  Watched& watched = watched_[pid];
  watched.began = SteadyClock();
  watched.next_look = watched.began + kFirstLook;
  watched.probes.reset();
}

void OpenSslWatcher::Tend() {
  const Nanos now = SteadyClock();
  for (auto entry = watched_.begin(); entry != watched_.end();) {
    auto& [pid, watched] = *entry;
    bool done = false;
    if (now >= watched.next_look) {
      done = !CpuTimeOf(pid);
      if (!done && !watched.probes) Look(pid, watched);
      done |= !watched.probes && now - watched.began > kLastLook;
      watched.next_look = now + (watched.probes ? kCheckPeriod : now - watched.began);
    }
    entry = done ? watched_.erase(entry) : std::next(entry);
  }
}

void OpenSslWatcher::Look(uint32_t pid, Watched& watched) {
  const std::filesystem::path folder = ProcFolder(pid);
  const std::string name = FindLibrary(folder);
  if (name.empty()) return;
  try {
    const auto probed = [](const auto& entry) { return entry.second.probes.has_value(); };
    if (std::ranges::count_if(watched_, probed) >= static_cast<ptrdiff_t>(kMaxProbed))
      throw Error("more than {} processes use it", kMaxProbed);
    const std::string path = (folder / "root").string() + name;
    const Descriptor file(open(path.c_str(), O_PATH | O_CLOEXEC), "find it");
    if (std::error_code stale; !std::filesystem::is_regular_file(HeldPath(file), stale)) return;
    watched.probes.emplace(programs_.progs.on_openssl_probe, pid, HeldPath(file),
                           PlanOpenSslProbes(ElfImage(HeldPath(file))), removals_);
    LogOnce(fmt::format("reading frames inside TLS from {}", name));
  } catch (const Error& error) {
    watched.began -= kLastLook;
    if (CpuTimeOf(pid))
      LogOnce(fmt::format("frames inside TLS are not read from {}: {}", name, error.what()));
  }
}

void OpenSslWatcher::LogOnce(const std::string& line) {
  if (logged_.size() < kMaxLogged && logged_.insert(line).second) LogLine(line);
}

}  // namespace stitch
