#include "trace/collector/stacks/address_space.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>
#include <sstream>
#include <utility>

#include "base/core/descriptor.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/stacks/closed_file.h"

namespace stitch {
namespace {

// A library can be unloaded at any time, and its next release take its path and its addresses.
constexpr Nanos kTrusted = 50 * kMillisecond;
// A runtime only ever adds to its map, so the end has the code that is in use.
constexpr off_t kMostMapBytes = 4 << 20;

std::string InnermostPid(const std::filesystem::path& folder) {
  std::istringstream status(TextInProc(folder / "status"));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NStgid:")) return line.substr(line.rfind('\t') + 1);
  }
  return "";
}

// The process chooses what stands at this path, so it must be a plain file of the process's user.
// It reads from `seen` on, and moves that to the end of the last whole line.
std::string TailOfOwnFile(const std::filesystem::path& path, const std::filesystem::path& folder,
                          off_t& seen) {
  const std::optional<Descriptor> file = OpenTraced(path);
  struct stat status{};
  if (!file || fstat(file->get(), &status) != 0 || status.st_uid != StatTraced(folder).st_uid)
    return "";
  if (status.st_size < seen) seen = 0;
  const off_t from = std::max(seen, status.st_size - kMostMapBytes);
  std::string text(status.st_size - from, 0);
  text.resize(std::max<ssize_t>(pread(file->get(), text.data(), text.size(), from), 0));
  text.resize(text.rfind('\n') + 1);
  const bool cut = std::exchange(seen, from + std::ssize(text)) != from;
  return cut ? text.substr(text.find('\n') + 1) : text;
}

template <typename Range>
const Range* LastFrom(const std::vector<Range>& ranges, uint64_t address) {
  const auto after = std::ranges::upper_bound(ranges, address, {}, &Range::start);
  return after == ranges.begin() ? nullptr : &after[-1];
}

}  // namespace

AddressSpace::AddressSpace(uint32_t pid) : folder_(ProcFolder(pid)), read_at_(SteadyClock()) {
  program_ = ReadTracedLink(folder_ / "exe");
  program_inode_ = StatTraced(folder_ / "exe").st_ino;
  ReadMaps();
  if (std::ranges::count(code_, "", &Code::path) != 0) ReadSymbolMap();
}

void AddressSpace::ReadMaps() {
  for (Mapping& mapping : MappedCode(folder_)) {
    Code code = {std::move(mapping)};
    // A file may be written anew in place between two runs.
    struct stat status{};
    if (code.path.starts_with('/')) status = StatTraced(PathOf(code));
    code.file = fmt::format("{} {}.{}", code.inode, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    code.stamp = StampOf(status);
    code.checked = read_at_;
    bytes_ += sizeof(Code) + code.path.size() + code.inode.size() + code.file.size();
    code_.push_back(std::move(code));
  }
}

std::vector<AddressSpace::Compiled> AddressSpace::ReadNewSymbols() const {
  std::istringstream lines(TailOfOwnFile(map_, folder_, map_seen_));
  std::vector<Compiled> added;
  for (Compiled one;
       lines >> std::hex >> one.start >> one.size && std::getline(lines >> std::ws, one.entry);)
    added.push_back(one);
  map_checked_ = SteadyClock();
  return added;
}

bool AddressSpace::HasReplacedCode() const {
  if (!publishes() || SteadyClock() - map_checked_ < kTrusted) return false;
  return std::ranges::any_of(ReadNewSymbols(), [&](const Compiled& one) {
    const Compiled* old = LastFrom(compiled_, one.start + one.size - 1);
    return old != nullptr && old->start + old->size > one.start && old->entry != one.entry;
  });
}

void AddressSpace::ReadSymbolMap() {
  map_ = folder_ / "root/tmp" / ("perf-" + InnermostPid(folder_) + ".map");
  std::map<uint64_t, Compiled> latest;
  for (const Compiled& one : ReadNewSymbols()) {
    // New code takes the place of any that it overlaps.
    latest.erase(latest.lower_bound(one.start),
                 latest.lower_bound(std::max(one.start, one.start + one.size)));
    latest[one.start] = one;
  }
  for (auto& [start, one] : latest) {
    bytes_ += sizeof(Compiled) + one.entry.size();
    compiled_.push_back(std::move(one));
  }
}

const AddressSpace::Code* AddressSpace::CodeAt(uint64_t address) const {
  const Code* code = LastFrom(code_, address);
  return code != nullptr && address < code->end ? code : nullptr;
}

const AddressSpace::Code* AddressSpace::FileBelow(uint64_t address) const {
  const Code* code = LastFrom(code_, address);
  return code != nullptr && code->path.starts_with('/') ? code : nullptr;
}

std::string_view AddressSpace::CompiledAt(uint64_t address) const {
  const Compiled* one = LastFrom(compiled_, address);
  return one != nullptr && address - one->start < one->size ? std::string_view(one->entry) : "";
}

std::filesystem::path AddressSpace::PathOf(const Code& code) const {
  // This link holds even after a deployment has replaced the file.
  return code.path == program_ ? folder_ / "exe" : FileOf(folder_, code);
}

bool AddressSpace::gone() const {
  return ReadTracedLink(folder_ / "root").empty() && (errno == ENOENT || errno == ESRCH);
}

bool AddressSpace::PathStillLeadsTo(const Code& code) const {
  return StampOf(PathOf(code)) == code.stamp;
}

const AddressSpace::Code* AddressSpace::CodeOf(const std::string& file) const {
  const auto found = std::ranges::find(code_, file, &Code::file);
  return found != code_.end() ? &*found : nullptr;
}

bool AddressSpace::StillMaps(const Code& code) const {
  // A deleted file's link has a suffix.
  return ReadTracedLink(LinkOf(folder_, code)).native().starts_with(code.path) &&
         StatTraced(folder_ / "exe").st_ino == program_inode_ && PathStillLeadsTo(code);
}

bool AddressSpace::IsOutOfDate(const Code& code) const {
  const Nanos now = SteadyClock();
  if (now - code.checked < kTrusted) return false;
  if (!PathStillLeadsTo(code) && !gone()) return true;
  code.checked = now;
  return false;
}

std::vector<std::filesystem::path> AddressSpace::PathsOf(const Code& code) const {
  return {PathOf(code), LinkOf(folder_, code)};
}

bool AddressSpace::MayBeOwn(const Code& code) const {
  if (code.path == program_) return true;
  // A program may bring its own copy of the C and C++ libraries.
  const std::string name = std::filesystem::path(code.path).filename();
  return std::ranges::none_of(std::array{"/lib/", "/lib64/", "/usr/lib"},
                              [&](const char* prefix) { return code.path.starts_with(prefix); }) &&
         std::ranges::none_of(std::array{"libc.so", "libc-", "libm.so", "libpthread", "libstdc++",
                                         "libc++", "libgcc", "ld-"},
                              [&](const char* prefix) { return name.starts_with(prefix); });
}

}  // namespace stitch
