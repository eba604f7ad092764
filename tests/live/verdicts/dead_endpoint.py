"""A lock is never released, so all eight connections that call /pay hang for good.

/read goes on at 300 a second.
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
  if (strstr(request, "/pay")) {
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


def main(case):
    case.trace("app-1", [case.compile("app", APP)], 24000)

    def payer():
        for _ in range(400):
            get(24000, "/pay")
            time.sleep(0.1)

    for _ in range(8):
        threading.Thread(target=payer, daemon=True).start()
    case.drive(24000, lambda t: {"/read": 20 if CONTROL else 300}, slow=15)
    case.judge(
        (
            "no /pay has been answered for 15 s (80 a second before): 8 hang on pay_lock, held by"
            " compactor"
        ),
        least=0,
        phrases=False,
        whole=lambda answer: "pay_lock" in answer["verdict"],
    )


run(main, live=True)
