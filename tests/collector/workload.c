// usage: workload locks | calls N | pingpong N | blocked N | spin MILLISECONDS
#define _GNU_SOURCE
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t ledger_mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_int turn;
static int count;

static void* commit_entries(void* mutex) {
  for (;;) {
    pthread_mutex_lock(mutex);
    usleep(1000);
    pthread_mutex_unlock(mutex);
    usleep(100);
  }
}

static void locks(void) {
  pthread_mutex_t* unnamed = calloc(1, sizeof(*unnamed));
  pthread_t thread;
  for (int i = 0; i < 6; i++)
    pthread_create(&thread, 0, commit_entries, i % 2 ? unnamed : &ledger_mutex);
  printf("%p %p\n", (void*)&ledger_mutex, (void*)unnamed);
  fflush(stdout);
  getchar();
}

static void* play(void* side) {
  const int me = side != 0;
  for (int i = 0; i < count; i++) {
    while (turn != me) syscall(SYS_futex, &turn, FUTEX_WAIT_PRIVATE, !me, 0);
    turn = !me;
    syscall(SYS_futex, &turn, FUTEX_WAKE_PRIVATE, 1);
  }
  return 0;
}

static void* await_turn(void* unused) {
  syscall(SYS_futex, &turn, FUTEX_WAIT_PRIVATE, 0, 0);
  return unused;
}

static void blocked(void) {
  pthread_t* threads = calloc(count, sizeof(*threads));
  for (int i = 0; i < count; i++) pthread_create(&threads[i], 0, await_turn, 0);
  // Moving the waiters to the same futex counts them.
  while (syscall(SYS_futex, &turn, FUTEX_REQUEUE_PRIVATE, 0, count, &turn) < count) usleep(1000);
  syscall(SYS_futex, &turn, FUTEX_WAKE_PRIVATE, count);
  for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
}

// Mostly in user code, and sometimes in the kernel.
static void spin(void) {
  while (clock() < count * (CLOCKS_PER_SEC / 1000)) {
    for (volatile int i = 0; i < 20000; i++) {
    }
  }
}

int main(int argc, char** argv) {
  count = argc > 2 ? atoi(argv[2]) : 0;
  if (strcmp(argv[1], "locks") == 0) locks();
  if (strcmp(argv[1], "blocked") == 0) blocked();
  if (strcmp(argv[1], "spin") == 0) spin();
  for (int i = 0; strcmp(argv[1], "calls") == 0 && i < count; i++) syscall(SYS_getppid);
  if (strcmp(argv[1], "pingpong") == 0) {
    pthread_t other;
    pthread_create(&other, 0, play, &other);
    play(0);
    pthread_join(other, 0);
  }
}
