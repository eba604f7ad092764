// Says whose call it is where a thread runs the tasks of a scheduler that has no probes.
#pragma once

#include "python.h"
#include "trace/collector/languages/java/bpf/parks.h"

enum { MOST_FOREBEARS = 4 };

// Sockets whose last call has a known client, each at its id modulo the size.
enum { LINKED_SOCKETS = 1 << 12 };
static u32 linked_sockets[LINKED_SOCKETS];

// By task and process: the connection from which it last read a request.
struct task_client {
  u32 fd, id;
  u32 read;  // How far that had been read then.
};
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 14);
  __type(key, struct object_key);
  __type(value, struct task_client);
} task_clients SEC(".maps");

static __always_inline u32 read_so_far(u64 sk, const struct object* socket) {
  u32 counted = *(const volatile u32*)&socket->bytes[IN];
  return socket->kind == KIND_TCP ? READ(tcp_sock, sk, copied_seq) : counted;
}

// A task that reads its own requests is like a thread. Returns whether its client is known.
__noinline int follow_task(struct thread* thread, u64 task, u32 fd, u32 accepted, u32 witness) {
  if (!thread) return false;
  struct object_key key = {task, thread->process};
  if (accepted) {
    const struct object* socket = find_object(thread->target.address, 0);
    if (!socket) return false;
    struct task_client client = {fd, socket->id, read_so_far(thread->target.address, socket)};
    return bpf_map_update_elem(&task_clients, &key, &client, BPF_ANY) == 0;
  }
  const struct task_client* client = bpf_map_lookup_elem(&task_clients, &key);
  if (!client) return false;
  // If the connection is closed, another task may have got the address.
  u64 sk = socket_of(file_of(client->fd));
  const struct object* open = find_object(sk, 0);
  if (!open || open->id != client->id) return false;
  // Each request may have a task of its own, which goes on after its reply.
  if (read_so_far(sk, open) != client->read) witness = WITNESS_SPAWNER;
  emit_serving(thread, thread->target.id, client->id, 0, witness);
  return true;
}

__noinline int follow_greenlet(struct thread* thread, u64 greenlet, u32 fd, u32 accepted) {
  if (!thread) return false;
  for (int forebear = 0; forebear < MOST_FOREBEARS && greenlet; forebear++) {
    if (follow_task(thread, greenlet, fd, accepted, forebear ? WITNESS_SPAWNER : WITNESS_TASK))
      return true;
    view_object(&thread->view, greenlet);
    const struct python_rule* rule = python_rule_for(thread, greenlet, PY_TYPE, ASK_FOR_WAITER);
    if (!rule || rule->step.kind != LEADS_TO_SPAWNER) break;
    greenlet = take_python_step(&thread->view, greenlet, &rule->step, 0);
  }
  return false;
}

// Returns false if it is worth asking about the thread again, since its loop may be a new one.
static __always_inline bool follow_python(struct thread* thread, u64 self, u32 fd, bool accepted) {
  struct task_question question = {self, thread->process, ASK_THREAD};
  const struct python_thread* python = &thread->python;
  if (thread->tasks.described != epoch) {
    const struct python_thread* told = bpf_map_lookup_elem(&python_threads, &question);
    // A later thread may have got the same pointer, and its frames are elsewhere.
    if (told && (!told->worker || told->worker == thread->id)) {
      thread->python = *told;
    } else {
      python = 0;
    }
  }
  thread->tasks.known = python != 0;
  thread->tasks.awaits = python && !python->running_greenlet;
  if (!python) {
    question.subject = 0;
    if (!bpf_map_lookup_elem(&python_threads, &question)) return false;
    // A JVM may not have been read yet.
    thread->tasks.skips = thread->tasks.asked += thread->tasks.asked < 255;
    return true;
  }
  bool reads = thread->op == OP_READ;
  if (python->running_greenlet) {
    return reads != accepted ||
           follow_greenlet(thread, word_if_address(python->running_greenlet), fd, accepted);
  }
  if (accepted) return true;
  u32 id = find_asyncio_client(thread, fd);
  if (id && !find_asyncio_server(thread)) id = 0;
  thread->tasks.described = id ? epoch : 0;
  linked_sockets[thread->target.id % LINKED_SOCKETS] = id ? thread->target.id : 0;
  u32 witness = thread->walk.serves ? WITNESS_TASK : WITNESS_SPAWNER;
  if (id) emit_serving(thread, thread->target.id, id, 0, witness);
  return id != 0;
}

__noinline int find_tasks_client(struct thread* thread, u32 fd) {
  if (!thread) return 0;
  u64 self = thread_pointer();
  struct task_state* state = &thread->tasks;
  u32 id = thread->target.id;
  // A new task may write before anything awaits it. Only then is the answer looked at too.
  if (state->awaits && thread->op == OP_READ && linked_sockets[id % LINKED_SOCKETS] == id) return 0;
  bool accepted = is_accepted_tcp(&thread->target);
  if (thread->target.kind != KIND_TCP || !state->awaits) {
    const struct object* socket = find_object(thread->target.address, 0);
    if (!socket) return 0;
    accepted = socket->accepted;
  }
  u64 virtual_thread = running_virtual_thread(thread);
  if (virtual_thread) {
    state->carries = true;
    if ((thread->op == OP_READ) == accepted)
      follow_task(thread, virtual_thread, fd, accepted, WITNESS_TASK);
    struct object_key key = {virtual_thread, thread->process};
    const struct task_client* client =
        thread->op == OP_READ ? bpf_map_lookup_elem(&task_clients, &key) : 0;
    watch_virtual_thread(thread, virtual_thread, client ? client->id : 0);
  }
  if (state->carries || follow_python(thread, self, fd, accepted) || state->skips) return 0;
  ask_about_task(thread, self, ASK_THREAD, thread->id);
  state->skips = state->asked += state->asked < 255;
  return 0;
}

// After the exit of each call.
static __always_inline void note_whose_task_it_is(struct thread* thread, u32 fd, u32 bytes) {
  if (kernel_only || !(thread->target.moves ? bytes : thread->op == OP_CONNECT)) return;
  struct task_state* state = &thread->tasks;
  if (likely(state->skips) && --state->skips && likely(!(state->known | state->carries))) return;
  if (state->awaits && is_accepted_tcp(&thread->target)) return;
  if (thread->target.id && thread->target.defined && thread->target.kind <= KIND_UNIX)
    find_tasks_client(thread, fd);
}
