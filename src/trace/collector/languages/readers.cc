#include "trace/collector/languages/readers.h"

#include <algorithm>

#include "base/core/log.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"

namespace stitch {
namespace {

constexpr std::array kLanguages = {&kJava, &kPhp, &kPython, &kRuby, &kV8};

constexpr Nanos kTryAgain = 500 * kMillisecond;
constexpr Nanos kRemembered = 10 * kSecond;
constexpr Nanos kIdle = 60 * kSecond;
constexpr size_t kMostBytes = 32 << 20;
constexpr size_t kMostLogged = 64;

}  // namespace

bool Readers::IsDue(Id process, Nanos maps_read) const {
  const auto found = processes_.find(process);
  if (found == processes_.end()) return true;
  const Process& known = found->second;
  if (known.state == Process::State::kStarting) return SteadyClock() - known.tried > kTryAgain;
  return known.state == Process::State::kNative && known.tried < maps_read;
}

void Readers::Open(Id process, uint32_t pid, const std::vector<File>& files) {
  Process& known = processes_[process] = {.tried = SteadyClock(), .used = SteadyClock()};
  try {
    for (const File& file : files) {
      const ElfImage image(file.path);
      for (const Language* language : kLanguages) {
        const std::optional<Release> release = language->release(image);
        if (!release) continue;
        known.release = release->name;
        if (!release->known) throw Error("this release of stitch does not know it");
        known.reader = language->open({ProcessMemory(pid), image, file.bias});
        known.state = known.reader ? Process::State::kRead : Process::State::kStarting;
        if (known.reader && known.reader->plan().kind != 0) tell_(process, known.reader->plan());
        return;
      }
    }
  } catch (const Error& error) {
    if (!known.release.empty() && IsRunning(pid)) SwitchOff(process, error.what());
  }
}

bool Readers::HasRuntime(Id process) const {
  const auto found = processes_.find(process);
  return found != processes_.end() && found->second.state != Process::State::kNative;
}

RuntimeReader* Readers::Of(Id process) {
  const Nanos now = SteadyClock();
  if (now - trimmed_ > kSecond) Trim(now);
  const auto found = processes_.find(process);
  if (found == processes_.end()) return nullptr;
  found->second.used = now;
  if (found->second.state == Process::State::kUnreadable) blind_until_ = now + kIdle;
  return found->second.reader.get();
}

void Readers::SwitchOff(Id process, std::string_view why) {
  Process& known = processes_[process];
  known.state = Process::State::kUnreadable;
  known.reader.reset();
  if (logged_.size() < kMostLogged && logged_.insert(known.release + std::string(why)).second)
    Log("the functions and locks of {} will have no names: {}", known.release, why);
}

void Readers::Trim(Nanos now) {
  trimmed_ = now;
  absl::erase_if(processes_, [&](const auto& entry) { return now - entry.second.used > kIdle; });
  size_t bytes = 0;
  for (auto& [id, known] : processes_) {
    if (!known.reader) continue;
    if (now - known.forgot > kRemembered || bytes + known.reader->MemoryBytes() > kMostBytes) {
      known.reader->Forget();
      known.forgot = now;
    }
    bytes += known.reader->MemoryBytes();
  }
}

bool MayHoldRuntime(std::string_view path, std::string_view program) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return (!path.empty() && path == program) ||
         std::ranges::any_of(std::array{"libjvm.", "libpython", "libnode.", "libphp", "libruby"},
                             [&](const char* library) { return name.starts_with(library); });
}

std::map<std::string, bool> RunningReleases() {
  std::map<std::string, bool> releases;
  absl::flat_hash_set<std::string> seen;
  for (const std::filesystem::path& folder : AllProcessFolders()) {
    const std::string program = ReadTracedLink(folder / "exe");
    for (const Mapping& code : MappedCode(folder)) {
      if (!MayHoldRuntime(code.path, program) || !seen.insert(code.inode).second) continue;
      try {
        const ElfImage image(code.path == program ? folder / "exe" : FileOf(folder, code));
        for (const Language* language : kLanguages) {
          if (const auto found = language->release(image)) releases[found->name] = found->known;
        }
      } catch (const Error&) {
        seen.erase(code.inode);  // The process has ended, or is another user's.
      }
    }
  }
  return releases;
}

}  // namespace stitch
