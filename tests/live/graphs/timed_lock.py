"""A request that gives up on a mutex has no holder, though one thread held it throughout and then
released it.

CONTROL=1: the requests wait long enough to get the mutex.
"""

import collections
import http.client
import subprocess
import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict, write

APP = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

pthread_mutex_t table = PTHREAD_MUTEX_INITIALIZER;

void* compact(void* unused) {
  prctl(PR_SET_NAME, "compactor");
  for (;; usleep(100000)) {
    pthread_mutex_lock(&table);
    usleep(200000);
    pthread_mutex_unlock(&table);
  }
}

int main(int count, char** words) {
  pthread_t thread;
  pthread_create(&thread, 0, compact, 0);
  struct sockaddr_in address = {AF_INET, htons(8001), {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void*)&address, sizeof address) || listen(listener, 9)) return 1;
  char request[999];
  for (int link = accept(listener, 0, 0); read(link, request, sizeof request) > 0;) {
    struct timespec until;
    clock_gettime(CLOCK_REALTIME, &until);
    long nanos = until.tv_nsec + atol(words[1]) * 1000000;
    until = (struct timespec){until.tv_sec + nanos / 1000000000, nanos % 1000000000};
    if (pthread_mutex_timedlock(&table, &until) == 0) pthread_mutex_unlock(&table);
    if (write(link, "HTTP/1.1 204 No Content\r\n\r\n", 27) < 0) return 1;
  }
  pause();
}
"""


def test(rig):
    if LIVE:
        subprocess.run(
            ["gcc", "-O1", "-g", "-pthread", "-o", "shop", write("shop.c", APP)], check=True
        )
        rig.host("shop", ["./shop", "900" if CONTROL else "50"], 8001)
        link, end = http.client.HTTPConnection("127.0.0.1", 8001), time.monotonic() + 8
        while time.monotonic() < end:
            get(0, link=link)
            time.sleep(0.01)
    holders = collections.Counter()
    for request in rig.requests():
        for row in request["blame"]:
            if row["kind"] == "lock":
                holders[(row["holder"] or {}).get("thread")] += row["ns"]
    share = 100 * holders["compactor"] / sum(holders.values())
    return (
        share < 97,
        f"{share:.0f}% of {sum(holders.values()) / 1e9:.1f} s of lock waits go to the holder",
    )


broken, figure = test(Rig())
verdict(not broken, figure)
