// Probes in Go's crypto/tls, one for each record of application data.
#pragma once

#include "go.h"
#include "plaintext.h"

enum {
  TLS_APPLICATION_DATA = 23,
  TLS_LONGEST_RECORD = 1 << 14,
  TLS_HEADER_BYTES = 5,
  MOST_WRAPPERS = 8,
  MOST_WRAPPER_WORDS = 32,
};

// Offsets in the runtime's description of a type, and three of its kinds.
enum { GO_TYPE_KIND = 23, GO_TYPE_TARGET = 48, GO_TYPE_METHODS = 56, GO_TYPE_METHOD_COUNT = 64 };
enum { GO_INTERFACE = 20, GO_POINTER = 22, GO_STRUCT = 25 };

// Whether this word begins a net.Conn, which is `interface`, or a value of an interface that
// extends it. An interface lists a word for each method, in the order of their names.
__noinline int begins_connection(u64 word, u64 interface) {
  enum { SET_READ_DEADLINE = 5, MOST_METHODS = 24 };
  u64 own = user_word(word);
  if (own == interface) return true;
  if ((user_word(own + GO_TYPE_KIND) & 31) != GO_INTERFACE) return false;
  u64 wanted = user_word(user_word(interface + GO_TYPE_METHODS) + 8 * SET_READ_DEADLINE);
  u64 methods = user_word(own + GO_TYPE_METHODS), count = user_word(own + GO_TYPE_METHOD_COUNT);
  for (u64 index = SET_READ_DEADLINE; index < MOST_METHODS && index < count; index++) {
    if (user_word(methods + 8 * index) == wanted) return wanted != 0;
  }
  return false;
}

struct field_search {
  u64 wrapper;
  u64 interface;
  u64 found;
  u64 count;
};

static long look_at_field(u32 index, struct field_search* search) {
  u64 field = search->wrapper + 8ULL * index;
  if (!begins_connection(user_word(field), search->interface)) return 0;
  search->found = field;
  search->count++;
  return 0;
}

// Where the value of the net.Conn at `conn` keeps what it wraps: in its only net.Conn, or else at
// its start.
__noinline int wrapped_offset(u64 conn, u64 interface) {
  u64 methods = user_word(conn), type = user_word(methods + 8);
  struct field_search search = {user_word(conn + 8), interface};
  if ((user_word(type + GO_TYPE_KIND) & 31) == GO_POINTER) type = user_word(type + GO_TYPE_TARGET);
  if ((user_word(type + GO_TYPE_KIND) & 31) != GO_STRUCT) return 0;
  u64 words = user_word(type) / 8;
  if (words < 2) return 0;
  bpf_loop(words < MOST_WRAPPER_WORDS ? words : MOST_WRAPPER_WORDS, look_at_field, &search, 0);
  return search.count == 1 ? search.found - search.wrapper : 0;
}

// The descriptor under a tls.Conn, or -1. Each wrapper in between holds a net.Conn, which is a
// table of methods and a pointer, or a pointer. Unless it may `search`, that must be its first
// field, and have no more methods than a net.Conn.
static __always_inline int descriptor_under(const struct go_process* go, u64 connection,
                                            bool search) {
  u64 object = connection + go->tls_inner;
  u64 interface = user_word(user_word(object));
  for (int depth = 0; depth < MOST_WRAPPERS; depth++) {
    u64 first = user_word(object);
    if (search ? begins_connection(first, interface) : user_word(first) == interface) {
      object = user_word(object + 8) + (search ? wrapped_offset(object, interface) : 0);
      continue;
    }
    u64 kind[2] = {};  // A net.netFD has its family and type side by side.
    bpf_probe_read_user(kind, sizeof(kind), (void*)(first + go->fd_family));
    if ((kind[0] == AF_INET || kind[0] == AF_INET6) && kind[1] == SOCK_STREAM)
      return user_word(first + go->fd_number);
    object = first;
  }
  return -1;
}

static __always_inline void excerpt_record(const struct go_hit* hit, u64 connection, u32 direction,
                                           u64 address, u64 bytes) {
  if (bytes == 0 || bytes > TLS_LONGEST_RECORD || !define_thread(hit->task, hit->thread)) return;
  struct plaintext text = {address, bytes, hit->thread->id, .direction = direction};
  if (direction == IN) {
    // It is decrypted in place, in a buffer that ends with the last byte read.
    u64 buffer = connection + hit->process->tls_input;
    u64 later = user_word(buffer) + user_word(buffer + 8) - address;
    text.position = later >> 24 ? -1 : -(later + TLS_HEADER_BYTES);
  }
  int fd = descriptor_under(hit->process, connection, false);
  excerpt_for_descriptor(&text, fd >= 0 ? fd : descriptor_under(hit->process, connection, true));
}

// (*halfConn).encrypt(record, payload []byte), where `record` has the header so far.
static __always_inline void at_go_encrypt(const struct go_registers* regs,
                                          const struct go_hit* hit) {
  if ((u8)user_word(regs->second) == TLS_APPLICATION_DATA)
    excerpt_record(hit, regs->first - hit->process->tls_out, OUT, regs->fifth, regs->sixth);
}

// In a method of tls.Conn, where decrypt has just returned (plaintext []byte, recordType, error).
// The method keeps its receiver in its caller's frame.
static __always_inline void at_go_decrypted(const struct go_registers* regs,
                                            const struct go_hit* hit) {
  if ((u8)regs->fourth == TLS_APPLICATION_DATA && regs->fifth == 0)
    excerpt_record(hit, first_spilled_by_go(regs), IN, regs->first, regs->second);
}
