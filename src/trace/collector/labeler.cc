#include "trace/collector/labeler.h"

#include <algorithm>
#include <ctime>
#include <optional>

#include "trace/collector/give_way.h"
#include "trace/collector/proc.h"
#include "trace/collector/symbols.h"

namespace stitch {
namespace {

constexpr size_t kMaxWaiting = 512;

// Symbols are forgotten after this, which frees memory and finds libraries that were loaded since.
constexpr Nanos kSymbolLife = 10 * kSecond;
constexpr Nanos kFreeWork = 200 * kMillisecond;
constexpr int kRestPerWork = 200;

Nanos ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

}  // namespace

Labeler::Labeler() : worker_([this](const std::stop_token& stop) { Work(stop); }) {}

void Labeler::Ask(const site_record& site) {
  const std::lock_guard lock(mutex_);
  if (sites_.size() < kMaxWaiting) {
    sites_.push_back(site);
    asked_.notify_one();
  } else if (auto least = std::ranges::min_element(sites_, {}, &site_record::waits);
             least->waits < site.waits) {
    *least = site;
  }
}

std::vector<std::pair<Id, std::string>> Labeler::TakeAnswers() {
  const std::lock_guard lock(mutex_);
  return std::exchange(answers_, {});
}

void Labeler::Work(const std::stop_token& stop) {
  GiveWay(100 * kMillisecond);  // Longer than it takes to read a binary.
  // Of one process at a time: a large binary's take 10 MB or more.
  std::optional<ProcessSymbols> symbols;
  Id process = 0;
  Nanos forgotten = SteadyClock();
  Nanos rested = 0;  // When the work so far is paid for.
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Nanos rest = rested - kFreeWork * kRestPerWork - SteadyClock();
    asked_.wait_for(lock, stop, std::chrono::nanoseconds(rest), [] { return false; });
    const bool asked = asked_.wait_for(lock, stop, std::chrono::nanoseconds(kSymbolLife),
                                       [&] { return !sites_.empty(); });
    if (SteadyClock() - forgotten >= kSymbolLife) {
      symbols.reset();
      forgotten = SteadyClock();
    }
    if (!asked) continue;
    const auto busiest = std::ranges::max_element(sites_, {}, [&](const site_record& site) {
      return std::pair(symbols && site.process == process, site.waits);
    });
    const site_record site = std::exchange(*busiest, sites_.back());
    sites_.pop_back();
    lock.unlock();
    const Nanos began = ThreadCpuTime();
    if (!symbols || site.process != process) symbols.emplace(ProcFolder(site.pid));
    process = site.process;
    std::string label = symbols->Describe(site);
    rested = std::max(rested, SteadyClock()) + (ThreadCpuTime() - began) * kRestPerWork;
    lock.lock();
    if (!label.empty()) answers_.emplace_back(site.id, std::move(label));
  }
}

}  // namespace stitch
