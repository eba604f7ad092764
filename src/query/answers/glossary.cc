#include "query/answers/glossary.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "analysis/explain/frames.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

// A stack may have lost its outer frames, and then shows only helpers that anything calls.
constexpr double kTelling = 0.25;

struct Entry {
  std::string_view meaning;
  std::array<std::string_view, 6> signs;  // Parts of functions' names.
  bool unless_asked = false;              // It does not hold where the application called for it.
  double least = kTelling;
};

// A tool has the whole heap collected first, which takes most of its pause.
constexpr double kAfterACollection = 0.05;

constexpr std::array kEntries = {
    Entry{"while a tool such as jmap or jcmd has the JVM paused to inspect its heap",
          {"HeapInspection", "RecordInstanceClosure", "KlassInfoTable", "HeapDumper",
           "DumperSupport", "DumpWriter"},
          false,
          kAfterACollection},
    Entry{"while the JVM is paused for a dump of its threads",
          {"VM_ThreadDump", "ThreadStackTrace::", "VM_PrintThreads", "ConcurrentLocksDump",
           "FindInstanceClosure"}},
    Entry{"in full collections, as when the heap is nearly full",
          {"G1Full", "G1Adjust", "PSParallelCompact", "ParCompactionManager", "MarkSweep::"},
          true},
    Entry{"much of it in collections of the whole heap, as when that is nearly full or grows fast",
          {"MarkCompactCollector", "MarkingVisitorBase", "ConcurrentMarking"}},
    Entry{"loading modules",
          {"_find_and_load", "exec_module", "_call_with_frames_removed", "Module._load"}},
    Entry{"matching a regular expression",
          {"java.util.regex.Pattern$", "RegExpPrototype", "RegExpReplace", "sre_ucs"}},
    Entry{"hashing passwords", {"PBKDF2", "EVP_PBE_scrypt"}},
};

bool HasAName(std::string_view stack) {
  return std::ranges::any_of(FrameNames(stack), [](auto name) { return !name.starts_with('['); });
}

bool Shows(const Located& where, const Entry& entry) {
  double all = 0;
  double shown = 0;
  for (const StackTime& time : where.stacks) {
    if (!HasAName(time.stack)) continue;
    const double gain = std::max(time.range - time.baseline, 0.0);
    const auto is_there = [&](std::string_view sign) {
      return !sign.empty() && time.stack.find(sign) != sign.npos;
    };
    all += gain;
    shown += std::ranges::any_of(entry.signs, is_there) ? gain : 0;
  }
  return shown > entry.least * all && !(entry.unless_asked && !where.function.empty());
}

// Those of an interpreter or the kernel would tell of no library.
std::string SomeLibraryFunctions(const Located& where) {
  constexpr size_t kMost = 3;
  constexpr std::array kPlumbing = {"[", "_", "v8::", "Builtins_", "Py", "std::"};
  std::vector<std::string_view> names;
  for (const StackTime& time : where.stacks) {
    if (!time.stack.starts_with(kForeignFrame) || time.range < 3 * time.baseline ||
        time.range < where.stacks[0].range / 5)
      continue;
    const std::string_view name = FirstFrame(time.stack).substr(1);
    const bool library = name.find(".so") != name.npos && !name.starts_with("[libc.");
    if (names.size() < kMost && std::ranges::count(names, name) == 0 &&
        (library ||
         std::ranges::none_of(kPlumbing, [&](auto start) { return name.starts_with(start); })))
      names.push_back(name);
  }
  return names.empty() ? "" : fmt::format(", in part in {}", fmt::join(names, " and "));
}

}  // namespace

// No other lock lies within that structure.
bool IsTheGil(const Owner& lock) { return lock.label.starts_with("_PyRuntime+"); }

Guess GuessOf(const Cause& cause) {
  const Owner& owner = cause.owner;
  return owner.guess == Guess::kHolder && !HasHolder(owner) ? Guess::kNone : owner.guess;
}

bool IsASessionsLock(const Cause& cause) {
  return cause.owner.kind == Kind::kWait && cause.holder_serves &&
         (cause.holder_serves->idle || Shows(cause.where, {"", {"MDL_context::", "lock_wait"}}));
}

std::string Gloss(const Cause& cause) {
  const Located& where = HasHolder(cause.owner) ? cause.holder_where : cause.where;
  for (const Entry& entry : kEntries) {
    if (Shows(where, entry)) return fmt::format(", {}", entry.meaning);
  }
  const Owner& owner = cause.owner;
  if (cause.where.function.starts_with("MDL_")) return ", which is a table's metadata lock";
  if (Shows(cause.where, {"", {"sqlite3_"}})) {
    if (owner.kind == Kind::kSleep)
      return ", in SQLite's wait for a lock that another connection has";
    if (owner.kind == Kind::kLock && owner.lock == 0) return ", which is SQLite's lock";
  }
  if (cause.open_hops > 0 && owner.kind == Kind::kWait && !HasHolder(owner) && !cause.ceased) {
    if (cause.where.entry.find("Future") != std::string_view::npos)
      return ", for tasks that never finish, as when their executor's own threads wait for more";
    if (!cause.where.function.empty() && cause.where.entry.empty() && owner.lock != 0 &&
        owner.label.find("PyThread_acquire_lock") != std::string_view::npos)
      return ", at a lock that is never released";
  }
  if (IsSync(owner.kind) && owner.reason == Reason::kNone &&
      (owner.holder == "VM Thread" || owner.label.ends_with("WaitBarrier::wait")))
    return ", in a pause of the whole JVM, as for a garbage collection";
  const bool nameless =
      owner.kind == Kind::kCpu && owner.reason != Reason::kJustStarted &&
      (!cause.operation || cause.operation->name.find('/') != std::string_view::npos) &&
      where.function.empty() && where.library.empty();
  return nameless ? SomeLibraryFunctions(where) : "";
}

}  // namespace stitch
