"""A lock stops the server once, for 2 s. The clients send 100 requests a second throughout."""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import holder, run

APP = r"""
pthread_mutex_t table_lock = PTHREAD_MUTEX_INITIALIZER;
static void* compactor(void* times) {
  while (access("incident", F_OK)) usleep(10000);
  for (int i = 0; i < (long)times; i++, usleep(200000)) {
    pthread_mutex_lock(&table_lock);
    usleep(2000000 / (long)times);
    pthread_mutex_unlock(&table_lock);
  }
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
    case.trace(
        "app-1", [case.compile("app", APP), 20 if CONTROL else 1], 24000
    )  # The control has the same 2 s in 20 parts.
    case.drive(24000, lambda t: {"/": 100})
    case.judge(
        "compactor holds table_lock; the load does not change",
        right=lambda cause: holder(cause).get("thread") == "compactor",
    )


run(main)
