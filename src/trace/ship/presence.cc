#include "trace/ship/presence.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/nsfs.h>
#include <mntent.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>
#include <random>
#include <set>

#include "base/core/hash.h"
#include "base/core/proc_id.h"
#include "base/core/time.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr off_t kRunsBefore = off_t{1} << 62;
// A cgroup's processes mostly have the same parents and namespace, so a few stand for all.
constexpr int kSampledProcesses = 16;

std::string FirstLine(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// The firmware's id, or where there is none, the least fixed address of a network card. Unlike
// /etc/machine-id, neither is copied with a disk. 0 if there is neither.
uint64_t MachineId() {
  std::string id = FirstLine("/sys/class/dmi/id/product_uuid");
  if (!id.empty()) return HashBytes(id);
  std::error_code none;
  for (const fs::path& card : fs::directory_iterator("/sys/class/net", none)) {
    if (!fs::exists(card / "device", none) || FirstLine(card / "addr_assign_type") != "0") continue;
    const std::string address = FirstLine(card / "address");
    if (id.empty() || address < id) id = address;
  }
  return id.empty() ? 0 : HashBytes(id);
}

// Of a cgroup or a namespace: the same in every container. Zeros if there is no such file.
struct stat StatOf(const fs::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return status;
}
uint64_t HashOf(const struct stat& file) { return Mix(file.st_dev, file.st_ino); }

// A cgroup by its inode, and by its name in its parent, which lasts when its service restarts.
std::vector<uint64_t> HashesOfCgroup(const fs::path& folder) {
  const struct stat own = StatOf(folder);
  const struct stat parent = StatOf(folder.parent_path());
  if (parent.st_dev != own.st_dev) return {HashOf(own)};
  return {HashOf(own), HashBytes(folder.filename().string(), HashOf(parent))};
}

struct Process {
  uint64_t hash = 0;
  int parent = 0;
};

// By its start and its id in its own PID namespace, which are the same from every other.
Process ProcessOf(int pid) {
  const std::string line = FirstLine(fmt::format("/proc/{}/stat", pid));
  // The fields behind the program's name, which may hold anything.
  const std::vector<std::string> fields = absl::StrSplit(line.substr(line.rfind(')') + 1), ' ');
  constexpr size_t kParent = 2, kStart = 20;
  if (fields.size() <= kStart) return {};
  std::string id;
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string row; std::getline(status, row);) {
    if (row.starts_with("NSpid:")) id = row.substr(row.rfind('\t') + 1);
  }
  const uint64_t space = HashOf(StatOf(fmt::format("/proc/{}/ns/pid", pid)));
  return {HashBytes(fields[kStart] + " " + id, space), std::stoi(fields[kParent])};
}

// Gathers the processes, cgroups and PID namespaces that hold what a collector traces.
class Surroundings {
 public:
  void AddCgroup(fs::path folder) {
    const dev_t device = StatOf(folder).st_dev;
    for (; device != 0 && StatOf(folder).st_dev == device && folder.has_relative_path();
         folder = folder.parent_path()) {
      for (const uint64_t hash : HashesOfCgroup(folder)) Add(hash);
    }
  }

  void AddNamespacesOf(const std::string& process) {
    int space = open(fmt::format("/proc/{}/ns/pid", process).c_str(), O_RDONLY | O_CLOEXEC);
    while (space >= 0) {
      const Descriptor owned(space, "open a namespace");
      struct stat status{};
      fstat(space, &status);
      Add(HashOf(status));
      space = ioctl(space, NS_GET_PARENT);
    }
  }

  void AddProcess(int pid) {
    processes.push_back(pid);
    AddNamespacesOf(std::to_string(pid));
    Process process = ProcessOf(pid);
    while (process.hash != 0 && Add(process.hash)) process = ProcessOf(process.parent);
    std::ifstream cgroups(fmt::format("/proc/{}/cgroup", pid));
    for (std::string line; std::getline(cgroups, line);) {
      // "id:controllers:path", with no controllers for the second version of cgroups.
      const std::vector<std::string> parts = absl::StrSplit(line, absl::MaxSplits(':', 2));
      const fs::path mount = parts.size() == 3 ? MountOf(parts[1]) : "";
      if (!mount.empty()) AddCgroup(parts[2] == "/" ? mount : fs::path(mount.string() + parts[2]));
    }
  }

  // Returns whether it is new.
  bool Add(uint64_t hash) {
    if (std::ranges::count(hashes, hash) > 0) return false;
    hashes.push_back(hash);
    return true;
  }

  std::vector<uint64_t> hashes;
  std::vector<int> processes;

 private:
  static fs::path MountOf(const std::string& controllers) {
    const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"),
                                                       endmntent);
    const std::string first = controllers.substr(0, controllers.find(','));
    while (const mntent* mount = mounts ? getmntent(mounts.get()) : nullptr) {
      const std::string_view type = mount->mnt_type;
      if (first.empty() ? type == "cgroup2" : type == "cgroup" && hasmntopt(mount, first.c_str())) {
        return mount->mnt_dir;
      }
    }
    return {};
  }
};

void SampleProcesses(const fs::path& cgroup, int& left, Surroundings& surroundings) {
  std::ifstream members(cgroup / "cgroup.procs");
  for (int pid = 0; left > 0 && members >> pid; --left) surroundings.AddProcess(IdInProc(pid));
  std::error_code gone;
  for (const fs::directory_entry& entry : fs::directory_iterator(cgroup, gone)) {
    if (left > 0 && entry.is_directory(gone)) SampleProcesses(entry.path(), left, surroundings);
  }
}

// Returns the processes that stand for it, as Addresses::Find takes them.
std::vector<int> DescribeScope(const Presence::Traced& traced, pb::Origin& origin) {
  Surroundings surroundings;
  struct stat space = StatOf("/proc/self/ns/pid");
  for (const uint64_t inode : traced.namespaces) {
    space.st_ino = inode;
    surroundings.Add(HashOf(space));
  }
  if (!traced.cgroup.empty()) {
    const fs::path folder = fs::weakly_canonical(traced.cgroup);
    for (const uint64_t hash : HashesOfCgroup(folder)) origin.add_covers(hash);
    surroundings.AddCgroup(folder);
    int left = kSampledProcesses;
    SampleProcesses(folder, left, surroundings);
  } else if (traced.pid != 0) {
    origin.add_covers(ProcessOf(IdInProc(traced.pid)).hash);
    surroundings.AddProcess(IdInProc(traced.pid));
  } else {
    origin.add_covers(HashOf(StatOf("/proc/self/ns/pid")));
  }
  for (const uint64_t hash : surroundings.hashes) {
    if (origin.covers_size() + origin.within_size() < kMaxScopeHashes) origin.add_within(hash);
  }
  if (!traced.cgroup.empty()) surroundings.processes.push_back(0);  // It may have none yet.
  return surroundings.processes;
}

// Lists the others' locks in [begin, end). False if one is not a collector's, and may hide some.
bool ListRuns(int file, off_t begin, off_t end, pb::Census& census) {
  if (begin >= end) return true;
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = begin, .l_len = end - begin};
  if (fcntl(file, F_OFD_GETLK, &lock) != 0) return false;
  if (lock.l_type == F_UNLCK) return true;
  census.add_runs(lock.l_start);
  return lock.l_len == 1 && std::cmp_less(census.runs_size(), kMaxStreamsInACall) &&
         ListRuns(file, begin, lock.l_start, census) &&
         ListRuns(file, lock.l_start + 1, end, census);
}

}  // namespace

uint64_t BootId() { return HashBytes(FirstLine("/proc/sys/kernel/random/boot_id")); }

Presence::Presence(const Traced& traced)
    : shared_file_(open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC), "open /proc/self/ns/user") {
  std::random_device random;
  const off_t run = std::uniform_int_distribution<off_t>(1, kRunsBefore - 1)(random);
  const flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = run, .l_len = 1};
  Must(fcntl(shared_file_.get(), F_OFD_SETLK, &lock), "lock a byte of /proc/self/ns/user");
  origin_.set_boot(BootId());
  origin_.set_machine(MachineId());
  origin_.set_version(STITCH_VERSION);
  if (!traced.pool.empty()) origin_.set_pool(HashBytes(traced.pool));
  origin_.set_run(run);
  origin_.set_started(SteadyClock());
  addresses_ = Addresses::Find("/proc", DescribeScope(traced, origin_));
  auto& [own, containers, networks] = addresses_;
  if (own.size() + containers.size() + networks.size() <= kMaxAddresses) own.merge(containers);
  if (own.size() + networks.size() > kMaxAddresses) addresses_ = {};
}

uint64_t Presence::clock() const {
  return HashBytes(FirstLine("/proc/self/timens_offsets"), origin_.boot());
}

void Presence::Introduce(pb::OpenRequest& request) const {
  *request.mutable_origin() = origin_;
  request.mutable_addresses()->Assign(addresses_.own.begin(), addresses_.own.end());
  request.mutable_networks()->Assign(addresses_.networks.begin(), addresses_.networks.end());
  pb::Census census;
  census.set_taken_at(SteadyClock());
  census.add_runs(origin_.run());
  if (ListRuns(shared_file_.get(), 1, kRunsBefore, census)) *request.mutable_census() = census;
}

}  // namespace stitch
