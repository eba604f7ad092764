// Probes in OpenSSL, before and after its reads and writes. A session is tied to the socket that
// its thread uses while in the library, whatever kind of BIO lies between. Node.js, asyncio and
// anyio use the socket themselves, and hand the library what they have read.
#pragma once

#include "openssl_records.h"
#include "plaintext.h"
#include "registers.h"

enum { TLS_LEAST_OVERHEAD = 21, TLS_13_OVERHEAD = 22 };

struct tls_session {
  u64 sk;
  u32 socket;
  u32 unaccepted;  // Bytes that were reported, and that SSL_write is yet to take.
  u32 consumed;    // If `fed`: the socket must have been read up to this sequence number.
  u32 fed;         // It was tied to a read from outside the library.
};

// By address and process.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 16);
  __type(key, struct object_key);
  __type(value, struct tls_session);
} tls_sessions SEC(".maps");

// Reads from outside the library, by a hash of their first bytes and the process. One with no
// socket stands for several.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 12);
  __type(key, struct object_key);
  __type(value, struct tls_session);
} tls_reads SEC(".maps");

struct tls_call {
  u64 session;
  // In a handshake, which has no probe at its end: the return address, and the stack pointer.
  u64 buffer;
  u64 count;  // Where the call will put the number of bytes.
  u32 kind;
  // How many sockets it has read records from since its last call or poll, and the last of them.
  u32 sources;
  struct tls_session source;
  u32 feeds;  // It has ever read a record outside the library.
};

struct {
  __uint(type, BPF_MAP_TYPE_TASK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct tls_call);
} tls_calls SEC(".maps");

static __always_inline bool is_in_tls_call(const struct tls_call* call, struct pt_regs* regs) {
  if (call->kind != OPENSSL_HANDSHAKE) return call->kind != OPENSSL_OUTSIDE;
  return regs->sp < call->count && has_not_returned(regs, call->count, call->buffer);
}

// A hash of the first bytes, or 0 if they begin no record. They reach a hello's random number, and
// any later record is encrypted.
static __always_inline u64 hash_of_tls_record(u64 buffer) {
  union {
    u8 bytes[24];
    u64 words[3];
  } head = {};
  bpf_probe_read_user(&head, TLS_13_OVERHEAD, (void*)buffer);
  if (head.bytes[0] < 20 || head.bytes[0] > TLS_DATA_RECORD || head.bytes[1] != 3 ||
      head.bytes[2] > 3)
    return 0;
  return (spread(spread(head.words[0]) ^ head.words[1]) ^ spread(head.words[2] >> 1)) | 1;
}

__noinline int note_tls_read(struct tls_call* call, const struct tls_session* read, u64 buffer,
                             u32 process) {
  struct object_key key = {hash_of_tls_record(buffer), process};
  if (!call || !read || !key.address) return 0;
  struct tls_session copy = *read;
  call->feeds = true;
  if (call->sources == 0 || call->source.socket != copy.socket) {
    call->source = copy;
    call->sources++;
  }
  if (bpf_map_update_elem(&tls_reads, &key, &copy, BPF_NOEXIST) == 0) return 0;
  struct tls_session* alike = bpf_map_lookup_elem(&tls_reads, &key);
  if (alike) alike->socket = 0;
  return 0;
}

// At the exit of each system call, if `in_tls_library`.
__noinline int tie_tls_session(struct thread* thread) {
  if (!thread) return 0;
  const struct target* target = &thread->target;
  if (thread->op != OP_POLL && !(target->moves && target->kind == KIND_TCP)) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(task);
  struct tls_call* call = bpf_task_storage_get(&tls_calls, task, 0, 0);
  if (!call) return 0;
  struct tls_session session = {target->address, target->id};
  if (thread->op == OP_POLL) {
    call->sources = 0;
  } else if (is_in_tls_call(call, regs)) {
    thread->in_tls_library = false;
    struct object_key key = {call->session, thread->process};
    struct tls_session* known = bpf_map_lookup_elem(&tls_sessions, &key);
    if (!known || known->socket != target->id)
      bpf_map_update_elem(&tls_sessions, &key, &session, BPF_ANY);
  } else if (thread->op == OP_READ && thread->buffers == BUFFERS_ONE &&
             (long)regs->result > TLS_LEAST_OVERHEAD) {
    session.consumed = READ(tcp_sock, target->address, copied_seq) - regs->result;
    session.fed = true;
    note_tls_read(call, &session, regs->second, thread->process);
  }
  return 0;
}

// Fills in the rest of `text`, and reports it.
__noinline int excerpt_for_session(struct plaintext* text, const struct tls_session* session) {
  struct object* object = session ? find_object(session->sk, 0) : 0;
  if (!text || !object || object->id != session->socket || text->bytes == 0) return 0;
  struct target target = {.address = session->sk};
  aim(&target, object, 0);
  return excerpt_for_target(text, &target);
}

// The read whose bytes wait in the session's memory BIO. Releases keep that BIO in different
// places, and a wrong one leads to bytes that no socket gave.
static __always_inline struct tls_session* read_waiting_in(u64 session, u32 process) {
  enum { DATA_OF_BIO = 64, UNREAD_OF_DATA = 8, BYTES_OF_BUFFER = 8 };
  const u8 places[] = {16, 72, 80};
#pragma unroll
  for (int index = 0; index < sizeof(places); index++) {
    u64 data = user_word(user_word(session + places[index]) + DATA_OF_BIO);
    u64 bytes = user_word(user_word(data + UNREAD_OF_DATA) + BYTES_OF_BUFFER);
    struct object_key key = {hash_of_tls_record(bytes), process};
    struct tls_session* read = key.address ? bpf_map_lookup_elem(&tls_reads, &key) : 0;
    if (read && read->socket) return read;
  }
  return 0;
}

// For a session with no socket. Node.js has a BIO of its own kind, but calls at once after a read.
__noinline int feed_tls_session(struct tls_call* call, u32 process) {
  if (!call) return 0;
  struct object_key key = {call->session, process};
  bool follows_read = call->sources == 1;
  call->sources = 0;
  if (bpf_map_lookup_elem(&tls_sessions, &key)) return 0;
  struct tls_session session = call->source;
  struct tls_session* read = read_waiting_in(call->session, process);
  if (read) session = *read;
  if (read || follows_read) bpf_map_update_elem(&tls_sessions, &key, &session, BPF_NOEXIST);
  return 0;
}

// A session cannot yield more than its socket did.
static __always_inline bool could_have_read(struct tls_session* session, u32 bytes) {
  if (!session->fed) return true;
  session->consumed += bytes;
  return (s32)(READ(tcp_sock, session->sk, copied_seq) - session->consumed) >= TLS_LEAST_OVERHEAD;
}

SEC("?uprobe")
int on_openssl_probe(struct c_registers* regs) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct thread* thread = find_thread(task);
  if (!thread || !define_thread(task, thread)) return 0;
  struct tls_call* call = bpf_task_storage_get(&tls_calls, task, 0, BPF_LOCAL_STORAGE_GET_F_CREATE);
  if (!call) return 0;
  u32 cookie = bpf_get_attach_cookie(regs);
  u32 site = cookie & ~OPENSSL_COUNT_IS_FIFTH;
  bool returned = site == OPENSSL_HAS_READ || site == OPENSSL_HAS_WRITTEN;
  struct object_key key = {regs->first, thread->process};
  if (site == OPENSSL_FREE) {
    bpf_map_delete_elem(&tls_sessions, &key);
    return 0;
  }
  if (returned) {
    // A peek ends where a read does.
    if (call->kind != (site == OPENSSL_HAS_READ ? OPENSSL_READ : OPENSSL_WRITE)) return 0;
    call->kind = OPENSSL_OUTSIDE;
    if ((int)regs->result <= 0) return 0;
    key.address = call->session;
  } else {
    thread->in_tls_library = true;
    call->kind = site;
    call->session = regs->first;
    call->buffer = regs->second;
    call->count = regs->fourth;
    barrier();  // The verifier allows no choice between pointers into the registers.
    if (cookie & OPENSSL_COUNT_IS_FIFTH) call->count = regs->fifth;
    barrier();
    if (site == OPENSSL_HANDSHAKE) {
      call->count = regs->sp;
      call->buffer = RETURN_ADDRESS(regs);
    }
    if (call->sources || (call->feeds && site != OPENSSL_WRITE))
      feed_tls_session(call, thread->process);
    if (site != OPENSSL_WRITE) return 0;
  }
  struct tls_session* session = bpf_map_lookup_elem(&tls_sessions, &key);
  if (!session) return 0;
  u32 bytes = returned ? user_word(call->count) : regs->third;
  struct plaintext text = {call->buffer, bytes, thread->id, .direction = OUT};
  if (site == OPENSSL_HAS_READ) {
    if (!could_have_read(session, bytes)) {
      bpf_map_delete_elem(&tls_sessions, &key);
      return 0;
    }
    text.direction = IN;
    text.position = -(bytes + TLS_13_OVERHEAD);
  } else {
    // A write that is not taken whole is tried again with the rest, which was reported the first
    // time. One that began before its session was known is reported now.
    u32 reported = session->unaccepted < bytes ? session->unaccepted : bytes;
    text.address += reported;
    text.bytes -= reported;
    session->unaccepted += returned ? -reported : text.bytes;
  }
  excerpt_for_session(&text, session);
  return 0;
}
