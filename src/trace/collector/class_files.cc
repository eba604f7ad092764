#include "trace/collector/class_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <climits>
#include <string>

#include "base/core/hash.h"
#include "trace/collector/authorship.h"
#include "trace/collector/command_line.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/zip_directory.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostFolderEntries = 20'000;
constexpr size_t kMostNames = 1 << 19;
constexpr uint64_t kLongestIndex = 32 << 20;

std::string BytesAt(int file, uint64_t offset, uint64_t size) {
  std::string bytes(size, 0);
  bytes.resize(std::max<ssize_t>(pread(file, bytes.data(), size, static_cast<off_t>(offset)), 0));
  return bytes;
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
    const fs::path file = ReadTracedLink(open.path);
    // `jlink` puts an application's classes in the runtime's image.
    const bool is_image = file.native().ends_with("/lib/modules");
    if (file.extension() == ".jar" || (is_image && scope == JavaScope::kAllItMayLoad))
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
    const std::optional<Descriptor> file = OpenTraced(archive);
    if (file && !ReadImage(file->get()))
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

void ClassFiles::ReadArchive(int file, uint64_t begin, uint64_t end, bool nested) {
  const ReadBytes read = std::bind_front(BytesAt, file);
  ForEachInZip(read, begin, end, [&](const ZipMember& member) {
    const std::string_view name = member.name;
    if (name.ends_with(".class")) {
      Add(name);
      constexpr std::string_view kOwn = "-INF/classes/";  // Frameworks put the application's there.
      if (const size_t at = name.find(kOwn); at != name.npos) Add(name.substr(at + kOwn.size()));
    } else if (name.ends_with(".jar") && !nested && member.is_stored) {
      const uint64_t data = member.DataAt(read);
      ReadArchive(file, data, data + member.packed_size, true);
    }
  });
}

// An image starts with a header, a hash table, the offset of each file's attributes, those
// attributes, and the strings that they point to. `jlink` compresses none of these.
bool ClassFiles::ReadImage(int file) {
  constexpr size_t kHeader = 28, kFolder = 2, kStem = 3, kEnding = 4;
  const std::string header = BytesAt(file, 0, kHeader);
  if (FieldAt<uint32_t>(header, 0) != 0xcafedada) return false;
  const uint64_t table = 4 * FieldAt<uint32_t>(header, 16);
  const uint64_t strings_at = table + FieldAt<uint32_t>(header, 20);
  const uint64_t size = strings_at + FieldAt<uint32_t>(header, 24);
  if (size > kLongestIndex) return true;
  const std::string index = BytesAt(file, kHeader + table, size);
  for (size_t slot = 0; slot < table; slot += 4) {
    std::array<std::string_view, kEnding + 1> parts;
    // An attribute is a byte with its kind and length, and then its value. Kind 0 is the end.
    size_t at = table + FieldAt<uint32_t>(index, slot);
    for (int count = 0; count < 8 && FieldAt<uint8_t>(index, at) >= 8; ++count) {
      const uint64_t head = FieldAt<uint8_t>(index, at++), kind = head >> 3;
      uint32_t value = 0;
      for (size_t byte = 0; byte <= (head & 7); ++byte)
        value = value << 8 | FieldAt<uint8_t>(index, at++);
      if (kind >= parts.size() || strings_at + value >= index.size()) continue;
      const std::string_view text = std::string_view(index).substr(strings_at + value, PATH_MAX);
      parts[kind] = text.substr(0, text.find('\0'));
    }
    if (parts[kEnding] == "class") Add(fmt::format("{}/{}.class", parts[kFolder], parts[kStem]));
  }
  return true;
}

}  // namespace stitch
