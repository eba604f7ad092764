// Who keeps a file system busy while a traced thread waits for it. Any task that goes to sleep for
// I/O on a file is charged with the bytes that it has read and dirtied since it last did.
#pragma once

#include "trace/collector/bpf/files.h"
#include "trace/collector/bpf/neighbours.h"

// Bytes count half as much after each such time. The busiest must have so many, and so many times
// the waiter's own.
enum { DISK_HALF_LIFE_BITS = 29, LEAST_DISK_BYTES = 1 << 20, TIMES_THE_WAITERS = 8 };
enum { DISK_BITS = 6 };

struct disk_user {
  u64 task, born;
  u64 time, recent;
  u64 total;  // Its own counters' sum then.
};

struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 10);
  __type(key, u64);
  __type(value, struct disk_user);
} disk_users SEC(".maps");

// By a hash of the file system.
struct busy_disk {
  u64 file_system;
  struct disk_user busiest;
};
static struct busy_disk busy_disks[1 << DISK_BITS];

static __always_inline u64 recent_bytes(const struct disk_user* user, u64 now) {
  u64 halvings = (now >> DISK_HALF_LIFE_BITS) - (user->time >> DISK_HALF_LIFE_BITS);
  return halvings < 64 ? user->recent >> halvings : 0;
}

// The current task leaves its CPU for a disk. `thread` is its state, if it is traced.
__noinline int note_disk_user(struct thread* thread) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (!bpf_core_field_exists(task->ioac.write_bytes) || !task->files) return 0;
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  if ((task->flags & PF_KTHREAD) || (long)regs->number < 0 || regs->first >> 31) return 0;
  u64 inode = READ_ADDRESS(file, file_of(regs->first), f_inode);
  if ((READ(inode, inode, i_mode) & S_IFMT) != S_IFREG) return 0;
  u64 file_system = READ_ADDRESS(inode, inode, i_sb), now = bpf_ktime_get_ns();
  u64 key = address_of(task);
  struct disk_user user = {key, task->start_time, now};
  user.total = task->ioac.read_bytes + task->ioac.write_bytes;
  const struct disk_user* last = bpf_map_lookup_elem(&disk_users, &key);
  if (last && last->born == user.born)
    user.recent = recent_bytes(last, now) + user.total - last->total;
  bpf_map_update_elem(&disk_users, &key, &user, BPF_ANY);
  if (thread) {
    thread->awaited_disk = file_system;
    thread->disk_bytes = user.recent;
  }
  struct busy_disk* disk = &busy_disks[hash_index(file_system, DISK_BITS)];
  if (user.recent >= LEAST_DISK_BYTES && user.recent >= recent_bytes(&disk->busiest, now))
    *disk = (struct busy_disk){file_system, user};
  return 0;
}

// The thread is about to run again after such a wait.
__noinline int tell_of_disk_user(struct thread* thread) {
  if (!thread) return 0;
  u64 file_system = thread->awaited_disk;
  thread->awaited_disk = 0;
  const struct busy_disk* disk = &busy_disks[hash_index(file_system, DISK_BITS)];
  u64 bytes = recent_bytes(&disk->busiest, bpf_ktime_get_ns());
  struct neighbour_time user = {disk->busiest.task, disk->busiest.born};
  if (disk->file_system != file_system || bytes < LEAST_DISK_BYTES ||
      bytes < TIMES_THE_WAITERS * thread->disk_bytes || !is_alive(&user))
    return 0;
  struct event_record event = {.object = thread->id,
                               .position = neighbour_id(user.task),
                               .type = EV_CPU_WAIT,
                               .flags = OFF_DISK};
  if (event.position) emit(&event, true);
  return 0;
}
