"""A lock stops the only server for 30 s.

Then all that waited is answered at once, and it is calm for 20 s.
"""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import holder, run

APP = r"""
pthread_mutex_t table_lock = PTHREAD_MUTEX_INITIALIZER;
static void* compactor(void* seconds) {
  while (access("incident", F_OK)) usleep(10000);
  pthread_mutex_lock(&table_lock);
  sleep((long)seconds);
  pthread_mutex_unlock(&table_lock);
}
static void handle(int fd, const char* request) {
  pthread_mutex_lock(&table_lock);
  pthread_mutex_unlock(&table_lock);
  say(fd, HEAD BODY);
}
int main(int n, char** v) {
  start("compactor", compactor, atoi(v[1]));
  serve_threads(listen_on(24000));
}
"""


def main(case):
    stall = 6 if CONTROL else 30
    case.trace("app-1", [case.compile("app", APP), stall], 24000)
    case.drive(24000, lambda t: {"/": 20}, calm=15, slow=stall + 20)
    case.judge(
        f"compactor holds table_lock on app-1 for {stall} s",
        right=lambda cause: cause["kind"] == "lock" and holder(cause).get("thread") == "compactor",
    )


run(main)
