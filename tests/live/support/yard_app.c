// A small HTTP/1.1 server with a thread for each connection, a worker and a load generator:
//   app serve PORT[-LAST] NEXT_PORT
//   app work REDIS_PORT QUEUE[,..] MICROS
//   app load PORT PATH USERS PAUSE_US SECONDS [fresh]
// The server's paths:
//   /fan/N/US     N calls in a row to NEXT_PORT, each of which sleeps US
//   /par/N/US     N calls at once
//   /deep/N/US    a chain of N calls
//   /lock/N/US    sleeps in one of N mutexes
//   /spin/1/US    computes in one mutex
//   /put/N/QUEUE  N jobs into Redis at NEXT_PORT
// It then sleeps for the header X-Us and until the second X-Until, and answers with X-Status.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static int next_port;
static atomic_long serial;
static struct sockaddr_in at(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {htonl(0x7f000001)}};
}
static int dial(int port) {
  int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  struct sockaddr_in a = at(port);
  if (connect(fd, (void*)&a, sizeof a)) {
    perror("connect");
    exit(1);
  }
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return fd;
}
static void nap(long us) {
  if (us > 0) nanosleep(&(struct timespec){us / 1000000, us % 1000000 * 1000}, 0);
}
static void put(int fd, const char* s) {
  if (write(fd, s, strlen(s)) < 0) {
  }
}
static int get(int fd, char* b, int n) {
  int k = read(fd, b, n - 1);
  b[k > 0 ? k : 0] = 0;
  return k > 0;
}
static void ask(int fd, const char* path, long us) {
  char b[256];
  sprintf(b, "GET %s HTTP/1.1\r\nHost: x\r\nX-Us: %ld\r\n\r\n", path, us);
  put(fd, b);
}
static long header(const char* b, const char* name, long otherwise) {
  const char* h = strstr(b, name);
  return h ? atol(h + strlen(name)) : otherwise;
}
static void* serve(void* arg) {
  int fd = (long)arg, out = -1;
  char b[2048], r[512], q[128];
  long n, us;
  while (get(fd, b, sizeof b)) {
    if (sscanf(b, "GET /fan/%ld/%ld", &n, &us) == 2) {
      if (out < 0) out = dial(next_port);
      while (n--) ask(out, "/item", us), get(out, r, sizeof r);
    } else if (sscanf(b, "GET /par/%ld/%ld", &n, &us) == 2) {
      int* fds = malloc(n * sizeof(int));
      for (int i = 0; i < n; i++) ask(fds[i] = dial(next_port), "/item", us);
      for (int i = 0; i < n; i++) get(fds[i], r, sizeof r), close(fds[i]);
      free(fds);
    } else if (sscanf(b, "GET /deep/%ld/%ld", &n, &us) == 2) {
      if (n == 0)
        nap(us);
      else {
        if (out < 0) out = dial(next_port);
        sprintf(q, "/deep/%ld/%ld", n - 1, us);
        ask(out, q, 0);
        get(out, r, sizeof r);
      }
    } else if (sscanf(b, "GET /put/%ld/%100s", &n, q) == 2) {
      if (out < 0) out = dial(next_port);
      while (n--) {
        sprintf(r, "*3\r\n$5\r\nLPUSH\r\n$%zu\r\n%s\r\n$20\r\njob-%016ld\r\n", strlen(q), q,
                serial++);
        put(out, r);
        get(out, r, sizeof r);
      }
    } else if (sscanf(b, "GET /lock/%ld/%ld", &n, &us) == 2) {
      static pthread_mutex_t locks[1 << 16];
      pthread_mutex_t* lock = &locks[n > 1 ? random() % n : 0];
      pthread_mutex_lock(lock);
      nap(us);
      pthread_mutex_unlock(lock);
    } else if (sscanf(b, "GET /spin/%ld/%ld", &n, &us) == 2) {
      static pthread_mutex_t hot;
      struct timespec t0, t;
      if (n) pthread_mutex_lock(&hot);
      clock_gettime(CLOCK_MONOTONIC, &t0);
      do clock_gettime(CLOCK_MONOTONIC, &t);
      while ((t.tv_sec - t0.tv_sec) * 1000000000L + t.tv_nsec - t0.tv_nsec < us * 1000);
      if (n) pthread_mutex_unlock(&hot);
    }
    nap(header(b, "X-Us: ", 0));
    if ((n = header(b, "X-Until: ", 0)))
      clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){n, 0}, 0);
    sprintf(r, "HTTP/1.1 %ld X\r\nContent-Length: 2\r\n\r\nok", header(b, "X-Status: ", 200));
    put(fd, r);
  }
  close(fd);
  if (out >= 0) close(out);
  return 0;
}
static void spawn(void* (*f)(void*), long arg) {
  pthread_attr_t a;
  pthread_t t;
  pthread_attr_init(&a);
  pthread_attr_setstacksize(&a, 65536);
  pthread_attr_setdetachstate(&a, PTHREAD_CREATE_DETACHED);
  if (pthread_create(&t, &a, f, (void*)arg)) {
    perror("thread");
    exit(1);
  }
}
static void* listener(void* port) {
  int l = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  struct sockaddr_in a = at((long)port);
  setsockopt(l, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(l, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (bind(l, (void*)&a, sizeof a) || listen(l, 4096)) {
    perror("listen");
    exit(1);
  }
  for (;;) {
    int fd = accept(l, 0, 0);
    if (fd >= 0) spawn(serve, fd);
  }
}
static long work_us;
static void* worker(void* queue) {
  int fd = dial(next_port);
  char b[512];
  for (;;) {
    sprintf(b, "*3\r\n$5\r\nBRPOP\r\n$%zu\r\n%s\r\n$1\r\n1\r\n", strlen(queue), (char*)queue);
    put(fd, b);
    if (!get(fd, b, sizeof b)) exit(0);
    if (b[1] != '-') nap(work_us);
  }
}
static char* load_path;
static long pause_us;
static int fresh;
static atomic_long done;
static void* user(void* unused) {
  char r[512];
  nap(random() % (pause_us + 1));
  for (int fd = dial(next_port);; nap(pause_us)) {
    ask(fd, load_path, 0);
    if (!get(fd, r, sizeof r)) return unused;
    done++;
    if (fresh) {
      close(fd);
      fd = dial(next_port);
    }
  }
}
int main(int c, char** v) {
  signal(SIGPIPE, SIG_IGN);
  if (!strcmp(v[1], "work")) {
    next_port = atoi(v[2]);
    work_us = atol(v[4]);
    for (char* q = strtok(v[3], ","); q; q = strtok(0, ",")) spawn(worker, (long)q);
  } else if (!strcmp(v[1], "load")) {
    next_port = atoi(v[2]);
    load_path = v[3];
    pause_us = atol(v[5]);
    fresh = c > 7;
    for (int i = atoi(v[4]); i--;) spawn(user, 0);
    sleep(atoi(v[6]));
    printf("%ld\n", done);
    exit(0);
  } else {
    int first, last;
    if (sscanf(v[2], "%d-%d", &first, &last) < 2) last = first;
    next_port = atoi(v[3]);
    for (int p = first; p < last; p++)
      if (!fork()) listener((void*)(long)p);  // A process for each port.
    listener((void*)(long)last);
  }
  pause();
}
