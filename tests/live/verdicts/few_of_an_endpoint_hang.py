"""Eight requests hang on a lock for good, while 300 a second to the same endpoint go on.

CONTROL=1: those eight have an endpoint of their own.
"""

import threading
import time

from tests.live.support.script import CONTROL
from tests.live.support.servers import get
from tests.live.support.verdicts import run

APP = r"""
pthread_mutex_t pay_lock = PTHREAD_MUTEX_INITIALIZER;
static void* compactor(void* _) {
  while (access("incident", F_OK)) usleep(10000);
  pthread_mutex_lock(&pay_lock);
  sleep(1000);
}
static void handle(int fd, const char* request) {
  if (strstr(request, "pay")) {
    pthread_mutex_lock(&pay_lock);
    pthread_mutex_unlock(&pay_lock);
  }
  usleep(5000);
  say(fd, HEAD BODY);
}
int main() {
  start("compactor", compactor, 0);
  serve_threads(listen_on(24000));
}
"""


def payer():
    while True:
        get(24000, "/pay" if CONTROL else "/api?pay")
        time.sleep(0.1)


def main(case):
    case.trace("app-1", [case.compile("app", APP)], 24000)
    for _ in range(8):
        threading.Thread(target=payer, daemon=True).start()
    case.drive(24000, lambda t: {"/api": 300}, slow=15)
    case.judge(
        "8 requests have hung for 15 s on pay_lock",
        least=0,
        phrases=False,
        whole=lambda answer: answer["state"] == "hang" and "pay_lock" in answer["verdict"],
    )


run(main, live=True)
