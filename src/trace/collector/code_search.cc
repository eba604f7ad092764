#include "trace/collector/code_search.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <set>
#include <vector>

#include "trace/collector/deputy/files.h"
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
      const uint32_t start = StartAt(word.data());
      by_start_[start].push_back(word);
      starts_[SlotOf(start)] = true;
    }
  }

  bool done() const { return left_ == 0 || bytes_ >= kMostBytes || stop_.stop_requested(); }
  Words& found() { return found_; }

  void Read(const fs::path& path) {
    constexpr size_t kBlock = 1 << 16, kOverlap = 32;
    const std::optional<Descriptor> file = done() ? std::nullopt : OpenTraced(path);
    std::string text(kOverlap + kBlock + 128, 0);
    for (size_t count = kBlock; file && count == kBlock && !done();) {
      text.copy(text.data(), kOverlap, kBlock);
      count = std::max<ssize_t>(read(file->get(), &text[kOverlap], kBlock), 0);
      bytes_ += count;
      std::fill_n(&text[kOverlap + count], kOverlap, 0);
      Scan({text.data(), kOverlap + std::min(count + kOverlap, kBlock)}, kOverlap / 2);
    }
  }

 private:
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

  // For words that begin at least `margin` from both ends. It looks 64 bytes past the end.
  void Scan(std::string_view text, size_t margin) {
    constexpr size_t kStride = 64 - kShortestSoughtWord + 1;
    for (size_t first = margin; first + margin <= text.size(); first += kStride) {
      uint64_t runs = LettersAt(&text[first]);
      runs &= runs >> 1;
      for (runs &= runs >> 2; runs != 0; runs &= runs - 1) {
        const size_t at = first + std::countr_zero(runs);
        const uint32_t start = StartAt(text.data() + at);
        if (starts_[SlotOf(start)] && at + margin <= text.size()) [[unlikely]]
          Try(start, text, at);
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
  const std::string line = TextInProc(folder / "cmdline");
  std::vector<std::string> places =
      absl::StrSplit(line, absl::ByAnyChar({"\0:", 2}), absl::SkipEmpty());
  places.emplace_back(".");
  size_t entries_left = kMostFolderEntries;
  for (const fs::path place : places) {
    const fs::path path = folder / (place.is_absolute() ? "root" : "cwd") / place.relative_path();
    if (place.extension() == ".java") search.Read(path);
    for (const fs::path& file : FilesBelow(path, entries_left)) {
      if (file.extension() == ".class") search.Read(file);
    }
  }
  for (const TracedEntry& open : ListTraced(folder / "fd")) {
    if (ReadTracedLink(open.path).extension() == ".jar") search.Read(open.path);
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
  std::set<std::string> read = {ReadTracedLink(folder / "exe")};
  search.Read(folder / "exe");
  for (const Mapping& code : MappedCode(folder)) {
    if (!IsWorthSearching(code.path) || !read.insert(code.path).second) continue;
    if (code.path.ends_with("/libjvm.so")) ReadClasses(folder, search);
    search.Read(FileOf(folder, code));
  }
  return std::move(search.found());
}

}  // namespace stitch
