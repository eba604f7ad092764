// Where in its stream the bytes of a finished call lie.
#pragma once

#include "files.h"

// Whether bytes can leave a Unix socket uncounted. A short read drops the rest of a packet, and
// io_uring's first transfers are not seen.
static __always_inline bool may_lose_count(u64 sk) {
  return uring_in_use || READ(sock, sk, sk_type) == SOCK_SEQPACKET;
}

// A call that the kernel let no program see may have moved bytes of any pipe or Unix socket.
static __always_inline struct object* doubt_counts(struct object* object) {
  u32 now = unseen_calls;
  if (unlikely(object->unseen_calls != now)) {
    object->exact[IN] = object->exact[OUT] = false;
    object->unseen_calls = now;
  }
  return object;
}

// The entry that counts what is written to this one's end, if its counts may need repair.
static __always_inline struct object* writer_to_align(u64 address, struct object* reader) {
  if (reader->kind == KIND_PIPE) return reader;
  if (reader->kind != KIND_UNIX ||
      (reader->exact[IN] && !reader->rechecks && !may_lose_count(address)))
    return 0;
  u64 peer = (u64)BPF_CORE_READ((struct unix_sock*)address, peer);
  struct object* writer = find_object(peer, 0);
  return writer && writer->kind == KIND_UNIX && writer->token == socket_inode(peer)
             ? doubt_counts(writer)
             : 0;
}

// What is empty, with no other call in progress, has been read as far as it was written. That
// repairs the counts after a late start, or after bytes that we did not see.
static __always_inline bool realign(u64 address, struct object* reader, u32 read) {
  volatile struct object* writer = writer_to_align(address, reader);
  if (!writer) return false;
  u32 written = writer->bytes[OUT];
  if (read == written && reader->rechecks) reader->rechecks--;
  if (read == written && reader->kind == KIND_PIPE) reader->doubted = 0;
  if ((read == written && reader->exact[IN]) || writer->calls[OUT] != 0) return false;
  // A write may be counted only when its bytes have been read.
  bool ahead = (s32)(read - written) > 0;
  if (ahead && reader->kind == KIND_UNIX && reader->exact[IN]) return false;
  bool empty = reader->kind == KIND_PIPE ? is_pipe_empty(address)
                                         : READ(sock, address, sk_receive_queue.qlen) == 0;
  if (!empty || writer->calls[OUT] != 0 || writer->bytes[OUT] != written) return false;
  // Mostly some call has moved its bytes and is about to count them. So wait and see.
  if (reader->kind == KIND_PIPE && reader->exact[IN]) {
    if (!reader->doubted) reader->doubted = epoch;
    if (epoch - reader->doubted < 2) return false;
    reader->doubted = 0;
  }
  if (!reader->exact[IN]) reader->rechecks = 8;
  if (ahead) {
    __sync_fetch_and_add(&writer->bytes[OUT], read - written);
  } else {
    __sync_fetch_and_add(&reader->bytes[IN], written - read);
  }
  reader->exact[IN] = writer->exact[OUT] = true;
  return true;
}

// A short read has dropped the rest of its packet, if more has arrived and nothing is left. That
// shows even where the writer is not ours.
static __always_inline void skip_dropped_bytes(u64 sk, struct object* reader) {
  if (reader->kind != KIND_UNIX || READ(sock, sk, sk_type) != SOCK_SEQPACKET) return;
  s32 dropped = *(volatile u32*)&reader->arrived - reader->bytes[IN];
  if (reader->arrived != 0 && dropped > 0 && READ(sock, sk, sk_receive_queue.qlen) == 0)
    __sync_fetch_and_add(&reader->bytes[IN], dropped);
}

static __always_inline void count_bytes(const struct target* target, struct object* object,
                                        u32 bytes, struct event_record* event) {
  u32 direction = target->direction & 1;
  // In this order: a call that moved bytes before ours is still in progress, or has counted them.
  bool alone = *(volatile s32*)&object->calls[direction] == 1;
  event->position = __sync_fetch_and_add(&object->bytes[direction], bytes);
  alone = alone && event->position == target->start;
  if (bytes > 0) object->surveyed.heard = direction == IN;
  bool sure = alone && object->exact[direction];
  if (alone && bytes > 0 && direction == IN &&
      realign(target->address, object, event->position + bytes))
    sure = false;
  if (alone && bytes > 0 && direction == IN) skip_dropped_bytes(target->address, object);
  if (object->kind == KIND_PIPE && object->doubted) sure = false;
  __sync_fetch_and_add(&object->calls[direction], -1);
  if (!sure && bytes > 0) event->flags |= FLAG_UNSURE;
  event->flags |= FLAG_COUNTED | (object->kind == KIND_UNIX ? FLAG_SOCKET : 0);
  event->flags |= target->prompt * FLAG_PROMPT;
}

// The bytes end where the socket now stands, unless another call has mixed in. That shows here if
// the entry was seen, and otherwise in user space.
static __always_inline void place_tcp_bytes(const struct target* target, u32 bytes,
                                            struct event_record* event) {
  event->position = target->start;
  if (bytes == 0 || (target->base | target->out_base) == 0) return;
  u64 sk = target->address;
  u32 end = target->late ? target->start : tcp_sequence(target) - target->base;
  if (target->direction == IN && unlikely(READ(sock, sk, __sk_common.skc_flags) & SOCK_DONE_BIT) &&
      end + target->base == READ(tcp_sock, sk, rcv_nxt))
    end--;  // The FIN was read too.
  event->position = end - bytes;
  if (unlikely(!target->known) && has_kernel_tls(sk)) {
    event->flags |= FLAG_KERNEL_TLS;
    return;
  }
  event->flags |= FLAG_SOCKET;
  if ((s32)(event->position - target->start) > 0) event->flags |= FLAG_UNSURE;
}

__noinline int close_by_table(struct target* target, u32 bytes, struct event_record* event) {
  if (!target || !event) return false;
  bool counted = target->moves && target->kind != KIND_TCP;
  struct object* object = find_object(target->address, target->within);
  if (!object || object->id != target->id) {
    // The table overflowed meanwhile.
    if (target->moves) count_loss(false);
    target->id = 0;
    return true;
  }
  aim(target, object, 0);
  if (counted) count_bytes(target, doubt_counts(object), bytes, event);
  if (target->moves && !counted) place_tcp_bytes(target, bytes, event);
  return target->defined;
}

// For a call whose exit was skipped. Left in progress, it would keep its objects unsure for good.
__noinline int abandon_call(struct thread* thread) {
  if (!thread) return 0;
  struct event_record unused = {};
  if (thread->target.id && thread->target.moves) close_by_table(&thread->target, 0, &unused);
  if (thread->other.id) close_by_table(&thread->other, 0, &unused);
  thread->in_call = false;
  return 0;
}

// Fills in the position of the call's `bytes`. Returns whether the object is defined.
static __always_inline bool close_target(struct target* target, u32 bytes,
                                         struct event_record* event) {
  if (unlikely(target->epoch != epoch || (target->moves && target->kind != KIND_TCP)))
    return close_by_table(target, bytes, event);
  if (target->moves) place_tcp_bytes(target, bytes, event);
  return target->defined;
}
