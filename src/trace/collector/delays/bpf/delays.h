// What TCP's own counters say of delays: trace/event/socket_delay.h.
#pragma once

#include "trace/collector/bpf/arrivals.h"

// These mirror SocketDelay.
enum {
  DELAY_HELD_BACK,
  DELAY_CLOSED_WINDOW,
  DELAY_CONGESTED,
  DELAY_SENT,
  DELAY_ROUND_TRIP,
  DELAY_RETRANSMITTED,
  DELAY_LISTEN_QUEUE_FULL,
  DELAY_OPEN,
  DELAY_ENDED,
  DELAY_PARKED_FOR_TIME,
  DELAY_PARKED_AT_LOCK
};
enum { FOLLOWED_PAST_CLOSE = 1 };

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct tcp_rack___delays {
  u32 rtt_us;
};
struct tcp_sock___delays {
  u32 snd_nxt, snd_una, write_seq, snd_wnd, snd_cwnd, mss_cache, packets_out, srtt_us;
  u64 tcp_mstamp, tcp_wstamp_ns, first_tx_mstamp;
  struct tcp_rack___delays rack;
};
struct inet_connection_sock___delays {
  u8 icsk_ca_state : 5;
};
struct sock___delays {
  u32 sk_ack_backlog;
};
#pragma clang attribute pop

#define TCP(sk, field) READ(tcp_sock___delays, sk, field)

enum {
  DELAY_SLOT_BITS = 12,
  SHORTEST_ROUND_TRIP_US = 500,
  ROUND_TRIP_PERIOD_BITS = 16,  // Of microseconds.
  ROUND_TRIP_PERIODS_KEPT = 16,
  UNSENT_CLAIM_BITS = 33,  // Of nanoseconds. A socket whose peer never reads keeps its slot.
};

// A socket with unsent bytes. While one has a slot, another that would share it is not reported.
struct unsent {
  u64 sk;
  u32 end;  // The sequence number after the last byte that was written.
  u32 claimed;
  u32 id;
  u64 seen;  // When it last had some.
};
static struct unsent unsent_slots[1 << DELAY_SLOT_BITS];

// An acknowledgement may wait to ride on the reply, so one sample may be the server's time and not
// the network's. The least of many, on all connections to a server, seldom is.
struct round_trips {
  u32 period;
  u32 least;
};
static struct round_trips round_trip_slots[1 << DELAY_SLOT_BITS];

static __always_inline volatile struct unsent* unsent_of(u64 sk) {
  return &unsent_slots[hash_index(sk, DELAY_SLOT_BITS)];
}

static __noinline void emit_delay(u32 id, u32 delay, u32 value, bool defined) {
  struct event_record event = {.object = id, .value = value, .type = EV_SOCKET, .flags = delay};
  emit(&event, defined);
}

// For programs that hold the socket's lock, in whichever task an interrupt landed on.
__noinline int emit_delay_of(u64 sk, u32 delay, u32 value) {
  struct object* object = find_object(sk, 0);
  if (!object || !is_entry_of(object, sk, socket_inode(sk))) return 0;
  emit_delay(object->id, delay, value, define_object(sk, object, 0, true));
  return 0;
}

static __always_inline u32 micros_since(u64 time) {
  __s64 nanos = bpf_ktime_get_ns() - time;
  return nanos <= 0 ? 0 : nanos >> 40 ? 1 << 30 : (u64)nanos / 1000;
}

// Whether `sk` is still the socket `id`, which is then kept defined. A server's goes on sending
// after it is closed, when only its sequence numbers tell it from the next at that address.
__noinline int is_still_sending(u64 sk, u32 id) {
  struct object* object = find_object(sk, 0);
  if (!object || object->id != id) return false;
  u64 inode = socket_inode(sk);
  if (inode != 0 ? !is_entry_of(object, sk, inode)
                 : !object->accepted || (u32)tcp_key(sk, true) != (u32)object->key)
    return false;
  define_object(sk, object, 0, true);
  return true;
}

// The time of the last segment may be that of a bare acknowledgement, sent long after the data. But
// once all data is acknowledged, the rate sampler has the time at which the last of it left.
static __always_inline u64 last_sent_at(u64 sk) {
  u64 segment = TCP(sk, tcp_wstamp_ns);
  u64 data = TCP(sk, snd_una) == TCP(sk, snd_nxt) ? TCP(sk, first_tx_mstamp) * 1000 : 0;
  return data != 0 && data < segment ? data : segment;
}

// Frees the socket's slot, and says when its last bytes left, or that they are `refused` just now.
// Of a socket that is gone, only the earliest such time is known.
__noinline int end_unsent(u64 sk, u32 refused) {
  volatile struct unsent* slot = unsent_of(sk);
  u32 id = slot->id;
  u64 seen = slot->seen;
  if (__sync_val_compare_and_swap(&slot->sk, sk, 0) != sk) return 0;
  u64 sent = is_still_sending(sk, id) ? last_sent_at(sk) : seen;
  emit_delay(id, DELAY_SENT, refused ? 0 : micros_since(sent), true);
  return 0;
}

static __always_inline u32 why_unsent(u64 sk, u32 next, u32 end) {
  if ((s32)(end - TCP(sk, snd_una) - TCP(sk, snd_wnd)) > 0) {
    bool room = (s32)(TCP(sk, snd_una) + TCP(sk, snd_wnd) - next) >= (s32)TCP(sk, mss_cache);
    if (!room) return DELAY_CLOSED_WINDOW;
  }
  bool partial = end - next < TCP(sk, mss_cache) && TCP(sk, packets_out) < TCP(sk, snd_cwnd);
  return partial ? DELAY_HELD_BACK : DELAY_CONGESTED;
}

__noinline int note_unsent(u64 sk, u32 id) {
  volatile struct unsent* slot = unsent_of(sk);
  u32 end = TCP(sk, write_seq);
  u32 next = TCP(sk, snd_nxt);
  bool sent = (s32)(end - next) <= 0;
  if (sent || slot->id != id) end_unsent(sk, false);
  if (sent) return 0;
  u64 time = bpf_ktime_get_ns();
  u32 now = time >> UNSENT_CLAIM_BITS;
  u64 owner = slot->sk;
  if (owner != 0 && owner != sk && now - slot->claimed < 2) return 0;
  slot->end = end;
  slot->claimed = now;
  slot->id = id;
  slot->seen = time;
  // The event comes first, so that the one for the sending cannot overtake it.
  emit_delay(id, why_unsent(sk, next, end), FOLLOWED_PAST_CLOSE, true);
  slot->sk = sk;
  keep_order();
  u32 before = unsent_epoch;
  if (before != epoch) unsent_epoch = epoch;
  if (before == 0) tell_news();
  return 0;
}

__noinline int note_round_trip(u64 sk, u32 id) {
  // Without selective acknowledgements there is only the smoothed time.
  u32 sample = TCP(sk, rack.rtt_us) ?: TCP(sk, srtt_us) >> 3;
  u64 server =
      (u64)READ(sock, sk, __sk_common.skc_daddr) << 16 | READ(sock, sk, __sk_common.skc_dport);
  struct round_trips* slot = &round_trip_slots[hash_index(server, DELAY_SLOT_BITS)];
  u32 period = TCP(sk, tcp_mstamp) >> ROUND_TRIP_PERIOD_BITS;
  s32 age = period - slot->period;
  u32 least = age < ROUND_TRIP_PERIODS_KEPT && slot->least < sample ? slot->least : sample;
  if (age <= 0 && slot->period != 0) {
    if (least != slot->least) slot->least = least;
    return 0;
  }
  *slot = (struct round_trips){period, sample};
  if (least >= SHORTEST_ROUND_TRIP_US) emit_delay(id, DELAY_ROUND_TRIP, least, true);
  return 0;
}

// The kernel drops new connections while its queue is over the limit, and one has just been taken.
__noinline int note_listen_queue(u32 fd, u32 id) {
  u64 listener = socket_of(file_of(fd));
  if (!listener) return 0;
  u32 limit = READ(sock, listener, sk_max_ack_backlog);
  if (limit != 0 && READ(sock___delays, listener, sk_ack_backlog) >= limit)
    emit_delay(id, DELAY_LISTEN_QUEUE_FULL, 0, true);
  return 0;
}

static __always_inline bool has_unsent_slot(u64 sk) {
  return unlikely(unsent_epoch) && unsent_of(sk)->sk == sk;
}

static __always_inline void note_if_sent(volatile struct unsent* slot, u64 sk) {
  if ((s32)(TCP(sk, snd_nxt) - slot->end) >= 0) end_unsent(sk, false);
}

// After the event for a call that succeeded on the TCP socket `sk`. `fd` is its first argument.
// A server's reads and writes mostly call no function from here.
static __always_inline void note_delays(u64 sk, u32 id, u32 op, u32 fd) {
  if (op == OP_READ) {
    if (READ(sock, sk, sk_max_ack_backlog) == 0) note_round_trip(sk, id);
    if (has_unsent_slot(sk)) note_if_sent(unsent_of(sk), sk);
  } else if (op == OP_WRITE) {
    if (unlikely(TCP(sk, write_seq) != TCP(sk, snd_nxt)) || has_unsent_slot(sk))
      note_unsent(sk, id);
  } else if (op == OP_ACCEPT) {
    note_listen_queue(fd, id);
  }
}

// No tracepoint marks a send short of the packet path. But the peer acknowledges what was sent, and
// the socket still knows when that was. This runs for every segment: see spare_hooks.h.
SEC("tp_btf/tcp_probe")
int on_acknowledgement(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (has_unsent_slot(sk)) note_if_sent(unsent_of(sk), sk);
  return 0;
}

// That tracepoint is silent once either end has closed. The last acknowledgement then changes the
// socket's state, and its memory may have a new user before any sweep.
__noinline int note_unsent_at_change(u64 sk, u32 state) {
  note_if_sent(unsent_of(sk), sk);
  if (state == TCP_CLOSE && socket_inode(sk) == 0 && is_still_sending(sk, unsent_of(sk)->id))
    end_unsent(sk, true);
  return 0;
}

static long sweep_slot(u64 index, u32* waiting) {
  barrier_var(index);
  volatile struct unsent* slot = &unsent_slots[index & ((1 << DELAY_SLOT_BITS) - 1)];
  u64 sk = slot->sk;
  if (!sk) return 0;
  note_if_sent(slot, sk);
  bool reset = socket_inode(sk) == 0 && READ(sock, sk, __sk_common.skc_state) == TCP_CLOSE;
  if (reset || !is_still_sending(sk, slot->id)) end_unsent(sk, false);
  if (slot->sk == sk) slot->seen = bpf_ktime_get_ns();
  *waiting |= slot->sk != 0;
  return 0;
}

// User space runs this to catch up on acknowledgements. Returns whether any socket has unsent
// bytes.
SEC("raw_tp")
int sweep_unsent(void* context) {
  u32 waiting = 0;
  bpf_loop(1 << DELAY_SLOT_BITS, sweep_slot, &waiting, 0);
  return waiting;
}

SEC("tp_btf/tcp_retransmit_skb")
int on_retransmit(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  if (is_foreign(sk)) return 0;
  // With several segments out, the last is sent again within milliseconds, in case it was lost.
  // Most often its acknowledgement is only being delayed.
  bool probing = BPF_CORE_READ_BITFIELD_PROBED((struct inet_connection_sock___delays*)sk,
                                               icsk_ca_state) == 0 &&
                 TCP(sk, packets_out) > 1;
  if (!probing) emit_delay_of(sk, DELAY_RETRANSMITTED, 0);
  return 0;
}
