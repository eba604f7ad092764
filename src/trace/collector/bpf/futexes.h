// What a futex call does, and to which futex.
#pragma once

#include "files.h"
#include "stack_copies.h"

enum {
  FUTEX_WAIT,
  FUTEX_WAKE,
  FUTEX_REQUEUE = 3,
  FUTEX_CMP_REQUEUE,
  FUTEX_WAKE_OP,
  FUTEX_LOCK_PI,
  FUTEX_UNLOCK_PI,
  FUTEX_WAIT_BITSET = 9,
  FUTEX_WAKE_BITSET,
  FUTEX_WAIT_REQUEUE_PI,
  FUTEX_CMP_REQUEUE_PI,
  FUTEX_LOCK_PI2,
  FUTEX_COMMAND_MASK = 127,
  FUTEX_PRIVATE = 128,
  FUTEX_TID_MASK = 0x3fffffff
};

// The bytes of stack that a C library uses between its caller and the system call, at most.
enum { NEAREST_FRAMES = 384 };

struct backing {
  u64 address;
  u64 inode;  // 0 for memory that is not shared.
  u64 offset;
};

static long read_backing(struct task_struct* task, struct vm_area_struct* area,
                         struct backing* backing) {
  if (!(area->vm_flags & VM_MAYSHARE)) return 0;
  backing->inode = (u64)BPF_CORE_READ(area, vm_file, f_inode);
  backing->offset = (area->vm_pgoff << page_shift) + backing->address - area->vm_start;
  return 0;
}

// A futex in shared memory is its file and offset. The search fails while the address space is
// being changed, so each process also remembers the last answer under the address.
static __always_inline void find_backing(u32 process, struct backing* backing) {
  struct object* memo = get_object(backing->address, (u64)process << 32, 1, KIND_OTHER);
  bool found =
      bpf_find_vma(bpf_get_current_task_btf(), backing->address, read_backing, backing, 0) == 0;
  if (!memo) return;
  if (found) {
    memo->key = backing->inode;
    *(u64*)memo->bytes = backing->offset;
  } else {
    backing->inode = memo->key;
    backing->offset = *(u64*)memo->bytes;
  }
}

static __always_inline void send_site(const struct thread* thread, struct object* object,
                                      u64 address) {
  struct site_record* record = reserve(RECORD_SITE, sizeof(*record));
  if (!record) return;
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(bpf_get_current_task_btf());
  record->id = object->id;
  record->pid = thread->pid;
  record->process = thread->process;
  record->waits = object->waits;
  record->caller = object->bytes[OUT];
  record->address = address;
  record->ip = regs->ip;
  record->sp = regs->sp;
  record->bp = if_allowed(regs->fp);
  record->lr = if_allowed(link_register(regs));
  record->stack_bytes = copy_stack(record->stack, record->sp, STACK_BYTES, STACK_PIECE_BYTES);
  submit(record);
}

// A futex is described at its first wait, within an allowance since many are used only once, and
// again ever more rarely, in case user space was too busy.
// It is also described when it has another caller, since that may be a new lock in a freed one's
// place.
static __always_inline bool wants_site(struct object* object, u32 caller) {
  enum { KEPT_FOR_FIRST_WAITS = SITES_PER_EPOCH / 2 };
  u32 waits = ++object->waits;
  if (waits == 1 || caller != object->bytes[OUT]) {
    s32 kept = waits == 1 ? 0 : KEPT_FOR_FIRST_WAITS;
    if (site_allowance > kept && __sync_fetch_and_add(&site_allowance, -1) > kept) {
      object->waits = 1;
    } else if (waits == 1 || (waits & (waits - 1)) != 0) {
      return false;
    }
    object->bytes[OUT] = caller;
    return true;
  }
  return (waits & (waits - 1)) == 0;
}

// A hash of the stack's depth, and of the program's addresses near its top.
__noinline u32 caller_hash(void) {
  struct address_filter filter = filter_of_current();
  u64 words[12];
  bpf_probe_read_user(words, sizeof(words), (void*)filter.sp);
  u64 hash = filter.sp & 0xfff;
#pragma unroll
  for (int at = 0; at < 12; at++) {
    u64 offset = words[at] - filter.code;
    // No branch, so that the verifier has one path to walk.
    u64 inside = (__s64)(~offset & (offset - filter.code_bytes)) >> 63;
    barrier_var(inside);
    hash = spread(hash) + (offset & inside);
  }
  return spread(hash) >> 32;
}

__noinline int open_futex(struct thread* thread, u64 address, u32 is_private) {
  if (!thread) return 0;
  struct target* target = &thread->target;
  // Each caller's waits have a tag of their own, so that one in each epoch gets to `wants_site`.
  u32 caller = thread->op == OP_FUTEX_WAIT ? caller_hash() | 1 : 0;
  thread->futex_caller = caller;
  u64 tag = address + spread(thread->process + ((u64)caller << 32));
  target->epoch = epoch;
  u64 unused;
  if (is_private && (target->id = take_shortcut(tag, tag, target->epoch, &unused))) {
    target->address = address;
    target->within = thread->process;
    target->kind = KIND_FUTEX;
    target->defined = true;
    return 0;
  }
  struct backing backing = {address};
  if (!is_private) find_backing(thread->process, &backing);

  target->address = backing.inode ?: address;
  target->within = backing.inode ? backing.offset + 1 : thread->process;
  u64 token = backing.inode ? READ(inode, backing.inode, i_ino) : 1;
  struct object* object = get_object(target->address, target->within, token, KIND_FUTEX);
  if (!object) return 0;
  if (object->key == 0) {
    object->bytes[IN] = backing.inode ? 0 : thread->process;
    object->key = address;
  }
  aim(target, object, 0);
  if (is_private) leave_shortcut(tag, tag, object, 0);
  if (thread->op == OP_FUTEX_WAIT && wants_site(object, caller)) send_site(thread, object, address);
  return 0;
}

// The tid that a lock records as its owner. User space drops one that names no thread of the
// process, since the word may be anything.
static __always_inline u32 owner_hint(u64 address, u32 command, u32 expected) {
  u32 word = 0;
  if (command == FUTEX_LOCK_PI || command == FUTEX_LOCK_PI2) {
    bpf_probe_read_user(&word, sizeof(word), (void*)address);
    return word & FUTEX_TID_MASK;
  }
  // A contended pthread mutex of glibc holds 2, and 8 bytes on its owner and a count of its users.
  // Other locks that hold 2, such as Rust's and malloc's, may have any small number there.
  struct {
    u32 owner, users;
  } mutex = {};
  if (expected == 2) bpf_probe_read_user(&mutex, sizeof(mutex), (void*)(address + 8));
  return mutex.users != 0 ? mutex.owner : 0;
}

// Up to musl 1.2.3 a semaphore sleeps on -1, as its read-write lock and much else do. Both count
// their waiters next, and then keep their scope: the semaphore as the call's flag, and the lock as
// its opposite. The semaphore is reported as later ones sleep, and the lock is marked.
static __always_inline u32 awaited_value(struct thread* thread, u64 address, u32 operation,
                                         u32 expected) {
  struct {
    u32 waiters, scope;
  } next = {};
  if (expected != ~0U || (operation & ~FUTEX_PRIVATE) != FUTEX_WAIT) return expected;
  bpf_probe_read_user(&next, sizeof(next), (void*)(address + 4));
  if (next.waiters - 1 >= 1 << 16) return expected;
  if (next.scope == (operation ^ FUTEX_PRIVATE)) thread->flags |= AWAITS_LOCK;
  return next.scope == operation ? 1U << 31 : expected;
}

struct futex_call {
  u64 address;
  u32 operation;  // A command, and FUTEX_PRIVATE.
  u32 value;
  bool timed;
};

// The newer calls, as the old one would put them. A wait for several futexes has no address.
static __always_inline struct futex_call futex_call_of(const struct thread* thread,
                                                       struct pt_regs* regs) {
  struct futex_call call = {regs->first, regs->second, regs->third, regs->fourth != 0};
  if (likely(thread->shape == SHAPE_FUTEX)) return call;
  struct {
    u64 value, address, flags;
  } first = {regs->second, call.address, regs->fourth};
  bool waits = thread->op == OP_FUTEX_WAIT;
  if (thread->shape == SHAPE_FUTEX_WORD) {
    call.timed = regs->fifth != 0;
  } else if (waits && (u32)regs->second > 1) {
    first.value = first.address = 0;
  } else {
    bpf_probe_read_user(&first, sizeof(first), (void*)call.address);
  }
  call.address = first.address;
  call.operation = (waits ? FUTEX_WAIT : FUTEX_WAKE) | (first.flags & FUTEX_PRIVATE);
  if (waits) call.value = first.value;
  return call;
}

static __always_inline void begin_futex(struct thread* thread, struct pt_regs* regs,
                                        struct call_notes* notes) {
  struct futex_call call = futex_call_of(thread, regs);
  const u32 waits = 1 << FUTEX_WAIT | 1 << FUTEX_WAIT_BITSET | 1 << FUTEX_WAIT_REQUEUE_PI |
                    1 << FUTEX_LOCK_PI | 1 << FUTEX_LOCK_PI2;
  const u32 wakes = 1 << FUTEX_WAKE | 1 << FUTEX_WAKE_BITSET | 1 << FUTEX_WAKE_OP |
                    1 << FUTEX_REQUEUE | 1 << FUTEX_CMP_REQUEUE | 1 << FUTEX_CMP_REQUEUE_PI |
                    1 << FUTEX_UNLOCK_PI;
  const u32 bitsets = 1 << FUTEX_WAIT_BITSET | 1 << FUTEX_WAKE_BITSET;
  const u32 inheriting = 1 << FUTEX_LOCK_PI | 1 << FUTEX_LOCK_PI2 | 1 << FUTEX_UNLOCK_PI;
  u32 command = call.operation & FUTEX_COMMAND_MASK;
  u32 bit = command < 32 ? 1 << command : 0;
  if (!(bit & (waits | wakes))) return;
  thread->op = bit & waits ? OP_FUTEX_WAIT : OP_FUTEX_WAKE;
  thread->flags = (bit & bitsets ? FLAG_BITSET : 0) | (bit & inheriting ? FLAG_PI : 0);
  notes->entry_value = bit & inheriting ? command == FUTEX_UNLOCK_PI : call.value;
  if (bit & waits) {
    if (call.timed) thread->flags |= FLAG_TIMED;
    if (!(bit & inheriting))
      notes->entry_value = awaited_value(thread, call.address, call.operation, call.value);
    notes->entry_position = owner_hint(call.address, command, call.value);
    if (!notes->entry_position && call.address - regs->sp < NEAREST_FRAMES)
      thread->flags |= FLAG_ON_STACK;
  }
  if (call.address) open_futex(thread, call.address, call.operation & FUTEX_PRIVATE);
}
