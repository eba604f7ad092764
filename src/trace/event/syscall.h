// The system calls that stitch knows by name. Events have x86-64's numbers on every machine.
#pragma once

#include <cstdint>

// clang-format off
#define STITCH_SYSCALLS_OF_ALL(X) \
  X(read, 0) X(write, 1) X(close, 3) X(fstat, 5) X(lseek, 8) X(mmap, 9) X(mprotect, 10) \
  X(munmap, 11) X(brk, 12) X(rt_sigprocmask, 14) X(rt_sigreturn, 15) X(ioctl, 16) X(pread64, 17) \
  X(pwrite64, 18) X(readv, 19) X(writev, 20) X(sched_yield, 24) X(mremap, 25) X(msync, 26) \
  X(madvise, 28) X(nanosleep, 35) X(getpid, 39) X(sendfile, 40) X(socket, 41) X(connect, 42) \
  X(accept, 43) X(sendto, 44) X(recvfrom, 45) X(sendmsg, 46) X(recvmsg, 47) X(shutdown, 48) \
  X(bind, 49) X(listen, 50) X(socketpair, 53) X(setsockopt, 54) X(clone, 56) X(execve, 59) \
  X(wait4, 61) X(kill, 62) X(semop, 65) X(msgsnd, 69) X(msgrcv, 70) X(fcntl, 72) X(flock, 73) \
  X(fsync, 74) X(fdatasync, 75) X(truncate, 76) X(ftruncate, 77) X(getppid, 110) \
  X(rt_sigtimedwait, 128) X(rt_sigqueueinfo, 129) X(rt_sigsuspend, 130) X(mlock, 149) \
  X(sync, 162) X(readahead, 187) X(tkill, 200) X(futex, 202) X(io_getevents, 208) \
  X(io_submit, 209) X(getdents64, 217) X(restart_syscall, 219) X(semtimedop, 220) \
  X(fadvise64, 221) X(clock_nanosleep, 230) X(exit_group, 231) X(epoll_ctl, 233) X(tgkill, 234) \
  X(mq_timedsend, 242) X(mq_timedreceive, 243) X(waitid, 247) X(openat, 257) X(mkdirat, 258) \
  X(newfstatat, 262) X(unlinkat, 263) X(renameat, 264) X(pselect6, 270) X(ppoll, 271) \
  X(splice, 275) X(tee, 276) X(sync_file_range, 277) X(vmsplice, 278) X(epoll_pwait, 281) \
  X(fallocate, 285) X(accept4, 288) X(eventfd2, 290) X(pipe2, 293) X(preadv, 295) X(pwritev, 296) \
  X(rt_tgsigqueueinfo, 297) X(recvmmsg, 299) X(syncfs, 306) X(sendmmsg, 307) X(renameat2, 316) \
  X(getrandom, 318) X(execveat, 322) X(membarrier, 324) X(copy_file_range, 326) X(preadv2, 327) \
  X(pwritev2, 328) X(statx, 332) X(io_pgetevents, 333) X(pidfd_send_signal, 424) \
  X(io_uring_setup, 425) X(io_uring_enter, 426) X(clone3, 435) X(openat2, 437) \
  X(epoll_pwait2, 441) X(futex_waitv, 449)
#define STITCH_SYSCALLS_OF_X86(X) \
  X(open, 2) X(stat, 4) X(lstat, 6) X(poll, 7) X(access, 21) X(pipe, 22) X(select, 23) \
  X(dup2, 33) X(pause, 34) X(fork, 57) X(vfork, 58) X(rename, 82) X(mkdir, 83) X(rmdir, 84) \
  X(link, 86) X(unlink, 87) X(readlink, 89) X(epoll_wait, 232) X(eventfd, 284)
// clang-format on
#define STITCH_SYSCALLS(X) STITCH_SYSCALLS_OF_ALL(X) STITCH_SYSCALLS_OF_X86(X)

namespace stitch::sys {

#define STITCH_NUMBER(name, number) name = (number),
enum : uint16_t { STITCH_SYSCALLS(STITCH_NUMBER) };
#undef STITCH_NUMBER

// From here on, Linux numbers its calls alike on all machines.
inline constexpr uint16_t kFirstShared = 424;
// Any other call of arm64 has its own number plus this.
inline constexpr uint16_t kOfArm64 = 1024;

}  // namespace stitch::sys
