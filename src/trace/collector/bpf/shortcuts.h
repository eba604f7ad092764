// Spares the commonest calls the table of objects, whose cache lines are mostly cold.
#pragma once

#include "objects.h"

enum { SHORTCUT_BITS = 14 };
struct shortcut shortcuts[1 << SHORTCUT_BITS] __attribute__((aligned(64)));

// `place` is known before the tag, so that the two are fetched from memory at once.
static __always_inline volatile struct shortcut* shortcut_at(u64 place) {
  return &shortcuts[hash_index(place, SHORTCUT_BITS)];
}

static __always_inline u64 shortcut_check(u64 tag, u64 id_and_epoch, u64 bases) {
  return tag + spread(id_and_epoch + spread(bases ^ bases >> 32));
}

// The id, or 0.
static __always_inline u32 take_shortcut(u64 place, u64 tag, u32 now, u64* bases) {
  volatile struct shortcut* slot = shortcut_at(place);
  u64 entry = slot->id_and_epoch;
  *bases = slot->bases;
  bool valid = slot->check == shortcut_check(tag, entry, *bases) && (u32)entry == now;
  return likely(valid) ? entry >> 32 : 0;
}

static __always_inline void leave_shortcut(u64 place, u64 tag, const struct object* object,
                                           u64 bases) {
  volatile struct shortcut* slot = shortcut_at(place);
  u64 entry = (u64)object->id << 32 | object->epoch;
  slot->id_and_epoch = entry;
  slot->bases = bases;
  slot->check = shortcut_check(tag, entry, bases);
}
