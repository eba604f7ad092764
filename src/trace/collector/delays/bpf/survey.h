// How far connections have come, where events may not have told: see delays/survey.h.
#pragma once

#include "delays.h"

enum { ASKED_SLOTS = 1 << 14 };

// By a socket's id. A report on one that merely shares a slot is as true.
u8 asked_sockets[ASKED_SLOTS];

struct survey {
  u64 since;  // In microseconds. Sockets that have had a packet since then are reported too.
  u64 room;   // For reports, which must not fill the ring.
};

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

static long survey_object(void* table, const struct object_key* key, struct object* object,
                          struct survey* survey) {
  if (object->kind != KIND_TCP || !object->accepted || !is_settled(object)) return 0;
  u64 sk = key->address;
  u32 id = object->id;
  if (asked_sockets[id & (ASKED_SLOTS - 1)] ||
      (survey->since != 0 && TCP(sk, tcp_mstamp) >= survey->since))
    survey->room -= report_connection(sk, id);
  return stop_unless(survey->room);
}

// User space runs this, with a number of nanoseconds to look back, or 0.
SEC("raw_tp")
int survey_connections(u64* arguments) {
  u64 age = arguments[0];
  struct survey survey = {age ? (bpf_ktime_get_ns() - age) / 1000 : 0, (1U << ring_bits) / 8};
  bpf_for_each_map_elem(&objects, survey_object, &survey, 0);
  return 0;
}
