// A tiny HTTP server, with a thread for each connection.
// The program defines handle(), which answers one request.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define HEAD "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n"
#define BODY "ok\n"

static void handle(int fd, const char* request);

static void say(int fd, const char* text) { send(fd, text, strlen(text), MSG_NOSIGNAL); }

static void start(const char* name, void* (*body)(void*), long argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, body, (void*)argument);
  pthread_setname_np(thread, name);
  pthread_detach(thread);
}

static int listen_on(int port) {
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  if (bind(fd, (struct sockaddr*)&address, sizeof address) || listen(fd, 1024)) exit(1);
  return fd;
}

static int serve_one(int fd) {
  char request[4096] = "";
  if (read(fd, request, sizeof request - 1) <= 0) return close(fd), 0;
  return handle(fd, request), 1;
}

static void* serve_connection(void* fd) {
  while (serve_one((long)fd)) {
  }
  return NULL;
}

static void serve_threads(int listener) {
  for (;;) start("handler", serve_connection, accept(listener, NULL, NULL));
}
