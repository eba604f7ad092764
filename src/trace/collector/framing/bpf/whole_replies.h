// Most HTTP/1 replies come in one transfer, with their length. Their head is read here, in memory
// that stays in this CPU's cache, and only their status goes to user space.
#pragma once

#include "trace/collector/bpf/output.h"
#include "trace/collector/framing/bpf/excerpt_records.h"

static __always_inline u64 word_at(const u8* bytes) {
  const u64* word = (const u64*)bytes;
  asm("" : "+r"(word));  // Or the compiler reads it a byte at a time.
  return *word;
}

// Looks for two letters at eight places. Returns 0, or a mark for place_of.
static __always_inline u64 find_pair(const u8* bytes, u8 first, u8 second) {
  const u64 ones = 0x0101010101010101;
  u64 differences = (word_at(bytes) ^ first * ones) | (word_at(bytes + 1) ^ second * ones);
  return (differences - ones) & ~differences & ones << 7;
}

static __always_inline u64 place_of(u64 mark) {
  const u64 ones = 0x0101010101010101;
  return (((mark & -mark) - 1) >> 7 & ones) * ones >> 56;
}

// The number plus 1, if "\nContent-Length: " has its "h" at `at`. Otherwise 0.
__noinline u32 length_at(const struct reply_head* head, u64 at) {
  enum { MOST_DIGITS = 9 };
  const u64 lower_case = 0x2020202020202020;
  const u64 first = 0x746e65746e6f632a, second = 0x3a6874676e656c2d;  // "*content", "-length:"
  u64 start = at - 14;
  barrier_var(start);
  if (!head || start > READ_HEAD_BYTES) return 0;
  barrier_var(start);
  const u8* line = head->bytes + start;
  if (line[0] != '\n' || (word_at(line) | lower_case) != first ||
      (word_at(line + 8) | lower_case) != second || line[16] != ' ')
    return 0;
  u32 length = 0;
#pragma unroll
  for (int digits = 0; digits <= MOST_DIGITS; digits++) {
    u32 digit = line[17 + digits] - '0';
    if (digit > 9) return digits && line[17 + digits] == '\r' ? length + 1 : 0;
    length = 10 * length + digit;
  }
  return 0;
}

// The size of the head, or 0 if it does not end in what can be read.
__noinline u32 size_of_head(const struct reply_head* head) {
  if (!head) return 0;
#pragma clang loop unroll_count(4)
  for (u64 at = 0; at < READ_HEAD_BYTES; at += 8) {
    u64 blank_line = find_pair(head->bytes + at, '\n', '\r');
    if (unlikely(blank_line)) return at + place_of(blank_line) + 3;
  }
  return 0;
}

// As length_at, for a head of this size. Mostly that stands where the last head had it.
__noinline u32 declared_length(struct reply_head* head, u32 size) {
  if (!head) return 0;
  u32 length = head->length_at < size ? length_at(head, head->length_at) : 0;
  if (likely(length)) return length;
#pragma nounroll
  for (u32 at = 8; at < READ_HEAD_BYTES && at < size; at += 8) {
    u64 name = find_pair(head->bytes + at, 'h', ':');
    if (!name) continue;
    head->length_at = at + place_of(name);
    length = length_at(head, head->length_at);
    if (length) return length;
  }
  return 0;
}

// The status, if the transfer is just one final reply. Otherwise 0. `visible` of its bytes are at
// `address`.
__noinline u32 status_of_whole_reply(u64 address, u64 visible, u32 transfer_bytes) {
  const u64 version = 0x002e312f50545448;  // "HTTP/1."
  struct cpu_state* state = this_cpu();
  // A stand-in runs while another program may be using the CPU's memory.
  if (!state || standing_in) return 0;
  const u8* bytes = state->reply_head.bytes;
  barrier_var(visible);
  if (visible > READ_HEAD_BYTES) visible = READ_HEAD_BYTES;
  if (bpf_probe_read_user(&state->reply_head, visible, (void*)address) != 0 ||
      word_at(bytes) << 8 != version << 8)
    return 0;
  u32 hundreds = bytes[9] - '0', tens = bytes[10] - '0', ones = bytes[11] - '0';
  if (hundreds - 2 > 3 || tens > 9 || ones > 9) return 0;
  u32 head = size_of_head(&state->reply_head);
  if (head == 0 || head > visible ||
      declared_length(&state->reply_head, head) != transfer_bytes - head + 1)
    return 0;
  return 100 * hundreds + 10 * tens + ones;
}
