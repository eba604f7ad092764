// What the kernel and the framers share about excerpts. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

// What the kernel copies of each transfer in one direction. User space gives the order.
enum {
  COPY_UNDECIDED,  // As COPY_FRAMES if it looks like HTTP/2, and else mostly as COPY_MOST.
  COPY_NOTHING,
  COPY_SHORT,   // Only transfers of up to SHORT_BYTES.
  COPY_HEAD,    // HEAD_BYTES and the tail.
  COPY_MOST,    // MOST_BYTES and the long tail.
  COPY_FRAMES,  // All but the inside of long DATA frames of HTTP/2.
  COPY_STATUS,  // Nothing of a whole HTTP/1 reply, whose status is told, and else as COPY_HEAD.
  COPY_REQUEST  // All of an HTTP/1 request's head, and else HEAD_BYTES and the long tail.
};

enum {
  SHORT_BYTES = 96,
  HEAD_BYTES = 2048,
  REPLY_HEAD_BYTES = 8192,  // For a transfer that may begin an HTTP/1 reply.
  MOST_BYTES = 65536,
  TAIL_BYTES = 16,
  LONG_TAIL_BYTES = 1024,  // It holds an error that follows rows, or a request that follows a body.
  LONGEST_EXCERPT = 16384,
  LONGEST_SPILLED_EXCERPT = 2048,
  MOST_COPY_STEPS = 1024
};

// A socket's orders are in the word that its id's low bits choose. The word has the id's other bits
// in their place, and below them four bits for each direction of each layer.
enum { ORDER_SLOTS = 1 << 16 };

static inline __u32 order_shift(__u32 plaintext, __u32 direction) {
  return plaintext * 8 + direction * 4;
}

static inline __u32 order_in(__u32 word, __u32 socket, __u32 shift) {
  return (word ^ socket) < ORDER_SLOTS ? word >> shift & 15 : (__u32)COPY_UNDECIDED;
}

// A process that fetches messages has its id in the slot that this leaves of it. What it writes to
// a pipe is copied, to tell which message it hands on. Less than so many bytes are only a wake-up.
enum { FETCHER_SLOTS = 1 << 12, LEAST_HANDED_BYTES = 16 };

// Some bytes of a transfer, which follow this header in a CPU's ring of excerpts.
struct excerpt {
  __u32 previous;  // Where in the ring the transfer's excerpt before this one is; its own for none.
  __u32 offset;    // In the transfer.
  __u32 bytes;
  __u32 transfer_bytes;
  __u32 written;  // A read from TCP: the position up to which the socket has taken writes.
  __u32 unused;
};

enum { EXCERPT_SPILLED = 1 };  // Added to the place of one that lies in a spill_block.

// An excerpt never wraps, but runs on into this.
enum { EXCERPT_RING_SLACK = LONGEST_EXCERPT + 64 };

// An EV_FRAME from the rings stands for a transfer, and never leaves the collector. Its `syscall`
// is the ring, and its `value` the place of the last excerpt. Its `flags` are these.
enum {
  EXCERPT_PLAINTEXT = 1,
  EXCERPT_NONE = 2,        // Nothing was copied, and `value` is the transfer's size.
  EXCERPT_WHOLE_REPLY = 4  // With that. `syscall` is its status, and a read's `value` is `written`.
                           // Its exit is just before.
};
