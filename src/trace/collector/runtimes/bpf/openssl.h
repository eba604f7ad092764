// Probes in OpenSSL, before and after the inner calls of SSL_read and SSL_write. A session is tied
// to the socket that its thread uses while in the library, whatever kind of BIO lies between.
#pragma once

#include "openssl_records.h"
#include "plaintext.h"
#include "registers.h"

struct tls_session {
  u64 sk;
  u32 socket;
  u32 unaccepted;  // Bytes that were reported, and that SSL_write is yet to take.
};

// By address and process.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 16);
  __type(key, struct object_key);
  __type(value, struct tls_session);
} tls_sessions SEC(".maps");

struct tls_call {
  u64 session;
  u64 buffer;
  u64 count;  // Where the call will put the number of bytes.
};

struct {
  __uint(type, BPF_MAP_TYPE_TASK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct tls_call);
} tls_calls SEC(".maps");

// At the exit of a transfer on a TCP socket, if `in_tls_library`.
__noinline int tie_tls_session(struct thread* thread) {
  struct tls_call* call = bpf_task_storage_get(&tls_calls, bpf_get_current_task_btf(), 0, 0);
  if (!thread || !call) return 0;
  thread->in_tls_library = false;
  struct object_key key = {call->session, thread->process};
  struct tls_session* known = bpf_map_lookup_elem(&tls_sessions, &key);
  if (known && known->socket == thread->target.id) return 0;
  struct tls_session session = {thread->target.address, thread->target.id};
  bpf_map_update_elem(&tls_sessions, &key, &session, BPF_ANY);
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

SEC("?uprobe")
int on_openssl_probe(struct registers* regs) {
  enum { RECORD_OVERHEAD = 22 };  // The least that TLS adds.
  struct task_struct* task = bpf_get_current_task_btf();
  struct thread* thread = find_thread(task);
  if (!thread || !define_thread(task, thread)) return 0;
  struct tls_call* call = bpf_task_storage_get(&tls_calls, task, 0, BPF_LOCAL_STORAGE_GET_F_CREATE);
  if (!call) return 0;
  u32 site = bpf_get_attach_cookie(regs);
  bool returned = site == OPENSSL_HAS_READ || site == OPENSSL_HAS_WRITTEN;
  thread->in_tls_library = !returned;
  if (!returned) *call = (struct tls_call){regs->di, regs->si, regs->cx};
  if (site == OPENSSL_HANDSHAKE || site == OPENSSL_READ || (returned && (int)regs->ax <= 0))
    return 0;
  struct object_key key = {call->session, thread->process};
  struct tls_session* session = bpf_map_lookup_elem(&tls_sessions, &key);
  if (!session) return 0;
  u32 bytes = returned ? user_word(call->count) : regs->dx;
  struct plaintext text = {call->buffer, bytes, thread->id, .direction = OUT};
  if (site == OPENSSL_HAS_READ) {
    text.direction = IN;
    text.position = -(bytes + RECORD_OVERHEAD);
  } else {
    // A write that is not taken whole is tried again with the rest, which was reported the first
    // time. One that began before its session was known is reported now.
    u32 reported = session->unaccepted < bytes ? session->unaccepted : bytes;
    text.address += reported;
    text.bytes -= reported;
    session->unaccepted += returned ? -reported : text.bytes;
  }
  if (returned) call->session = 0;
  excerpt_for_session(&text, session);
  return 0;
}
