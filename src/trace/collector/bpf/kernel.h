// The parts of the kernel's types that we read. libbpf finds each field in the running kernel by
// name, so order and omissions do not matter. All differences between kernels are in this file,
// and those between processors in machine.h.
#pragma once

#include <linux/bpf.h>
#include <linux/types.h>
#include <stdbool.h>
// The helpers need the types above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

typedef __u8 u8;
typedef __u16 u16;
typedef __u32 u32;
typedef __u64 u64;
typedef __s32 s32;

enum {
  AF_UNIX = 1,
  AF_INET = 2,
  AF_INET6 = 10,
  SOCK_STREAM = 1,
  SOCK_DGRAM = 2,
  SOCK_SEQPACKET = 5
};
enum { IPPROTO_TCP = 6, IPPROTO_MPTCP = 262 };
enum {
  TCP_ESTABLISHED = 1,
  TCP_SYN_SENT = 2,
  TCP_CLOSE = 7,
  TCP_LISTEN = 10,
  TCP_FIN = 1,
  RCV_SHUTDOWN = 1,
  SOCK_DEAD_BIT = 1,
  SOCK_DONE_BIT = 2  // A FIN has come.
};
enum { MSG_OOB = 1, MSG_PEEK = 2, MSG_ERRQUEUE = 0x2000 };
enum { MSG_NOT_CONSUMING = MSG_OOB | MSG_PEEK | MSG_ERRQUEUE };
enum {
  S_IFMT = 0170000,
  S_IFSOCK = 0140000,
  S_IFREG = 0100000,
  S_IFBLK = 060000,
  S_IFDIR = 040000,
  S_IFIFO = 010000
};
enum { TASK_UNINTERRUPTIBLE = 2, TASK_DEAD = 0x80, PF_EXITING = 4, PF_KTHREAD = 0x200000 };
enum { PF_IO_WORKER = 0x10, PF_FORKNOEXEC = 0x40, FMODE_WRITE = 2, MAX_RT_PRIO = 100 };
enum { VM_MAYSHARE = 0x80, ANON_INODE_FS_MAGIC = 0x09041934 };

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)

struct list_head {
  struct list_head* next;
};

struct super_block {
  unsigned long s_magic;
};
struct inode {
  u16 i_mode;
  unsigned long i_ino;
  u32 i_generation;
  struct super_block* i_sb;
};
struct qstr {
  const unsigned char* name;
};
struct dentry {
  struct qstr d_name;
};
struct path {
  struct dentry* dentry;
};
struct hlist_node {
  struct hlist_node* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct epoll_event {
  u64 data;
};
struct epitem {
  struct hlist_node fllink;
  struct epoll_event event;
};
struct file {
  struct hlist_head* f_ep;
  struct inode* f_inode;
  void* private_data;
  unsigned f_mode;
  struct path f_path;
};
struct fdtable {
  unsigned max_fds;
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct pipe_inode_info {
  unsigned head, tail;
};
struct mm_struct {
  struct file* exe_file;
  unsigned long start_stack, start_code, end_code, mmap_base;
};
struct vm_area_struct {
  unsigned long vm_start, vm_pgoff, vm_flags;
  struct file* vm_file;
};

struct ns_common {
  unsigned inum;
};
struct pid_namespace {
  struct ns_common ns;
};
struct upid {
  int nr;
  struct pid_namespace* ns;
};
struct pid {
  unsigned level;
  struct upid numbers[1];
};

struct kernfs_node {
  u64 id;
  const char* name;
};
struct cgroup_root {
  int hierarchy_id;
};
struct cgroup_subsys_state {
  struct cgroup* cgroup;
  struct cgroup_subsys_state* parent;
};
struct cgroup {
  struct cgroup_subsys_state self;
  struct kernfs_node* kn;
  struct cgroup_root* root;
};
struct cgrp_cset_link {
  struct cgroup* cgrp;
  struct list_head cgrp_link;
};
struct css_set {
  struct cgroup* dfl_cgrp;
  struct list_head cgrp_links;
};

struct cgroup_namespace {
  struct css_set* root_cset;
};
struct nsproxy {
  struct cgroup_namespace* cgroup_ns;
};

struct cfs_rq {
  int throttle_count;
  u64 throttled_clock_pelt_time;
};
struct sched_entity {
  u64 exec_start;
  struct cfs_rq* cfs_rq;
};
struct thread_info {
  unsigned long flags;
  u32 status;
};
typedef struct {
  int counter;
} atomic_t;
struct signal_struct {
  atomic_t live;
};
struct thread_struct {
  unsigned long fsbase;
};
struct task_io_accounting {
  u64 read_bytes, write_bytes;
};
struct task_struct {
  struct thread_info thread_info;
  void* stack;
  unsigned flags;
  struct sched_entity se;
  bool throttled;
  unsigned in_iowait : 1;
  int pid, tgid, prio, on_cpu, exit_code;
  unsigned short migration_disabled;
  u64 start_time, self_exec_id;
  char comm[16];
  struct task_struct *real_parent, *group_leader;
  struct list_head tasks;
  struct pid* thread_pid;
  struct mm_struct* mm;
  struct files_struct* files;
  struct task_io_accounting ioac;
  struct css_set* cgroups;
  struct nsproxy* nsproxy;
  struct signal_struct* signal;
  struct thread_struct thread;
  struct robust_list_head* robust_list;
};

struct in6_addr {
  u8 bytes[16];
};
typedef struct {
  struct net* net;
} possible_net_t;
struct sock_common {
  u32 skc_daddr, skc_rcv_saddr;
  u16 skc_dport, skc_num, skc_family;
  unsigned char skc_state;
  struct proto* skc_prot;
  possible_net_t skc_net;
  struct in6_addr skc_v6_daddr, skc_v6_rcv_saddr;
  unsigned long skc_flags;
};
struct sk_buff {
  unsigned len;
  char cb[48];
};
struct tcp_skb_cb {
  u32 seq, end_seq;
  u8 tcp_flags;
};
struct sk_buff_head {
  struct sk_buff* prev;
  u32 qlen;
};
typedef struct spinlock {
  u32 opaque;
} spinlock_t;
typedef struct {
  spinlock_t slock;
  int owned;
} socket_lock_t;
struct sock {
  struct sock_common __sk_common;
  socket_lock_t sk_lock;
  struct sk_buff_head sk_receive_queue;
  u16 sk_type, sk_protocol;
  u8 sk_shutdown;
  u32 sk_max_ack_backlog;
  struct socket* sk_socket;
  unsigned long sk_ino;
  struct sock_reuseport* sk_reuseport_cb;
};
struct sock_reuseport {
  u16 num_socks;
  struct sock* socks[];
};
struct socket {
  struct file* file;
  struct sock* sk;
};
struct socket_alloc {
  struct inode vfs_inode;
};
struct inet_sock {
  u16 inet_sport;
};
struct inet_connection_sock {
  void* icsk_ulp_data;
};
struct tcp_sock {
  u32 snd_una, snd_nxt, rcv_nxt, write_seq, copied_seq;
  u64 tcp_wstamp_ns, bytes_acked, bytes_received;
  bool is_mptcp;
};
typedef struct refcount_struct {
  atomic_t refs;
} refcount_t;
struct sockaddr_un {
  char sun_path[108];
};
struct unix_address {
  refcount_t refcnt;
  struct sockaddr_un name[1];
};
struct unix_sock {
  struct unix_address* addr;
  struct sock* peer;
};

#pragma clang attribute pop

// The verifier allows no arithmetic on a typed pointer, but takes a negated one for a plain number.
static __always_inline u64 address_of(const void* pointer) {
  u64 address = (u64)pointer;
  asm("%0 = -%0; %0 = -%0" : "+r"(address));
  return address;
}

// READ gives `pointer->field` of a `struct type` at any kernel address; a bad one reads as 0. From
// Linux 6.2 a pointer can be given a type, which turns a helper call into a plain load. Older
// kernels get a build of their own, as libbpf needs CAP_SYS_ADMIN to search for a missing function.
#ifdef WITHOUT_CASTS
#define READ(type, pointer, field)               \
  ({                                             \
    struct type* base = (struct type*)(pointer); \
    BPF_CORE_READ(base, field);                  \
  })
#else
extern void* bpf_rdonly_cast(const void* pointer, u32 type) __ksym;
#define READ(type, pointer, field) \
  (((struct type*)bpf_rdonly_cast((void*)(pointer), bpf_core_type_id_kernel(struct type)))->field)
#endif
#define READ_ADDRESS(type, pointer, field) address_of(READ(type, pointer, field))

#define likely(condition) __builtin_expect(!!(condition), 1)
#define unlikely(condition) __builtin_expect(!!(condition), 0)

#define OFFSET(type, field) bpf_core_field_offset(((struct type*)0)->field)

// What a step of bpf_loop returns. The verifier must see that it is 0 or 1.
static __always_inline long stop_unless(u64 go_on) {
  barrier_var(go_on);
  return go_on == 0;
}

static __always_inline bool is_throttled(struct task_struct* task) {
  // From Linux 6.18 a cgroup's quota stops each task on its way out of the kernel.
  if (bpf_core_field_exists(task->throttled)) return task->throttled;
  if (!bpf_core_field_exists(struct cfs_rq, throttle_count)) return false;
  return task->se.cfs_rq->throttle_count > 0;
}
