// Which threads are traced, and their ids.
#pragma once

#include "cgroups.h"
#include "trace/collector/framing/bpf/copying.h"
#include "trace/collector/links/bpf/nginx_state.h"
#include "trace/collector/links/bpf/task_state.h"

// The object that a system call in progress acts on.
struct target {
  u64 address;  // Its key in `objects`; 0 for none.
  u64 within;
  u32 id;
  u32 epoch;  // Until this passes, the table need not be asked again.
  u32 start;  // The byte position when the call was first seen.
  u32 base;   // TCP: the sequence number of position 0.
  u32 out_base;
  u8 kind;
  u8 direction;
  bool moves;  // The call transfers bytes.
  bool defined;
  bool late;      // That was at its exit,
  bool prompt;    // or before it could move a byte.
  bool known;     // By its shortcut.
  bool datagram;  // The call reads or writes a UDP socket.
};

struct thread {
  u32 id;
  u32 process;
  u32 epoch;              // In which it was last defined.
  u32 tid, pid, own_tid;  // Kept, since a dying task gives them up before its last event.
  u64 stamp;              // Its scope_stamp.
  // For samples.h. Each time is 0 for none.
  u64 asleep_since;
  u64 sampled_sleep;  // The start of a sleep whose user stack is wanted.
  u32 unsampled_sleep;
  u32 futex_caller;  // A hash of where it last waited on a futex.
  u8 sleep_kind;
  u8 sleep_looks;       // How often this sleep was sampled while it lasted.
  u8 futex_sleep;       // The kind that its runtime gives its futex wait, or 0.
  u8 stop_reason;       // See stops.h.
  bool in_tls_library;  // And has used no socket there yet: see openssl.h.
  // The system call in progress, once its entry has been reported, or else the last one.
  bool in_call;
  bool returned;  // It has begun no call since its last exit. See machine.h.
  u8 shape;
  u8 buffers;
  u8 op;
  u8 flags;
  u16 syscall;
  u64 signature;
  struct nginx_state nginx;
  struct task_state tasks;
  struct target target;
  struct target other;  // The pipe of a splice, whose bytes are counted without an event.
  struct copying copying;
  u64 stopped_since;
  u64 queue;  // These two are for neighbours.h.
  u64 throttled_before;
  u64 awaited_disk, disk_bytes;           // See disks.h.
  u64 registers;                          // Where they are saved.
  u32 timeout, deadline, deadline_since;  // See deadlines.h.
  // A name that a thread is given in answer to input may be a request's, so it keeps the one
  // before.
  char kept_name[16];  // Empty if its present one will do.
  bool has_input;      // It has read from a socket.
  bool was_named;
  bool named_after_input;
  struct {
    u64 object, id;
    u32 client;
  } last_virtual;  // See parks.h.
  struct python_thread python;
  struct python_walk walk;
  struct object_view view;
  struct python_rule rule;  // For that object.
};

// A thread's state is in the seat that its task's address leads to, which takes no helper call to
// find. If that seat was taken, it is in the task's storage.
struct seat {
  u64 task;     // Holds it from its first event to its last switch. 0 if free.
  u32 tgid;     // If that switch was missed, another process that gets the address is not traced.
  u32 crowded;  // Some thread has found it taken.
  struct thread thread;
} __attribute__((aligned(64)));

enum { SEAT_BITS = 11 };

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);  // For its alignment.
  __uint(max_entries, 1 << SEAT_BITS);
  __type(key, u32);
  __type(value, struct seat);
} seats SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_TASK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct thread);
} threads SEC(".maps");

// Stamps of tasks that were found out of scope, by tid. It keeps their system calls cheap.
u64 outsiders[1 << 14];

// The processes that are left to another collector, by identity: see claims.h.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(max_entries, 1 << 12);
  __type(key, u64);
  __type(value, struct cession);
} ceded SEC(".maps");

// The inode of the collector's executable, noted in the self-test.
u64 own_program;

static __always_inline u64* outsider_stamp(struct task_struct* task) {
  return &outsiders[task->pid & (sizeof(outsiders) / sizeof(*outsiders) - 1)];
}

static __always_inline u64 program_of(u64 task) {
  return (u64)BPF_CORE_READ((struct task_struct*)task, mm, exe_file, f_inode);
}

// Whether the kernel's string at `text` is `name`, which has up to 23 letters.
static __always_inline bool is_name(const void* text, const char name[24]) {
  u64 read[3] = {}, wanted[3];
  __builtin_memcpy(wanted, name, sizeof(wanted));
  bpf_probe_read_kernel_str(read, sizeof(read), text);
  return ((read[0] ^ wanted[0]) | (read[1] ^ wanted[1]) | (read[2] ^ wanted[2])) == 0;
}

// By the names that our package and image give them: each container has an inode of its own.
__noinline int is_part_of_stitch(u64 address) {
  struct task_struct* task = (void*)address;
  const void* program = BPF_CORE_READ(task, mm, exe_file, f_path.dentry, d_name.name);
  const void* unit = BPF_CORE_READ(task, cgroups, dfl_cgrp, kn, name);
  return is_name(program, (const char[24]){"stitch"}) ||
         is_name(program, (const char[24]){"stitch-etcd"}) ||
         is_name(unit, (const char[24]){"stitch-etcd.service"});
}

// A stitcher beside the application would otherwise add its own calls to the host's requests.
static __always_inline bool is_left_out(u64 task) {
  return scope.kind != SCOPE_PROCESS &&
         (program_of(task) == own_program || is_part_of_stitch(task));
}

static __always_inline u64 identity_of(u64 task) {
  struct task_struct* leader = BPF_CORE_READ((struct task_struct*)task, group_leader);
  return spread(BPF_CORE_READ(leader, start_time)) + BPF_CORE_READ(leader, tgid);
}

__noinline int is_ceded(u64 task) {
  u64 identity = identity_of(task);
  return bpf_map_lookup_elem(&ceded, &identity) != 0;
}

// Counts a call of an untraced task, if it is left to another collector. So is what a ceded process
// has started since, while that stays in its cgroups: the other collector surely has it too.
__noinline int count_if_ceded(u64 task) {
  enum { MOST_GENERATIONS = 8 };
  if (!cessions) return false;
  u64 cgroups = READ_ADDRESS(task_struct, task, cgroups), born = ~0ULL;
  for (int generation = 0; generation < MOST_GENERATIONS; generation++) {
    u64 identity = identity_of(task);
    struct cession* cession = bpf_map_lookup_elem(&ceded, &identity);
    if (cession && cession->since < born) {
      __sync_fetch_and_add(&cession->calls, 1);
      return true;
    }
    born = BPF_CORE_READ((struct task_struct*)task, group_leader, start_time);
    task = (u64)BPF_CORE_READ((struct task_struct*)task, real_parent);
    if (READ_ADDRESS(task_struct, task, cgroups) != cgroups) break;
  }
  return false;
}

// Changes whenever the task may have entered or left the scope.
static __always_inline u64 scope_stamp(struct task_struct* task) {
  return address_of(task->cgroups) + cessions;
}

// The task's number in the collector's PID namespace, 0 if it is not visible there, or in its own.
static __noinline u32 task_number(u64 task, bool own) {
  u64 pid = (u64)BPF_CORE_READ((struct task_struct*)task, thread_pid);
  u32 deepest = BPF_CORE_READ((struct pid*)pid, level);
  u64 numbers = pid + OFFSET(pid, numbers);
  if (own)
    return BPF_CORE_READ((struct upid*)(numbers + deepest * bpf_core_type_size(struct upid)), nr);
  for (u32 level = 0; level < 8; level++) {
    barrier_var(deepest);  // Or the compiler merges the two bounds into one that 6.1 cannot follow.
    if (level > deepest) break;
    struct upid* number = (void*)(numbers + level * bpf_core_type_size(struct upid));
    if (BPF_CORE_READ(number, ns, ns.inum) == pid_namespace) return BPF_CORE_READ(number, nr);
  }
  return 0;
}

static __always_inline u32 process_number(u64 task) {
  return task_number((u64)BPF_CORE_READ((struct task_struct*)task, group_leader), false);
}

// A global function, so that the verifier walks the inner loop once.
__noinline int is_scope_root(u64 task) {
  return process_number(task) == scope.pid &&
         BPF_CORE_READ((struct task_struct*)task, group_leader, start_time) <= scope.started;
}

static __always_inline bool descends_from_root(u64 task) {
  for (int depth = 0; depth < 64; depth++) {
    if (is_scope_root(task)) return true;
    task = (u64)BPF_CORE_READ((struct task_struct*)task, real_parent);
    if (BPF_CORE_READ((struct task_struct*)task, pid) == 0) break;
  }
  return false;
}

__noinline int is_deputy(u64 task) {
  return deputy_pid != 0 &&
         (process_number(task) == deputy_pid ||
          process_number((u64)BPF_CORE_READ((struct task_struct*)task, real_parent)) == deputy_pid);
}

// A thread that is taken in stays in, with its descendants, so this must never see half a scope.
__noinline int in_scope(u64 task) {
  u32 tester = *(volatile u32*)&self_test_tid;
  if (tester != 0 && task_number(task, false) == tester) {
    own_program = program_of(task);
    own_cgroup_root = (u64)BPF_CORE_READ((struct task_struct*)task, nsproxy, cgroup_ns, root_cset);
    return true;
  }
  u32 kind = *(volatile u32*)&scope.kind;
  keep_order();
  if (kind == SCOPE_NONE) return false;
  u32 pid = process_number(task);
  if (pid == own_pid || is_deputy(task) || is_left_out(task)) return false;
  if (kind == SCOPE_PROCESS) return descends_from_root(task);
  if (kind == SCOPE_CGROUP) return is_under_scope_cgroup(READ_ADDRESS(task_struct, task, cgroups));
  return pid != 0;
}

static __always_inline struct seat* seat_of(struct task_struct* task) {
  u32 index = hash_index(address_of(task), SEAT_BITS);
  return bpf_map_lookup_elem(&seats, &index);
}

static __always_inline struct thread* find_thread(struct task_struct* task) {
  struct seat* seat = seat_of(task);
  if (!seat) return 0;
  if (likely(seat->task == address_of(task) && seat->tgid == task->tgid))
    return seat->thread.id ? &seat->thread : 0;
  if (likely(!seat->crowded)) return 0;
  struct thread* thread = bpf_task_storage_get(&threads, task, 0, 0);
  return thread && thread->id ? thread : 0;
}

static __always_inline struct thread* place_thread(struct task_struct* task) {
  struct seat* seat = seat_of(task);
  if (!seat) return 0;
  u64 holder = __sync_val_compare_and_swap(&seat->task, 0, address_of(task));
  if (holder == 0 || holder == address_of(task)) {
    __builtin_memset(&seat->thread, 0, sizeof(seat->thread));
    keep_order();
    seat->tgid = task->tgid;
    return &seat->thread;
  }
  seat->crowded = true;
  return bpf_task_storage_get(&threads, task, 0, BPF_LOCAL_STORAGE_GET_F_CREATE);
}

static __always_inline void leave_seat(struct task_struct* task) {
  struct seat* seat = seat_of(task);
  if (seat && seat->task == address_of(task)) seat->task = 0;
}

// One id for a process and the program that it runs.
static __noinline u32 process_id(u64 task) {
  struct task_struct* leader = BPF_CORE_READ((struct task_struct*)task, group_leader);
  u64 token = BPF_CORE_READ(leader, start_time) + BPF_CORE_READ(leader, self_exec_id);
  // The odd address keeps it apart from the leader as a neighbour.
  struct object* process = get_object((u64)leader + 1, 0, token, KIND_OTHER);
  return process ? process->id : 0;
}

// Null if the table has lost it.
static __always_inline struct object* find_process(u64 task) {
  return find_object((u64)BPF_CORE_READ((struct task_struct*)task, group_leader) + 1, 0);
}

// Allocates, so it must not be called under the scheduler's locks.
static __always_inline struct thread* add_thread(struct task_struct* task, u32 process) {
  struct thread* thread = place_thread(task);
  if (!thread) {
    count_loss(false);
    return 0;
  }
  if (!process) tell_news();  // It may be due probes, or be another collector's.
  thread->process = process ?: process_id(address_of(task));
  thread->stamp = scope_stamp(task);
  thread->epoch = 0;
  thread->in_call = false;
  thread->registers = address_of((void*)bpf_task_pt_regs(task));
  thread->id = new_id();
  return thread;
}

static __always_inline void read_program_name(void* name, u32 size, u64 task) {
  bpf_probe_read_kernel_str(
      name, size,
      BPF_CORE_READ((struct task_struct*)task, mm, exe_file, f_path.dentry, d_name.name));
}

static __always_inline void describe_task(struct thread_record* record, u64 address) {
  struct task_struct* task = (void*)address;
  __builtin_memset(record, 0, sizeof(*record));
  BPF_CORE_READ_STR_INTO(&record->name, task, comm);
  record->program_file = spread((u64)BPF_CORE_READ(task, mm, exe_file)) +
                         BPF_CORE_READ((struct inode*)program_of(address), i_ino);
  record->of_kernel = BPF_CORE_READ(task, flags) & PF_KTHREAD;
  read_program_name(record->program, sizeof(record->program), address);
}

#define JUST_STARTED_NS 1000000000ULL

__noinline int number_task(u64 task, struct thread* thread) {
  if (!thread || !BPF_CORE_READ((struct task_struct*)task, thread_pid)) return 0;
  thread->tid = task_number(task, false);
  thread->own_tid = task_number(task, true);
  thread->pid = process_number(task);
  return 0;
}

__noinline int send_thread(u64 task, struct thread* thread) {
  if (!thread) return false;
  number_task(task, thread);
  u32 cgroups = cgroups_id(READ_ADDRESS(task_struct, task, cgroups));
  if (!cgroups) return false;
  struct task_struct* leader = BPF_CORE_READ((struct task_struct*)task, group_leader);
  struct thread_record* record = reserve(RECORD_THREAD, sizeof(*record));
  if (!record) return false;
  describe_task(record, task);
  if (thread->kept_name[0]) __builtin_memcpy(record->name, thread->kept_name, sizeof(record->name));
  record->id = thread->id;
  record->process = thread->process;
  record->tid = thread->tid;
  record->pid = thread->pid;
  record->own_tid = thread->own_tid;
  record->own_pid = task_number((u64)leader, true);
  BPF_CORE_READ_STR_INTO(&record->command, leader, comm);
  record->identity = identity_of(task);
  record->age = bpf_ktime_get_ns() - BPF_CORE_READ(leader, start_time);
  record->only_forked = BPF_CORE_READ(leader, flags) & PF_FORKNOEXEC;
  record->traced = true;
  record->named_after_input = thread->named_after_input;
  record->cgroups = cgroups;
  record->program_system = BPF_CORE_READ((struct inode*)program_of(task), i_sb, s_magic);
  submit(record);
  thread->epoch = epoch;
  return true;
}

static __always_inline bool define_thread(struct task_struct* task, struct thread* thread) {
  return likely(thread->epoch == epoch) || send_thread(address_of(task), thread);
}

static __always_inline struct object* neighbour_entry(u64 task) {
  return get_object(task, 0, READ(task_struct, task, start_time), KIND_OTHER);
}

// Null unless the task is known to have taken a name.
static __always_inline struct object* renamed_neighbour(u64 task) {
  struct object* entry = find_object(task, 0);
  return entry && entry->renamed && entry->token == READ(task_struct, task, start_time) ? entry : 0;
}

// The id of a task that is not traced, but took a traced thread's CPU or woke it. 0 on failure.
__noinline u32 neighbour_id(u64 task) {
  struct object* entry = neighbour_entry(task);
  if (!entry) return 0;
  if (entry->epoch == epoch) return entry->id;
  u32 process = process_id(task);
  u32 tid = task_number(task, false);
  u32 pid = process_number(task);
  struct thread_record* record = reserve(RECORD_THREAD, sizeof(*record));
  if (!record) return 0;
  describe_task(record, task);
  // Its input is not seen, so any later name may be a request's.
  if (entry->renamed) read_program_name(record->name, sizeof(record->name), task);
  record->id = entry->id;
  record->process = process;
  record->tid = tid;
  record->pid = pid;
  submit(record);
  entry->epoch = epoch;
  return entry->id;
}

// The id of the other party to a switch or a wake, or 0 if it could not be defined.
static __always_inline u32 party_id(struct task_struct* task, struct thread* thread) {
  if (!thread) return neighbour_id(address_of(task));
  return define_thread(task, thread) ? thread->id : 0;
}

static __always_inline void emit_for(struct task_struct* task, struct thread* thread, u8 type) {
  struct event_record event = {.thread = thread->id, .type = type};
  emit(&event, define_thread(task, thread));
}

static __always_inline void release_thread(struct task_struct* task, struct thread* thread) {
  emit_for(task, thread, EV_END);
  thread->id = 0;
  u64* left = reserve(RECORD_LEFT, sizeof(*left));
  if (!left) return;
  *left = identity_of(address_of(task));
  submit(left);
}

// The current task's state if it is traced. Here tasks enter the scope, and leave a cgroup's.
static __always_inline struct thread* current_thread(struct task_struct* task) {
  struct thread* thread = find_thread(task);
  u64 stamp = scope_stamp(task);
  if (thread) {
    if (likely(thread->stamp == stamp)) return thread;
    thread->stamp = stamp;
    thread->epoch = 0;
    if ((scope.kind != SCOPE_CGROUP || in_scope(address_of(task))) && !is_ceded(address_of(task)))
      return thread;
    release_thread(task, thread);
    return 0;
  }
  u64* outsider = outsider_stamp(task);
  stamp += task->start_time + epoch;
  if (likely(*outsider == stamp)) return 0;
  if (!in_scope(address_of(task))) {
    *outsider = stamp;
    return 0;
  }
  if (count_if_ceded(address_of(task))) return 0;
  return add_thread(task, 0);
}
