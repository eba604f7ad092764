"""compactor holds table_lock for 100 ms every 1.5 s, in compact_table.

flusher holds log_lock for 20 ms of every 25, in flush_log.
"""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import holder, run

APP = r"""
pthread_mutex_t log_lock = PTHREAD_MUTEX_INITIALIZER, table_lock = PTHREAD_MUTEX_INITIALIZER;
void compact_table(void) {
  usleep(100000);
  asm("");
}
void flush_log(void) {
  usleep(20000);
  asm("");
}
static void* compactor(void* _) {
  for (;; usleep(1400000))
    if (!access("incident", F_OK)) {
      pthread_mutex_lock(&table_lock);
      compact_table();
      pthread_mutex_unlock(&table_lock);
    }
}
static void* flusher(void* _) {
  for (;; usleep(5000))
    if (!access("incident", F_OK)) {
      pthread_mutex_lock(&log_lock);
      flush_log();
      pthread_mutex_unlock(&log_lock);
    }
}
static void handle(int fd, const char* request) {
  pthread_mutex_lock(&table_lock);
  pthread_mutex_unlock(&table_lock);
  pthread_mutex_lock(&log_lock);
  pthread_mutex_unlock(&log_lock);
  say(fd, HEAD BODY);
}
int main(int n, char** v) {
  start("compactor", compactor, 0);
  if (atoi(v[1])) start("flusher", flusher, 0);
  serve_threads(listen_on(24000));
}
"""


def main(case):
    case.trace("app-1", [case.compile("app", APP), int(not CONTROL)], 24000)
    case.drive(24000, lambda t: {"/": 200}, slow=12)
    case.judge(
        "compactor holds table_lock in compact_table; it never runs flush_log",
        right=lambda cause: cause.get("lock_name") == "table_lock"
        and holder(cause).get("function") == "compact_table",
    )


run(main)
