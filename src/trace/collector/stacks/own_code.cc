#include "trace/collector/stacks/own_code.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "base/core/hash.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"
#include "trace/collector/stacks/closed_file.h"
#include "trace/collector/thread_names.h"
#include "trace/collector/zip_directory.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLongestSource = 32 << 20;  // A bundle of JavaScript.
constexpr size_t kMostWords = 1 << 19;
constexpr size_t kMostFiles = 1 << 15;
constexpr Nanos kOldFile = 30 * kSecond;     // A deploy may replace it.
constexpr Nanos kOldClasses = 10 * kSecond;  // A JVM opens archives as it needs them.

// What runtimes and their readers add to names.
constexpr auto kWordsOfRuntimes = std::to_array<std::string_view>({"locals",
                                                                   "lambda",
                                                                   "genexpr",
                                                                   "listcomp",
                                                                   "dictcomp",
                                                                   "setcomp",
                                                                   "module",
                                                                   "closure",
                                                                   "class",
                                                                   "main",
                                                                   "top",
                                                                   "required",
                                                                   "singleton",
                                                                   "block",
                                                                   "get",
                                                                   "set",
                                                                   "instance_members_initializer",
                                                                   "static_initializer",
                                                                   "generic",
                                                                   "parameters"});

bool IsOfWord(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || !absl::ascii_isascii(byte);
}

// Calls `visit` with each identifier, and with what stands before it.
void ForEachWord(std::string_view text, const auto& visit) {
  while (!text.empty()) {
    const auto* const begin = std::ranges::find_if(text, IsOfWord);
    const auto* const end = std::find_if_not(begin, text.end(), IsOfWord);
    const std::string_view gap(text.begin(), begin), word(begin, end);
    // A line's number is no word.
    if (gap.ends_with(':') && std::ranges::all_of(word, absl::ascii_isdigit)) {
      visit(std::string_view(text.begin(), end), std::string_view());
    } else {
      visit(gap, word);
    }
    text = {end, text.end()};
  }
}

// Through a clerk, so that a file server that dies meanwhile holds up no other program's names.
// Nothing if it cannot be read.
std::optional<std::string> BytesOf(const fs::path& path, uint64_t offset, uint64_t most) {
  std::string text;
  while (text.size() < most) {
    const TracedPart part = PartOfTraced(path, offset + text.size());
    if (part.file.st_ino == 0) return std::nullopt;
    text += part.bytes.substr(0, most - text.size());
    if (part.bytes.empty() || std::cmp_greater_equal(offset + text.size(), part.file.st_size))
      break;
  }
  return text;
}

std::optional<std::string> SourceAt(const fs::path& path) {
  return BytesOf(path, 0, kLongestSource);
}

// The archive that holds `path`, or the bytecode that was shipped without it.
fs::path HolderOf(fs::path path, int error) {
  if (error != ENOTDIR) return path.extension() == ".py" ? path += "c" : fs::path();
  do {
    path = path.parent_path();
  } while (StatTraced(path).st_ino == 0 && errno == ENOTDIR);
  return path;
}

// The text of `path` in the ZIP archive `holder`, which is empty if that has no such file. Nothing
// if it is there only as bytecode or cannot be unpacked, or `holder` is of another kind.
std::optional<std::string> ZippedSource(const fs::path& path, const fs::path& holder, off_t size) {
  const std::string name = path.lexically_relative(holder).lexically_normal();
  const ReadBytes read = [&](uint64_t offset, uint64_t most) {
    return BytesOf(holder, offset, most).value_or("");
  };
  std::optional<ZipMember> source;
  bool is_compiled = false;
  const bool is_zip = ForEachInZip(read, 0, size, [&](const ZipMember& member) {
    if (member.name == name) source = member;
    is_compiled |= member.name == name + "c";
  });
  if (source && !name.ends_with(".pyc")) return source->Unpack(read, kLongestSource);
  return is_zip && !source && !is_compiled ? std::optional<std::string>("") : std::nullopt;
}

}  // namespace

bool OwnCode::Has(std::string_view word) const {
  return word.empty() || words_.contains(HashBytes(word)) ||
         std::ranges::count(kWordsOfRuntimes, word) != 0;
}

bool OwnCode::HasAll(std::string_view text) const {
  bool all = true;
  ForEachWord(text, [&](auto, std::string_view word) { all &= Has(word); });
  return all;
}

void OwnCode::Add(std::string_view text) {
  ForEachWord(text, [&](auto, std::string_view word) { words_.insert(HashBytes(word)); });
}

std::string OwnCode::Masked(std::string_view name) const {
  std::string shown;
  ForEachWord(name, [&](std::string_view gap, std::string_view word) {
    shown.append(gap).append(Has(word) ? std::string(word) : WithCommonWords(word));
  });
  return shown;
}

const OwnCode::File* OwnCode::Learn(const StackFrame& frame, uint32_t pid) {
  const uint64_t key = HashBytes(frame.file);
  if (const auto known = files_.find(key); known != files_.end()) {
    const bool is_old = SteadyClock() - known->second.checked > kOldFile;
    if (!is_old || (!frame.is_entry && HasAll(frame.name))) return &known->second;
  }
  if (pid == 0) return nullptr;
  const fs::path folder = ProcFolder(pid), path = AsSeenBy(folder, frame.file);
  if (files_.empty()) {
    const fs::path script = ScriptOf(folder);
    authorship_.NoteEntry(StatTraced(script), script);
  }
  struct stat status = StatTraced(path);
  const int error = errno;
  const bool packed = status.st_ino == 0;
  const fs::path holder = packed ? HolderOf(path, error) : fs::path();
  if (!holder.empty()) status = StatTraced(holder);
  // Another of the family may yet show it.
  if (status.st_ino == 0 && !IsRunning(pid)) return nullptr;
  if (frame.is_entry && authorship_.NoteEntry(status, frame.file)) files_ = {};
  File& file = files_[key];
  file.checked = SteadyClock();
  if (!S_ISREG(status.st_mode) || !authorship_.WasGiven(status, frame.file, !frame.own)) {
    file = {.checked = file.checked};
  } else if (std::exchange(file.stamp, StampOf(status)) != StampOf(status)) {
    const std::optional<std::string> text =
        packed ? ZippedSource(path, holder, status.st_size) : SourceAt(path);
    file.kind = packed && !text ? File::Kind::kPacked : File::Kind::kRead;
    // Generated code can claim a file that its archive lacks.
    if (!packed || text != "") Add(fs::path(frame.file).filename().native());
    Add(text.value_or(""));
    if (!packed && !text) file.stamp = 0;  // For another try.
  }
  return &file;
}

bool OwnCode::VetFunctions(std::span<StackFrame> frames, uint32_t pid) {
  const auto is_plain = [&](const StackFrame& frame) {
    return frame.file.empty() || HasAll(frame.name);
  };
  if (std::ranges::all_of(frames, is_plain)) return true;
  if (pid != 0 && (words_.size() > kMostWords || files_.size() > kMostFiles)) {
    words_ = {};
    files_ = {};
  }
  // The entry comes first, since it dates the others.
  for (StackFrame& frame : frames | std::views::reverse) {
    if (frame.file.empty()) continue;
    const File* const file = Learn(frame, pid);
    if (file == nullptr) return false;
    if (file->kind == File::Kind::kPacked) Add(frame.name);
  }
  for (StackFrame& frame : frames) {
    if (!is_plain(frame)) frame.name = Masked(frame.name);
  }
  return true;
}

bool OwnCode::VetClass(StackFrame& frame, uint32_t pid) {
  const auto is_listed = [&] { return classes_ && classes_->Has(frame.java_class); };
  if (is_listed()) return true;
  if (missed_classes_.size() == kMostFiles) missed_classes_ = {};
  const Nanos missed =
      missed_classes_.try_emplace(HashBytes(frame.java_class), SteadyClock()).first->second;
  if (!classes_ || (missed > classes_listed_ && SteadyClock() - classes_listed_ > kOldClasses)) {
    if (pid == 0) return false;
    const fs::path folder = ProcFolder(pid);
    classes_.emplace(JavaCodeOf(folder, JavaScope::kAllItMayLoad));
    classes_listed_ = SteadyClock();
    // Java compiles a script in memory.
    if (const fs::path script = ScriptOf(folder); script.extension() == ".java")
      Add(SourceAt(script).value_or(""));
    if (is_listed()) return true;
  }
  if (!HasAll(frame.java_class)) {
    frame.name = WithCommonWords(frame.name);
    frame.own = false;
  }
  return true;
}

bool OwnCode::Vet(std::span<StackFrame> frames, uint32_t pid) {
  return VetFunctions(frames, pid) && std::ranges::all_of(frames, [&](StackFrame& frame) {
           return frame.java_class.empty() || VetClass(frame, pid);
         });
}

size_t OwnCode::MemoryBytes() const {
  return (words_.capacity() + 2 * missed_classes_.capacity()) * sizeof(uint64_t) +
         files_.capacity() * (sizeof(uint64_t) + sizeof(File)) +
         (classes_ ? classes_->MemoryBytes() : 0);
}

}  // namespace stitch
