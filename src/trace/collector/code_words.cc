#include "trace/collector/code_words.h"

#include <algorithm>

#include "trace/collector/give_way.h"
#include "trace/collector/proc.h"

namespace stitch {
namespace {

constexpr size_t kMostFound = 1 << 14;
constexpr size_t kMostPrograms = 4096;
constexpr size_t kMostSought = 256;           // For each.
constexpr Nanos kSearchAgain = 60 * kSecond;  // It may have loaded more code.
constexpr Nanos kFirstBurst = 5 * kSecond;    // Enough for a host's programs, as tracing starts.

}  // namespace

bool CodeWords::Has(std::string word, Asker asker) {
  const std::lock_guard lock(mutex_);
  if (asker.pid == 0) return false;
  if (programs_.size() >= kMostPrograms && !programs_.contains(asker.program)) programs_.clear();
  Program& program = programs_[asker.program];
  program.pid = asker.pid;
  if (found_.contains({program.code, word})) return true;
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

void CodeWords::Work(const std::stop_token& stop) {
  GiveWay(100 * kMillisecond);
  SmallShare share(kFirstBurst);
  const auto turn = [](const auto& entry) {
    return std::pair(entry.second.wanted.empty(), entry.second.searched);
  };
  const auto next = [&] { return std::ranges::min_element(programs_, {}, turn); };
  const auto has_work = [&] { return !programs_.empty() && !next()->second.wanted.empty(); };
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    if (!share.Await(asked_, lock, stop, kSearchAgain, has_work)) continue;
    auto& [key, asking] = *next();
    const uint64_t number = key;
    const uint32_t pid = asking.pid;
    Words wanted = std::exchange(asking.wanted, {});
    uint64_t code = asking.code;
    lock.unlock();
    if (code == 0) code = CodeIdOf(pid);
    lock.lock();
    // Another run of the same code may have been searched for them.
    programs_[number].code = code;
    const size_t asked = wanted.size();
    absl::erase_if(wanted, [&](const std::string& word) { return found_.contains({code, word}); });
    lock.unlock();
    const Words found =
        code == 0 || wanted.empty() ? Words() : FindInCode(pid, wanted, script_, stop);
    const bool whole = IsRunning(pid);
    lock.lock();
    if (found_.size() >= kMostFound) found_.clear();
    for (const std::string& word : found) found_.emplace(code, word);
    if (!found.empty() || wanted.size() < asked) has_news_ = true;
    Program& program = programs_[number];
    program.searched = SteadyClock();
    if (!whole) continue;
    for (const std::string& word : wanted) {
      if (!found.contains(word)) program.absent.insert(word);
      program.wanted.erase(word);
    }
  }
}

}  // namespace stitch
