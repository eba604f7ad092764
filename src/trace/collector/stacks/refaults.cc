#include "trace/collector/stacks/refaults.h"

#include <fstream>
#include <sstream>
#include <string>

#include "trace/collector/deputy/files.h"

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
  const uint64_t again = refaulted - counts.refaulted, all = read - counts.read;
  counts = {
      now, refaulted, read, counts.looked != 0 && 2 * again > all,
      static_cast<double>(all - std::min(all, again)) / static_cast<double>(now - counts.looked)};
  return counters.is_open();
}

// Pages that are read for the first time can explain only so much of a process's reading.
void Refaults::UpdateOwn(Counts& own, uint32_t pid, Nanos now) const {
  constexpr uint64_t kPage = 4096;
  const Counts before = own;
  own.read = 0;  // A cgroup counts none.
  // Where its cgroup keeps no counts, or they are hidden, the machine's must do.
  if (!Update(own, CountersOf(pid), now)) own.prevail = true;
  const std::filesystem::path file = root_ / "proc" / std::to_string(pid) / "io";
  std::stringstream counters;
  root_ == "/" ? counters << TextInProc(file) : counters << std::ifstream(file).rdbuf();
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name != "read_bytes:") continue;
    own.read = count / kPage;
    own.prevail &=
        static_cast<double>(own.read - before.read) / static_cast<double>(now - before.looked) >
        machine_.fresh;
  }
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
  if (now - own.looked >= kPeriod) UpdateOwn(own, pid, now);
  return own.prevail;
}

}  // namespace stitch
