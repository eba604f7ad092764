// TCP's changes of state: trace/event/socket_state.h.
#pragma once

#include "resets.h"

enum { SEND_SHUTDOWN = 2, ETIMEDOUT = 110 };
enum { SYS_EXIT_GROUP = 231 };

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct sock___states {
  int sk_err;
};
#pragma clang attribute pop

static __always_inline bool has_fin(u64 sk) {
  return READ(sock, sk, __sk_common.skc_flags) & SOCK_DONE_BIT;
}

// The kernel notes an error before it changes the state. Without one, this end wanted the change.
static __always_inline u32 change_of(u64 sk, u32 from, u32 to) {
  int error = to == TCP_CLOSE ? READ(sock___states, sk, sk_err) : 0;
  u32 broken = error == ETIMEDOUT ? STATE_TIMED_OUT : STATE_PEER_RESET;
  switch (from) {
    case TCP_SYN_SENT:
      if (to != TCP_CLOSE) return STATE_CONNECTED;
      return !error ? STATE_ABANDONED : error == ETIMEDOUT ? STATE_UNANSWERED : STATE_REFUSED;
    case TCP_ESTABLISHED:
      if (to == TCP_CLOSE_WAIT) return STATE_PEER_CLOSED;
      if (error) return broken;
      return READ(sock, sk, sk_shutdown) == SEND_SHUTDOWN ? STATE_SHUT_DOWN : STATE_CLOSED;
    case TCP_CLOSE_WAIT:
      return error ? broken : STATE_CLOSED_AFTER;
    case TCP_LAST_ACK:
      if (TCP(sk, snd_una) == TCP(sk, write_seq)) return STATE_DELIVERED;
      return error ? broken : STATE_NO_NEWS;
    case TCP_FIN_WAIT1:
    case TCP_FIN_WAIT2:
      return error ? broken : has_fin(sk) ? STATE_PEER_CLOSED : STATE_NO_NEWS;
  }
  return STATE_NO_NEWS;
}

// A FIN has a sequence number, and is no byte.
static __always_inline u32 unread_bytes(u64 sk) {
  s32 unread = READ(tcp_sock, sk, rcv_nxt) - has_fin(sk) - READ(tcp_sock, sk, copied_seq);
  return unread > 0 ? unread : 0;
}

// A refusal may come before `connect` returns, so the socket needs its id by then. A definition
// from before this has no addresses.
static __always_inline void note_dialling(u64 sk) {
  u64 inode = find_thread(bpf_get_current_task_btf()) ? socket_inode(sk) : 0;
  if (inode == 0 || socket_kind(sk) != KIND_TCP || is_subflow(sk)) return;
  struct object* object = socket_object(sk, inode);
  if (object) object->epoch = 0;
}

static __always_inline u32 traced_caller(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct thread* thread = find_thread(task);
  return thread && define_thread(task, thread) ? thread->id : 0;
}

// `close` and `shutdown` mark the socket first, and run in their caller. So does a listener's end.
static __always_inline u32 closer_of(u64 sk, u32 change) {
  if (change != STATE_ABANDONED && change < STATE_SHUT_DOWN) return 0;
  if (!(READ(sock, sk, sk_shutdown) & SEND_SHUTDOWN) && READ(sock, sk, sk_socket)) return 0;
  return traced_caller();
}

__noinline int note_listener(u64 sk, u32 change) {
  struct event_record event = {.thread = traced_caller(),
                               // Unlike skc_num, this outlives a port that the kernel chose.
                               .value = bpf_ntohs(BPF_CORE_READ((struct inet_sock*)sk, inet_sport)),
                               .type = EV_STATE,
                               .flags = change};
  if (event.thread && event.value) emit(&event, true);
  return 0;
}

// What became of the bytes that a server wrote after its client's FIN. Mostly its program has
// closed the socket by now, whose own FIN has taken a sequence number.
__noinline int note_last_ack(u64 sk) {
  const struct object* object = shortcut_at(sk)->ever ? find_object(sk, 0) : 0;
  if (!object || object->kind != KIND_TCP || !object->accepted ||
      TCP(sk, write_seq) - 1 - tcp_base(object, OUT) == object->surveyed.written)
    return 0;
  struct event_record event = {
      .object = object->id, .type = EV_STATE, .flags = change_of(sk, TCP_LAST_ACK, TCP_CLOSE)};
  if (event.flags != STATE_NO_NEWS && is_still_sending(sk, event.object)) emit(&event, true);
  return 0;
}

static __always_inline void note_change(u64 sk, u32 from, u32 to) {
  if (to == TCP_SYN_SENT) return note_dialling(sk);
  if (from == TCP_LAST_ACK) return (void)note_last_ack(sk);
  if ((READ(sock, sk, __sk_common.skc_flags) & SOCK_DEAD_BIT) || !shortcut_at(sk)->ever) return;
  u32 change = change_of(sk, from, to);
  struct object* object = change != STATE_NO_NEWS ? find_object(sk, 0) : 0;
  if (!object || object->kind != KIND_TCP || !is_entry_of(object, sk, socket_inode(sk))) return;
  if (change == STATE_CONNECTED && object->epoch == 0) return;
  if (change != STATE_CONNECTED) object->surveyed.rests = SURVEYS_OVER;
  struct event_record event = {.thread = closer_of(sk, change),
                               .object = object->id,
                               .value = from == TCP_SYN_SENT ? 0 : unread_bytes(sk),
                               .type = EV_STATE,
                               .flags = change};
  bool defined = define_object(sk, object, 0, true);
  u32 written = TCP(sk, write_seq) - tcp_base(object, OUT);
  if (change == STATE_PEER_CLOSED) object->surveyed.written = written;
  if (change >= STATE_SHUT_DOWN) event.position = written;
  if (event.thread && (bpf_get_current_task_btf()->flags & PF_EXITING))
    event.syscall = SYS_EXIT_GROUP;
  emit(&event, defined);
  // It closes with bytes unread, and so hears no answer to what it has out.
  if (change == STATE_CLOSED_AFTER && to == TCP_CLOSE && object->accepted)
    await_resets(sk, event.object, 0);
}

SEC("tp_btf/inet_sock_set_state")
int on_tcp_state(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (arguments[2] == TCP_LISTEN) note_listener(sk, STATE_LISTENING);
  // A new connection is a copy of its listener, and so leaves that state too.
  if (arguments[1] == TCP_LISTEN && arguments[2] == TCP_CLOSE)
    note_listener(sk, STATE_NOT_LISTENING);
  if (has_unsent_slot(sk)) note_unsent_at_change(sk, arguments[2]);
  note_change(sk, arguments[1], arguments[2]);
  return 0;
}
