// A sound file for the fuzzer of binaries to damage. It has the shape that libssl's probes need.
#include <stddef.h>

struct session;
typedef int transfer(struct session*, char*, size_t, size_t*);
struct methods {
  size_t version, mask;
  transfer *read, *peek, *write;
  int (*move)(struct session*, int, char*, size_t, size_t*);
};
struct session {
  const struct methods* methods;
};

size_t moved;

#define CALLS(name, more)                                                                 \
  static int name(struct session* session, char* bytes, size_t size, size_t* count) {     \
    return session->methods->move(session, 23, bytes, size, count) + (more);              \
  }                                                                                       \
  int SSL_##name##_ex(struct session* session, char* bytes, size_t size, size_t* count) { \
    return session->methods->name(session, bytes, size, count) > 0;                       \
  }                                                                                       \
  int SSL_##name(struct session* session, char* bytes, size_t size) {                     \
    return session->methods->name(session, bytes, size, &moved) > 0 ? (int)moved : -1;    \
  }

CALLS(read, 1)
CALLS(peek, 2)
CALLS(write, 3)

const struct methods* TLS_method(void) {
  static const struct methods all = {0, 0, read, peek, write};
  return &all;
}

int SSL_do_handshake(struct session* session) { return SSL_read(session, 0, 1) + 1; }
void SSL_free(struct session* session) { session->methods = 0; }
