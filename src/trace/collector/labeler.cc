#include "trace/collector/labeler.h"

#include <algorithm>
#include <utility>

#include "trace/collector/give_way.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/unwinder.h"

namespace stitch {
namespace {

constexpr size_t kMaxWaiting = 512;

// Symbols are forgotten once they have been unused for so long.
constexpr Nanos kSymbolLife = 10 * kSecond;

// The lock's symbol; or else "in Ledger::Commit", the caller of the library that waited; or else
// nothing.
std::string Describe(const site_record& site, Unwinder& unwinder) {
  std::string variable = unwinder.VariableAt(site.process, site.pid, site.address);
  if (!variable.empty()) return variable;
  const auto frames = unwinder
                          .Unwind({site.process,
                                   site.pid,
                                   site.ip,
                                   site.sp,
                                   site.bp,
                                   {site.stack, site.stack_bytes},
                                   site.lr},
                                  Unwinder::Files::kMayRead)
                          .value_or(std::vector<StackFrame>());
  const auto in_library = [&](const StackFrame& frame) { return frame.code == frames[0].code; };
  const bool linked_statically = std::ranges::all_of(frames, in_library);
  for (const StackFrame& frame : frames) {
    if (!linked_statically && in_library(frame)) continue;
    if (!frame.named) break;
    if (!IsStandard(frame.name) && !frame.name.starts_with("runtime.")) return "in " + frame.name;
  }
  return "";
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

std::vector<Labeler::Answer> Labeler::TakeAnswers() {
  const std::lock_guard lock(mutex_);
  return std::exchange(answers_, {});
}

void Labeler::Work(const std::stop_token& stop) {
  GiveWay(100 * kMillisecond);  // Longer than it takes to read a binary.
  Unwinder unwinder;
  Nanos used = SteadyClock();
  SmallShare share(200 * kMillisecond);
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const bool asked =
        share.Await(asked_, lock, stop, Unwinder::kSweepPeriod, [&] { return !sites_.empty(); });
    lock.unlock();
    if (asked) used = SteadyClock();
    if (SteadyClock() - used >= kSymbolLife) unwinder = {};
    unwinder.Sweep();
    lock.lock();
    if (!asked) continue;
    const auto busiest = std::ranges::max_element(sites_, {}, &site_record::waits);
    const site_record site = std::exchange(*busiest, sites_.back());
    sites_.pop_back();
    lock.unlock();
    std::string label = Describe(site, unwinder);
    lock.lock();
    if (!label.empty()) answers_.push_back({site.id, site.caller, std::move(label)});
  }
}

}  // namespace stitch
