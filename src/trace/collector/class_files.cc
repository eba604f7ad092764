#include "trace/collector/class_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "base/core/hash.h"
#include "trace/collector/authorship.h"
#include "trace/collector/command_line.h"
#include "trace/collector/deputy/files.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostFolderEntries = 20'000;
constexpr size_t kMostNames = 1 << 19;
constexpr uint64_t kLongestDirectory = 32 << 20;

std::string BytesAt(int file, uint64_t offset, uint64_t size) {
  std::string bytes(size, 0);
  bytes.resize(std::max<ssize_t>(pread(file, bytes.data(), size, static_cast<off_t>(offset)), 0));
  return bytes;
}

// 0 past the end.
template <typename Number>
uint64_t FieldAt(std::string_view bytes, size_t at) {
  Number number = 0;
  if (at + sizeof number <= bytes.size()) std::memcpy(&number, bytes.data() + at, sizeof number);
  return number;
}

std::vector<std::string> PlacesOnCommandLine(const fs::path& folder, JavaScope scope) {
  const absl::string_view separators("\0:=", scope == JavaScope::kInUse ? 2 : 3);
  return absl::StrSplit(TextInProc(folder / "cmdline"), absl::ByAnyChar(separators),
                        absl::SkipEmpty());
}

}  // namespace

fs::path AsSeenBy(const fs::path& folder, const fs::path& place) {
  return folder / (place.is_absolute() ? "root" : "cwd") / place.relative_path();
}

fs::path ScriptOf(const fs::path& folder) {
  const std::vector<std::string> words =
      absl::StrSplit(TextInProc(folder / "cmdline"), absl::ByChar('\0'));
  const std::string script =
      ScriptAmong(std::span(words).subspan(1), ReadTracedLink(folder / "exe").filename().native());
  return script.empty() ? fs::path() : AsSeenBy(folder, script);
}

JavaCode JavaCodeOf(const fs::path& folder, JavaScope scope) {
  JavaCode code;
  const Authorship authorship(folder);
  absl::flat_hash_map<std::string, bool> new_folders;  // Spares most files a look.
  const auto is_its_output = [&](const fs::path& file) {
    const auto [is_new, added] = new_folders.try_emplace(file.parent_path().native());
    if (added) is_new->second = authorship.IsNew(StatTraced(file.parent_path()));
    return is_new->second && authorship.MayHaveWritten(StatTraced(file));
  };
  std::vector<std::string> places = PlacesOnCommandLine(folder, scope);
  places.emplace_back(".");
  absl::flat_hash_set<std::string> listed;
  size_t entries_left = kMostFolderEntries;
  for (const std::string& place : places) {
    if (!listed.insert(place).second) continue;
    if (scope == JavaScope::kAllItMayLoad) entries_left = kMostFolderEntries;
    for (fs::path& file : FilesBelow(AsSeenBy(folder, place), entries_left)) {
      if (file.extension() == ".class") {
        if (!is_its_output(file)) code.classes.push_back(std::move(file));
      } else if (scope == JavaScope::kAllItMayLoad &&
                 (file.extension() == ".jar" || file.extension() == ".war")) {
        code.archives.push_back(std::move(file));
      }
    }
  }
  for (TracedEntry& open : ListTraced(folder / "fd")) {
    if (ReadTracedLink(open.path).extension() == ".jar")
      code.archives.push_back(std::move(open.path));
  }
  return code;
}

ClassFiles::ClassFiles(const JavaCode& code) {
  // Any of the folders above a file may be on the class path.
  for (const fs::path& file : code.classes) {
    const std::string_view path = file.native();
    for (size_t at = 0; (at = path.find('/', at)) != path.npos;) Add(path.substr(++at));
  }
  for (const fs::path& archive : code.archives) {
    if (const std::optional<Descriptor> file = OpenTraced(archive))
      ReadArchive(file->get(), 0, std::max<off_t>(lseek(file->get(), 0, SEEK_END), 0), false);
  }
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
}

bool ClassFiles::Has(std::string_view name) const {
  std::string path(name);
  std::ranges::replace(path, '.', '/');
  return std::ranges::binary_search(hashes_, HashBytes(path + ".class"));
}

void ClassFiles::Add(std::string_view path) {
  if (hashes_.size() < kMostNames) hashes_.push_back(HashBytes(path));
}

// The numbers are offsets in ZIP's records: the directory's end, its entries, and a file's head.
void ClassFiles::ReadArchive(int file, uint64_t begin, uint64_t end, bool nested) {
  const uint64_t tail_at = end - std::min<uint64_t>(end - begin, 1 << 12);
  const std::string tail = BytesAt(file, tail_at, end - tail_at);
  const size_t last = tail.rfind("PK\5\6");
  if (last == tail.npos) return;
  // One of 65,535 files or more has two further records before that.
  const size_t wide = last >= 76 && tail.compare(last - 76, 4, "PK\6\6") == 0 ? 76 : 0;
  const uint64_t size = FieldAt<uint32_t>(tail, last + 12), until = tail_at + last - wide;
  if (size > std::min(until - begin, kLongestDirectory)) return;
  // A script that launches the archive may precede it.
  const uint64_t base = until - size - FieldAt<uint32_t>(tail, last + 16);
  const std::string directory = BytesAt(file, until - size, size);
  for (std::string_view rest = directory; rest.size() > 46 && rest.starts_with("PK\1\2");) {
    const std::string_view name = rest.substr(46, FieldAt<uint16_t>(rest, 28));
    if (name.ends_with(".class")) {
      Add(name);
      constexpr std::string_view kOwn = "-INF/classes/";  // Frameworks put the application's there.
      if (const size_t at = name.find(kOwn); at != name.npos) Add(name.substr(at + kOwn.size()));
    } else if (name.ends_with(".jar") && !nested && FieldAt<uint16_t>(rest, 10) == 0) {
      const uint64_t head_at = base + FieldAt<uint32_t>(rest, 42);
      const std::string head = BytesAt(file, head_at, 30);
      const uint64_t data =
          head_at + 30 + FieldAt<uint16_t>(head, 26) + FieldAt<uint16_t>(head, 28);
      ReadArchive(file, data, data + FieldAt<uint32_t>(rest, 20), true);
    }
    const size_t more = FieldAt<uint16_t>(rest, 30) + FieldAt<uint16_t>(rest, 32);
    rest.remove_prefix(std::min(46 + name.size() + more, rest.size()));
  }
}

}  // namespace stitch
