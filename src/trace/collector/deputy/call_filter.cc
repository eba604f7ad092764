#include "trace/collector/deputy/call_filter.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/bpf.h>
#include <linux/fs.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdint>

#include "base/core/machine.h"

namespace stitch {
namespace {

// clang-format off
constexpr int kFreeCalls[] = {
    // Descriptors that it has.
    SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_write, SYS_writev, SYS_pwrite64,
    SYS_pwritev, SYS_pwritev2, SYS_lseek, SYS_close, SYS_dup, SYS_dup3, SYS_fstat, SYS_fstatfs,
    SYS_fsync, SYS_fdatasync, SYS_sync_file_range, SYS_ftruncate, SYS_fallocate, SYS_fadvise64,
    SYS_flock, SYS_getdents64, SYS_pipe2, SYS_eventfd2, SYS_signalfd4, SYS_timerfd_create,
    SYS_timerfd_settime, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2,
    SYS_ppoll, SYS_pselect6, SYS_sendmsg, SYS_sendmmsg, SYS_sendto, SYS_recvmsg, SYS_recvfrom,
    SYS_shutdown, SYS_connect, SYS_bind, SYS_getsockname, SYS_getpeername, SYS_getsockopt,
    SYS_setsockopt,
    // Paths. Landlock says which may be changed.
    SYS_newfstatat, SYS_statx, SYS_statfs, SYS_readlinkat, SYS_faccessat, SYS_faccessat2,
    SYS_getcwd, SYS_mkdirat, SYS_unlinkat, SYS_renameat, SYS_renameat2,
    // Itself.
    SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_futex, SYS_rseq,
    SYS_set_robust_list, SYS_membarrier, SYS_sched_yield, SYS_sched_getaffinity, SYS_sched_getattr,
    SYS_getcpu, SYS_nanosleep, SYS_clock_nanosleep, SYS_clock_gettime, SYS_clock_getres,
    SYS_gettimeofday, SYS_restart_syscall, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn,
    SYS_sigaltstack, SYS_exit, SYS_exit_group, SYS_wait4, SYS_getrandom, SYS_getrusage, SYS_sysinfo,
    SYS_uname, SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgid, SYS_getuid, SYS_geteuid,
    SYS_getgid, SYS_getegid, SYS_getpriority, SYS_capget,
    SYS_pidfd_open,
#ifdef __x86_64__
    SYS_poll, SYS_epoll_wait, SYS_stat, SYS_lstat, SYS_readlink, SYS_access, SYS_mkdir, SYS_rmdir,
    SYS_unlink, SYS_rename, SYS_dup2, SYS_getpgrp, SYS_time,
#endif
};
// clang-format on

class Filter {
 public:
  Filter() {
    Load(offsetof(seccomp_data, arch));
    SkipIf(kArm64 ? AUDIT_ARCH_AARCH64 : AUDIT_ARCH_X86_64, 1, 0);
    Return(kRefused);
    Load(offsetof(seccomp_data, nr));
  }

  void Answer(int call, uint32_t answer = SECCOMP_RET_ALLOW) {
    SkipIf(call, 0, 1);
    Return(answer);
  }

  // If the low half of that argument, with `mask`, is one of `values`. Further rules may follow.
  void AllowIf(int call, int argument, std::initializer_list<int64_t> values, uint32_t mask = ~0U) {
    SkipIf(call, 0, 3 + 2 * values.size());
    Load(offsetof(seccomp_data, args) + argument * sizeof(uint64_t));
    code_.push_back(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask));
    for (const int64_t value : values) {
      SkipIf(value, 0, 1);
      Return(SECCOMP_RET_ALLOW);
    }
    Load(offsetof(seccomp_data, nr));
  }

  std::vector<sock_filter> Finish() && {
    Return(kRefused);
    return std::move(code_);
  }

 private:
  static constexpr uint32_t kRefused = SECCOMP_RET_ERRNO | EPERM;

  void Load(uint32_t offset) { code_.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }
  void Return(uint32_t answer) { code_.push_back(BPF_STMT(BPF_RET | BPF_K, answer)); }
  void SkipIf(uint32_t value, uint8_t if_equal, uint8_t if_not) {
    code_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, if_equal, if_not));
  }

  std::vector<sock_filter> code_;
};

}  // namespace

std::vector<sock_filter> CallFilter(bool network) {
  Filter filter;
  // Only on maps and programs that it holds.
  filter.AllowIf(
      SYS_bpf, 0,
      {BPF_OBJ_GET_INFO_BY_FD, BPF_MAP_LOOKUP_ELEM, BPF_MAP_UPDATE_ELEM, BPF_MAP_DELETE_ELEM,
       BPF_MAP_GET_NEXT_KEY, BPF_PROG_TEST_RUN, BPF_RAW_TRACEPOINT_OPEN, BPF_LINK_CREATE});
  for (const int call : kFreeCalls) filter.Answer(call);
  // Linux 6.1's Landlock lets whoever may read a file truncate it.
  filter.AllowIf(SYS_openat, 2, {0}, O_TRUNC);
  filter.AllowIf(SYS_openat, 2, {O_WRONLY, O_RDWR}, O_ACCMODE);
  // Not those that send signals or take leases.
  filter.AllowIf(
      SYS_fcntl, 1,
      {F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_DUPFD_CLOEXEC, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK});
  filter.AllowIf(SYS_ioctl, 1, {FIONBIO, FIONREAD, TIOCOUTQ, TCGETS, FS_IOC_GETVERSION});
  filter.AllowIf(SYS_prctl, 0, {PR_SET_NAME, PR_GET_NAME, PR_SET_TIMERSLACK, PR_SET_VMA});
  filter.AllowIf(SYS_tgkill, 0, {getpid()});
  for (const int call : {SYS_prlimit64, SYS_sched_setattr}) filter.AllowIf(call, 0, {0});
  filter.AllowIf(SYS_setpriority, 1, {0});
  // Threads, and the heir of dead_servers.h. The C library falls back on the older call.
  filter.AllowIf(SYS_clone, 0, {CLONE_FILES}, CLONE_FILES | CLONE_NEWUSER);
  filter.Answer(SYS_clone3, SECCOMP_RET_ERRNO | ENOSYS);
  // A pair of datagram sockets could send to any name.
  filter.AllowIf(SYS_socketpair, 1, {SOCK_SEQPACKET, SOCK_STREAM}, 0xf);
  if (network) filter.AllowIf(SYS_socket, 0, {AF_INET, AF_INET6, AF_NETLINK});
  return std::move(filter).Finish();
}

}  // namespace stitch
