#include "query/answers/sentence.h"

#include <fmt/core.h>

#include <array>

#include "query/answers/words.h"

namespace stitch {
namespace {

// Both in the order of Kind.
constexpr std::array<std::string_view, kKindNames.size()> kActivities = {
    "running on the CPU",           "waiting for a CPU",
    "throttled by its CPU quota",   "waiting on a lock",
    "waiting for another thread",   "queued for a worker",
    "waiting for the disk",         "sleeping",
    "waiting for another process",  "waiting for another tier",
    "waiting for an untraced peer", "with no known cause"};
constexpr std::array<std::string_view, kKindNames.size()> kHolderRoles = {
    "behind", "taken by", "behind", "held by", "namely", "behind",
    "behind", "behind",   "namely", "behind",  "behind", "behind"};

std::string_view Activity(Kind kind) { return kActivities[static_cast<size_t>(kind)]; }

std::string Who(const Owner& owner) {
  std::string text(TierOf(owner).empty() ? "requests" : TierOf(owner));
  if (owner.thread == text && owner.tid == 0) {
    text += " threads";
  } else if (!owner.thread.empty()) {
    text += fmt::format(" {} {}", owner.tid != 0 ? "thread" : "threads named", owner.thread);
  }
  if (!owner.host.empty()) {
    return fmt::format("{}{} on {}", text, owner.thread.empty() ? " threads" : "", owner.host);
  }
  return owner.thread.empty() && !owner.route.empty() ? fmt::format("the {} tier", text) : text;
}

std::string What(const Owner& owner) {
  if (owner.kind != Kind::kLock || (owner.lock == 0 && owner.label.empty())) {
    return std::string(Activity(owner.kind));
  }
  if (owner.lock == 0) return fmt::format("waiting on lock {}", owner.label);
  return fmt::format("waiting on lock {:#x}{}", owner.lock,
                     owner.label.empty() ? "" : fmt::format(" ({})", owner.label));
}

std::string Holder(const Owner& owner) {
  const std::string syscall = SyscallName(owner.syscall);
  if (!HasHolder(owner)) return syscall.empty() ? "" : fmt::format(" (in {})", syscall);
  const bool named_call = owner.doing == Kind::kDisk || owner.doing == Kind::kSleep;
  const std::string doing = named_call && !syscall.empty()  ? "in " + syscall
                            : owner.doing == Kind::kUnknown ? ""
                                                            : std::string(Activity(owner.doing));
  const std::string_view role = kHolderRoles[static_cast<size_t>(owner.kind)];
  if (owner.holder.empty() && owner.holder_tid == 0) {
    return fmt::format(", {} threads that were {}", role, doing);
  }
  // Where all threads have one name, only its id tells the holder from the waiters.
  const bool by_id =
      owner.holder.empty() || (owner.holder == owner.thread && owner.holder_tid != 0);
  const std::string name = by_id ? fmt::format("{}{}thread {}", owner.holder,
                                               owner.holder.empty() ? "" : " ", owner.holder_tid)
                                 : std::string(owner.holder);
  const bool obvious = doing.empty() || owner.kind == Kind::kRunqueue;
  return fmt::format(", {} {}{}", role, name, obvious ? "" : " (" + doing + ")");
}

}  // namespace

std::string Describe(const Owner& owner) {
  if (owner.kind == Kind::kNetwork) {
    return owner.host.empty() ? "the network"
                              : fmt::format("the network to and from {}", owner.host);
  }
  if (owner.kind == Kind::kExternal) {
    return fmt::format(
        "{} waiting for {}", owner.host.empty() ? "callers" : owner.host,
        owner.label.empty() ? "untraced peers" : fmt::format("the untraced peer {}", owner.label));
  }
  return fmt::format("{} {}{}", Who(owner), What(owner), Holder(owner));
}

std::string Sentence(const Verdict& verdict, double percentile) {
  const std::string name = fmt::format("p{}", percentile);
  const std::string now = DurationText(verdict.range.latency);
  if (!verdict.causes.empty()) {
    const Cause& cause = verdict.causes[0];
    if (cause.open_hops > 0) {
      return fmt::format("{} {} hung for {} and not finished: {}", CountText(cause.open_hops),
                         cause.open_hops == 1 ? "request has" : "requests have",
                         DurationText(cause.open_ns), Describe(cause.owner));
    }
    return fmt::format("{} rose {}; {:.0f}% of it is {}", name, DurationText(verdict.rise),
                       100 * cause.share, Describe(cause.owner));
  }
  if (verdict.range.requests == 0) return "No request finished in this range";
  if (verdict.baseline.requests == 0) {
    return fmt::format("{} is {}, and there is no baseline to compare it with", name, now);
  }
  return fmt::format(
      "{} is {} against {} in the baseline: {}", name, now, DurationText(verdict.baseline.latency),
      verdict.test.beyond_noise ? "a rise with no cause that stands out" : "no rise beyond noise");
}

}  // namespace stitch
