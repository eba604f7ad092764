#include "trace/collector/code_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>
#include <vector>

#include "trace/collector/proc.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostBytes = 256 << 20;  // In one search.
constexpr size_t kMostFolderEntries = 20'000;
// Some compilers put nothing between strings. So long a word is no part of another by chance.
constexpr size_t kLongWord = 7;

class Search {
 public:
  Search(const Words& words, const std::stop_token& stop) : stop_(stop), left_(words.size()) {
    for (const std::string& word : words) {
      uint32_t start = 0;
      for (const char letter : word.substr(0, kShortestSoughtWord)) start = Shift(start, letter);
      by_start_[start].push_back(word);
      starts_[SlotOf(start)] = true;
    }
  }

  bool done() const { return left_ == 0 || bytes_ >= kMostBytes || stop_.stop_requested(); }
  Words& found() { return found_; }

  void Read(const fs::path& path) {
    constexpr size_t kBlock = 1 << 16, kOverlap = 32;
    if (std::error_code gone; done() || !fs::is_regular_file(path, gone)) return;
    std::ifstream file(path);
    std::string text(kOverlap, 0);
    while (file && !done()) {
      text.erase(0, text.size() - kOverlap);
      text.resize(kOverlap + kBlock, 0);
      bytes_ += file.read(&text[kOverlap], kBlock).gcount();
      Scan(std::string_view(text).substr(0, 2 * kOverlap + file.gcount()), kOverlap / 2);
    }
  }

 private:
  static uint32_t Shift(uint32_t letters, char next) { return letters << 8 | (next | 0x20); }

  static size_t SlotOf(uint32_t start) { return start * 0x9e3779b1 >> 18; }

  // For words that begin at least `margin` from both ends.
  void Scan(std::string_view text, size_t margin) {
    uint32_t start = 0;
    for (size_t at = margin; at + margin < text.size() + kShortestSoughtWord; ++at) {
      start = Shift(start, text[at]);
      if (!starts_[SlotOf(start)]) [[likely]]
        continue;
      const auto alike = by_start_.find(start);
      if (alike == by_start_.end()) continue;
      left_ -= std::erase_if(alike->second, [&](const std::string& word) {
        return StandsAt(text, at + 1 - kShortestSoughtWord, word) && found_.insert(word).second;
      });
    }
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
  Words found_;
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

// What a JVM's command line names, its working folder's classes, and the archives that it has open.
void ReadClasses(const fs::path& folder, Search& search) {
  std::string line;
  std::getline(std::ifstream(folder / "cmdline"), line);
  std::vector<std::string> places =
      absl::StrSplit(line, absl::ByAnyChar({"\0:", 2}), absl::SkipEmpty());
  places.emplace_back(".");
  std::error_code gone;
  size_t entries = 0;
  for (const fs::path place : places) {
    const fs::path path = folder / (place.is_absolute() ? "root" : "cwd") / place.relative_path();
    if (place.extension() == ".java") search.Read(path);
    for (fs::recursive_directory_iterator entry(path, gone), end;
         entry != end && !search.done() && ++entries < kMostFolderEntries; entry.increment(gone)) {
      if (entry->path().extension() == ".class") search.Read(*entry);
    }
  }
  for (fs::directory_iterator open(folder / "fd", gone), end; open != end; open.increment(gone)) {
    if (fs::read_symlink(*open, gone).extension() == ".jar") search.Read(*open);
  }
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

Words FindInCode(uint32_t pid, const Words& words, const std::stop_token& stop) {
  const fs::path folder = ProcFolder(pid);
  Search search(words, stop);
  std::error_code gone;
  std::set<std::string> read = {fs::read_symlink(folder / "exe", gone)};
  search.Read(folder / "exe");
  for (const Mapping& code : MappedCode(folder)) {
    if (!IsWorthSearching(code.path) || !read.insert(code.path).second) continue;
    if (code.path.ends_with("/libjvm.so")) ReadClasses(folder, search);
    search.Read(FileOf(folder, code));
  }
  return std::move(search.found());
}

}  // namespace stitch
