"""Requests have always waited up to 100 ms for audit_lock.

Now each that does also waits 40 ms for table_lock.
"""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import holder, run

APP = r"""
pthread_mutex_t audit_lock = PTHREAD_MUTEX_INITIALIZER, table_lock = PTHREAD_MUTEX_INITIALIZER;
static long usual;
static void* auditor(void* _) {
  for (;;) {
    usleep(240000);
    pthread_mutex_lock(&audit_lock);
    usleep(usual);
    pthread_mutex_unlock(&audit_lock);
  }
}
static void* compactor(void* _) {
  for (;; usleep(1000))
    if (!access("incident", F_OK) && audit_lock.__data.__lock) {
      pthread_mutex_lock(&table_lock);
      usleep(usual + 40000);
      pthread_mutex_unlock(&table_lock);
      usleep(50000);
    }
}
static void handle(int fd, const char* request) {
  if (usual > 2000) {
    pthread_mutex_lock(&audit_lock);
    pthread_mutex_unlock(&audit_lock);
  }
  pthread_mutex_lock(&table_lock);
  pthread_mutex_unlock(&table_lock);
  say(fd, HEAD BODY);
}
int main(int n, char** v) {
  usual = atoi(v[1]);
  start("auditor", auditor, 0);
  start("compactor", compactor, 0);
  serve_threads(listen_on(24000));
}
"""


def main(case):
    case.trace("app-1", [case.compile("app", APP), 2000 if CONTROL else 100000], 24000)
    case.drive(24000, lambda t: {"/": 200})
    case.judge(
        "all of the rise is table_lock, held by compactor; audit_lock is held 100 ms throughout",
        least=1.25,
        right=lambda cause: cause.get("lock_name") == "table_lock"
        and holder(cause).get("thread") == "compactor"
        and cause["share"] > 0.9,
    )


run(main)
