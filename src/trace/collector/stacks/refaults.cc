#include "trace/collector/stacks/refaults.h"

#include <fstream>
#include <string>

namespace stitch {

// A cgroup's file has no count of pages read, so any refault there prevails.
bool Refaults::Update(Counts& counts, const std::filesystem::path& file, Nanos now) {
  constexpr uint64_t kKilobytesInPage = 4;
  const bool of_machine = file.filename() == "vmstat";
  uint64_t refaulted = 0, read = 0;
  std::ifstream counters(file);
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name.starts_with("workingset_refault")) refaulted += count;
    if (name == "pgpgin" && of_machine) read = count / kKilobytesInPage;
  }
  counts = {now, refaulted, read,
            counts.looked != 0 && 2 * (refaulted - counts.refaulted) > read - counts.read};
  return counters.is_open();
}

// Lines read "id:controllers:path". Those of version 1 come first.
std::filesystem::path Refaults::CountersOf(uint32_t pid) const {
  std::ifstream cgroups(root_ / "proc" / std::to_string(pid) / "cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    const bool v1 = line.find(":memory:/") != line.npos;
    if (v1 || line.starts_with("0::/")) {
      return root_ / "sys/fs/cgroup" / (v1 ? "memory" : "") / line.substr(line.find(":/") + 2) /
             "memory.stat";
    }
  }
  return {};
}

bool Refaults::Prevail(uint32_t pid, Nanos now) {
  constexpr Nanos kPeriod = 250 * kMillisecond;
  constexpr size_t kMostProcesses = 1 << 10;
  if (now - machine_.looked >= kPeriod) Update(machine_, root_ / "proc/vmstat", now);
  if (!machine_.prevail) return false;
  if (processes_.size() == kMostProcesses) processes_.clear();
  Counts& own = processes_[pid];
  // Where its cgroup keeps no counts, or they are hidden, the machine's must do.
  if (now - own.looked >= kPeriod && !Update(own, CountersOf(pid), now)) own.prevail = true;
  return own.prevail;
}

}  // namespace stitch
