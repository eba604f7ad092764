// Copies the parts of a transfer that hold its framing, for the framers in the collector's process.
// One copy costs the application less than a parser here would: see journal/collector/framing.md.
#pragma once

#include "trace/collector/bpf/files.h"
#include "trace/collector/framing/bpf/excerpt_records.h"
#include "trace/collector/framing/bpf/frame_walk.h"
#include "trace/collector/framing/bpf/whole_replies.h"

const volatile u32 excerpt_bytes;  // That a ring has room for. 0 if nothing is copied.
const volatile u32 excerpt_mask;   // Its own memory has one byte more than this.
u32 orders[ORDER_SLOTS];
u32 fetchers[FETCHER_SLOTS];

// A ring for each CPU. User space sets the sizes.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(key_size, sizeof(u32));
  __uint(value_size, EXCERPT_RING_SLACK);
  __uint(max_entries, 1);
} excerpts SEC(".maps");

// By socket, layer and direction.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 15);
  __type(key, u64);
  __type(value, struct frame_walk);
} frame_walks SEC(".maps");

// By the same key: `head_left` of a request whose head goes on in the next transfer.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 12);
  __type(key, u64);
  __type(value, u32);
} open_heads SEC(".maps");

// Where a buffer, a packet or a record of TLS cuts a head, the part is at least this long.
enum { LEAST_HEAD_PART = 1000 };

enum { WALKED_BYTES = 2048, AFTER_SKIP_BYTES = 128, CROWDED_BYTES = 512 };

enum { TLS_DATA_RECORD = 23, HTTP_REPLY = 'H' };  // Their first bytes.

struct walked {
  u8 bytes[WALKED_BYTES];
};

struct walking {
  struct frame_walk* walk;
  u8* bytes;
  u32 at;
  u32 end;
  bool failed;
};

static long walk_frame(u32 index, struct walking* walking) {
  struct frame_walk* walk = walking->walk;
  u32 at = walking->at;
  u32 passed = walk->left < walking->end - at ? walk->left : walking->end - at;
  walk->left -= passed;
  at += passed;
#pragma unroll
  for (int count = 0; count < H2_HEADER_BYTES; count++) {
    u64 place = at;
    barrier_var(place);
    if (at >= walking->end || place >= WALKED_BYTES) return 1;
    add_header_byte(walk, walking->bytes[place]);
    at++;
    if (walk->have >= H2_HEADER_BYTES) break;
  }
  walking->at = at;
  walking->failed = !finish_header(walk);
  return stop_unless(!walking->failed);
}

// Returns false if the bytes are no HTTP/2.
__noinline int walk_excerpt(struct frame_walk* walk, struct walked* walked, u32 count) {
  if (!walk || !walked) return false;
  struct walking walking = {walk, walked->bytes, 0, count};
  bpf_loop(WALKED_BYTES / H2_HEADER_BYTES + 2, walk_frame, &walking, 0);
  return !walking.failed;
}

// Returns false if there is none.
static __always_inline bool next_span(struct copying* copying) {
  struct user_span* spans = copying->spans;
  spans[0] = spans[1];
  spans[1] = spans[2];
  spans[2].bytes = 0;
  if (spans[0].bytes || spans[1].bytes) return true;
  u64 count = copying->vector_left;
  barrier_var(count);
  if (count > SPANS_AT_ONCE) count = SPANS_AT_ONCE;
  if (count == 0 || bpf_probe_read_user(spans, count * sizeof(*spans), (void*)copying->vector))
    return false;
  copying->vector += count * sizeof(*spans);
  copying->vector_left -= count;
  return true;
}

static __always_inline void advance(struct copying* copying, u32 bytes) {
  copying->spans[0].address += bytes;
  copying->spans[0].bytes -= bytes;
  copying->offset += bytes;
}

static __always_inline u32 excerpt_room(u32 bytes) {
  return (sizeof(struct excerpt) + bytes + 7) & ~7;
}

static __always_inline bool is_plausible(const struct frame_walk* walk) {
  return walk->trust >= H2_TRUSTED && (walk->type == H2_DATA || walk->length <= H2_USUAL_FRAME);
}

// Whether the next excerpt might overwrite one that is unread.
static __always_inline bool is_own_memory_full(const struct cpu_state* state) {
  return excerpt_mask + 1 < excerpt_bytes &&
         state->excerpts_head - state->excerpts_read > excerpt_mask - 2 * EXCERPT_RING_SLACK;
}

static __always_inline struct excerpt* spilled_excerpt(u32 ring, u32 place) {
  u8* block =
      (u8*)spill_block_at((struct spill_key){SPILLED_EXCERPTS, ring, place / SPILL_EXCERPT_BYTES});
  u64 at = place % SPILL_EXCERPT_BYTES;
  barrier_var(at);
  if (!block || at >= SPILL_EXCERPT_BYTES) return 0;
  barrier_var(at);  // Or the compiler adds it before it is checked.
  return (void*)(block + at);
}

struct head_search {
  const u8* bytes;
  u32 end;
  bool found;
};

static long search_head(u32 index, struct head_search* search) {
  u64 at = (u64)index * 8;
  barrier_var(at);
  if (at >= search->end || at > WALKED_BYTES - 16) return 1;
  barrier_var(at);
  u64 blank_line = find_pair(search->bytes + at, '\n', '\r');
  search->found = blank_line && at + place_of(blank_line) + 1 < search->end;
  return stop_unless(!blank_line);
}

__noinline int has_blank_line(const struct walked* part, u32 count) {
  if (!part) return false;
  struct head_search search = {part->bytes, count};
  bpf_loop(WALKED_BYTES / 8, search_head, &search, 0);
  return search.found;
}

// How much more to copy of what may be an HTTP/1 reply, after these first bytes. Its head says how
// it will end, so all of that is needed.
static __always_inline u32 allowance_of_reply(const struct walked* first, u32 count) {
  return has_blank_line(first, count) ? REPLY_HEAD_BYTES - HEAD_BYTES : MOST_BYTES;
}

// A part of a client's transfer has been copied. Allows more while that is inside a request's head.
// An order from user space would come too late for it.
static __always_inline void follow_head(struct copying* copying, const u8* part, u32 count,
                                        bool first) {
  if (first && *part >= 'A' && *part <= 'Z' && find_pair(part, ' ', '/'))
    copying->head_left = MOST_BYTES;
  if (copying->head_left == 0) return;
  if (count >= copying->head_left || has_blank_line((const void*)part, count)) {
    copying->head_left = 0;
    copying->allowance += TAIL_BYTES;  // That line's last byte may be yet to come.
  } else {
    copying->head_left -= count;
    copying->allowance = HEAD_BYTES;
  }
}

// Copies up to `bytes` from the first span. Returns false if the ring is full or memory is absent.
static __always_inline bool copy_excerpt(struct copying* copying, u64 bytes) {
  u32 index = this_ring();
  struct cpu_state* state = bpf_map_lookup_elem(&cpus, &index);
  u8* ring = bpf_map_lookup_elem(&excerpts, &index);
  if (!state || !ring) return false;
  u32 used = state->excerpts_head - state->excerpts_tail;
  if (used > excerpt_bytes / 16) ring_bell();
  if (unlikely(used >= excerpt_bytes / 2) && !(copying->walking && is_plausible(&copying->walk))) {
    // Bulk must not take the room of other connections' heads, even if it has passed for a frame.
    if (copying->walk.left > CROWDED_BYTES) copying->walking = false;
    if (copying->allowance > CROWDED_BYTES) copying->allowance = CROWDED_BYTES;
    if (bytes > CROWDED_BYTES) bytes = CROWDED_BYTES;
    copying->long_tail = false;
  }
  bool spilled = unlikely(is_own_memory_full(state));
  u64 most = spilled ? LONGEST_SPILLED_EXCERPT : LONGEST_EXCERPT;
  barrier_var(bytes);
  if (bytes > most) bytes = most;
  u32 room = excerpt_room(bytes);
  struct excerpt* excerpt = 0;
  u32 place = 0;
  if (likely(used + room < excerpt_bytes)) {
    place = __sync_fetch_and_add(&state->excerpts_head, room);
    excerpt = spilled ? spilled_excerpt(index, place) : (void*)(ring + (place & excerpt_mask));
    place |= spilled ? EXCERPT_SPILLED : 0;
  }
  if (unlikely(!excerpt)) {
    __sync_fetch_and_add(&state->excerpts_lost, 1);
    return false;
  }
  barrier_var(bytes);
  if (bytes > most) return false;
  if (bpf_probe_read_user(excerpt + 1, bytes, (void*)copying->spans[0].address)) return false;
  *excerpt = (struct excerpt){copying->copied ? copying->last : place, copying->offset, bytes,
                              copying->bytes, copying->written};
  copying->last = place;
  copying->copied = true;
  copying->skipped = false;
  copying->allowance -= bytes < copying->allowance ? bytes : copying->allowance;
  bool first = copying->offset == 0;
  advance(copying, bytes);
  u8* copy = (u8*)(excerpt + 1);
  if (copying->of_requests) {
    follow_head(copying, copy, bytes, first);
    return true;
  }
  bool walked = copying->walking;
  if (walked) copying->walking = walk_excerpt(&copying->walk, (void*)copy, bytes);
  if (copying->walking) return true;
  // A short connection is over before its orders come, so these two are spared here.
  if (walked && (*copy == TLS_DATA_RECORD || *copy == HTTP_REPLY)) {
    copying->allowance = REPLY_HEAD_BYTES - HEAD_BYTES;
    copying->long_tail = false;
  }
  if (first && *copy == HTTP_REPLY && (walked || copying->allowance < HEAD_BYTES)) {
    if (walked) copying->allowance = 0;
    copying->allowance += copying->bytes > REPLY_HEAD_BYTES - HEAD_BYTES
                              ? allowance_of_reply((void*)copy, bytes)
                              : REPLY_HEAD_BYTES - HEAD_BYTES;
  }
  return true;
}

// Returns whether there is more to do.
__noinline int copy_further(struct copying* copying) {
  if (!copying || (copying->spans[0].bytes == 0 && !next_span(copying))) return false;
  u32 rest = copying->bytes - copying->offset;
  u32 bytes = copying->spans[0].bytes < rest ? copying->spans[0].bytes : rest;
  if (bytes == 0) return true;
  u32 tail = copying->long_tail ? LONG_TAIL_BYTES : TAIL_BYTES;
  u32 most = copying->allowance ?: tail;
  u32 skip = copying->allowance == 0 && rest > tail ? rest - tail : 0;
  if (copying->walking) {
    most = copying->skipped ? AFTER_SKIP_BYTES : WALKED_BYTES;
    // Another protocol's bytes can pass for a header or two.
    bool may_skip = copying->walk.trust >= H2_TRUSTED || copying->allowance == 0;
    skip = may_skip && is_inside_data(&copying->walk) ? copying->walk.left : 0;
    // Its header had a buffer of its own.
    if (may_skip && copying->walk.type == H2_DATA && copying->walk.left > AFTER_SKIP_BYTES)
      most = TAIL_BYTES;
  }
  if (skip) {
    if (skip > bytes) skip = bytes;
    if (copying->walking) {
      copying->walk.left -= skip;
    } else {
      tell_news();  // The framer may want more of the next.
    }
    copying->skipped = true;
    advance(copying, skip);
  } else if (!copy_excerpt(copying, bytes < most ? bytes : most)) {
    return false;
  }
  return copying->offset < copying->bytes;
}

static long copy_in_loop(u32 index, struct copying** copying) {
  return stop_unless(copy_further(*copying));
}

// Bytes that were not looked at must lie within a frame's payload.
static __always_inline bool pass_unseen(struct frame_walk* walk, u32 bytes) {
  if (bytes > walk->left) return false;
  walk->left -= bytes;
  return true;
}

// A walk that has lost its place tries the start of each transfer.
__noinline int copy_frames(struct copying* copying, u64 key, u32 position, u32 positioned) {
  if (!copying) return 0;
  struct frame_walk* walk = &copying->walk;
  struct frame_walk* kept = bpf_map_lookup_elem(&frame_walks, &key);
  if (kept) *walk = *kept;
  if (kept && positioned && !pass_unseen(walk, position - kept->position))
    *walk = (struct frame_walk){};
  copying->walking = true;
  struct copying* held = copying;
  if (copy_further(copying)) bpf_loop(MOST_COPY_STEPS, copy_in_loop, &held, 0);
  if (!copying->walking || !pass_unseen(walk, copying->bytes - copying->offset))
    *walk = (struct frame_walk){};
  walk->position = position + copying->bytes;
  if (!kept && (walk->trust || walk->have)) {
    static const struct frame_walk blank;  // Linux 6.1 takes no value from an argument's memory.
    bpf_map_update_elem(&frame_walks, &key, &blank, BPF_ANY);
    kept = bpf_map_lookup_elem(&frame_walks, &key);
  }
  if (kept) *kept = *walk;
  return 0;
}

__noinline int copy_request(struct copying* copying, u64 key) {
  if (!copying) return 0;
  u32* kept = bpf_map_lookup_elem(&open_heads, &key);
  u32 left = copying->head_left = kept ? *kept : 0;
  copying->of_requests = true;
  struct copying* held = copying;
  if (copy_further(copying)) bpf_loop(MOST_COPY_STEPS, copy_in_loop, &held, 0);
  if (copying->head_left == left) return 0;
  left = copying->head_left;
  left ? bpf_map_update_elem(&open_heads, &key, &left, BPF_ANY)
       : bpf_map_delete_elem(&open_heads, &key);
  return 0;
}

// The order for a transfer of this size.
static __always_inline u32 order_for(u32 socket, u32 shift, u32 bytes) {
  u32 order = order_in(orders[socket & (ORDER_SLOTS - 1)], socket, shift);
  if (order == COPY_REQUEST && bytes < LEAST_HEAD_PART) return COPY_HEAD;
  return order == COPY_SHORT && bytes > SHORT_BYTES ? COPY_NOTHING : order;
}

static __always_inline struct copying* begin_copying(struct thread* thread, u32 bytes) {
  __builtin_memset(&thread->copying, 0, sizeof(thread->copying));
  thread->copying.bytes = bytes;
  return &thread->copying;
}

static __always_inline void copy_transfer(struct copying* copying, u32 socket, u32 position,
                                          u32 order, u32 shift) {
  bool most = order == COPY_MOST || order == COPY_UNDECIDED;
  copying->allowance = most ? MOST_BYTES : HEAD_BYTES;
  copying->long_tail = most || order == COPY_REQUEST;
  if (order == COPY_FRAMES || order == COPY_UNDECIDED) {
    copy_frames(copying, (u64)socket << 8 | shift, position, shift < order_shift(true, IN));
  } else if (order == COPY_REQUEST) {
    copy_request(copying, (u64)socket << 8 | shift);
  } else if (copy_further(copying)) {
    struct copying* held = copying;
    bpf_loop(MOST_COPY_STEPS, copy_in_loop, &held, 0);
  }
}

// Bytes that a TLS library has decrypted, or is about to encrypt.
struct plaintext {
  u64 address;
  u32 bytes;
  u32 thread;
  u32 socket;  // Its id, which must be defined.
  u32 direction;
  u32 position;  // In the socket's own bytes.
};

__noinline int excerpt_plaintext(const struct plaintext* text) {
  if (!excerpt_bytes || !text || text->bytes == 0) return 0;
  u32 shift = order_shift(true, text->direction & 1);
  u32 order = order_for(text->socket, shift, text->bytes);
  if (order == COPY_NOTHING) return 0;
  struct thread* thread = find_thread(bpf_get_current_task_btf());
  if (!thread) return 0;
  struct copying* copying = begin_copying(thread, text->bytes);
  copying->spans[0] = (struct user_span){text->address, text->bytes};
  copy_transfer(copying, text->socket, 0, order, shift);
  struct event_record event = {.thread = text->thread,
                               .object = text->socket,
                               .position = text->position,
                               .value = copying->copied ? copying->last : text->bytes,
                               .type = EV_FRAME,
                               .op = text->direction == IN ? OP_READ : OP_WRITE,
                               .flags = EXCERPT_PLAINTEXT | (copying->copied ? 0 : EXCERPT_NONE),
                               .syscall = this_ring()};
  emit(&event, true);
  return 0;
}

// As in struct excerpt.
static __always_inline u32 written_by_now(const struct target* target) {
  return target->kind == KIND_TCP && target->direction == IN
             ? READ(tcp_sock, target->address, write_seq) - target->out_base
             : 0;
}

// The layouts of struct msghdr and struct mmsghdr.
enum { MESSAGE_VECTOR_AT = 16, MESSAGE_LENGTH_AT = 56, MESSAGE_BYTES = 64 };

static __always_inline void first_span_of(u64 message, struct user_span* span) {
  bpf_probe_read_user(span, sizeof(*span), (void*)(message + MESSAGE_VECTOR_AT));
  bpf_probe_read_user(span, sizeof(*span), (void*)span->address);
}

__noinline int excerpt_call(struct thread* thread, struct event_record* event,
                            struct call_notes* notes, u32 order) {
  if (!thread || !event || !notes) return 0;
  const struct target* target = &thread->target;
  struct pt_regs* regs = (struct pt_regs*)bpf_task_pt_regs(bpf_get_current_task_btf());
  struct copying* copying = begin_copying(thread, event->value);
  struct user_span given = {regs->second, regs->third};
  if (thread->buffers == BUFFERS_MESSAGE)
    bpf_probe_read_user(&given, sizeof(given), (void*)(given.address + MESSAGE_VECTOR_AT));
  if (thread->buffers == BUFFERS_ONE) {
    copying->spans[0] = given;
  } else if (thread->buffers != BUFFERS_NONE) {
    copying->vector = given.address;
    copying->vector_left = given.bytes;
  } else if (thread->shape == SHAPE_MESSAGES && target->kind == KIND_OTHER) {
    // glibc sends its two DNS queries so.
    first_span_of(given.address, &copying->spans[0]);
    if ((u32)given.bytes > 1) first_span_of(given.address + MESSAGE_BYTES, &copying->spans[1]);
  }
  copying->written = written_by_now(target);
  copy_transfer(copying, target->id, event->position, order,
                order_shift(false, target->direction & 1));
  event->marks |= copying->copied ? MARK_EXCERPT : MARK_NO_EXCERPT;
  notes->excerpt = copying->last;
  return 0;
}

// Most transfers need one short excerpt and no walk. Such a one is copied only once the event has
// its slot, since the locked instruction that takes a slot would wait for the ring's cold lines.
struct pending_excerpt {
  struct excerpt* excerpt;
  u64 bytes;  // 0 for none.
};

// A copy costs more to begin than to go on with, until it is about this long.
enum { GATHERED_BYTES = 256 };
struct gathered {
  u8 bytes[HEAD_BYTES + GATHERED_BYTES];
};

// Puts the call's buffers in `thread`. Returns false unless one excerpt should hold them all.
static __always_inline bool list_spans(struct thread* thread, struct pt_regs* regs, u64 bytes) {
  struct user_span* spans = thread->copying.spans;
  if (thread->buffers == BUFFERS_ONE) {
    spans[0] = (struct user_span){regs->second, bytes};
    return true;
  }
  u64 count = regs->third;
  barrier_var(count);
  if (thread->buffers != BUFFERS_VECTOR || count > SPANS_AT_ONCE) return false;
  barrier_var(count);
  return bpf_probe_read_user(spans, count * sizeof(*spans), (void*)regs->second) == 0 &&
         bytes <= spans[0].bytes + GATHERED_BYTES;
}

// Copies what the first of those buffers did not hold. Returns whether it could be read.
__noinline int gather_rest(const struct copying* copying, struct gathered* to, u64 at, u64 end) {
  if (!copying || !to) return false;
  const struct user_span* spans = copying->spans;
#pragma unroll
  for (int span = 1; span < SPANS_AT_ONCE && at < end; span++) {
    u64 bytes = spans[span].bytes < end - at ? spans[span].bytes : end - at;
    barrier_var(at);
    barrier_var(bytes);
    if (at > HEAD_BYTES || bytes > GATHERED_BYTES) return false;
    barrier_var(at);
    if (bpf_probe_read_user(to->bytes + at, bytes, (void*)spans[span].address) != 0) return false;
    at += bytes;
  }
  return at == end;
}

// Has no bytes if the transfer is of another kind.
static __always_inline struct pending_excerpt begin_excerpt(struct thread* thread,
                                                            struct pt_regs* regs, u64 bytes,
                                                            struct call_notes* notes, u32 order) {
  const struct pending_excerpt none = {};
  if (order == COPY_FRAMES || order == COPY_UNDECIDED || order == COPY_REQUEST) return none;
  u32 index = this_ring();
  struct cpu_state* state = bpf_map_lookup_elem(&cpus, &index);
  u8* ring = bpf_map_lookup_elem(&excerpts, &index);
  if (!state || !ring || is_own_memory_full(state)) return none;
  u32 used = state->excerpts_head - state->excerpts_tail;
  if (used > excerpt_bytes / 16) ring_bell();
  if (used >= excerpt_bytes / 2) return none;
  if (bytes > HEAD_BYTES || !list_spans(thread, regs, bytes)) return none;
  u32 place = notes->excerpt = __sync_fetch_and_add(&state->excerpts_head, excerpt_room(bytes));
  return (struct pending_excerpt){(void*)(ring + (place & excerpt_mask)), bytes};
}

static __always_inline void finish_excerpt(const struct thread* thread,
                                           struct pending_excerpt pending, u32 place,
                                           struct event_record* exit) {
  u64 bytes = pending.bytes;
  barrier_var(bytes);
  if (!pending.excerpt || bytes > HEAD_BYTES) return;
  *pending.excerpt = (struct excerpt){place, 0, bytes, bytes, written_by_now(&thread->target)};
  const struct user_span* spans = thread->copying.spans;
  u8* copy = (u8*)(pending.excerpt + 1);
  u64 first = spans[0].bytes;
  if (first > bytes) first = bytes;
  barrier_var(first);
  if (first > HEAD_BYTES) first = 0;
  if (bpf_probe_read_user(copy, first, (void*)spans[0].address) != 0 ||
      (first != bytes && !gather_rest(&thread->copying, (void*)copy, first, bytes)))
    exit->marks ^= MARK_EXCERPT | MARK_NO_EXCERPT;
}

// A UDP socket's datagrams are copied until they have proven to be no DNS lookups.
static __always_inline void excerpt_datagram(struct thread* thread, struct event_record* exit,
                                             struct call_notes* notes) {
  u32 shift = order_shift(false, thread->target.direction & 1);
  if (excerpt_bytes && order_for(thread->target.id, shift, exit->value) != COPY_NOTHING)
    excerpt_call(thread, exit, notes, COPY_HEAD);
}

// A log line on standard output or error may name a message too.
static __always_inline void excerpt_pipe(struct thread* thread, struct pt_regs* regs,
                                         struct event_record* exit, struct call_notes* notes) {
  if (excerpt_bytes && thread->target.id && thread->target.moves && thread->op == OP_WRITE &&
      exit->value >= LEAST_HANDED_BYTES && (u32)regs->first > 2 &&
      fetchers[thread->process & (FETCHER_SLOTS - 1)] == thread->process)
    excerpt_call(thread, exit, notes, COPY_HEAD);
}

static __always_inline u32 status_of_call(const struct thread* thread, struct pt_regs* regs,
                                          u32 bytes) {
  struct user_span first = {regs->second, bytes};
  if (thread->buffers == BUFFERS_VECTOR) {
    bpf_probe_read_user(&first, sizeof(first), (void*)first.address);
  } else if (thread->buffers != BUFFERS_ONE) {
    return 0;
  }
  return status_of_whole_reply(first.address, first.bytes < bytes ? first.bytes : bytes, bytes);
}

// The kernel's own TLS puts other bytes on the wire than those of the call.
static __always_inline struct pending_excerpt excerpt_exit(struct thread* thread,
                                                           struct pt_regs* regs,
                                                           struct event_record* exit,
                                                           struct call_notes* notes) {
  const struct target* target = &thread->target;
  struct pending_excerpt pending = {};
  if (!excerpt_bytes || !target->id || !target->moves || target->kind > KIND_UNIX ||
      exit->value <= 0 || (exit->flags & FLAG_KERNEL_TLS))
    return pending;
  u32 order = order_for(target->id, order_shift(false, target->direction & 1), exit->value);
  if (order == COPY_NOTHING) return pending;
  if (order == COPY_STATUS && (notes->excerpt = status_of_call(thread, regs, exit->value))) {
    exit->marks |= MARK_WHOLE_REPLY;
    if (target->direction == IN) notes->began = written_by_now(target);
    return pending;
  }
  pending = begin_excerpt(thread, regs, (u32)exit->value, notes, order);
  if (pending.bytes) {
    exit->marks |= MARK_EXCERPT;
  } else {
    excerpt_call(thread, exit, notes, order);
  }
  return pending;
}
