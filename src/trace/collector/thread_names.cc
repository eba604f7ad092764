#include "trace/collector/thread_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>

#include "trace/collector/give_way.h"
#include "trace/collector/proc.h"
#include "trace/collector/thread_words.h"
#include "trace/event/names.h"

namespace stitch {
namespace {

constexpr size_t kMostKnown = 1 << 14;
constexpr size_t kMostPrograms = 64;
constexpr size_t kMostSought = 1024;  // For each.
constexpr size_t kLongestInitials = 2;
constexpr Nanos kSearchAgain = 60 * kSecond;  // It may have loaded more code.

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
  return Masked(WithoutData(name),
                [](const std::string& word, bool) { return IsThreadWord(word, false); });
}

std::string ThreadNames::NameOf(const thread_record& thread) {
  const std::string_view given(thread.name, strnlen(thread.name, sizeof(thread.name)));
  std::string name = WithoutData(given);
  const std::lock_guard lock(mutex_);
  if (thread.name_in_doubt == 0) {
    Learn(name);
    return name;
  }
  Learn({thread.program, strnlen(thread.program, sizeof(thread.program))});
  const bool cut = given.size() == sizeof(thread.name) - 1;
  return Masked(
      name, [&](const std::string& word, bool last) { return IsKnown(word, cut && last, thread); });
}

void ThreadNames::Learn(std::string_view text) {
  if (known_.size() >= kMostKnown) known_.clear();
  while (!text.empty()) {
    for (std::string& word : WordsOf(TakeRun(text))) known_.insert(std::move(word));
  }
}

// Asks for a search if it is not.
bool ThreadNames::IsKnown(std::string word, bool goes_on, const thread_record& thread) {
  const auto next = known_.lower_bound(word);
  if (next != known_.end() && (goes_on ? next->starts_with(word) : *next == word)) return true;
  if (IsThreadWord(word, goes_on)) return true;
  if (word.size() < kShortestSoughtWord || thread.pid == 0 ||
      !std::ranges::all_of(word, absl::ascii_isalpha))
    return false;
  if (goes_on) word += kGoesOn;
  if (known_.contains(word)) return true;
  const uint64_t file = thread.program_file;
  if (programs_.size() >= kMostPrograms && !programs_.contains(file)) programs_.clear();
  Program& program = programs_[file];
  program.pid = thread.pid;
  if (program.absent.size() >= kMostSought || SteadyClock() - program.searched > kSearchAgain)
    program.absent.clear();
  if (program.absent.contains(word) || program.wanted.size() >= kMostSought) return false;
  program.wanted.insert(std::move(word));
  // Not started sooner, since the collector forks its command first.
  try {
    if (!worker_.joinable())
      worker_ = std::jthread([this](const std::stop_token& stop) { Work(stop); });
  } catch (const std::system_error&) {
    return false;  // The word stays masked until a thread can be had.
  }
  asked_.notify_one();
  return false;
}

void ThreadNames::Work(const std::stop_token& stop) {
  GiveWay(100 * kMillisecond);
  SmallShare share(kSecond);
  const auto turn = [](const auto& entry) {
    return std::pair(entry.second.wanted.empty(), entry.second.searched);
  };
  const auto next = [&] { return std::ranges::min_element(programs_, {}, turn); };
  const auto has_work = [&] { return !programs_.empty() && !next()->second.wanted.empty(); };
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    if (!share.Await(asked_, lock, stop, kSearchAgain, has_work)) continue;
    auto& [key, asking] = *next();
    const uint64_t file = key;
    const uint32_t pid = asking.pid;
    const Words wanted = std::exchange(asking.wanted, {});
    lock.unlock();
    const Words found = FindInCode(pid, wanted, stop);
    const bool whole = IsRunning(pid);
    lock.lock();
    if (known_.size() >= kMostKnown) known_.clear();
    known_.insert(found.begin(), found.end());
    if (!found.empty()) has_news_ = true;
    Program& program = programs_[file];
    program.searched = SteadyClock();
    if (!whole) continue;
    program.absent.insert(wanted.begin(), wanted.end());
    for (const std::string& word : wanted) program.wanted.erase(word);
  }
}

}  // namespace stitch
