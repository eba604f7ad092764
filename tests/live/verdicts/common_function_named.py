"""After a release, render costs 6 ms more in each request, and rebuild_index costs 50 ms in one
request of 50. parse costs 2 ms throughout.
"""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run

APP = r"""
#define BURN(us)                                                                       \
  {                                                                                    \
    struct timespec a, b;                                                              \
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &a);                                        \
    do {                                                                               \
      for (volatile int i = 0; i < 20000; i++) {                                       \
      }                                                                                \
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &b);                                      \
    } while ((b.tv_sec - a.tv_sec) * 1000000 + (b.tv_nsec - a.tv_nsec) / 1000 < (us)); \
  }
static int more, count;
void render(int us) BURN(us) void parse(void) BURN(2000) void rebuild_index(void)
    BURN(50000) static void handle(int fd, const char* request) {
  int late = !access("incident", F_OK);
  parse();
  render(late ? 500 + more : 500);
  if (late && __sync_fetch_and_add(&count, 1) % 50 == 0) rebuild_index();
  say(fd, HEAD BODY);
}
int main(int n, char** v) {
  more = atoi(v[1]);
  serve_threads(listen_on(24000));
}
"""


def main(case):
    case.trace("app-1", [case.compile("app", APP), 0 if CONTROL else 6000], 24000)
    case.drive(24000, lambda t: {"/": 70}, slow=12)
    case.judge(
        "rebuild_index is 50 ms of the 56 ms rise; render is 6 ms",
        right=lambda cause: cause.get("function") == "rebuild_index",
    )


run(main)
