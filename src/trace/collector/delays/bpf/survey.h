// How far connections have come, where events may not have told: see delays/survey.h.
#pragma once

#include "states.h"

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct tcp_sock___survey {
  u32 snd_wl1;
};
#pragma clang attribute pop

// For reports, which must not fill the ring. On the stack, Linux 6.12 would try each of its values.
static volatile s32 survey_room;
static volatile u8 survey_round;

// Returns whether it made a report. The memory of a socket that is gone may still be its own.
__noinline int report_connection(u64 sk, u32 id) {
  const struct object* object = is_still_sending(sk, id) ? find_object(sk, 0) : 0;
  if (!object) return false;
  bool open = READ(sock, sk, __sk_common.skc_state) == TCP_ESTABLISHED;
  struct event_record event = {.object = id,
                               .position = READ(tcp_sock, sk, copied_seq) - tcp_base(object, IN),
                               .value = TCP(sk, write_seq) - tcp_base(object, OUT),
                               .type = EV_SOCKET,
                               .flags = open ? DELAY_OPEN : DELAY_ENDED};
  emit(&event, true);
  return true;
}

// Whether the client has sent bytes since it had all of the server's. Clocks tick too seldom to
// tell, but TCP notes where in the client's bytes the last acknowledgement stood. A probe of a
// quiet connection moves that, and by then the clocks do tell.
static __always_inline bool has_heard_last(u64 sk) {
  u32 asked = READ(tcp_sock___turns, sk, inet_conn.icsk_ack.lrcvtime);
  return READ(tcp_sock, sk, bytes_received) != 0 && TCP(sk, snd_una) == TCP(sk, write_seq) &&
         (READ(tcp_sock___survey, sk, snd_wl1) != READ(tcp_sock, sk, rcv_nxt) ||
          (s32)(asked - READ(tcp_sock___turns, sk, lsndtime)) > 0);
}

// These two fill in the event if the connection is open, with its kind if a reply may be owed.
static __always_inline bool look_at_tcp(u64 sk, struct object* object, struct event_record* event) {
  if (READ(sock, sk, __sk_common.skc_state) != TCP_ESTABLISHED) return false;
  event->position = READ(tcp_sock, sk, rcv_nxt) - tcp_base(object, IN);
  event->value = TCP(sk, write_seq) - tcp_base(object, OUT);
  bool still = object->surveyed.rests != 0 && object->surveyed.written == event->value;
  if (unread_bytes(sk)) {
    event->flags = STATE_UNREAD;
  } else if (still || has_heard_last(sk)) {
    event->flags = STATE_AWAITED;
  }
  return true;
}

static __always_inline bool look_at_unix(u64 sk, struct object* object,
                                         struct event_record* event) {
  if (READ(sock, sk, sk_shutdown) != 0) return false;
  event->position = object->bytes[IN];
  event->value = object->bytes[OUT];
  if (READ(sock, sk, sk_receive_queue.qlen) != 0) {
    event->position = object->arrived;
    event->flags = STATE_UNREAD;
  } else if (object->surveyed.heard) {
    event->flags = STATE_AWAITED;
  }
  return true;
}

// Returns whether it made a report. Many an idle connection has heard last, so those get fewer.
__noinline int report_if_awaited(u64 sk, u32 after_gap) {
  struct object* object = find_object(sk, 0);
  if (!object) return false;
  struct event_record event = {.object = object->id, .type = EV_STATE, .flags = STATE_NO_NEWS};
  struct surveyed* last = &object->surveyed;
  if (!is_entry_of(object, sk, socket_inode(sk)) ||
      !(object->kind == KIND_TCP ? look_at_tcp(sk, object, &event)
                                 : look_at_unix(sk, object, &event)))
    return false;
  bool wrote = last->written != event.value;
  u32 rests = event.flags == STATE_NO_NEWS ? 0 : wrote ? 1 : last->rests + 1;
  bool due = rests != 0 && (after_gap || (rests > 1 && (rests & (rests - 1)) == 0));
  bool answered = wrote && last->rests > 1;
  last->written = event.value;
  last->rests = rests >= 16 ? 8 : rests;
  if (!due && !answered) return false;
  if (!due) event.flags = STATE_ANSWERED;
  emit(&event, define_object(sk, object, 0, false));
  return true;
}

// Sockets that have had a packet `since` that microsecond are reported too.
static long survey_object(void* table, const struct object_key* key, struct object* object,
                          const u64* since) {
  if (object->kind > KIND_UNIX || !object->accepted) return 0;
  u64 sk = key->address;
  object->surveyed.listed = false;
  list_if_served(sk, object);
  if (!is_settled(object)) return 0;
  if (object->kind == KIND_TCP && *since != 0 && TCP(sk, tcp_mstamp) >= *since)
    survey_room -= report_connection(sk, object->id);
  if (object->surveyed.rests != SURVEYS_OVER) survey_room -= report_if_awaited(sk, *since != 0);
  return stop_unless(survey_room > 0);
}

// Returns false at the end of the list, which is a 0.
__noinline int survey_next(void) {
  u64 sk = 0;
  if (bpf_map_pop_elem(&served, &sk) != 0 || sk == 0) return false;
  struct object* object = find_object(sk, 0);
  // An earlier socket may have left its address in the list.
  if (!object || !object->surveyed.listed || object->surveyed.round == survey_round) return true;
  object->surveyed.round = survey_round;
  object->surveyed.listed = false;
  if (!is_served(object) || (object->token != 0 && object->token != socket_inode(sk))) return true;
  if (survey_room > 0 && is_settled(object)) survey_room -= report_if_awaited(sk, false);
  if (object->kind == KIND_TCP || READ(sock, sk, sk_shutdown) == 0) list_if_served(sk, object);
  return true;
}

static long unlist_next(u32 index, void* unused) {
  u64 sk;
  return stop_unless(bpf_map_pop_elem(&served, &sk) == 0);
}

static long survey_in_loop(u32 index, void* unused) { return stop_unless(survey_next()); }

// User space runs this, with a number of nanoseconds to look back, or 0.
SEC("raw_tp")
int survey_connections(u64* arguments) {
  u64 age = arguments[0];
  u64 since = age ? (bpf_ktime_get_ns() - age) / 1000 : 0;
  survey_room = ring_slots / 8;
  survey_round = survey_round % 255 + 1;
  u64 end = 0;
  if (since == 0 && !some_unlisted && bpf_map_push_elem(&served, &end, 0) == 0) {
    bpf_loop(MOST_SERVED, survey_in_loop, 0, 0);
    return 0;
  }
  // The list is made anew.
  bpf_loop(MOST_SERVED, unlist_next, 0, 0);
  some_unlisted = false;
  bpf_for_each_map_elem(&objects, survey_object, &since, 0);
  if (survey_room <= 0) some_unlisted = true;
  return 0;
}
