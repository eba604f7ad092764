# What a second reader found in the collector

The code for framing, probes, stacks and names was read by someone who had not written it, asking
what a traced program could do to the collector, and the collector to it.

| Fault | How we knew | Now |
|---|---|---|
| A Go service that was stopped, copied over and started within a second kept its old plan, which was cached by inode. Probes would go at the old offsets, inside the new instructions | Read. In the test, the collector died at such a restart | A plan lives only while a process runs its file. Old probes are gone before new ones are placed, since the kernel keeps one saved instruction for each inode and offset |
| Binaries were mapped, because a running program cannot be cut short. But the mapping outlives the process, and libraries have no such guard | Read; a unit test cuts an open file | `MappedFile` turns what is gone into zeros. Reading whole files would cost tens of megabytes each |
| An anonymous JavaScript function was named for its script's URL | Node.js with `--perf-basic-prof` sent a module's query string, and the source of a `data:` module, by default | Both are cut |
| A symbol of 400 bytes whose types double 35 times never finishes demangling, on the thread that drains the rings | `c++filt` did not finish in 3 s | Output is bounded |
| A section's claimed size was allocated whole | Read | Files with 256 MB of tables, or over 64 segments, get no names or probes |
| On a connection older than the collector, any small number under an unknown header name was a gRPC status, so a proxy's `14` ms failed a 204 and its `0` passed a 500 | Read | Only beside a 200, or in trailers |

For the symbols we first tried Abseil's demangler, whose steps are bounded. It changed 1,195 of the
42,412 names in our own program, mostly because it does not know `[abi:cxx11]`. libstdc++'s, with a
callback that throws, changes none. Its search for a parameter pack writes nothing and so cannot be
stopped: a symbol with a pack and over 40 back references stays mangled. At 32, that was 128 names.

## Linux 6.1

Debian's `linux-image-6.1.0-61-cloud-amd64` boots under `qemu-system-x86_64 -accel tcg,thread=single
-cpu max` with an initramfs of busybox, `stitch` and its libraries. `doctor` passed, with 98,909
verified instructions at most. `record` gave frames, samples and goroutines' steps and placed OpenSSL's
probes. With `--kernel-only` it gave no frame or step. All that takes under a minute.
