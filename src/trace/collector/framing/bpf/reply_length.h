// Reads an HTTP/1 reply's length where its head has been copied, so that its body need not be.
#pragma once

#include "trace/collector/bpf/kernel.h"

// The length mostly stands early. Of a longer head, the body is copied as if there were none.
enum { SEARCHED_WORDS = 48, LENGTH_DIGITS = 9 };

struct reply_head {
  u8 bytes[8 * SEARCHED_WORDS + 32];  // The search may look at a few past the head's end.
};

static __always_inline u64 word_at(const u8* bytes) {
  const u64* word = (const u64*)bytes;
  asm("" : "+r"(word));  // Or the compiler reads it a byte at a time.
  return *word;
}

// The number, if "\nContent-Length: " ends with the colon at `at`. Otherwise 0.
__noinline u32 length_after(const struct reply_head* head, u64 at) {
  const u64 lower_case = 0x2020202020202020;
  const u64 first = 0x746e65746e6f632a, second = 0x3a6874676e656c2d;  // "*content", "-length:"
  u64 line = at - 15;
  barrier_var(line);
  if (!head || line > 8 * SEARCHED_WORDS) return 0;
  barrier_var(line);
  const u8* colon = head->bytes + line + 15;
  if (colon[-15] != '\n' || (word_at(colon - 15) | lower_case) != first ||
      (word_at(colon - 7) | lower_case) != second || colon[1] != ' ')
    return 0;
  u32 length = 0;
#pragma unroll
  for (int place = 2; place <= 2 + LENGTH_DIGITS; place++) {
    u32 digit = colon[place] - '0';
    if (digit > 9) return colon[place] == '\r' ? length : 0;
    length = 10 * length + digit;
  }
  return 0;
}

// The Content-Length in the first `bytes`, or 0. It looks for "h:" in eight places at a time.
__noinline u32 declared_length(const struct reply_head* head, u32 bytes) {
  const u64 ones = 0x0101010101010101;
  if (!head) return 0;
#pragma nounroll
  for (u32 at = 0; at < 8 * SEARCHED_WORDS && at + 8 < bytes; at += 8) {
    u64 differences =
        (word_at(head->bytes + at) ^ 'h' * ones) | (word_at(head->bytes + at + 1) ^ ':' * ones);
    u64 found = (differences - ones) & ~differences & ones << 7;
    if (!found) continue;
    u64 before = (((found & -found) - 1) >> 7 & ones) * ones >> 56;
    u32 length = length_after(head, at + before + 1);
    if (length) return length;
  }
  return 0;
}
