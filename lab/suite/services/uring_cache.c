// A cache that does all its I/O through io_uring, and answers every command alike.
// usage: uring_cache PORT TROUBLE_FILE. While that file exists, one command in twenty is slow.
#include <arpa/inet.h>
#include <liburing.h>
#include <stdlib.h>
#include <unistd.h>

enum Step { kAccept, kReceive, kSend };

static struct io_uring ring;

static void Submit(enum Step step, int fd) {
  static char ignored[4096];
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  if (step == kAccept) io_uring_prep_accept(entry, fd, NULL, NULL, 0);
  if (step == kReceive) io_uring_prep_recv(entry, fd, ignored, sizeof ignored, 0);
  if (step == kSend) io_uring_prep_send(entry, fd, ":1\r\n", 4, MSG_NOSIGNAL);
  io_uring_sqe_set_data64(entry, (uint64_t)fd << 2 | step);
  io_uring_submit(&ring);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const struct sockaddr_in address = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (io_uring_queue_init(256, &ring, 0) != 0 ||
      bind(listener, (const struct sockaddr*)&address, sizeof address) != 0 ||
      listen(listener, 64) != 0) {
    return 1;
  }
  Submit(kAccept, listener);
  struct io_uring_cqe* done;
  for (int commands = 0; io_uring_wait_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
    const enum Step step = done->user_data & 3;
    const int fd = done->user_data >> 2;
    if (step == kAccept) {
      Submit(kAccept, fd);
      Submit(kReceive, done->res);
    } else if (done->res <= 0) {
      close(fd);
    } else if (step == kSend) {
      Submit(kReceive, fd);
    } else {
      if (++commands % 20 == 0 && access(argv[2], F_OK) == 0) usleep(20000);
      Submit(kSend, fd);
    }
  }
  return 1;
}
