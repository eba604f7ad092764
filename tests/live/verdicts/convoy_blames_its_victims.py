"""48 clients of /export each sleep 2 ms under a mutex. /home only passes through that mutex, and
sleeps after it has let go. `why` must say that /export has the lock, as 0.6.0 does.

CONTROL=1: 8 clients sleep 12 ms each, so that the holders are not grouped. Needs cc.
"""

import time

from tests.live.support.readers import Load
from tests.live.support.script import CONTROL, STITCH, err, listening, log, need, run, spawn
from tests.live.support.script import until, verdict, write

write(
    "app.c",
    r"""#include <arpa/inet.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>
pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
void* serve(void* socket) {
  char text[999] = "", reply[] = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
  while (read((long)socket, text, sizeof text - 1) > 0) {
    pthread_mutex_lock(&lock);
    if (strstr(text, "/export")) usleep(HOLD);
    pthread_mutex_unlock(&lock);
    if (strstr(text, "/home")) usleep(100000);
    write((long)socket, reply, sizeof reply - 1);
  }
  return 0;
}
int main() {
  struct sockaddr_in at = {AF_INET, htons(8001), {htonl(INADDR_LOOPBACK)}};
  int door = socket(AF_INET, SOCK_STREAM, 0);
  bind(door, (void*)&at, sizeof at);
  listen(door, 999);
  for (pthread_t one;;) pthread_create(&one, 0, serve, (void*)(long)accept(door, 0, 0));
}
""",
)
clients, hold = (8, 12000) if CONTROL else (48, 2000)
need(run("cc", "-O1", "-pthread", f"-DHOLD={hold}", "-o", "app", "app.c").returncode == 0, "cc")
recorder = spawn([STITCH, "record", "--output=r.stitch", "--", "./app"], "record")
until(lambda: listening(8001), 60, "the server")
home = Load([8001], ["/home"], 600, 22, threads=240)
time.sleep(12)
Load([8001], ["/export"], 5000, 10, threads=clients).wait()
home.wait()
recorder.terminate()
recorder.wait(60)
need(" 0 lost" in err(recorder), "events were lost")
said = [
    run(STITCH, "why", "--input=r.stitch", *flags).stdout.partition("\n")[0]
    for flags in ([], ["--endpoint=GET /home"])
]
for line in said:
    log(line)
need(all("waiting on lock" in line for line in said), "the lock is not the verdict")
right = all("GET /export has the lock" in line for line in said)
verdict(right, f"who has the lock: {[line.partition(', while ')[2] for line in said]}")
