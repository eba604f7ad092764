#include "analysis/slice/sched/file_locks.h"

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "trace/event/file_lock.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostKept = 128;
constexpr size_t kMostSpansPerTry = 32;

bool Overlap(FileRange a, FileRange b) { return a.first <= b.last && b.first <= a.last; }

// A flock counts as a lock on the first byte.
bool IsAll(FileRange bytes) {
  return bytes.first == 0 && (bytes.last == 0 || bytes.last == UINT32_MAX);
}

// It is unknown while several may have parts or shares of the file.
void NoteOwner(Object& file, Nanos time, const Activity& owner) {
  Timeline& owners = file.futex.holders;
  if (owner.state != State::kUnknown ||
      (!owners.empty() && owners.back().activity.state != State::kUnknown))
    owners.Append(time, owner);
}

Id LastToTake(const FileLocks& locks, const FileTry& refused) {
  for (const FileTry& held : locks.held | std::views::reverse) {
    if (held.file == refused.file && Overlap(held.bytes, refused.bytes) &&
        !(held.bytes.shared && refused.bytes.shared) && held.thread != refused.thread)
      return held.thread;
  }
  return 0;
}

// The thread has tried again, so its sleeps since the refusal were a wait for that lock.
void CountSleepsAsWait(Thread& thread, const FileTry& refused) {
  Timeline& timeline = thread.sched.timeline;
  const auto first = static_cast<size_t>(timeline.Before(refused.time) + 1);
  if (timeline.size() - first > kMostSpansPerTry) return;
  for (size_t index = first; index < timeline.size(); ++index) {
    Activity& sleep = timeline[index].activity;
    if (sleep.state == State::kSleep || (sleep.state == State::kTimer && !thread.link.juggles))
      sleep = {.other = refused.holder,
               .object = refused.file,
               .syscall = sleep.syscall,
               .state = State::kBlocked,
               .timed = true};
  }
}

}  // namespace

void EnterFileLock(Thread& thread, const Event& entry) {
  const uint32_t size = entry.flags & kLockRanged ? entry.value : 1;
  thread.sched.locking = {entry.position, size == 0 ? UINT32_MAX : entry.position + size - 1,
                          (entry.flags & kLockShared) != 0};
}

void ExitFileLock(Host& host, Thread& thread, Object& file, const Event& exit) {
  FileLocks& locks = host.sched.file_locks;
  FileTry now = {host.now, thread.id, file.id, thread.sched.locking};
  if (exit.value == 0) {
    std::erase_if(locks.held, [&](const FileTry& held) {
      return held.file == file.id && held.thread == thread.id &&
             held.bytes.first >= now.bytes.first && held.bytes.last <= now.bytes.last;
    });
  }
  if (exit.op == Op::kFileUnlock) {
    if (exit.value == 0 && file.futex.acquirer == thread.id) {
      file.futex.acquirer = 0;
      NoteOwner(file, host.now, IsAll(now.bytes) ? Activity{.state = State::kWoken} : Activity{});
    }
    return;
  }
  const bool refused = exit.value == -EAGAIN || exit.value == -EACCES;
  // A try may take other bytes of the file on its way to the one that it wants.
  const auto last = std::ranges::find(locks.refused, thread.id, &FileTry::thread);
  if (last != locks.refused.end() && (refused || Overlap(last->bytes, now.bytes))) {
    if (last->file == file.id) CountSleepsAsWait(thread, *last);
    locks.refused.erase(last);
  }
  if (refused) {
    now.holder = LastToTake(locks, now);
    Remember(locks.refused, now, kMostKept);
  } else if (exit.value == 0) {
    file.futex.acquirer = thread.id;
    const bool sole = IsAll(now.bytes) && !now.bytes.shared;
    NoteOwner(file, host.now,
              sole ? Activity{.other = thread.id, .state = State::kRunning} : Activity{});
    Remember(locks.held, now, kMostKept);
  }
}

}  // namespace stitch::slice
