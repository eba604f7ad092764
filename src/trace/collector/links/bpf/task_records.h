// What tasks.h and user space tell each other.
#pragma once

#include <linux/types.h>

// The kernel side asks about what it meets, and user space answers in a table.
enum {
  ASK_THREAD,      // How to find the running task of the thread whose pointer is `subject`.
  ASK_FOR_WAITER,  // What leads from an object of the type `subject` to the task that awaits it.
  ASK_FOR_SOCKET,  // And to its connection.
  ASK_FOR_SERVER,  // And to the task that serves that.
};

struct task_question {
  __u64 subject;  // 0 for the whole process, which has an entry only if it is no CPython.
  __u32 process;
  __u32 asked;
};

struct task_question_record {
  struct task_question question;
  __u64 example;  // An object of that type, which may be gone by now. Or the thread's id.
  __u64 pid;
};

// Addresses, each 0 for none.
struct python_thread {
  __u64 running_greenlet;  // Where the pointer to it is kept.
  __u64 running_task;      // The same, since 3.14.
  __u64 current_tasks;     // Before that it is in this dict, under the key `loop`.
  __u64 loop;
  __u64 watchers;  // Where libuv points to its table of descriptors.
  __u64 frame;     // Where the way to the running frame begins.
  __u64 coroutine_type;
  __u64 coroutine_size;  // Its arguments follow.
  __u64 true_object;
  __u64 minor;   // Of the version.
  __u64 worker;  // If it is a pool's, the thread's id. `running_task` is then its job's variable.
};

enum {
  LEADS_NOWHERE,
  LEADS_BY_FIELD,      // At `offset`.
  LEADS_BY_ATTRIBUTE,  // With the name `key`. `offset` is its place among the shared keys, or -1.
  LEADS_BY_CODE,       // A function, whose code has a rule of its own.
  LEADS_BY_CLOSURE,    // That rule. `offset` is the number of the variable.
  LEADS_TO_FIRST,      // Of a deque.
  LEADS_TO_ITEM,       // The first of a list.
  LEADS_TO_CALLBACK,   // Of a future.
  LEADS_TO_AWAITER,    // Of a task, whose own fields begin at `offset`.
  LEADS_TO_SPAWNER,    // Of a greenlet, which has a weak reference to it at `offset`.
  LEADS_TO_UV_SOCKET,
};

// What shows that a task which has an object serves the connection's present request.
enum {
  SERVES_UNKNOWN,
  SERVES_SURELY,         // The object is one request's.
  SERVES_IF_NAMED,       // It must name the task, and have no input that the task has yet to take.
  SERVES_IF_NEXT_NAMES,  // The same, but the task's next argument must name it.
};

struct python_step {
  __u64 key;
  __s32 offset;
  __u32 kind;
};

struct python_rule {
  struct python_step step;
  struct python_step unless;  // If this leads to True, the way ends. Or it leads to that input.
  __u16 gives_descriptor;
  __u16 lasts;  // Such an object belongs to one connection, until that is closed.
  __u32 serves;
};
