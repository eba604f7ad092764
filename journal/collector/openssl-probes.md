# Where the probes in OpenSSL go

**The problem.** A Python server that answered every HTTPS request with 503 was called calm. Python uses `SSL_read_ex`, which had no probe, and Node.js has OpenSSL inside its own program, compiled another way.
The old plan matched bytes round the one inner call of `SSL_read`. In OpenSSL 3.6 the inner call of `SSL_write` also has its count in another register.

**What a probe costs** depends on its instruction. In a loop of 50,000 calls on this VM, a jump, which the kernel emulates, took 0.73 µs, and a `ret`, which it steps over, 11.4 µs.

| Option | Stepped probes in a read; a write | Why not |
|---|---|---|
| A return probe on each of the four calls, as most tracers have | 0; 0 | It rewrites a return address, which coroutines that copy stacks may not survive |
| Each call's entry and every `ret` | 1; 1 | Node.js has four or five `ret`s in each, and a loop reads two or three times for a request |
| **The methods that all forms go through** | 0; 1, or 0 for a shared library's `SSL_write` | Chosen |
| The same, guessing a write's result from the socket | 0; 0 | A write that is tried again would be reported twice whenever the guess failed. With a memory BIO the socket shows nothing |

`TLS_method` returns a table. Its methods for reading, peeking and writing are the only three in a row that pass on record type 23, so no table of versions is needed. That held for Debian's 3.0, conda-forge's 3.6 and Node.js 20.
A breakpoint in the middle of an instruction would crash the program, so the code is decoded by Capstone. The first plan missed Debian's build, which loads the method into a register before it jumps.

## Whose socket it is

Node.js and asyncio read the socket themselves, and hand the bytes over in memory. A session with no socket is tied to a read only if that began with a TLS record, was the only such read since the thread's last poll or call of the library, and
is followed by a call for that session. The tie is dropped if the session ever yields more than the socket did. `SSL_free` has a probe, since the next session mostly gets the same address.

The old rule took whatever socket the thread used after `SSL_do_handshake` began, since that call has no probe at its end. Under asyncio that would be any socket. Now the call counts as running only while its return address is still on the stack.

Tying by the write that follows a call was weighed too. anyio and uvloop run other sessions in between, so it could name the wrong one. anyio polls between its read and its call, so its TLS stays unread.
