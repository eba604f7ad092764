#include "trace/collector/proc.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "base/core/descriptor.h"
#include "base/core/proc_id.h"
#include "trace/collector/deputy/files.h"

namespace stitch {

namespace {

namespace fs = std::filesystem;

fs::path ProcessFolder(uint32_t pid) {
  return "/proc/" + std::to_string(IdInProc(static_cast<int>(pid)));
}

std::vector<uint32_t> StatusOf(const fs::path& folder, std::string_view key) {
  std::istringstream status(TextInProc(folder / "status"));
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(key)) continue;
    std::istringstream numbers(line.substr(key.size()));
    return {std::istream_iterator<uint32_t>(numbers), {}};
  }
  return {};
}

// A task's numbers, from that in the namespace of /proc inwards.
std::vector<uint32_t> NumbersOf(const fs::path& folder) { return StatusOf(folder, "NSpid:"); }

// `place` counts from 1 after the name, which may hold anything.
std::optional<int64_t> StatField(const fs::path& folder, int place) {
  std::string text = TextInProc(folder / "stat");
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int field = 1; field < place; ++field) fields >> text;
  int64_t number = 0;
  return fields >> number ? std::optional(number) : std::nullopt;
}

bool IsOnlyForked(const fs::path& process) {
  constexpr int kFlags = 7, kNoExec = 0x40;
  return (StatField(process, kFlags).value_or(0) & kNoExec) != 0;
}

std::optional<Nanos> UptimeAtBirth(const fs::path& process) {
  constexpr int kStart = 20;
  const std::optional<int64_t> ticks = StatField(process, kStart);
  return ticks ? std::optional(*ticks * (kSecond / sysconf(_SC_CLK_TCK))) : std::nullopt;
}

}  // namespace

fs::path ProcFolder(uint32_t pid) {
  fs::path process = ProcessFolder(pid);
  if (process.filename() == "0" || process.filename() == "-1") return process;
  // Anybody may read how much memory a thread has, which spares a clerk.
  fs::path first = process / "task" / process.filename();
  if (std::ifstream(first / "statm").peek() > '0') return first;
  // The process's own folder is that of its first thread, which may have ended before the others.
  constexpr size_t kEnough = 8;
  for (const TracedEntry& thread : ListTraced(process / "task", kEnough)) {
    if (!ReadTracedLink(thread.path / "root").empty()) return thread.path;
    if (errno == EACCES) break;
  }
  return process;
}

fs::path ParentFolder(const fs::path& folder) {
  const std::vector<uint32_t> parent = StatusOf(folder, "PPid:");
  return fmt::format("/proc/{}", parent.empty() ? 0 : parent[0]);
}

fs::path MountRootOf(const fs::path& folder) {
  fs::path root = folder / "root";
  const fs::path chroot = ReadTracedLink(root).relative_path();
  for (auto levels = std::distance(chroot.begin(), chroot.end()); levels > 0; --levels)
    root /= "..";
  return root;
}

std::vector<Mapping> MappedCode(const fs::path& folder) {
  constexpr std::string_view kDeleted = " (deleted)";
  constexpr size_t kMostBytes = 64 << 20;
  const std::string program = ReadTracedLink(folder / "exe");
  std::vector<Mapping> all;
  std::istringstream maps(TextOfTraced(folder / "maps", kMostBytes));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("xp ") > 40) continue;
    std::istringstream fields(line);
    Mapping& code = all.emplace_back();
    std::string rights, device;
    char dash = 0;
    fields >> std::hex >> code.start >> dash >> code.end >> rights >> code.file_offset >> device >>
        code.inode;
    code.inode += ' ' + device;
    std::getline(fields >> std::ws, code.path);
    // Shared memory counts as deleted too, and the program has a link of its own.
    code.replaced = code.path.ends_with(kDeleted) && code.path != program &&
                    !code.path.starts_with("/memfd:") && !code.path.starts_with("/dev/") &&
                    !code.path.starts_with("/SYSV");
    if (code.replaced) code.path.resize(code.path.size() - kDeleted.size());
  }
  return all;
}

uint64_t LibraryKib(const fs::path& folder) {
  const std::vector<uint32_t> size = StatusOf(folder, "VmLib:");
  return size.empty() ? 0 : size[0];
}

fs::path LinkOf(const fs::path& folder, const Mapping& mapping) {
  // Only a thread's folder at the top of /proc has these links.
  return fmt::format("/proc/{}/map_files/{:x}-{:x}", folder.filename().string(), mapping.start,
                     mapping.end);
}

fs::path FileOf(const fs::path& folder, const Mapping& mapping) {
  return mapping.replaced ? LinkOf(folder, mapping) : MountRootOf(folder) / mapping.path.substr(1);
}

std::vector<fs::path> AllProcessFolders() {
  std::vector<fs::path> folders;
  for (TracedEntry& entry : ListTraced("/proc")) {
    if (uint32_t pid = 0; std::istringstream(entry.path.filename()) >> pid)
      folders.push_back(std::move(entry.path));
  }
  return folders;
}

bool IsRunning(uint32_t pid) {
  const int fd = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (fd < 0) return errno == EMFILE;
  const Descriptor process(fd, "");
  pollfd ended{fd, POLLIN};
  return poll(&ended, 1, 0) <= 0;
}

std::optional<Nanos> CpuTimeOf(uint32_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(static_cast<pid_t>(pid), &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return time.tv_sec * kSecond + time.tv_nsec;
}

bool IsOnlyForked(uint32_t pid) { return IsOnlyForked(ProcessFolder(pid)); }

Nanos BirthOf(uint32_t pid) {
  const std::optional<Nanos> uptime = UptimeAtBirth(ProcessFolder(pid));
  if (!uptime) return SteadyClock();
  timespec up{};
  clock_gettime(CLOCK_BOOTTIME, &up);
  return SteadyClock() - (up.tv_sec * kSecond + up.tv_nsec) + *uptime;
}

Founder FounderOf(const fs::path& folder) {
  constexpr int kMostForks = 16;
  const std::vector<uint32_t> own = StatusOf(folder, "Tgid:");
  if (own.empty()) return {};
  const fs::path program = ReadTracedLink(folder / "exe");
  fs::path process = fmt::format("/proc/{}", own[0]);
  for (int forks = 0; forks < kMostForks && IsOnlyForked(process); ++forks) {
    // A daemon's parent has ended, and another has taken its place.
    const fs::path parent = ParentFolder(process);
    if (ReadTracedLink(parent / "exe") != program) break;
    process = parent;
  }
  return {static_cast<uint32_t>(std::stoul(process.filename())),
          UptimeAtBirth(process).value_or(0)};
}

uint32_t FileUserOf(const fs::path& folder) {
  const std::vector<uint32_t> users = StatusOf(folder, "Uid:");
  return users.empty() ? 0 : users.back();
}

uint32_t SecondThreadOf(uint32_t pid) {
  static const size_t kOwnDepth = NumbersOf("/proc/self").size();
  // The kernel lists threads in the order of their birth.
  const std::vector<TracedEntry> threads = ListTraced(ProcessFolder(pid) / "task", 2);
  if (threads.size() < 2) return 0;
  const std::vector<uint32_t> numbers = NumbersOf(threads[1].path);
  return kOwnDepth != 0 && numbers.size() >= kOwnDepth ? numbers[kOwnDepth - 1] : 0;
}

}  // namespace stitch
