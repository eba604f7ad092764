// What the kernel programs and the collector share. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

// These mirror event/event.h, which is C++. records_test.cc holds the two together.
enum {
  EV_ENTER,
  EV_EXIT,
  EV_SWITCH_OUT,
  EV_SWITCH_IN,
  EV_WAKE,
  EV_ARRIVE,
  EV_FORK,
  EV_EXEC,
  EV_END,
  EV_GAP,
  EV_FRAME,
  EV_NOTE,
  EV_TASK,
  EV_SAMPLE,
  EV_SOCKET,
  EV_STATE,
  EV_SERVES,
  EV_CODE,
  EV_CPU_WAIT
};
enum {
  OP_OTHER,
  OP_READ,
  OP_WRITE,
  OP_PEEK,
  OP_ACCEPT,
  OP_CONNECT,
  OP_CLOSE,
  OP_POLL,
  OP_FUTEX_WAIT,
  OP_FUTEX_WAKE,
  OP_SLEEP,
  OP_YIELD,
  OP_SYNC,
  OP_FILE_LOCK,
  OP_FILE_UNLOCK,
  OP_SIGNAL,
  OP_WAIT_CHILD,
  OP_URING
};
enum { OFF_PREEMPTED, OFF_SLEEPING, OFF_DISK, OFF_THROTTLED };
enum { REASON_FROZEN = 16, REASON_STOPPED, REASON_OVERSLEPT = 24 };
enum { KIND_TCP, KIND_UNIX, KIND_PIPE, KIND_EVENTFD, KIND_FUTEX, KIND_FILE, KIND_OTHER };
enum { FLAG_UNSURE = 1, FLAG_BITSET = 2, FLAG_PI = 4, FLAG_TIMED = 8, FLAG_ON_STACK = 16 };
// As trace/event/awaited.h has them in an event's flags.
enum { AWAITS_LOCK = 1 << 5, AWAITS_PLACE = 2 << 5, AWAITS_NEWS = 3 << 5, AWAITS_ANY = 3 << 5 };
enum { FLAG_SHARED = 2, FLAG_RANGED = 4 };

// The kernel tells calls/ a little more than an event holds, and that takes it out again. The exit
// of a transfer has some of these flags. The `value` of an entry that uses or opens a socket or
// pipe is its descriptor plus 1. So is the `position` of the exit of a close, whose `object` is
// whatever has the descriptor by then.
// FLAG_PROMPT is on both ends of a counted transfer that was seen before it could move a byte.
enum { FLAG_PROMPT = 16, FLAG_COUNTED = 32, FLAG_SOCKET = 64, FLAG_KERNEL_TLS = 128 };

// How to read a system call's arguments.
enum {
  SHAPE_PLAIN,       // They do not matter.
  SHAPE_FD,          // The first is the descriptor that it acts on.
  SHAPE_RECEIVE,     // The same, and `argument` holds MSG_ flags.
  SHAPE_MESSAGES,    // recvmmsg and sendmmsg, which return a count of messages.
  SHAPE_SPLICE,      // From the first to the third.
  SHAPE_SENDFILE,    // From the second to the first.
  SHAPE_TEE,         // Writes to the second.
  SHAPE_EITHER_WAY,  // Its descriptor is read unless it is open for writing.
  SHAPE_LISTEN,      // The first is a listener: listen and accept.
  SHAPE_PAIR,        // `argument` points to two new descriptors.
  SHAPE_NEW_FD,      // Returns a new descriptor that has no inode of its own.
  SHAPE_SHUTDOWN,    // Its socket is named, for framing/ alone, if it ends the writing.
  SHAPE_URING,
  SHAPE_FUTEX,
  SHAPE_FUTEX_WORD,    // futex_wait and futex_wake.
  SHAPE_FUTEX_VECTOR,  // futex_waitv and futex_requeue.
  SHAPE_FLOCK,
  SHAPE_FCNTL,
  SHAPE_POLL_MILLIS,  // `argument` is a timeout, negative for none.
  SHAPE_POLL_POINTER  // `argument` points to a timeout, or is null.
};

// Where the second and third arguments say that a transfer's bytes are.
enum { BUFFERS_NONE, BUFFERS_ONE, BUFFERS_VECTOR, BUFFERS_MESSAGE };

enum { SYSCALL_SLOTS = 512, NO_ARGUMENT = 6, STACK_BYTES = 1024, NAME_BYTES = 64 };

struct syscall_rule {
  __u8 op;
  __u8 shape;
  __u8 argument;
  __u8 watched;  // A poll: the argument that counts its descriptors. With none, it is a sleep.
  __u8 buffers;
};

enum { SCOPE_NONE, SCOPE_NAMESPACE, SCOPE_PROCESS, SCOPE_CGROUP };

struct scope {
  __u32 kind;
  __u32 pid;        // The root of the process tree.
  __u64 started;    // A process that started later has only reused that pid.
  __u64 cgroup;     // Its id, which is its folder's inode number.
  __u32 hierarchy;  // 0 for cgroup v2.
};

// A process that is left to another collector: see claims.h.
struct cession {
  __u64 since;
  __u64 calls;  // That it and its heirs have made in the scope.
};

enum { SITES_PER_EPOCH = 256 };
enum { SIGNAL_SLOTS = 128, SIGNAL_TIMES = 8 };

// How often a process was sent one signal. The nth time is at n modulo SIGNAL_TIMES, from 0.
struct signal_history {
  __u64 count;
  __u64 times[SIGNAL_TIMES];
  __u32 senders[SIGNAL_TIMES];  // Processes.
};

enum { VISIT_BITS = 6, MOST_RIVALS = 8 };

struct neighbour_time {
  __u64 task;
  __u64 born;
  __u64 time;
};

// See framing/bpf/whole_replies.h. Its searches look a little past what it has read.
enum { READ_HEAD_BYTES = 512 };
struct reply_head {
  __u8 bytes[READ_HEAD_BYTES + 60];
  __u32 length_at;
} __attribute__((aligned(64)));

// The state of one CPU's ring of events. `head` and `tail` count slots from the first ever.
struct cpu_state {
  __u64 head;           // Slots handed out.
  __u64 tail;           // Slots read. Only user space writes it.
  __u32 excerpts_head;  // Bytes of the ring of excerpts: handed out, given back, and surely read.
  __u32 excerpts_tail;
  __u32 excerpts_read;
  __u64 ring_full;
  __u64 table_full;
  __u64 lost_since;     // The time of the first loss since user space cleared this.
  __u64 rescued_calls;  // Exits that the first program missed and a stand-in did not.
  __u64 rescued_arrivals;
  __u64 excerpts_lost;
  __u64 untraced_since;  // When untraced tasks took the CPU,
  __u64 last_traced;     // and the id of the thread that they took it from, or 0 if it was idle.
  __u64 counted;         // Their turns are summed up to this time: see neighbours.h.
  __u64 all_turns;
  __u64 most_turns;
  __u64 rival_count;
  struct neighbour_time rivals[MOST_RIVALS];  // Those of them that have had most of the time.
  __u64 visits[1 << VISIT_BITS];              // The marks of arrivals that were just handled.
  struct reply_head reply_head;
};

// Says that the object with some tag has this id, and is defined in this epoch. It is written once
// an epoch and takes no lock: a mix of two writes fails the check.
struct shortcut {
  __u64 check;  // Of the tag and the two words below.
  __u64 id_and_epoch;
  __u64 bases;  // TCP: the sequence number of the first byte out << 32 | that of the first byte in.
  __u64 ever;   // Not 0 once any socket whose shortcut would be here has had an entry.
};

// Laid out as stitch::Event, with `marks` and `lap` in its padding.
struct event_record {
  __u64 time;
  __u32 thread;
  __u32 object;
  __u32 position;
  __s32 value;
  __u8 type;
  __u8 op;
  __u8 flags;
  __u8 marks;
  __u16 syscall;
  __u16 lap;  // Written last: 1 + the number of times that the ring has wrapped.
};

// Mostly no program runs at a call's entry. If the thread leaves its CPU, wakes another or forks in
// it, the entry is reported then. Otherwise the exit's record stands for both.
enum {
  MARK_WITH_ENTRY = 1,
  MARK_BEGAN = 2,  // The entry was at `began`,
  MARK_EARLY = 4,  // or a little before its bytes could be read.
  MARK_EXCERPT = 8,
  MARK_NO_EXCERPT = 16,  // One was wanted.
  MARK_NOTES = 32,       // The next slot has call_notes.
  MARK_WHOLE_REPLY =
      64  // In place of an excerpt. `excerpt` is its status, and `began` a read's `written`.
};

// As far as `marks` say. Without these, all are 0.
struct call_notes {
  __u32 began;  // The low bits of a time.
  __s32 entry_value;
  __u32 entry_position;
  __u32 excerpt;
};

union ring_slot {
  struct event_record event;
  struct call_notes notes;
};

// Only the first part of a ring has memory of its own. When more than that is unread, the rest lies
// in blocks that the kernel allocates, and user space frees.
enum { SPILLED_EVENTS, SPILLED_EXCERPTS };
struct spill_key {
  __u16 kind;
  __u16 ring;
  __u32 number;  // Of a position in the ring, divided by one of the sizes below.
};

// What begins in a block ends there too. With its header, a block fills a page.
enum { SPILL_SLOTS = 124, SPILL_EXCERPT_BYTES = 1920 };
struct spill_block {
  union ring_slot slots[SPILL_SLOTS + 1];  // The `lap` of a finished record is 1.
};

// The other records share one ring. Each follows 8 bytes that hold its kind.
enum {
  RECORD_THREAD,
  RECORD_CGROUPS,
  RECORD_OBJECT,
  RECORD_SITE,
  RECORD_SAMPLE,
  RECORD_SLEEPER,
  RECORD_GO_STACK,
  RECORD_RESIDENT,
  RECORD_LEFT,  // The identity of a process that has left the scope.
};

// An id is defined before its first use in each epoch, so user space only keeps a cache.
struct thread_record {
  __u32 id;
  __u32 process;
  __u32 tid;
  __u32 pid;
  __u32 own_tid;  // In the thread's own PID namespace.
  __u32 own_pid;
  __u32 traced;
  __u32 cgroups;         // The id of an earlier cgroups_record.
  __u64 identity;        // Of the process. It is the same for all collectors on this kernel.
  __u64 program_system;  // The magic number of its file system.
  __u64 program_file;    // Tells its open file, which a fork shares, from others.
  __u64 only_forked;     // The process has run no program since its fork.
  __u64 age;             // Of the process, in nanoseconds.
  __u32 of_kernel;
  __u32 named_after_input;  // Its process had read from a socket.
  char name[16];
  char command[16];  // The name of the process's first thread.
  char program[NAME_BYTES];
};

enum { CGROUP_TEXT_BYTES = 4096, CGROUP_NAME_BYTES = 256 };

// For each hierarchy, the names from a cgroup up to the root, and then an empty one. Each ends in a
// zero byte. The root is that of the collector's cgroup namespace, for what lies below that.
struct cgroups_record {
  __u32 id;
  __u32 bytes;
  char names[CGROUP_TEXT_BYTES + CGROUP_NAME_BYTES];
};

struct object_record {
  __u32 id;
  __u32 process;
  __u64 key;
  __u8 kind;
  __u8 accepted;
  __u8 paired;
  __u8 addressed;  // UDP: `remote` is from a datagram, and holds until the next such record.
  __u16 local_port;
  __u16 remote_port;
  __u8 local[16];
  __u8 remote[16];
  char name[NAME_BYTES];
};

// A wait on a futex: enough to find its symbol or call site. It never leaves the host.
struct site_record {
  __u32 id;
  __u32 pid;
  __u32 process;
  __u32 stack_bytes;
  __u32 waits;   // On this futex so far. A private one counts about one an epoch.
  __u32 caller;  // Differs between places in the code.
  __u64 address;
  __u64 ip;
  __u64 sp;
  __u64 bp;
  __u64 lr;
  __u8 stack[STACK_BYTES];
};
