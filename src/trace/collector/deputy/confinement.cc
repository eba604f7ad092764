#include "trace/collector/deputy/confinement.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/core/descriptor.h"
#include "trace/collector/deputy/call_filter.h"

// Only a build for `make profile` has it. That writes its counts there as it ends.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" [[gnu::weak]] const char* __llvm_profile_get_path_prefix();

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
constexpr uint64_t kWrite = LANDLOCK_ACCESS_FS_WRITE_FILE | LANDLOCK_ACCESS_FS_MAKE_REG |
                            LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_DIR |
                            LANDLOCK_ACCESS_FS_REMOVE_DIR;
// All that the first Landlock knew. The filter of calls keeps it from truncating.
constexpr uint64_t kHandled = LANDLOCK_ACCESS_FS_MAKE_SYM * 2 - 1;

void Allow(const Descriptor& rules, const fs::path& folder, uint64_t access) {
  const int found = open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  if (found < 0) return;
  const Descriptor owned(found, "");
  const landlock_path_beneath_attr rule{access, found};
  Must(syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
       "allow ourselves " + folder.string());
}

// A rule goes by the inode, and a file or a folder may be replaced. So it is about their parents.
void AllowToRead(const Descriptor& rules, const fs::path& file) {
  std::error_code absent;
  for (const fs::path& path : {fs::absolute(file), fs::canonical(file, absent)}) {
    const fs::path folder = path.parent_path(), outer = folder.parent_path();
    Allow(rules, outer != outer.root_path() ? outer : folder, kRead);
  }
}

Descriptor RulesFor(const Needs& needs) {
  if (!KernelHasLandlock()) return {};
  Descriptor rules(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &kHandled, sizeof kHandled, 0)),
      "make rules for our files");
  for (const char* folder : {"/proc", "/sys"}) Allow(rules, folder, kRead);
  Allow(rules, needs.own_folder, kRead | kWrite);
  if (__llvm_profile_get_path_prefix != nullptr)
    Allow(rules, fs::path(__llvm_profile_get_path_prefix()), kRead | kWrite);
  if (!needs.network) return rules;
  // The C library looks names up.
  for (const char* folder : {"/usr", "/lib", "/lib64"}) Allow(rules, folder, kRead);
  for (const char* file : {"/etc/hosts", "/etc/resolv.conf"}) AllowToRead(rules, file);
  if (!needs.certs.empty()) {
    for (const char* name : {"ca.pem", "cert.pem", "key.pem"})
      AllowToRead(rules, needs.certs / name);
  }
  return rules;
}

// The kernel lets a thread restrict only itself, so the others do it in a signal's handler.
struct Restrictions {
  int rules = -1;
  sock_fprog filter{};
  std::atomic<pid_t> last = 0;  // The thread that has just done it.
  std::atomic<int> error = 0;
} restrictions;

void RestrictThread(int /*signal*/) {
  const int before = errno;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_capset, &header, none.data()) != 0 ||
      (restrictions.rules >= 0 &&
       syscall(SYS_landlock_restrict_self, restrictions.rules, 0) != 0) ||
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &restrictions.filter) != 0)
    restrictions.error = errno;
  restrictions.last = gettid();
  errno = before;
}

// /proc may number it otherwise.
pid_t OwnNumberOf(const fs::path& thread) {
  std::ifstream status(thread / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return std::stoi(line.substr(line.rfind('\t')));
  }
  return 0;
}

// The C library keeps this signal for changing the user of all threads, so none can block it.
constexpr int kUnblockable = 33;

// As the kernel has it. The library would refuse to handle that signal.
using Action = std::array<uint64_t, 4>;

Action ExchangeAction(int signal, const Action& action) {
  Action before{};
  Must(syscall(SYS_rt_sigaction, signal, action.data(), before.data(), sizeof(uint64_t)),
       "handle a signal");
  return before;
}

// No thread starts another in the meantime.
void RestrictOtherThreads() {
  struct sigaction action{}, usual{};
  action.sa_handler = RestrictThread;
  action.sa_flags = SA_RESTART;
  sigaction(SIGSYS, &action, &usual);
  const Action before = ExchangeAction(kUnblockable, ExchangeAction(SIGSYS, {}));
  sigaction(SIGSYS, &usual, nullptr);
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/task")) {
    const pid_t thread = OwnNumberOf(entry);
    if (thread == 0 || thread == gettid() || tgkill(getpid(), thread, kUnblockable) != 0) continue;
    while (restrictions.last != thread && tgkill(getpid(), thread, 0) == 0)
      std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  ExchangeAction(kUnblockable, before);
}

}  // namespace

bool KernelHasLandlock() {
  return syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) > 0;
}

void Confine(const Needs& needs) {
  // Whoever could control us could give the deputies orders.
  Must(prctl(PR_SET_DUMPABLE, 0), "keep debuggers out");
  const Descriptor rules = RulesFor(needs);
  std::vector<sock_filter> filter = CallFilter(needs.network);
  restrictions.rules = rules.get();
  restrictions.filter = {static_cast<uint16_t>(filter.size()), filter.data()};
  RestrictOtherThreads();
  RestrictThread(0);
  if (restrictions.error != 0)
    throw Error("cannot give up our rights: {}", std::strerror(restrictions.error));
}

}  // namespace stitch
