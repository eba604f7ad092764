// From a TLS library's plaintext to the framers.
#pragma once

#include "trace/collector/framing/bpf/excerpts.h"

// `text` has its address, bytes, thread and direction. They are of the TCP socket `fd`.
__noinline int excerpt_for_descriptor(struct plaintext* text, u32 fd) {
  u64 file = file_of(fd);
  if (!text || !socket_of(file)) return 0;
  struct target target = {};
  if (!open_known_tcp(&target, file, IN)) open_file(&target, file, USE_PLAIN);
  if (!target.id || !target.defined || target.kind != KIND_TCP) return 0;
  text->socket = target.id;
  target.direction = text->direction;
  // What was decrypted had all come by the last byte that was read.
  text->position =
      tcp_sequence(&target) - (text->direction == IN ? target.base + 1 : target.out_base);
  return excerpt_plaintext(text);
}
