// A sound file for the fuzzer of binaries to damage. It has the shape that libssl's probes need.
#include <stddef.h>

size_t moved;

__attribute__((noinline)) static int move(const char* session, size_t bytes, size_t* count) {
  moved += * count = bytes;
  return *session;
}

#define CALLS(name)                                                 \
  int name(const char* session, size_t bytes) {                     \
    size_t count = 0;                                               \
    const int result = move(session, bytes, &count);                \
    return result > 0 ? move(session, count, &moved) + 1 : result;  \
  }                                                                 \
  int name##_ex(const char* session, size_t bytes, size_t* count) { \
    return move(session, bytes, count) > 0;                         \
  }

CALLS(SSL_read)
CALLS(SSL_write)

int SSL_do_handshake(const char* session) { return SSL_read(session, 1) + SSL_write(session, 2); }
