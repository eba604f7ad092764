#include "trace/collector/bpf/records.h"

#include <gtest/gtest.h>

#include <bit>

#include "trace/event/event.h"
#include "trace/event/file_lock.h"
#include "trace/event/reason.h"

namespace stitch {
namespace {

template <typename Enum>
void ExpectSame(std::initializer_list<std::pair<int, Enum>> pairs) {
  for (const auto& [kernel, user] : pairs) EXPECT_EQ(kernel, static_cast<int>(user));
}

TEST(Records, EnumsMirrorTheEventModel) {
  using enum Type;
  ExpectSame<Type>({{EV_ENTER, kEnter},
                    {EV_EXIT, kExit},
                    {EV_SWITCH_OUT, kSwitchOut},
                    {EV_SWITCH_IN, kSwitchIn},
                    {EV_WAKE, kWake},
                    {EV_ARRIVE, kArrive},
                    {EV_FORK, kFork},
                    {EV_EXEC, kExec},
                    {EV_END, kEnd},
                    {EV_GAP, kGap},
                    {EV_FRAME, kFrame},
                    {EV_NOTE, kNote},
                    {EV_TASK, kTask},
                    {EV_SAMPLE, kSample},
                    {EV_SOCKET, kSocket},
                    {EV_STATE, kState},
                    {EV_CPU_WAIT, kCpuWait}});
  ExpectSame<Reason>({{REASON_FROZEN, Reason::kFrozen},
                      {REASON_STOPPED, Reason::kStopped},
                      {REASON_OVERSLEPT, Reason::kOverslept}});
  ExpectSame<Op>({{OP_OTHER, Op::kOther},
                  {OP_READ, Op::kRead},
                  {OP_WRITE, Op::kWrite},
                  {OP_PEEK, Op::kPeek},
                  {OP_ACCEPT, Op::kAccept},
                  {OP_CONNECT, Op::kConnect},
                  {OP_CLOSE, Op::kClose},
                  {OP_POLL, Op::kPoll},
                  {OP_FUTEX_WAIT, Op::kFutexWait},
                  {OP_FUTEX_WAKE, Op::kFutexWake},
                  {OP_SLEEP, Op::kSleep},
                  {OP_YIELD, Op::kYield},
                  {OP_SYNC, Op::kSync},
                  {OP_FILE_LOCK, Op::kFileLock},
                  {OP_FILE_UNLOCK, Op::kFileUnlock},
                  {OP_SIGNAL, Op::kSignal},
                  {OP_WAIT_CHILD, Op::kWaitChild},
                  {OP_URING, Op::kUring}});
  ExpectSame<Off>({{OFF_PREEMPTED, Off::kPreempted},
                   {OFF_SLEEPING, Off::kSleeping},
                   {OFF_DISK, Off::kDisk},
                   {OFF_THROTTLED, Off::kThrottled}});
  using Kind = ObjectKind;
  ExpectSame<Kind>({{KIND_TCP, Kind::kTcp},
                    {KIND_UNIX, Kind::kUnix},
                    {KIND_PIPE, Kind::kPipe},
                    {KIND_EVENTFD, Kind::kEventFd},
                    {KIND_FUTEX, Kind::kFutex},
                    {KIND_FILE, Kind::kFile},
                    {KIND_OTHER, Kind::kOther}});
  ExpectSame<uint8_t>({{FLAG_UNSURE, kPositionUnsure},
                       {FLAG_BITSET, kFutexBitset},
                       {FLAG_PI, kFutexPi},
                       {FLAG_TIMED, kTimed},
                       {FLAG_ON_STACK, kFutexOnStack},
                       {FLAG_SHARED, kLockShared},
                       {FLAG_RANGED, kLockRanged}});
}

TEST(Records, AnEventRecordIsAnEvent) {
  EXPECT_EQ(std::bit_cast<Event>(event_record{1, 2, 3, 4, -5, EV_EXIT, OP_WRITE, 6, 9, 7, 8}),
            (Event{1, 2, 3, 4, -5, Type::kExit, Op::kWrite, 6, 7}));
}

}  // namespace
}  // namespace stitch
