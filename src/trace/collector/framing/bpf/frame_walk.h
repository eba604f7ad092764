// Finds the frame headers in one direction of HTTP/2. The kernel uses it to choose what to copy,
// and the framer to read that. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

enum {
  H2_DATA,
  H2_HEADERS,
  H2_PRIORITY,
  H2_RESET,
  H2_SETTINGS,
  H2_PUSH_PROMISE,
  H2_PING,
  H2_GOAWAY,
  H2_WINDOW_UPDATE,
  H2_CONTINUATION,
  H2_PREFACE = 0xff  // The client's first 24 bytes, taken as a frame.
};
enum { H2_END_STREAM = 1, H2_ACK = 1, H2_END_HEADERS = 4, H2_PADDED = 8, H2_HAS_PRIORITY = 0x20 };
enum { H2_HEADER_BYTES = 9, H2_USUAL_FRAME = 1 << 14, H2_LONGEST_FRAME = 1 << 20 };

// Payload can pass for one header, but hardly for this many in a row.
enum { H2_TRUSTED = 3 };

struct frame_walk {
  __u64 gathered;  // The last eight bytes of the header.
  __u32 length;    // These four are of the last whole header.
  __u32 stream;
  __u8 type;
  __u8 flags;
  __u8 have;       // Bytes of the next header.
  __u8 trust;      // Up to H2_TRUSTED.
  __u32 left;      // Of the payload.
  __u32 position;  // In the kernel: of the next transfer, if none goes unseen.
};

// How much a header adds to the trust in a walk, or 0 if it cannot be one. Frames of a fixed form
// leave too few bits to chance to be anything else.
static inline __u32 header_evidence(const struct frame_walk* walk) {
  const __u32 length = walk->length;
  const __u32 flags = walk->flags;
  const __u32 stream = walk->stream;
  if (stream >> 31 || length > H2_LONGEST_FRAME) return 0;
  switch (walk->type) {
    case H2_DATA:
      return stream && !(flags & ~(H2_END_STREAM | H2_PADDED)) && (length || flags || walk->trust);
    case H2_HEADERS:
    case H2_PUSH_PROMISE:
    case H2_CONTINUATION:
      return stream && !(flags & ~(H2_END_STREAM | H2_END_HEADERS | H2_PADDED | H2_HAS_PRIORITY));
    case H2_PRIORITY:
      return stream && length == 5 && !flags;
    case H2_RESET:
      return stream && length == 4 && !flags ? 2 : 0;
    case H2_SETTINGS:
      return !stream && length % 6 == 0 && flags <= H2_ACK;
    case H2_PING:
      return !stream && length == 8 && flags <= H2_ACK ? H2_TRUSTED : 0;
    case H2_GOAWAY:
      return !stream && length >= 8 && !flags ? 2 : 0;
    case H2_WINDOW_UPDATE:
      return length == 4 && !flags ? 2 : 0;
    default:  // An extension.
      return walk->trust >= H2_TRUSTED && length <= H2_USUAL_FRAME;
  }
}

static inline void add_trust(struct frame_walk* walk, __u32 evidence) {
  evidence += walk->trust;
  walk->trust = evidence < H2_TRUSTED ? evidence : (__u32)H2_TRUSTED;
}

// Once the walk has all nine bytes. Returns 0 if they are no header.
static inline int finish_header(struct frame_walk* walk) {
  const __u64 preface = 0x5249202a20485454;  // "RI * HTT", after the "P".
  const __u64 bytes = walk->gathered;
  walk->have = 0;
  walk->length = walk->length << 16 | bytes >> 48;
  walk->type = bytes >> 40;
  walk->flags = bytes >> 32;
  walk->stream = bytes;
  __u32 evidence = header_evidence(walk);
  if (bytes == preface) {
    walk->type = H2_PREFACE;
    walk->length = 24 - H2_HEADER_BYTES;
    walk->flags = walk->stream = 0;
    evidence = H2_TRUSTED;
  }
  walk->left = walk->length;
  add_trust(walk, evidence);
  return evidence != 0;
}

static inline void add_header_byte(struct frame_walk* walk, __u8 byte) {
  if (walk->have++ == 0) walk->length = byte;
  walk->gathered = walk->gathered << 8 | byte;
}

// The start of a DATA frame has its padding's length and the length of a gRPC message.
static inline int is_inside_data(const struct frame_walk* walk) {
  return walk->type == H2_DATA && walk->left != 0 && walk->length - walk->left >= 6;
}
