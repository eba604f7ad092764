// Two HTTP servers. Requests to the cart take a lock, which a background thread holds while it
// calls the stock server. That one grows slow, in a function of its own, when it gets SIGUSR1.
//   shop stock PORT
//   shop cart PORT STOCK_PORT
#include <arpa/inet.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const char kAsk[] = "GET /levels HTTP/1.1\r\nHost: stock\r\n\r\n";
static const char kDone[] = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
static const char kFailed[] = "HTTP/1.1 503 Closed\r\nContent-Length: 0\r\n\r\n";
static pthread_mutex_t prices = PTHREAD_MUTEX_INITIALIZER;
static volatile sig_atomic_t slow;

static struct sockaddr_in address(const char* port) {
  return (struct sockaddr_in){AF_INET, htons(atoi(port)), {htonl(INADDR_LOOPBACK)}};
}

static inline __attribute__((always_inline)) void work(long microseconds) {
  for (const clock_t end = clock() + microseconds; clock() < end;) {
    for (volatile int i = 0; i < 50000; ++i) continue;
  }
}

__attribute__((noinline)) void count_shelves(void) { work(3000); }
__attribute__((noinline)) void rebuild_index(void) { work(40000); }
__attribute__((noinline)) void list_levels(void) {
  count_shelves();
  if (slow) rebuild_index();
}

static void* refresh_prices(void* port) {
  pthread_setname_np(pthread_self(), "refresher");
  const struct sockaddr_in stock = address(port);
  const int server = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(server, (const struct sockaddr*)&stock, sizeof stock) != 0) abort();
  for (char reply[256];; usleep(50000)) {
    pthread_mutex_lock(&prices);
    if (write(server, kAsk, strlen(kAsk)) < 0 || read(server, reply, sizeof reply) <= 0) exit(0);
    pthread_mutex_unlock(&prices);
  }
}

static void slow_down(int number) { slow = number; }

int main(int count, char** arguments) {
  const struct sockaddr_in own = address(arguments[2]);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const struct sockaddr*)&own, sizeof own) != 0 || listen(listener, 1) != 0)
    abort();
  signal(SIGUSR1, slow_down);
  puts("listening");
  fflush(stdout);
  getchar();
  pthread_t refresher;
  const int is_cart = count > 3;
  if (is_cart) pthread_create(&refresher, NULL, refresh_prices, arguments[3]);
  const int client = accept(listener, NULL, NULL);
  for (char request[512] = ""; read(client, request, sizeof request - 1) > 0;) {
    pthread_mutex_lock(&prices);
    if (!is_cart) list_levels();
    pthread_mutex_unlock(&prices);
    const char* reply = strncmp(request, "POST", 4) == 0 ? kFailed : kDone;
    if (write(client, reply, strlen(reply)) < 0) break;
  }
  pause();
}
