// Whether a client's reset answers the first of the segments that its server has out, or a later
// one. Resets are all alike, but a socket that is gone sends one for each segment. The first closes
// the server's socket, so the others are counted where the kernel drops them.
#pragma once

#include "delays.h"
#include "state_numbers.h"

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct tcp_options_received___resets {
  u16 saw_tstamp : 1, tstamp_ok : 1;
};
struct tcp_sock___resets {
  struct tcp_options_received___resets rx_opt;
};
struct sk_buff___resets {
  u8* head;
  u16 transport_header;
};
#pragma clang attribute pop

enum { TCP_RST = 4, TCP_ACK = 16, RESET_SLOT_BITS = 8, RESETS_AWAITED_NS = 500000000 };
// All that may follow a reply are TLS's goodbye and a FIN.
enum { MOST_BEHIND_A_REPLY = 2 };

// How a TCP header begins, in the network's order.
struct segment_head {
  u64 name;  // Its ports and sequence number.
  u32 acknowledged;
  u8 length, flags;
};

struct awaited_resets {
  u64 name;
  u32 id;
  u32 bytes;
  u64 count;
};
static struct awaited_resets reset_slots[1 << RESET_SLOT_BITS];
static u64 resets_awaited_until;

static __noinline void emit_all_reset(u32 id, u32 bytes) {
  struct event_record event = {
      .object = id, .position = bytes, .type = EV_STATE, .flags = STATE_ALL_RESET};
  emit(&event, true);
}

// The server's socket is about to go, and has had so many resets.
__noinline int await_resets(u64 sk, u32 id, u32 had) {
  u32 out = TCP(sk, packets_out);
  u32 fin = READ(sock, sk, __sk_common.skc_state) == TCP_LAST_ACK;
  u32 bytes = TCP(sk, write_seq) - TCP(sk, snd_una) - fin;
  if (out == 0 || bytes == 0) return 0;
  u32 more = (out > MOST_BEHIND_A_REPLY ? MOST_BEHIND_A_REPLY + 1 : out) - had;
  if (more == 0) {
    emit_all_reset(id, bytes);
    return 0;
  }
  u64 name = (u64)bpf_htonl(READ(tcp_sock, sk, rcv_nxt)) << 32 |
             (u32)BPF_CORE_READ((struct inet_sock*)sk, inet_sport) << 16 |
             READ(sock, sk, __sk_common.skc_dport);
  reset_slots[hash_index(name, RESET_SLOT_BITS)] = (struct awaited_resets){name, id, bytes, more};
  resets_awaited_until = bpf_ktime_get_ns() + RESETS_AWAITED_NS;
  return 0;
}

// The socket still has its state and its segments.
SEC("tp_btf/tcp_receive_reset")
int on_reset(u64* arguments) {
  u64 sk = address_of((void*)arguments[0]);
  u8 state = READ(sock, sk, __sk_common.skc_state);
  if ((state != TCP_CLOSE_WAIT && state != TCP_LAST_ACK) || !shortcut_at(sk)->ever) return 0;
  const struct object* object = find_object(sk, 0);
  if (!object || object->kind != KIND_TCP || !object->accepted) return 0;
  u32 id = object->id;
  // A client that closes with bytes unread resets too. That segment has the ACK flag, which no hook
  // shows here, and a time stamp if the connection uses them.
  struct tcp_sock___resets* tcp = (void*)sk;
  if (BPF_CORE_READ_BITFIELD_PROBED(tcp, rx_opt.saw_tstamp) || !is_still_sending(sk, id)) return 0;
  await_resets(sk, id,
               BPF_CORE_READ_BITFIELD_PROBED(tcp, rx_opt.tstamp_ok) ||
                   TCP(sk, packets_out) > MOST_BEHIND_A_REPLY);
  return 0;
}

SEC("tp_btf/kfree_skb")
int on_drop(u64* arguments) {
  if (likely(resets_awaited_until == 0)) return 0;
  if (bpf_ktime_get_ns() > resets_awaited_until) return resets_awaited_until = 0;
  struct sk_buff___resets* packet = (void*)address_of((void*)arguments[0]);
  struct segment_head head = {};
  bpf_probe_read_kernel(&head, sizeof(head),
                        BPF_CORE_READ(packet, head) + BPF_CORE_READ(packet, transport_header));
  struct awaited_resets* slot = &reset_slots[hash_index(head.name, RESET_SLOT_BITS)];
  if ((head.flags & (TCP_RST | TCP_ACK)) == TCP_RST && slot->name == head.name &&
      __sync_fetch_and_add(&slot->count, -1) == 1)
    emit_all_reset(slot->id, slot->bytes);
  return 0;
}
