"""Four app hosts each take 90 ms a request.

On one of them a background thread starts to hold a lock for 40 ms at a time.
"""

from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run

APP = r"""
pthread_mutex_t table_lock = PTHREAD_MUTEX_INITIALIZER;
static void* compactor(void* bad) {
  for (;; usleep(100000))
    if (bad && !access("incident", F_OK)) {
      pthread_mutex_lock(&table_lock);
      usleep(40000);
      pthread_mutex_unlock(&table_lock);
    }
}
static void usual_work(void) { usleep(90000); }
static void handle(int fd, const char* request) {
  pthread_mutex_lock(&table_lock);
  pthread_mutex_unlock(&table_lock);
  usual_work();
  say(fd, HEAD BODY);
}
int main(int n, char** v) {
  start("compactor", compactor, atoi(v[2]));
  serve_threads(listen_on(atoi(v[1])));
}
"""


def main(case):
    app, hosts = case.compile("app", APP), [3] if CONTROL else [1, 2, 3, 4]
    for i in hosts:
        case.trace(f"app-{i}", [app, 24000 + i, int(i == 3)], 24000 + i)
    case.nginx(
        "edge-1",
        24000,
        "upstream a {"
        + "".join(f"server 127.0.0.1:{24000 + i};" for i in hosts)
        + "keepalive 64; } server { listen 127.0.0.1:24000; location / { proxy_pass http://a; } }",
    )
    case.drive(24000, lambda t: {"/": 200})
    case.judge(
        (
            "all of the rise is table_lock on app-3, held by compactor; the 90 ms sleep is the same"
            " on every host, before and after"
        ),
        least=1.2,
        right=lambda cause: cause["host"] == "app-3"
        and cause["kind"] == "lock"
        and cause["share"] >= 0.9,
    )


run(main)
