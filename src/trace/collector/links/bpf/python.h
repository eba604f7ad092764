// Walks CPython's objects from a call to the task that awaits it, and on to that task's connection.
// User space supplies a rule for each type as it is met, so every step is checked by a type.
#pragma once

#include "nginx.h"
#include "task_records.h"

#define ANSWER_TABLE(name, answer, entries) \
  struct {                                  \
    __uint(type, BPF_MAP_TYPE_LRU_HASH);    \
    __uint(max_entries, entries);           \
    __type(key, struct task_question);      \
    __type(value, struct answer);           \
  } name SEC(".maps")

ANSWER_TABLE(python_threads, python_thread, 1 << 13);
ANSWER_TABLE(python_rules, python_rule, 1 << 14);

// Each answer lets a walk go one step further, to the next question. So these do not wait for a
// poll.
struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 1 << 17);
} task_questions SEC(".maps");

// These offsets are the same from 3.11 to 3.14.
enum {
  PY_TYPE = 8,
  PY_SIZE = 16,
  PY_CONTENT = 16,  // Of a cell or a weak reference.
  PY_DIGITS = 24,
  PY_LIST_ITEMS = 24,
  PY_DICT_KEYS = 32,
  PY_DICT_VALUES = 40,
  PY_OWN_DICT = -24,
  PY_FUNCTION_CODE = 48,
  PY_FUNCTION_CLOSURE = 72,
  PY_DEQUE_BLOCK = 24,
  PY_DEQUE_INDEX = 40,
  PY_FUTURE_CALLBACK = 24,
  PY_FUTURE_CALLBACKS = 40,
  PY_FUTURE_AWAITED_BY = 96,  // Since 3.14.
  GEVENT_LINKS_AFTER_SPAWNER = 24,
  UV_STREAM_WATCHER = 136,
  UV_STREAM_FD = 184,
};
enum { EAGER_QUESTIONS = 32 };  // About one thread. After so many it will hardly run a loop.
enum { PYTHON_MOST_STEPS = 64, PYTHON_STEPS_TO_SERVER = 3, PYTHON_MOST_KEYS = 64 };

static __always_inline void view_bytes(struct object_view* view, u64 start, u64 bytes) {
  view->start = start;
  view->bytes =
      is_address(start) && !bpf_probe_read_user(view->words, bytes, (void*)start) ? bytes : 0;
}

static __always_inline void view_object(struct object_view* view, u64 object) {
  enum { BEFORE = 32, AFTER = 48 };  // All that most steps need.
  view_bytes(view, object - BEFORE, BEFORE + AFTER);
}

// As word_if_address, from the view if that has it.
__noinline u64 viewed_word(const struct object_view* view, u64 address) {
  if (!view) return 0;
  u64 index = (address - view->start) / sizeof(u64);
  barrier_var(index);
  if (index >= VIEW_WORDS || address - view->start >= view->bytes) return word_if_address(address);
  barrier_var(index);
  return view->words[index];
}

struct python_keys {
  u64 references;
  u8 log_size, log_index_bytes, only_strings;
  u64 usable, entries;
};

struct key_search {
  u64 key, at, stride, value;
};

static long try_python_key(u32 index, struct key_search* search) {
  search->at -= search->stride;
  if (word_if_address(search->at) != search->key) return 0;
  search->value = word_if_address(search->at + 8);
  return 1;
}

// By the key's identity.
__noinline u64 python_item(u64 dict, u64 key) {
  u64 keys = word_if_address(dict + PY_DICT_KEYS);
  struct python_keys head = {};
  if (!keys || bpf_probe_read_user(&head, sizeof(head), (void*)keys) != 0) return 0;
  struct key_search search = {.key = key, .stride = head.only_strings ? 16 : 24};
  search.at = keys + sizeof(head) + (1ULL << (head.log_index_bytes & 31)) +
              (head.entries + 1) * search.stride - 16;
  bpf_loop(head.entries < PYTHON_MOST_KEYS ? head.entries : PYTHON_MOST_KEYS, try_python_key,
           &search, 0);
  return search.value;
}

// The same in the dict of running tasks, which is mostly empty or has one loop as its last entry.
static __always_inline u64 running_task_of(struct object_view* view, u64 dict, u64 loop) {
  enum { HEAD_WORDS = sizeof(struct python_keys) / sizeof(u64), SMALL_ENTRIES = 5 };
  view_bytes(view, dict + PY_SIZE, PY_DICT_VALUES - PY_SIZE);
  if (!viewed_word(view, dict + PY_SIZE)) return 0;
  view_bytes(view, viewed_word(view, dict + PY_DICT_KEYS), sizeof(view->words));
  const struct python_keys* head = (void*)view->words;
  u64 last = head->entries - 1;
  barrier_var(last);
  if (view->bytes && head->log_index_bytes == 3 && !head->only_strings && last < SMALL_ENTRIES) {
    barrier_var(last);
    const u64* entry = &view->words[HEAD_WORDS + 1 + 3 * last];
    if (entry[1] == loop) return entry[2];
  }
  return python_item(dict, loop);
}

// An object's attributes are in an array beside it, until something asks for its dict.
__noinline u64 python_attribute(const struct object_view* view, u64 object,
                                const struct python_step* step, u64 minor) {
  enum { BASIC_SIZE = 32, FLAGS = 168, HAS_INLINE_VALUES = 4, VALUES_OF_3_11 = -32 };
  if (!step || step->kind == LEADS_NOWHERE) return 0;
  if (step->kind == LEADS_BY_FIELD) return viewed_word(view, object + step->offset);
  u64 values = minor == 11 ? viewed_word(view, object + VALUES_OF_3_11) : 0;
  u64 dict = values ? 0 : viewed_word(view, object + PY_OWN_DICT);
  if (minor == 12) {
    values = dict & 1 ? dict + 1 : 0;
  } else if (minor > 12 && !dict) {
    u64 type = viewed_word(view, object + PY_TYPE);
    if (word_if_address(type + FLAGS) & HAS_INLINE_VALUES)
      values = object + word_if_address(type + BASIC_SIZE);
  }
  if (!values) values = word_if_address(dict + PY_DICT_VALUES);
  if (!values) return python_item(dict, step->key);
  return step->offset < 0 ? 0 : word_if_address(values + 8 * (step->offset + (minor >= 13)));
}

static __always_inline u64 python_tuple_item(u64 tuple, u32 index, u64 minor) {
  return word_if_address(tuple + (minor >= 14 ? 32 : 24) + 8 * index);
}

// Whoever awaits a future has added a callback, mostly after any that only tidies up.
static __always_inline u64 python_callback(const struct object_view* view, u64 future, u64 minor) {
  u64 next = minor >= 14 ? viewed_word(view, future + PY_FUTURE_AWAITED_BY) : 0;
  if (next) return next;
  u64 further = viewed_word(view, future + PY_FUTURE_CALLBACKS);
  if (!word_if_address(further + PY_SIZE)) return viewed_word(view, future + PY_FUTURE_CALLBACK);
  return python_tuple_item(word_if_address(word_if_address(further + PY_LIST_ITEMS)), 0, minor);
}

static __always_inline u64 take_python_step(const struct object_view* view, u64 at,
                                            const struct python_step* step, u64 minor) {
  switch (step->kind) {
    case LEADS_BY_CLOSURE:
      at = python_tuple_item(viewed_word(view, at + PY_FUNCTION_CLOSURE), step->offset, minor);
      return viewed_word(view, at + PY_CONTENT);
    case LEADS_TO_FIRST:
      // The slots of an empty one still point to futures, which are reused at once.
      if (!viewed_word(view, at + PY_SIZE)) return 0;
      return word_if_address(viewed_word(view, at + PY_DEQUE_BLOCK) +
                             8 * (1 + viewed_word(view, at + PY_DEQUE_INDEX)));
    case LEADS_TO_ITEM:
      return viewed_word(view, at + PY_SIZE)
                 ? word_if_address(viewed_word(view, at + PY_LIST_ITEMS))
                 : 0;
    case LEADS_TO_CALLBACK:
    case LEADS_TO_AWAITER:
      return python_callback(view, at, minor);
    case LEADS_TO_SPAWNER:
      // One whose end nobody waits for may be a worker that its spawner happened to start.
      at += step->offset;
      if (!word_if_address(viewed_word(view, at + GEVENT_LINKS_AFTER_SPAWNER) + PY_SIZE)) return 0;
      return word_if_address(viewed_word(view, at) + PY_CONTENT);
    default:
      return python_attribute(view, at, step, minor);
  }
}

__noinline int ask_about_task(const struct thread* thread, u64 subject, u32 asked, u64 example) {
  if (!thread) return false;
  struct task_question_record* record = bpf_ringbuf_reserve(&task_questions, sizeof(*record), 0);
  if (!record) return false;
  *record = (struct task_question_record){{subject, thread->process, asked}, example, thread->pid};
  bool eager = asked != ASK_THREAD || thread->tasks.asked < EAGER_QUESTIONS;
  bpf_ringbuf_submit(record, eager ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP);
  return true;
}

// Rules that were used in this epoch, each in one cache line. As with shortcuts, a mix of two
// writes fails the check.
struct recent_rule {
  u64 check;
  struct python_rule rule;
} __attribute__((aligned(64)));

enum { RECENT_RULE_BITS = 10 };
static struct recent_rule recent_rules[1 << RECENT_RULE_BITS];

static __always_inline u64 check_of_rule(const struct python_rule* rule, u64 tag) {
  const u64* words = (const u64*)rule;
  u64 sum = spread(words[0] + spread(words[1] + spread(words[2] + spread(words[3] + words[4]))));
  return tag + sum + epoch;
}

// Puts the rule in `thread`. Returns false until user space has answered.
__noinline int find_python_rule(struct thread* thread, u64 subject, u32 asked, u64 example) {
  static const struct python_rule unanswered;
  if (!thread || !subject) return false;
  struct python_rule* own = &thread->rule;
  u64 tag = spread(subject) + spread(spread(thread->process) + asked);
  struct recent_rule* recent = &recent_rules[hash_index(tag, RECENT_RULE_BITS)];
  *own = recent->rule;
  barrier();
  if (likely(recent->check == check_of_rule(own, tag))) return true;
  struct task_question question = {subject, thread->process, asked};
  const struct python_rule* rule = bpf_map_lookup_elem(&python_rules, &question);
  if (!rule) {
    bpf_map_update_elem(&python_rules, &question, &unanswered, BPF_NOEXIST);
    if (!ask_about_task(thread, subject, asked, example))
      bpf_map_delete_elem(&python_rules, &question);
    return false;
  }
  *own = *rule;
  barrier();
  if (own->step.kind == LEADS_NOWHERE) return true;  // Its answer may be yet to come.
  recent->rule = *own;
  recent->check = check_of_rule(own, tag);
  return true;
}

// Null until user space has answered. The thread has viewed the object.
static __always_inline const struct python_rule* python_rule_for(struct thread* thread, u64 object,
                                                                 u32 field, u32 asked) {
  u64 subject = viewed_word(&thread->view, object + field);
  return find_python_rule(thread, subject, asked, object) ? &thread->rule : 0;
}

// Spares the next walks of this epoch their first and last steps. A call's socket, by its id, leads
// to its lasting object, and a client's lasting object to its socket.
struct stride {
  u64 check;
  u64 to;
};
enum { STRIDE_BITS = 12 };
static struct stride strides[1 << STRIDE_BITS];

static __always_inline struct stride* stride_from(const struct thread* thread, u64 from) {
  return &strides[hash_index(from + thread->process, STRIDE_BITS)];
}

static __always_inline u64 check_of_stride(const struct thread* thread, u64 object, u32 socket) {
  return spread(object + spread((u64)socket << 32 | thread->process)) + epoch;
}

static __always_inline u64 next_argument(const struct thread* thread) {
  enum { TAG_BITS = 3 };
  return viewed_word(&thread->view, thread->walk.fields + 8 * thread->walk.dead_ends) & ~TAG_BITS;
}

// The task that nobody awaits is the server's own, and has the connection among its arguments.
static __always_inline long try_next_argument(struct thread* thread) {
  struct python_walk* walk = &thread->walk;
  enum { ARGUMENTS = 2 };
  if (!walk->fields || walk->dead_ends == ARGUMENTS) return 1;
  struct object_view* view = &thread->view;
  if (walk->dead_ends == 0) {
    u64 type = thread->python.coroutine_type;
    view_bytes(view, walk->fields + 8, 16);
    u64 coroutine = viewed_word(view, walk->fields + 8),
        next = viewed_word(view, walk->fields + 16);
    view_bytes(view, coroutine + PY_TYPE, sizeof(view->words));
    if (viewed_word(view, coroutine + PY_TYPE) != type) {
      coroutine = next;
      if (word_if_address(coroutine + PY_TYPE) != type) return 1;
    }
    walk->fields = coroutine + thread->python.coroutine_size;
  }
  walk->serves = false;
  walk->witness = 0;
  walk->at = next_argument(thread);
  walk->dead_ends++;
  return 0;
}

// 0 if that socket has been closed.
__noinline u32 known_client(const struct thread* thread, u64 object) {
  if (!thread) return 0;
  struct stride stride = *stride_from(thread, object);
  u64 bases;
  u32 id = stride.to ? take_tcp_shortcut(stride.to, epoch, &bases) : 0;
  return stride.check == check_of_stride(thread, object, id) ? id : 0;
}

// Returns whether the walk is over.
__noinline int walk_python(struct thread* thread) {
  if (!thread) return 1;
  struct python_walk* walk = &thread->walk;
  u32 asked = walk->dead_ends ? ASK_FOR_SOCKET : ASK_FOR_WAITER;
  u64 at = walk->at, minor = thread->python.minor;
  struct object_view* view = &thread->view;
  if (!at) return try_next_argument(thread);
  view_object(view, at);
  const struct python_rule* rule = python_rule_for(thread, at, PY_TYPE, asked);
  if (rule && rule->step.kind == LEADS_BY_CODE)
    rule = python_rule_for(thread, at, PY_FUNCTION_CODE, asked);
  if (!rule) return try_next_argument(thread);
  u64 unless = rule->unless.kind ? python_attribute(view, at, &rule->unless, minor) : 0;
  if (unless == thread->python.true_object) return 1;
  walk->serves |= rule->serves == SERVES_SURELY;
  if (rule->serves >= SERVES_IF_NAMED && !word_if_address(unless + PY_SIZE))
    walk->witness = rule->serves == SERVES_IF_NAMED ? at : next_argument(thread);
  if (rule->lasts && !walk->dead_ends) {
    if (!walk->awaited) walk->lasting[0] = at;
  } else if (rule->lasts && !walk->lasting[1]) {
    walk->lasting[1] = at;
    walk->client_id = known_client(thread, at);
    if (walk->client_id) return 1;
  }
  if (rule->step.kind == LEADS_TO_UV_SOCKET) {
    u64 stream = viewed_word(view, at + rule->step.offset);
    if (word_if_address(stream) == at) walk->client = word_if_address(stream + UV_STREAM_FD) + 1;
    return 1;
  }
  walk->awaited |= rule->step.kind == LEADS_TO_CALLBACK || rule->step.kind == LEADS_TO_AWAITER;
  if (rule->step.kind == LEADS_TO_AWAITER) {
    walk->task = at;
    walk->fields = at + rule->step.offset;
  }
  walk->at = take_python_step(view, at, &rule->step, minor);
  if (!rule->gives_descriptor) return 0;
  if (walk->at) walk->client = word_if_address(walk->at + PY_DIGITS) + 1;
  return 1;
}

static long walk_in_loop(u32 index, struct thread** thread) {
  return stop_unless(!walk_python(*thread));
}

// Any task may be given a connection's objects, and outlive the request that gave them. Returns
// whether the walk is over.
__noinline int walk_to_server(struct thread* thread) {
  if (!thread || !thread->walk.witness) return 1;
  struct python_walk* walk = &thread->walk;
  view_object(&thread->view, walk->witness);
  const struct python_rule* rule = python_rule_for(thread, walk->witness, PY_TYPE, ASK_FOR_SERVER);
  if (!rule || !rule->serves) {  // Nothing is said until user space has answered.
    walk->client = walk->client_id = 0;
    return 1;
  }
  walk->witness = python_attribute(&thread->view, walk->witness, &rule->step, thread->python.minor);
  walk->serves |= walk->witness == walk->task;
  return walk->serves;
}

static long walk_to_server_in_loop(u32 index, struct thread** thread) {
  return stop_unless(!walk_to_server(*thread));
}

// After find_asyncio_client. Returns whether it is known if the task serves that client.
__noinline int find_asyncio_server(struct thread* thread) {
  if (!thread) return false;
  struct thread* held = thread;
  bpf_loop(PYTHON_STEPS_TO_SERVER, walk_to_server_in_loop, &held, 0);
  return (thread->walk.client | thread->walk.client_id) != 0;
}

// The transport that the loop itself is reading or writing.
static __always_inline u64 python_transport(const struct python_thread* python, u32 fd) {
  if (python->watchers) {
    u64 watcher = word_if_address(word_if_address(python->watchers) + 8ULL * fd);
    return watcher ? word_if_address(watcher - UV_STREAM_WATCHER) : 0;
  }
  // asyncio's own loop does that in a method of the transport.
  u64 frame = word_if_address(python->frame);
  if (python->minor <= 12) frame = word_if_address(frame + (python->minor == 11 ? 8 : 0));
  return word_if_address(frame + (python->minor >= 14 ? 80 : 72)) & ~3;
}

// The id of the descriptor's socket, or 0 unless that was accepted.
__noinline u32 served_connection(const struct thread* thread, u32 fd, u64 lasting) {
  u64 sk = socket_of(file_of(fd)), bases;
  u32 id = take_tcp_shortcut(sk, epoch, &bases);
  if (thread && id && READ(sock, sk, sk_max_ack_backlog) != 0) {
    if (lasting)
      *stride_from(thread, lasting) = (struct stride){check_of_stride(thread, lasting, id), sk};
    return id;
  }
  const struct object* open = find_object(sk, 0);
  return open && open->accepted ? open->id : 0;
}

// Returns the id of the client's connection, or 0.
__noinline u32 find_asyncio_client(struct thread* thread, u32 fd) {
  if (!thread) return 0;
  const struct python_thread* python = &thread->python;
  struct python_walk* walk = &thread->walk;
  *walk = (struct python_walk){};
  walk->at = python->current_tasks
                 ? running_task_of(&thread->view, python->current_tasks, python->loop)
                 : word_if_address(python->running_task) & ~3;
  // uvloop writes all that its tasks have left, after they have run.
  struct stride* first = !walk->at && python->watchers ? stride_from(thread, thread->target.id) : 0;
  if (first) {
    walk->at = first->to;
    if (first->check != check_of_stride(thread, walk->at, thread->target.id)) walk->at = 0;
  }
  if (!walk->at) walk->at = python_transport(python, fd);
  struct thread* held = thread;
  bpf_loop(PYTHON_MOST_STEPS, walk_in_loop, &held, 0);
  if (first)
    *first = (struct stride){check_of_stride(thread, walk->lasting[0], thread->target.id),
                             walk->lasting[0]};
  return walk->client ? served_connection(thread, walk->client - 1, walk->lasting[1])
                      : walk->client_id;
}
