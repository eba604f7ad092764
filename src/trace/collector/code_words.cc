#include "trace/collector/code_words.h"

#include <algorithm>

#include "trace/collector/give_way.h"
#include "trace/collector/proc.h"

namespace stitch {
namespace {

constexpr size_t kMostFound = 1 << 14;
constexpr size_t kMostPrograms = 256;
constexpr size_t kMostSought = 256;           // For each.
constexpr Nanos kSearchAgain = 60 * kSecond;  // It may have loaded more code.
constexpr Nanos kFirstBurst = 5 * kSecond;    // Enough for a host's programs, as tracing starts.

}  // namespace

bool CodeWords::Has(std::string word, Asker asker) {
  const std::lock_guard lock(mutex_);
  if (found_.contains(word)) return true;
  if (asker.pid == 0) return false;
  if (programs_.size() >= kMostPrograms && !programs_.contains(asker.program)) programs_.clear();
  Program& program = programs_[asker.program];
  program.pid = asker.pid;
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
    const Words wanted = std::exchange(asking.wanted, {});
    lock.unlock();
    const Words found = FindInCode(pid, wanted, script_, stop);
    const bool whole = IsRunning(pid);
    lock.lock();
    if (found_.size() >= kMostFound) found_.clear();
    found_.insert(found.begin(), found.end());
    if (!found.empty()) has_news_ = true;
    Program& program = programs_[number];
    program.searched = SteadyClock();
    if (!whole) continue;
    program.absent.insert(wanted.begin(), wanted.end());
    for (const std::string& word : wanted) program.wanted.erase(word);
  }
}

}  // namespace stitch
