// Spares the commonest calls the table of objects and the inode, whose cache lines are mostly cold.
#pragma once

#include "objects.h"

enum { SHORTCUT_BITS = 14 };
struct shortcut shortcuts[1 << SHORTCUT_BITS] __attribute__((aligned(64)));

static __always_inline volatile struct shortcut* shortcut_slot(u64 tag) {
  u64 index = spread(tag) >> (64 - SHORTCUT_BITS);
  barrier_var(index);
  return &shortcuts[index & ((1 << SHORTCUT_BITS) - 1)];
}

// The id, or 0. `accepted` is about a TCP socket.
static __always_inline u32 take_shortcut(u64 tag, u32 now, bool* accepted) {
  volatile struct shortcut* slot = shortcut_slot(tag);
  u64 entry = slot->scrambled ^ tag;
  if (accepted) *accepted = entry & 1;
  return slot->tag == tag && (u32)entry >> 1 == now ? entry >> 32 : 0;
}

static __always_inline void leave_shortcut(u64 tag, const struct object* object) {
  volatile struct shortcut* slot = shortcut_slot(tag);
  slot->tag = tag;
  slot->scrambled = tag ^ ((u64)object->id << 32 | object->epoch << 1 | object->accepted);
}
