#include "trace/collector/thread_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>

#include "trace/collector/framing/route_words.h"
#include "trace/collector/thread_words.h"
#include "trace/event/names.h"

namespace stitch {
namespace {

constexpr size_t kMostWordsOfPrograms = 1 << 12;
constexpr size_t kLongestInitials = 2;

// In any script.
bool IsLetter(char byte) { return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte); }

// Takes off the letters with which `text` begins, or else one other byte.
std::string_view TakeRun(std::string_view& text) {
  const size_t letters = std::ranges::find_if_not(text, IsLetter) - text.begin();
  const std::string_view run = text.substr(0, std::max<size_t>(letters, 1));
  text.remove_prefix(run.size());
  return run;
}

std::vector<std::string> WordsOf(std::string_view run) {
  std::vector<std::string> words;
  for (size_t at = 0; at < run.size() && IsLetter(run[at]); ++at) {
    if (at == 0 || (absl::ascii_isupper(run[at]) && IsEdgeOfWord(run, at))) words.emplace_back();
    words.back() += absl::ascii_tolower(run[at]);
  }
  return words;
}

// With `*` for each run of letters that has words which are not known.
std::string Masked(std::string_view rest, const auto& is_known) {
  std::string shown;
  while (!rest.empty()) {
    const std::string_view run = TakeRun(rest);
    const std::vector<std::string> words = WordsOf(run);
    size_t strange = 0;  // Letters.
    for (const std::string& word : words) {
      if (!is_known(word, rest.empty() && &word == &words.back())) strange += word.size();
    }
    shown += strange > kLongestInitials ? "*" : run;
  }
  return shown;
}

}  // namespace

std::string WithCommonWords(std::string_view name) {
  return Masked(WithoutData(name), [](const std::string& word, bool) {
    return IsThreadWord(word, false) || framing::HasOnlyRouteWords(word);
  });
}

std::string ThreadNames::NameOf(const thread_record& thread, uint64_t program) {
  const std::string_view given(thread.name, strnlen(thread.name, sizeof(thread.name)));
  std::string_view file(thread.program, strnlen(thread.program, sizeof(thread.program)));
  std::string name = WithoutData(given);
  // The kernel names its own threads, and a new program's first.
  if (thread.of_kernel != 0 || file.substr(0, sizeof(thread.name) - 1) == given) return name;
  if (of_programs_.size() >= kMostWordsOfPrograms) of_programs_.clear();
  while (!file.empty()) {
    for (std::string& word : WordsOf(TakeRun(file))) of_programs_.insert(std::move(word));
  }
  const bool cut = given.size() == sizeof(thread.name) - 1;
  return Masked(name, [&](const std::string& word, bool last) {
    return IsKnown(word, cut && last, thread, program);
  });
}

bool ThreadNames::IsKnown(std::string word, bool goes_on, const thread_record& thread,
                          uint64_t program) {
  const auto next = of_programs_.lower_bound(word);
  if (next != of_programs_.end() && (goes_on ? next->starts_with(word) : *next == word))
    return true;
  if (IsThreadWord(word, goes_on)) return true;
  if (word.size() < kShortestSoughtWord || !std::ranges::all_of(word, absl::ascii_isalpha))
    return false;
  if (goes_on) word += kGoesOn;
  const bool before_input = thread.traced != 0 && thread.named_after_input == 0;
  return (before_input ? with_script_ : compiled_).Has(std::move(word), {program, thread.pid});
}

}  // namespace stitch
