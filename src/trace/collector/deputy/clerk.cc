#include "trace/collector/deputy/clerk.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>

#include "base/program/process.h"
#include "base/system/certificate_files.h"
#include "trace/collector/deputy/chief.h"
#include "trace/collector/deputy/mounts.h"
#include "trace/collector/programs.h"
#include "trace/collector/runtimes/probe_links.h"

namespace stitch::deputy {
namespace {

namespace fs = std::filesystem;

// The last is that of a Java runtime image.
constexpr std::array<std::string_view, 3> kStartsOfCode = {"\177ELF", "#!", "\xda\xda\xfe\xca"};
constexpr auto kEndingsOfCode = std::to_array<std::string_view>(
    {".class", ".jar",   ".java", ".war",    ".py",    ".pyc", ".pyz", ".pex",  ".egg", ".whl",
     ".php",   ".phtml", ".inc",  ".module", ".theme", ".rb",  ".ru",  ".rake", ".js",  ".mjs",
     ".cjs",   ".jsx",   ".ts",   ".mts",    ".cts",   ".tsx", ".pl",  ".sh"});
constexpr std::array<std::string_view, 2> kOpenedInProc = {"maps", "mem"};
constexpr std::array<std::string_view, 5> kReadInProc = {"cmdline", "io", "stat", "status",
                                                         "syscall"};

Letter Failure(int error = errno) { return {{.error = error}}; }

Letter WithText(std::string text) { return {{}, std::move(text)}; }

Letter WithFile(Descriptor file) {
  Letter answer;
  answer.files.push_back(std::move(file));
  return answer;
}

// The file's own name, whatever links led to it.
fs::path NameOf(int file) {
  constexpr std::string_view kDeleted = " (deleted)";
  std::error_code none;
  std::string name = fs::read_symlink(HeldPath(file), none).filename();
  if (name.ends_with(kDeleted)) name.resize(name.size() - kDeleted.size());
  return name;
}

bool IsInProc(int file) {
  struct statfs system{};
  return fstatfs(file, &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

// A process chooses what stands at a path, and to open a device may have effects.
Letter Open(const char* path, bool aside = false) {
  const int found = open(path, O_PATH | O_CLOEXEC);
  if (found < 0) return Failure();
  Descriptor place(found, "");
  struct stat status{};
  if (fstat(found, &status) != 0) return Failure();
  if (!S_ISREG(status.st_mode)) return Failure(EINVAL);
  if (aside) {
    if (auto copy = OnOwnMount(found, fs::path(path).parent_path())) place = std::move(*copy);
  }
  const int file = open(HeldPath(place.get()).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  return file < 0 ? Failure() : WithFile({file, ""});
}

std::string TextOf(const struct stat& status) {
  return {reinterpret_cast<const char*>(&status), sizeof status};
}

Letter Stat(const char* path) {
  struct stat status{};
  if (stat(path, &status) != 0) return Failure();
  return WithText(TextOf(status));
}

Letter Read(const char* path, off_t offset) {
  const Letter opened = Open(path);
  if (opened.error != 0) return Failure(opened.error);
  const int file = opened.files[0].get();
  if (!MayHandOver(file)) return Failure(ENOEXEC);
  struct stat status{};
  std::array<char, kLongestRead> bytes{};
  const ssize_t count = pread(file, bytes.data(), bytes.size(), offset);
  if (count < 0 || fstat(file, &status) != 0) return Failure();
  return WithText(TextOf(status).append(bytes.data(), count));
}

Letter ReadLink(const char* path) {
  std::error_code error;
  std::string target = fs::read_symlink(path, error);
  return {{.error = error.value()}, std::move(target)};
}

// Stops when `visit` returns false. Returns false if the folder cannot be read.
bool ForEachIn(const char* path, const std::function<bool(const dirent&)>& visit) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(path), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    const std::string_view name = entry->d_name;
    if (name != "." && name != ".." && !visit(*entry)) break;
  }
  return folder != nullptr;
}

// Each name ends with a zero, and a folder's with a slash before that.
Letter List(const char* path, int64_t skipped) {
  Letter answer;
  const bool found = ForEachIn(path, [&](const dirent& entry) {
    if (skipped-- > 0) return true;
    answer.text.append(entry.d_name).append(entry.d_type == DT_DIR ? "/" : "").push_back(0);
    answer.number = answer.text.size() > kLongestText / 2;  // There may be more.
    return answer.number == 0;
  });
  return found ? std::move(answer) : Failure();
}

Letter ReadWhole(int file) {
  std::string text;
  for (std::array<char, 4096> part{}; text.size() < kLongestText;) {
    const ssize_t bytes = read(file, part.data(), part.size());
    if (bytes < 0) return Failure();
    if (bytes == 0) break;
    text.append(part.data(), bytes);
  }
  return WithText(std::move(text));
}

// The kernel checks the reader's rights at each read of some of these.
Letter ReadProc(const char* path) {
  const Letter opened = Open(path);
  if (opened.error != 0) return Failure(opened.error);
  const int file = opened.files[0].get();
  if (!IsInProc(file) || std::ranges::count(kReadInProc, NameOf(file).native()) == 0)
    return Failure(EPERM);
  return ReadWhole(file);
}

Letter ReadCertificate(const std::string& name) {
  if (CertificatesFolder().empty() || std::ranges::count(kCertificateFiles, name) == 0)
    return Failure(EPERM);
  const Letter opened = Open((CertificatesFolder() / name).c_str());
  return opened.error != 0 ? Failure(opened.error) : ReadWhole(opened.files[0].get());
}

// The link is read first, since to follow one to a file could ask a dead file server.
std::string ProtocolOf(const fs::path& link) {
  std::error_code gone;
  std::array<char, 32> name{};
  if (fs::read_symlink(link, gone).native().starts_with("socket:"))
    getxattr(link.c_str(), "system.sockprotoname", name.data(), name.size() - 1);
  return name.data();
}

Letter HasTcpSocket(const fs::path& folder) {
  bool found = false;
  ForEachIn(folder.c_str(), [&](const dirent& entry) {
    found = ProtocolOf(folder / entry.d_name).find("TCP") != std::string::npos;
    return !found;
  });
  return {{.number = found}};
}

// Returns its exit code. It is told to stop once the collector's line is shut.
int RunSuccessor(int output, int errors) {
  const pid_t child = Must(fork(), "start another collector");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    dup2(open("/dev/null", O_RDONLY), kLine);
    dup2(output, STDOUT_FILENO);
    dup2(errors, STDERR_FILENO);
    setenv(kSuccessorVariable, "1", 1);
    StartAgain("");
    _exit(1);
  }
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)), "watch it");
  std::array<pollfd, 2> watched = {{{process.get(), POLLIN}, {kLine, POLLIN}}};
  TEMP_FAILURE_RETRY(poll(watched.data(), watched.size(), -1));
  kill(child, SIGTERM);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

Letter RunSuccessors(std::span<const int> files) {
  if (files.size() != 2) return Failure(EINVAL);
  int code = kAsksForSuccessor;
  while (code == kAsksForSuccessor) code = RunSuccessor(files[0], files[1]);
  return {{.number = code}};
}

}  // namespace

fs::path& CertificatesFolder() {
  static auto* const folder = new fs::path;
  return *folder;
}

bool MayHandOver(int file) {
  const fs::path name = NameOf(file);
  if (IsInProc(file)) return std::ranges::count(kOpenedInProc, name.native()) != 0;
  std::array<char, 4> start{};
  const std::string_view text(start.data(), std::max<ssize_t>(pread(file, start.data(), 4, 0), 0));
  return std::ranges::any_of(kStartsOfCode, [&](auto one) { return text.starts_with(one); }) ||
         std::ranges::count(kEndingsOfCode, name.extension().native()) != 0 ||
         (name.native().starts_with("perf-") && name.extension() == ".map") ||
         name == "config.v2.json";
}

Letter CarryOut(const Question& order) {
  const std::string path(order.text);
  switch (order.order) {
    case Order::kOpen:
      return Open(path.c_str());
    case Order::kOpenAside:
      return Open(path.c_str(), true);
    case Order::kRead:
      return Read(path.c_str(), order.number);
    case Order::kStat:
      return Stat(path.c_str());
    case Order::kReadLink:
      return ReadLink(path.c_str());
    case Order::kList:
      return List(path.c_str(), order.number);
    case Order::kReadProc:
      return ReadProc(path.c_str());
    case Order::kReadCertificate:
      return ReadCertificate(path);
    case Order::kHasTcpSocket:
      return HasTcpSocket(path);
    case Order::kNameProtocol:
      return WithText(ProtocolOf(path));
    case Order::kLoadStandIns:
      return {{}, "", LoadStandIns(order.files)};
    case Order::kTryInstructions: {
      static Descriptor trial;  // Nobody waits for its removal, which comes with our end.
      return {{.number = KernelChecksInstructions(trial)}};
    }
    case Order::kRunAgain:
      return RunSuccessors(order.files);
    default:
      return Failure(EINVAL);
  }
}

void BeClerk() {
  const auto carry_out = [](const Question& order) {
    Letter answer = CarryOut(order);
    const bool opened = order.order != Order::kLoadStandIns && !answer.files.empty();
    return opened && !MayHandOver(answer.files[0].get()) ? Failure(ENOEXEC) : std::move(answer);
  };
  while (AnswerNext(carry_out)) {
  }
}

}  // namespace stitch::deputy
