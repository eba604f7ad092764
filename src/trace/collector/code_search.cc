#include "trace/collector/code_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <set>
#include <vector>

#include "base/core/hash.h"
#include "trace/collector/authorship.h"
#include "trace/collector/class_files.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/jar_classes.h"
#include "trace/collector/proc.h"
#include "trace/collector/stacks/closed_file.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostBytes = 256 << 20;  // In one search.
// Some compilers put nothing between strings. So long a word is no part of another by chance.
constexpr size_t kLongWord = 7;

class Search {
 public:
  Search(const Words& words, const std::stop_token& stop) : stop_(stop), left_(words.size()) {
    for (const std::string& word : words) {
      if (word.find('/') != word.npos) {
        parts_.insert(word);
        continue;
      }
      const uint32_t start = StartAt(word.data());
      by_start_[start].push_back(word);
      starts_[SlotOf(start)] = true;
    }
  }

  bool done() const { return left_ == 0 || bytes_ >= kMostBytes || stop_.stop_requested(); }
  Words& found() { return found_; }

  void TakeName(const std::string& name) { Take(name + std::string(kMargin, 0)); }

  void Read(const fs::path& path, bool is_jar = false) {
    const std::optional<Descriptor> file = done() ? std::nullopt : OpenTraced(path);
    if (!file) return;
    JarClasses jar;
    std::string block(kBlock, 0);
    for (ssize_t count = 0; !done() && (count = read(file->get(), block.data(), kBlock)) > 0;) {
      const std::string_view bytes(block.data(), count);
      if (is_jar) {
        bytes_ += bytes.size();
        jar.Take(bytes, [&](std::string_view code) {
          Take(code);
          return !done();
        });
      } else {
        Take(bytes);
      }
    }
    Take(std::string(kMargin, 0));
  }

 private:
  static constexpr size_t kBlock = 1 << 16;
  static constexpr size_t kMargin = 2 * 64;  // More than a sought text, and than a scan looks on.

  // Searches all but the last kMargin bytes, which wait for what follows them.
  void Take(std::string_view bytes) {
    bytes_ += bytes.size();
    text_ += bytes;
    if (text_.size() <= 2 * kMargin) return;
    if (!by_start_.empty()) ScanWords();
    if (!parts_.empty()) ScanParts();
    text_.erase(0, text_.size() - 2 * kMargin);
  }

  static uint32_t StartAt(const char* text) {
    static_assert(kShortestSoughtWord == sizeof(uint32_t));
    uint32_t letters = 0;
    std::memcpy(&letters, text, sizeof letters);
    return letters | 0x20202020;
  }

  // A bit for each of 64 bytes, which is set for letters and a few marks.
  static uint64_t LettersAt(const char* text) {
    constexpr uint64_t kOnes = 0x0101010101010101, kGather = 0x0102040810204080;
    uint64_t letters = 0;
#pragma unroll
    for (int at = 0; at < 64; at += 8) {
      uint64_t bytes = 0;
      std::memcpy(&bytes, text + at, sizeof bytes);
      letters |= (bytes >> 6 & ~(bytes >> 7) & kOnes) * kGather >> 56 << at;
    }
    return letters;
  }

  static size_t SlotOf(uint32_t start) { return start * 0x9e3779b1 >> 18; }

  void ScanWords() {
    constexpr size_t kStride = 64 - kShortestSoughtWord + 1;
    for (size_t first = kMargin; first + kMargin < text_.size(); first += kStride) {
      uint64_t runs = LettersAt(&text_[first]);
      runs &= runs >> 1;
      for (runs &= runs >> 2; runs != 0; runs &= runs - 1) {
        const size_t at = first + std::countr_zero(runs);
        const uint32_t start = StartAt(text_.data() + at);
        if (starts_[SlotOf(start)]) [[unlikely]]
          Try(start, text_, at);
      }
    }
  }

  void ScanParts() {
    const auto in_part = [](char letter) {
      return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
    };
    for (size_t slash = kMargin; (slash = text_.find('/', slash)) < text_.size() - kMargin;
         ++slash) {
      size_t begin = slash, end = slash + 1;
      while (end - slash <= kLongestSoughtPart + 1 && in_part(text_[end])) ++end;
      if (end == slash + 1) continue;
      while (slash - begin <= kLongestSoughtPart && in_part(text_[begin - 1])) --begin;
      for (const size_t from : {slash, begin}) {
        auto part = parts_.extract(absl::AsciiStrToLower({&text_[from], end - from}));
        if (part.empty()) continue;
        found_.insert(std::move(part.value()));
        --left_;
      }
    }
  }

  void Try(uint32_t start, std::string_view text, size_t at) {
    const auto alike = by_start_.find(start);
    if (alike == by_start_.end()) return;
    left_ -= std::erase_if(alike->second, [&](const std::string& word) {
      return StandsAt(text, at, word) && found_.insert(word).second;
    });
  }

  static bool StandsAt(std::string_view text, size_t at, std::string_view word) {
    const bool goes_on = word.ends_with(kGoesOn);
    word.remove_suffix(goes_on);
    return absl::StartsWithIgnoreCase({text.data() + at, text.size() - at},
                                      {word.data(), word.size()}) &&
           (word.size() >= kLongWord ||
            (IsEdgeOfWord(text, at) && (goes_on || IsEdgeOfWord(text, at + word.size()))));
  }

  const std::stop_token& stop_;
  absl::flat_hash_map<uint32_t, std::vector<std::string>> by_start_;
  std::array<bool, 1 << 14> starts_{};  // Spares nearly every byte that table.
  Words parts_;
  Words found_;
  std::string text_ = std::string(kMargin, 0);
  size_t left_;
  size_t bytes_ = 0;
};

// Code that the process compiled itself may hold its data. The two libraries name no threads, but
// many authors.
bool IsWorthSearching(const std::string& path) {
  return path.starts_with('/') &&
         std::ranges::none_of(std::array{"/memfd:", "/dev/", "/libcrypto.", "/libz."},
                              [&](const char* part) { return absl::StrContains(path, part); });
}

void ReadScript(const fs::path& folder, Script script, Search& search) {
  const fs::path path = ScriptOf(folder);
  if (path.empty() || TextOfTraced(path, 1).empty()) return;
  search.TakeName(path.filename().native());
  if (script == Script::kWhole || path.extension() == ".java") search.Read(path);
}

void ReadClasses(const JavaCode& code, Search& search) {
  for (const fs::path& file : code.classes) search.Read(file);
  for (const fs::path& archive : code.archives) search.Read(archive, true);
}

}  // namespace

bool IsEdgeOfWord(std::string_view text, size_t at) {
  if (at == 0 || at == text.size()) return true;
  const char before = text[at - 1], after = text[at];
  return !absl::ascii_isalpha(before) || !absl::ascii_isalpha(after) ||
         (absl::ascii_isupper(after) &&
          (absl::ascii_islower(before) ||
           (at + 1 < text.size() && absl::ascii_islower(text[at + 1]))));
}

uint64_t CodeIdOf(uint32_t pid) {
  const fs::path folder = ProcFolder(pid);
  const uint64_t program = StampOf(folder / "exe");
  if (program == 0) return 0;
  // What Java is told to run says little of its classes, and a script that is not found nothing.
  const bool is_java = ReadTracedLink(folder / "exe").filename().native().starts_with("java");
  const uint64_t script = is_java ? 0 : StampOf(ScriptOf(folder));
  if (script != 0) return Mix(program, script);
  // Its arguments and its folder may choose its modules or classes.
  const struct stat start = StatTraced(folder / "cwd");
  return Mix(Mix(program, HashBytes(TextInProc(folder / "cmdline"))),
             Mix(start.st_dev, start.st_ino));
}

Words FindInCode(uint32_t pid, const Words& words, Script script, const std::stop_token& stop) {
  const fs::path folder = ProcFolder(pid);
  const Authorship authorship(folder);
  Search search(words, stop);
  std::set<std::string> read = {ReadTracedLink(folder / "exe")};
  ReadScript(folder, script, search);
  search.Read(folder / "exe");
  for (const Mapping& code : MappedCode(folder)) {
    if (!IsWorthSearching(code.path) || !read.insert(code.path).second) continue;
    if (code.path.ends_with("/libjvm.so")) ReadClasses(JavaCodeOf(folder), search);
    // It may have compiled that for a request.
    if (!code.replaced && authorship.MayHaveWritten(StatTraced(FileOf(folder, code)))) continue;
    search.Read(FileOf(folder, code));
  }
  return std::move(search.found());
}

}  // namespace stitch
