"""A lock that stores no owner has a thread's id as plain data where glibc's mutex has its owner.

Requests give up on it. That bystander must not be named. CONTROL=1: the data is 0.
"""

import collections
import http.client
import subprocess

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, need, verdict, write

APP = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// As Rust's Mutex<(u32, u32, u32)>.
struct { int lock, first, second, third; } guarded;

void* stand_by(void* tell) {
  prctl(PR_SET_NAME, "bystander");
  guarded.second = tell ? gettid() : 0;
  for (guarded.third = 1;; usleep(100000)) {}
}

void* hold(void* unused) {
  prctl(PR_SET_NAME, "compactor");
  for (guarded.lock = 2;; usleep(100000)) {}
}

int main(int count, char** words) {
  pthread_t thread;
  pthread_create(&thread, 0, stand_by, (void*)atol(words[1]));
  pthread_create(&thread, 0, hold, 0);
  struct sockaddr_in address = {AF_INET, htons(8001), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 9)) return 1;
  char request[999];
  for (int link = accept(listener, 0, 0); read(link, request, sizeof request) > 0;) {
    syscall(SYS_futex, &guarded.lock, FUTEX_WAIT_PRIVATE, 2, &(struct timespec){0, 50000000});
    if (write(link, "HTTP/1.1 204 No Content\r\n\r\n", 27) < 0) return 1;
  }
  pause();
}
"""

subprocess.run(["gcc", "-O0", "-g", "-pthread", "-o", "shop", write("shop.c", APP)], check=True)
rig = Rig()
if LIVE:
    rig.host("shop", ["./shop", "0" if CONTROL else "1"], 8001)
    link = http.client.HTTPConnection("127.0.0.1", 8001)
    for _ in range(40):
        get(0, link=link)
holders = collections.Counter()
for request in rig.requests():
    for row in request["blame"]:
        if row["kind"] == "lock":
            holders[(row["holder"] or {}).get("thread")] += row["ns"]
need(holders, "no request waited for a lock")
share = 100 * holders["bystander"] / holders.total()
verdict(share == 0, f"{share:.0f}% of the lock waits go to a thread that never held the lock")
