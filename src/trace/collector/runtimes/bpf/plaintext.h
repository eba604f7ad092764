// From a TLS library's plaintext to the framers.
#pragma once

#include "trace/collector/framing/bpf/excerpts.h"

// `target` is the socket, opened for reading. The position of `text` is given from where reading or
// writing has got to.
static __always_inline int excerpt_for_target(struct plaintext* text, struct target* target) {
  if (!target->id || !target->defined || target->kind != KIND_TCP) return 0;
  text->socket = target->id;
  target->direction = text->direction;
  text->position +=
      tcp_sequence(target) - (text->direction == IN ? target->base : target->out_base);
  return excerpt_plaintext(text);
}

__noinline int excerpt_for_descriptor(struct plaintext* text, u32 fd) {
  u64 file = file_of(fd);
  if (!text || !socket_of(file)) return 0;
  struct target target = {};
  if (!open_known_tcp(&target, file, IN)) open_file(&target, file, USE_PLAIN);
  return excerpt_for_target(text, &target);
}
