"""A lock is never released, and eight connections that call /pay wait for it with no timeout."""

import threading
import time

from tests.live.support.script import CONTROL, need, verdict
from tests.live.support.servers import get
from tests.live.support.verdicts import run

APP = r"""
pthread_mutex_t pay_lock = PTHREAD_MUTEX_INITIALIZER;
static void* compactor(void* _) {
  while (access("incident", F_OK)) usleep(10000);
  pthread_mutex_lock(&pay_lock);
  sleep(2000);
}
static void handle(int fd, const char* request) {
  if (strstr(request, "/pay")) {
    pthread_mutex_lock(&pay_lock);
    pthread_mutex_unlock(&pay_lock);
  }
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
    times, states = (30, 80) if CONTROL else (30, 570, 630, 700), []

    def ask():
        for at in times:
            time.sleep(at - case.now())
            answer = case.why()
            states.append(answer["state"])
            print(
                f"{at:3} s    {answer['state']}: {answer['verdict']} (note: {answer['note']})",
                flush=True,
            )

    case.drive(24000, lambda t: {"/read": 4}, calm=20, slow=times[-1] + 8, act=ask)
    need(len(states) == len(times) and states[0] == "hang", f"no hang was found: {states}")
    verdict(set(states) == {"hang"}, f"8 requests hang throughout, and the states are {states}")


run(main, live=True)
