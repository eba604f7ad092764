// Reads from nginx's own pointers which client an outgoing connection is working for. It needs no
// symbol and no version: every step is checked by a pointer or a descriptor that must lead back.
#pragma once

#include "trace/collector/bpf/files.h"
#include "trace/collector/runtimes/bpf/registers.h"

// The first fields of nginx's structures.
struct nginx_connection {
  u64 request, read, write;
  u32 fd;
};
struct nginx_request {  // Or a session of the stream module.
  u32 signature;
  u64 connection;
};
struct nginx_stream {
  u64 request, session, node;  // A session begins with its connection, and a node with its id.
};

enum { WITNESS_POINTER, WITNESS_TASK = 4, WITNESS_SPAWNER };
enum { NGINX_HTTP = 0x50545448, NGINX_STREAM = 0x4d525453 };  // "HTTP" and "STRM".
enum { NGINX_REQUEST_WORDS = 256 };
// Any other program costs a look at so many writes, and then at one in 248.
enum { NGINX_MOST_MISSES = 8 };

// A read that faults costs a microsecond, and most programs give epoll small numbers.
static __always_inline bool is_address(u64 word) { return word >> 16 && !(word >> 56); }

static __always_inline u64 word_if_address(u64 address) {
  return is_address(address) ? user_word(address) : 0;
}

#define USER_FIELD(type, address, field) word_if_address((address) + offsetof(struct type, field))

// What the program gave epoll for the descriptor, if that points to a connection which has it.
static __noinline u64 nginx_connection_of(u32 fd) {
  u64 node = READ_ADDRESS(hlist_head, READ_ADDRESS(file, file_of(fd), f_ep), first);
  if (!node) return 0;
  struct epitem* item = (void*)(node - OFFSET(epitem, fllink));
  u64 connection = BPF_CORE_READ(item, event.data) & ~1ULL;
  if ((u32)connection == (fd & ~1)) return 0;  // It is the descriptor, beside bytes of no meaning.
  return (u32)USER_FIELD(nginx_connection, connection, fd) == fd ? connection : 0;
}

// In HTTP/2 a request has a copy of the real connection, and points to a stream that has both.
struct stream_search {
  u64 request, copy, real;
  u32 id;
  u8 word;
};

static long try_stream_word(u32 index, struct stream_search* search) {
  u64 stream = word_if_address(search->request + search->word * sizeof(u64));
  u64 request = USER_FIELD(nginx_stream, stream, request);
  if (USER_FIELD(nginx_request, request, connection) != search->copy ||
      word_if_address(USER_FIELD(nginx_stream, stream, session)) != search->real) {
    search->word++;
    return 0;
  }
  search->id = word_if_address(USER_FIELD(nginx_stream, stream, node));
  return 1;
}

// Returns the client's descriptor plus 1, and sets `state->stream`. 0 if there is none.
__noinline u32 find_nginx_client(struct nginx_state* state, u32 fd) {
  if (!state) return 0;
  u64 own = nginx_connection_of(fd);
  if (!own) {
    state->misses++;
    return 0;
  }
  state->misses = 0;
  struct stream_search search = {USER_FIELD(nginx_connection, own, request)};
  u32 signature = USER_FIELD(nginx_request, search.request, signature);
  if (signature != NGINX_HTTP && signature != NGINX_STREAM) return 0;
  search.copy = USER_FIELD(nginx_request, search.request, connection);
  if (search.copy == own) return 0;  // It is a reply.
  u32 client = USER_FIELD(nginx_connection, search.copy, fd);
  search.real = nginx_connection_of(client);
  if (!search.real) return 0;
  if (search.real != search.copy) {
    search.word = state->stream_word;
    bpf_loop(NGINX_REQUEST_WORDS, try_stream_word, &search, 0);
    state->stream_word = search.word;
    if (search.id % 2 == 0) {
      state->misses = NGINX_MOST_MISSES + 1;  // A whole search is too slow for every call.
      return 0;
    }
  }
  state->stream = search.id;
  return client + 1;
}

__noinline int emit_serving(const struct thread* thread, u32 socket, u32 client, u32 stream,
                            u32 witness) {
  if (!thread) return 0;
  struct event_record event = {.thread = thread->id,
                               .object = socket,
                               .position = client,
                               .value = stream,
                               .type = EV_SERVES,
                               .op = witness && thread->op == OP_READ ? OP_READ : OP_OTHER,
                               .flags = witness};
  emit(&event, true);
  return 0;
}

__noinline int report_serving(struct thread* thread, u32 fd, u32 client) {
  if (!thread) return 0;
  struct target* socket = &thread->other;
  socket->id = 0;
  open_target(socket, fd, USE_PLAIN);
  u32 own = socket->defined ? socket->id : 0;
  socket->id = 0;
  open_target(socket, client, USE_PLAIN);
  if (own && socket->id && socket->defined && socket->kind <= KIND_UNIX)
    emit_serving(thread, own, socket->id, thread->nginx.stream, WITNESS_POINTER);
  socket->id = 0;
  return 0;
}

static __always_inline bool is_accepted_tcp(const struct target* target) {
  return target->id && target->kind == KIND_TCP &&
         READ(sock, target->address, sk_max_ack_backlog) != 0;
}

// After the exit of each call. nginx ties a new connection to its request only once `connect` has
// returned, so that is looked at after the next call.
static __always_inline void note_whom_it_serves(struct thread* thread, u32 fd, u32 bytes) {
  struct nginx_state* state = &thread->nginx;
  u32 dialed = state->dialed;
  bool dials = thread->op == OP_CONNECT;
  bool writes = thread->op == OP_WRITE && bytes && !is_accepted_tcp(&thread->target);
  if (kernel_only || likely(!dialed && !dials && !writes)) return;
  state->dialed = 0;
  if (!thread->target.id || thread->target.kind > KIND_UNIX) dials = writes = false;
  if (likely(state->misses > NGINX_MOST_MISSES)) {
    if (writes && ++state->misses == 0) state->misses = NGINX_MOST_MISSES;
    return;
  }
  if (dials) state->dialed = fd + 1;
  u32 looks[2] = {dialed, writes && fd + 1 != dialed ? fd + 1 : 0};
#pragma unroll
  for (int look = 0; look < 2; look++) {
    u32 client = looks[look] ? find_nginx_client(state, looks[look] - 1) : 0;
    if (client) report_serving(thread, looks[look] - 1, client - 1);
  }
}
