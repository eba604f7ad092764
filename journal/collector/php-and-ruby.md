# Functions in PHP and Ruby

**The problem.** On MediaWiki, `why` could say that PHP's CPU time had grown, but its only function was `execute_ex`. Ruby was no better. Both keep their frames off the machine's stack, as Python does, so the kernel side must note them while the thread stands still.

## One walk for both sides

Python's walk is written twice: in BPF for a thread that runs, and in C++ for one that hangs. For these two it is one header, which each side includes after defining how to read a word.

## Finding a Ruby thread's frames

| Option | Why not |
|---|---|
| The exported `ruby_current_ec` and its relocation | Only 3.1 and 3.2 export it. In 3.3 to 4.0 it is a local symbol, which Debian strips |
| From `ruby_current_vm_ptr` through the list of threads | Not exported from 3.3 either, and it takes five offsets that differ by release and machine |
| Decode `rb_thread_current`'s instructions | A decoder for each machine, and for each model of thread-local storage |
| **Search the 1,024 words beside the thread pointer for one that points to a context** | Chosen. A context has a stack, a size and a frame that is a whole number of frames from the stack's end |

The search runs once for each process, and again at each sample only while it has found nothing. It needs one number for each release, the size of a frame. A `libruby` that is loaded with `dlopen` has its words elsewhere, and gets no names.

A Ruby method has no class in its name. The class is four pointers further, through layouts that change in most releases, and the file says nearly as much: `index (orders_controller.rb)`.

## PHP's memory is reused

Without opcache each request compiles its code into the same memory. So the check that goes with a function's address has the hash of its name's text, and not that text's address, which would be the same for another name. A closure's function lives in the closure, and is often freed before user space looks. So a closure is noted by its file's name.

## What was tried

A program that stays in four functions, for 4 s each. All four were named in every run, with none unread.

| | Run | Layout only from the source |
|---|---|---|
| PHP | 8.0, 8.2 (plain, opcache and JIT), 8.5 | 8.1, 8.3, 8.4 |
| Ruby | 3.1, 3.2, 3.3, 3.4, 4.0 (also with YJIT) | |

Not tried: arm64, musl, Apache's module, and the cost. Thread-safe builds of PHP are reported as unknown.
