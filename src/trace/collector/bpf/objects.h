// The table that gives sockets, pipes, files and futexes their ids.
#pragma once

#include "output.h"

enum { IN, OUT };

static __always_inline u64 spread(u64 value) { return value * 0x9e3779b97f4a7c15; }

// The verifier sees that the result is in range.
static __always_inline u64 hash_index(u64 value, u32 bits) {
  u64 index = spread(value) >> (64 - bits);
  barrier_var(index);
  return index & ((1 << bits) - 1);
}

struct object_key {
  u64 address;  // Of the kernel's structure, or of a futex.
  u64 within;   // 0, WITHIN_FILES, or for a futex its process or its place in a shared file.
};

#define WITHIN_FILES (~0ULL)

// What the last survey saw of a server's connection: see delays/bpf/survey.h.
struct surveyed {
  u32 written;  // Once its client's FIN has come: by then.
  u8 rests;     // How many in a row have found input with no output since. It falls back by 8.
  bool heard;   // A Unix socket: its last transfer was a read.
  bool listed;  // In `served`.
  u8 round;     // The number of that survey.
};
enum { SURVEYS_OVER = 0xff };  // In `rests`, once either end has closed.

struct object {
  u32 id;
  u32 epoch;  // In which it was last defined.
  // Tells the object from earlier ones at its address; mostly its inode number. The kernel reuses
  // addresses soon, so entries are overwritten and no close has to be seen.
  u64 token;
  u64 key;       // As in ObjectInfo.
  u32 bytes[2];  // So far, where we count them. A private futex: its process, in the first.
                 // A futex: the last caller that was reported, in the second.
  s32 calls[2];  // In progress, where we count the bytes.
  union {
    u32 arrived;    // A socket: the position of the last arrival.
    u32 doubted;    // A pipe: the epoch since which its counts have differed when it was empty.
    u32 waits;      // A futex.
    u32 has_input;  // A process: one of its threads has read from a socket.
    u32 renamed;    // An untraced thread: it took a name after it had begun its work.
    u32 peer;       // UDP: a hash of the address that it sends to.
  };
  u8 kind;
  bool accepted;
  bool paired;
  bool exact[2];  // `bytes` can be trusted. TCP: `key` can, by the first.
  bool udp;
  bool named;        // A file that was locked: its name is sent.
  u8 rechecks;       // A Unix socket: how often the repair of its counts is still to be checked.
  u32 unseen_calls;  // As of when `exact` was last judged.
  struct surveyed surveyed;
};

#define OBJECT_TABLE(name, entries)      \
  struct {                               \
    __uint(type, BPF_MAP_TYPE_LRU_HASH); \
    __uint(max_entries, entries);        \
    __type(key, struct object_key);      \
    __type(value, struct object);        \
  } name SEC(".maps")

// Apart, so that a backup that reads a million files does not push out the idle connections.
OBJECT_TABLE(objects, 1 << 17);
OBJECT_TABLE(futexes, 1 << 15);
OBJECT_TABLE(files, 1 << 13);

static __always_inline void* table_for(u64 within) {
  return within == 0 ? (void*)&objects : within == WITHIN_FILES ? (void*)&files : &futexes;
}

static __always_inline struct object* find_object(u64 address, u64 within) {
  struct object_key key = {address, within};
  // The kernel makes the call a direct one only where the table is always the same.
  if (within == 0) {
    struct object* object = bpf_map_lookup_elem(&objects, &key);
    barrier_var(object);
    return object;
  }
  return bpf_map_lookup_elem(table_for(within), &key);
}

static __always_inline void forget_object(u64 address) {
  struct object_key key = {address, 0};
  bpf_map_delete_elem(&objects, &key);
}

#define TOKEN_BUSY (~0ULL)

// If so, its other fields are no older than that.
static __always_inline bool has_token(const struct object* object, u64 token) {
  if (object->token != token) return false;
  keep_order();
  return true;
}

// The entry's id, or 0 if another CPU is replacing it. Ask before judging it to be stale.
static __always_inline u32 settled_id(const volatile struct object* object) {
  u32 id = object ? object->id : 0;
  keep_order();
  return object && object->token != TOKEN_BUSY ? id : 0;
}

// Gives the entry of an earlier object to a new one. The token changes last, so that no other CPU
// finds the new token with the old id. Returns false if one that got there first is held up.
//
// A socket has no token before its accept. So there, any id but the `stale` one is its own.
__noinline int take_over(struct object* object, struct object* fresh, u32 stale) {
  if (!object || !fresh) return false;
  u64 token = fresh->token;
  for (int looks = 0; looks < 500; looks++) {
    u64 old = *(volatile u64*)&object->token;
    keep_order();
    if (old == token && token != 0) return true;
    if (old == TOKEN_BUSY || __sync_val_compare_and_swap(&object->token, old, TOKEN_BUSY) != old) {
      bpf_ktime_get_ns();  // A pause. Bare looks would all be over in one of the other's misses.
      continue;
    }
    if ((old == 0 || token == 0) && object->id != stale) {
      object->token = old | token;
      return true;
    }
    fresh->token = TOKEN_BUSY;
    *object = *fresh;
    keep_order();
    object->token = token;
    return true;
  }
  return false;
}

// Of two CPUs that meet a new object at once, both get the first one's entry.
static __noinline struct object* add_object(u64 address, u64 within, u64 token, u8 kind,
                                            u32 stale) {
  struct object_key key = {address, within};
  struct object fresh;
  __builtin_memset(&fresh, 0, sizeof(fresh));
  fresh.id = new_id();
  fresh.token = token;
  fresh.kind = kind;
  fresh.unseen_calls = unseen_calls;
  struct object* object = find_object(address, within);
  if (!object) {
    bpf_map_update_elem(table_for(within), &key, &fresh, BPF_NOEXIST);
    object = find_object(address, within);
  }
  if (object && take_over(object, &fresh, stale)) return object;
  count_loss(false);
  return 0;
}

static __always_inline struct object* get_object(u64 address, u64 within, u64 token, u8 kind) {
  struct object* object = find_object(address, within);
  if (object && has_token(object, token)) return object;
  return add_object(address, within, token, kind, settled_id(object));
}

static __always_inline struct object_record* start_definition(const struct object* object) {
  struct object_record* record = reserve(RECORD_OBJECT, sizeof(*record));
  if (!record) return 0;
  __builtin_memset(record, 0, sizeof(*record));
  record->id = object->id;
  record->key = object->key;
  record->kind = object->kind;
  record->accepted = object->accepted;
  record->paired = object->paired;
  return record;
}

static __always_inline void finish_definition(struct object* object, struct object_record* record) {
  submit(record);
  object->epoch = epoch;
}
