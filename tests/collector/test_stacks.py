"""Samples of stacks, and the names that people know a process by."""

import re
import shutil
import subprocess
import time
from collections import Counter

import pytest

from lab.suite.middle import go_compiler

NATIVE = """
#include <pthread.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
char from[1 << 20], to[1 << 20];
pthread_spinlock_t guard;
#define STEP __attribute__((noinline)) void
#define KEEP_FRAME __asm__ volatile("" ::: "memory")
STEP copy_rows(void) { for (int i = 0; i < 300; i++) { memcpy(to, from, sizeof to); KEEP_FRAME; } }
STEP back_off(void) { usleep(20000); KEEP_FRAME; }
STEP write_log(void) { pthread_spin_lock(&guard); pthread_spin_unlock(&guard); KEEP_FRAME; }
void* spin(void* unused) { write_log(); return unused; }
int main(void) {
  pthread_t other;
  pthread_spin_init(&guard, 0);
  pthread_spin_lock(&guard);
  pthread_create(&other, 0, spin, 0);
  for (time_t end = time(0) + 3; time(0) < end;) { copy_rows(); back_off(); }
}
"""
SPINNING = 8


def samples(trace, inside=None, leave_out=lambda frames: False):
    """Counts of (innermost own function, whether asleep, reason), of stacks with that frame."""
    found = Counter()
    for event in trace.find(type="sample"):
        frames = event["object"]["label"].splitlines() if event["object"] else []
        if (inside and inside not in frames) or leave_out(frames):
            continue
        own = next((frame for frame in frames if not frame.startswith("~")), None)
        found[own, event["op"] == "sleep", event["bits"]] += 1
    return found


def native(folder, *flags, source=NATIVE):
    command = ["clang-19", "-O2", "-pthread", *flags, "-xc", "-", "-o", folder / "native"]
    subprocess.run(command, input=source, text=True, check=True)
    return folder / "native"


@pytest.mark.parametrize("frames", ["-fomit-frame-pointer", "-fno-omit-frame-pointer"])
def test_native_code_is_named_through_its_libraries(record, tmp_path, frames):
    found = samples(record("--", native(tmp_path, frames)).finish())
    places = {(function, asleep) for function, asleep, _ in found}
    assert {("copy_rows", False), ("back_off", True), ("write_log", False)} <= places
    assert {function for function, _, reason in found if reason == SPINNING and function} == {
        "write_log"
    }
    assert ("copy_rows", True, 0) not in found


UPDATED = """
#include <dlfcn.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
#ifdef LIBRARY
void check_card(void) { for (volatile int i = 0; i < 1000000; i++); }
#else
int main(int count, char** words) {
  void (*check)(void) = dlsym(dlopen(words[1], RTLD_NOW), "check_card");
  unlink(words[1]);
  fclose(stdout);
  for (time_t end = time(0) + 60; time(0) < end; usleep(100)) check();
}
#endif
"""


def test_a_library_that_an_update_has_replaced_keeps_its_names(record, tmp_path):
    built = native(tmp_path, "-DLIBRARY", "-shared", "-fPIC", source=UPDATED)
    command = [tmp_path / "native", built.rename(tmp_path / "libcards.so")]
    native(tmp_path, source=UPDATED)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            server.stdout.read()
            with record("--pid", server.pid) as recorder:
                time.sleep(3)
        finally:
            server.kill()
    assert ("check_card", False, 0) in samples(recorder.trace, inside="main")


INLINED = """
#include <string.h>
#include <time.h>
char rows[1 << 20], copy[1 << 20];
static inline __attribute__((always_inline)) void copy_rows(void) {
  for (int i = 0; i < 300; i++) { memcpy(copy, rows, sizeof rows); __asm__("" ::: "memory"); }
}
static inline __attribute__((always_inline)) void export_all(void) { copy_rows(); }
int main(void) { for (time_t end = time(0) + 3; time(0) < end;) export_all(); }
"""


def test_an_inlined_function_is_named_from_debugging_information(record, tmp_path):
    program = native(tmp_path, "-g", "-D_FORTIFY_SOURCE=2", source=INLINED)
    labels = Counter(
        event["object"]["label"]
        for event in record("--", program).finish().find(type="sample")
        if event["object"]
    )
    own = [line for line in labels.most_common(1)[0][0].splitlines() if line[0] != "~"]
    assert own == ["copy_rows", "export_all", "main"]


ALGORITHM = """
#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <vector>
namespace { struct Order { long id; char text[8] = "1234567"; }; }
static std::vector<Order> orders(100000);
template <typename Test> [[gnu::always_inline]] static inline long count_where(Test test) {
  return std::count_if(orders.begin(), orders.end(), test);
}
int main() {
  for (time_t end = time(0) + 3; time(0) < end;)
    orders[0].id = count_where([&](const Order& order) { return atol(order.text) == end; });
}
"""


def test_an_inlined_algorithm_of_the_library_is_not_the_applications(record, tmp_path):
    command = ["g++", "-O2", "-g", "-xc++", "-", "-o", tmp_path / "orders"]
    subprocess.run(command, input=ALGORITHM, text=True, check=True)
    found = samples(record("--", tmp_path / "orders").finish())
    assert found.most_common(1)[0][0][0] == "count_where"


# Names that begin with an underscore pass for the language's library.
DEEP = """
#include <pthread.h>
#include <time.h>
#define STEP __attribute__((noinline)) long
STEP _match(int depth) {
  volatile long state[12] = {0};
  if (depth > 0) return _match(depth - 1) + state[0];
  for (int i = 0; i < 3000000; i++) state[1] += i;
  return state[1];
}
STEP trim_caption(void) { return _match(5000) + 1; }
STEP check_title(void) { return _match(200) + 1; }
void* other(void* unused) { for (;;) __asm__ volatile("" ::"r"(trim_caption() + check_title())); }
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, other, 0);
  for (time_t end = time(0) + 4; time(0) < end;) __asm__ volatile("" ::"r"(trim_caption()));
}
"""


@pytest.mark.parametrize("frames", ["-fomit-frame-pointer", "-fno-omit-frame-pointer"])
def test_the_caller_of_a_deep_recursion_is_named(record, tmp_path, frames):
    trace = record("--", native(tmp_path, frames, source=DEEP)).finish()
    found = Counter()
    # Outside the recursion, `main` is rightly named now and then, as it reads the clock.
    for (function, *_), count in samples(trace, inside="~_match").items():
        found[function] += count
    assert set(found) <= {"trim_caption", "check_title", None}
    assert found["trim_caption"] > found["check_title"] > 0
    named = sum(count for (function, *_), count in samples(trace).items() if function)
    assert named - found["trim_caption"] - found["check_title"] <= named / 20


def test_a_stripped_program_gets_no_function(record, tmp_path):
    found = samples(record("--", native(tmp_path, "-s")).finish())
    assert found.total() > 20
    assert {function for function, *_ in found} == {None}


PUBLISHER = """
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int main(int publishes, char** words) {
  void (*score)(int) = mmap(0, 4096, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(score, "\\xff\\xcf\\x75\\xfc\\xc3", 5);  // Counts its argument down.
  char path[32];
  sprintf(path, "/tmp/perf-%d.map", getpid());
  FILE* map = fopen(path, "w");
  if (publishes > 1) fprintf(map, "%lx 5 JS:*score /app/shop.js:1:1\\n", (long)score);
  fclose(map);
  for (time_t end = time(0) + 5; time(0) < end;) score(1000000);
  unlink(path);
}
"""


@pytest.mark.parametrize("publishes", [True, False])
def test_another_runtime_is_named_by_the_map_that_it_publishes(record, tmp_path, publishes):
    trace = record("--", native(tmp_path, source=PUBLISHER), *["yes"] * publishes).finish()
    functions = {function for function, *_ in samples(trace)} - {"main"}
    assert "score" in functions if publishes else functions == {None}


def test_code_that_takes_anothers_place_in_the_map_has_its_own_name(record, tmp_path):
    again = """map = fopen(path, "a");
  fprintf(map, "%lx 5 JS:*rank /app/shop.js:9:1\\n", (long)score);
  fclose(map);
  for (time_t end = time(0) + 5; time(0) < end;) score(1000000);
  unlink(path);"""
    program = native(tmp_path, source=PUBLISHER.replace("unlink(path);", again))
    found = samples(record("--", program, "yes").finish())
    assert {"score", "rank"} <= {function for function, *_ in found}


def test_a_compiled_caller_never_stands_in_for_interpreted_code(record, tmp_path):
    (tmp_path / "app.js").write_text(
        "const rooms = Array.from({length: 200000}, (_, id) => ({id}));\n"
        "function serve(job) { return job().length; }\n"
        "%PrepareFunctionForOptimization(serve); serve(() => ''); serve(() => 'a');\n"
        "%OptimizeFunctionOnNextCall(serve);\n"
        "function save() { return JSON.stringify(rooms); }\n%NeverOptimizeFunction(save);\n"
        "for (const end = Date.now() + 8000; Date.now() < end;) serve(save);\n"
    )
    flags = ["--allow-natives-syntax", "--no-sparkplug"]
    trace = record("--", "node", *flags, tmp_path / "app.js").finish()
    labels = [event["object"]["label"] for event in trace.find(type="sample") if event["object"]]
    assert any("\nsave\nserve\n" in label for label in labels)
    assert all("\nsave\n" in label for label in labels if "Json" in label and "\nserve\n" in label)


def test_a_process_has_its_unit_its_inner_pid_and_the_name_that_it_was_run_by(
    record, tmp_path, cgroup
):
    shutil.copy(native(tmp_path), tmp_path / "check-files")
    (tmp_path / "server").symlink_to("check-files")
    unit = cgroup("cgroup2", "x" * 40 + ".service")
    script = f"echo $$ > {unit}/cgroup.procs; exec unshare --pid --fork {tmp_path}/server"
    trace = record("--tier-by-program", "--", "sh", "-c", script).finish()
    servers = [thread for thread in trace.threads if thread["tier"] == "server"]
    assert {(thread["unit"], thread["inner_pid"]) for thread in servers} == {(unit.name, 1)}


GO = """package main

import (
    "crypto/sha256"
    "time"

    "shop/cart"
)

//go:noinline
func sign(data []byte) { sha256.Sum256(data) }

func main() {
    data := make([]byte, 1<<22)
    for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
        sign(data)
        cart.Copy(data)
    }
}
"""
CART = """package cart

var kept = make([]byte, 1<<22)

func keep(data []byte) { copy(kept, data) }

//go:noinline
func Copy(data []byte) {
    for i := 0; i < 20; i++ {
        keep(data)
    }
}
"""


def is_gos_monitor(frames):
    """It may wake in step with the samples. The program's work on such a stack is a fault."""
    works = any(re.search("^[^~]|memmove|sha256", frame) for frame in frames)
    return "~runtime.mstart" in frames and not works


@pytest.mark.parametrize("toolchain", ["debian", "current"])
def test_stripped_go_is_named_through_leaves_and_inlined_calls(record, tmp_path, toolchain):
    source = tmp_path / "shop"
    (source / "cart").mkdir(parents=True)
    (source / "go.mod").write_text("module shop\n")
    (source / "main.go").write_text(GO)
    (source / "cart/cart.go").write_text(CART)
    command = [go_compiler(toolchain), "build", "-ldflags=-s -w", "-o", "shop"]
    subprocess.run(command, cwd=source, check=True)
    found = samples(record("--", source / "shop").finish(), leave_out=is_gos_monitor)
    on_cpu = Counter()
    for (function, asleep, _), count in found.items():
        on_cpu[function] += 0 if asleep else count
    assert {function for function, _ in on_cpu.most_common(2)} == {"main.sign", "shop/cart.keep"}
    assert on_cpu["main.main"] < on_cpu["shop/cart.keep"] / 10


TWO_SEGMENTS = """
__attribute__((noinline)) void usual(void) { for (volatile int i = 0; i < 9000000; i++); }
__attribute__((noinline, section(".hot"))) void apart(void) {
  for (volatile int i = 0; i < 9000000; i++);
}
int getppid(void);
int main(void) { for (;; getppid()) usual(), apart(); }"""


def test_each_segment_of_code_has_its_own_functions(record, tmp_path):
    program = native(tmp_path, "-Wl,--section-start=.hot=0x18000", source=TWO_SEGMENTS)
    with subprocess.Popen(program) as process:
        try:
            with record("--pid", process.pid) as recorder:
                for function in "usual", "apart":
                    recorder.await_text(f'label="{function}\\nmain', "--no-events")
        finally:
            process.kill()


REUSED_LOCK = """#include <pthread.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define USER(name) void* name(void* lock) { \\
  for (struct pollfd input = {0, POLLIN}; poll(&input, 1, 0) == 0; usleep(500)) \\
    pthread_mutex_lock(lock), usleep(2000), pthread_mutex_unlock(lock); \\
  return #name; }
USER(former) USER(latter)
int main(void) {
  pthread_mutex_t* lock = malloc(sizeof *lock);
  void* (*users[])(void*) = {former, latter};
  for (int life = 0; life < 2; life++, getchar()) {
    pthread_t threads[2];
    pthread_mutex_init(lock, 0);
    for (int i = 0; i < 2; i++) pthread_create(&threads[i], 0, users[life], lock);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
    pthread_mutex_destroy(lock);
  }
}"""


def test_a_lock_in_the_place_of_another_gets_its_own_name(record, tmp_path):
    program = native(tmp_path, source=REUSED_LOCK)
    with subprocess.Popen(program, stdin=subprocess.PIPE, bufsize=0) as process:
        with record("--pid", process.pid) as recorder:
            recorder.await_text('label="in former"', "--no-events")
            process.stdin.write(b"\n")
            recorder.await_text('label="in latter"', "--no-events")
