// From a TLS library's plaintext to the framers.
#pragma once

#include "trace/collector/framing/bpf/excerpts.h"

// `text` is of the TCP socket `fd`. Its position is given from where reading or writing has got to.
__noinline int excerpt_for_descriptor(struct plaintext* text, u32 fd) {
  u64 file = file_of(fd);
  if (!text || !socket_of(file)) return 0;
  struct target target = {};
  if (!open_known_tcp(&target, file, IN)) open_file(&target, file, USE_PLAIN);
  if (!target.id || !target.defined || target.kind != KIND_TCP) return 0;
  text->socket = target.id;
  target.direction = text->direction;
  text->position += tcp_sequence(&target) - (text->direction == IN ? target.base : target.out_base);
  return excerpt_plaintext(text);
}
