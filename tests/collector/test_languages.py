"""Functions and locks in Java, Python, Node.js, PHP and Ruby, as they are normally started."""

import re
import shutil
import subprocess
import zipfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from tracing import Trace

from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until
from lab.suite.middle import current
from tests.collector import languages

RUNTIME = 1 << 6  # Among the blind spots.


@contextmanager
def running(*command):
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:
        try:
            yield process
        finally:
            process.kill()


def await_many_samples(recorder):
    recorder.await_text('kind="stack"', "--no-events")
    wait_until(lambda: languages.places(Trace(recorder.path)).total() > 300, "samples")


def await_places(recorder, language):
    wanted = languages.PLACES[language]
    recorder.await_text("batch", "--no-events")
    wait_until(lambda: wanted <= set(languages.places(Trace(recorder.path))), str(wanted))


@pytest.mark.parametrize(
    "jdk, flags",
    [("debian", ""), ("debian", "-Xint"), ("current", ""), ("current", "-XX:+UseZGC")],
)
def test_java_has_functions_and_its_locks_have_owners(record, tmp_path, jdk, flags):
    java = "java" if jdk == "debian" else current("openjdk=25", "java")
    with running(java, *flags.split(), *languages.arguments("java", tmp_path)) as shop:
        with record("--pid", shop.pid) as recorder:
            await_places(recorder, "java")
            shop.stdin.write(b"\n")
            wait_until(lambda: languages.asked_for_collection(Trace(recorder.path)), "a collection")
    languages.check_java_waits(recorder.trace)
    for sample in recorder.trace.find(type="sample"):
        thread = recorder.trace.ids.get(sample["value"], {}).get("name")
        if (function := languages.own_function(sample)) in ("Shop.discount", "Shop.sign"):
            assert function == f"Shop.{thread}"


@pytest.mark.parametrize("program", ["/usr/bin/python3", "current", "node"])
def test_scripts_have_functions_but_none_that_was_named_at_run_time(record, tmp_path, program):
    language = "node" if program == "node" else "python"
    program = current("python=3.15", "python") if program == "current" else program
    with running(program, *languages.arguments(language, tmp_path)) as shop:
        with record("--pid", shop.pid) as recorder:
            await_places(recorder, language)
            recorder.await_text("~check_*_*", "--no-events")
    assert "kowalska" not in str(recorder.trace.objects)


@pytest.mark.parametrize(
    "package, flags",
    [
        *(("php", ""), ("php", "-dopcache.enable_cli=1"), ("php=8.5", ""), ("ruby", "")),
        *(("ruby=3.3", ""), ("ruby=4.0", "")),
    ],
)
def test_php_and_ruby_have_functions_also_in_a_hang(record, package, flags):
    language = package.split("=")[0]
    program = current(package, language) if "=" in package else language
    script = languages.HERE / {"php": "shop.php", "ruby": "shop.rb"}[language]
    with running(program, *flags.split(), script) as shop:
        with record("--pid", shop.pid) as recorder:
            await_places(recorder, language)
            recorder.await_text("~check_*_*", "--no-events")
            shop.stdin.write(b"\n")
            hang = "hang" if language == "php" else "hang (shop.rb)", True
            wait_until(lambda: hang in languages.places(Trace(recorder.path)), "the hang")
    assert "kowalska" not in str(recorder.trace.objects)


@pytest.mark.parametrize("program", ["/usr/bin/python3", "current"])
def test_a_hang_a_slow_peer_and_a_collection_have_their_functions(record, program):
    program = current("python=3.15", "python") if program == "current" else program
    with running(program, languages.HERE / "stuck.py") as shop:
        with record("--pid", shop.pid) as recorder:
            shop.stdin.write(b"\n")
            await_places(recorder, "stuck")
    collections = recorder.trace.find(type="sample", bits=languages.GARBAGE_COLLECTION)
    assert {languages.own_function(sample) for sample in collections} - {None} == {"tidy"}


def test_kernel_only_reads_no_runtime(record, tmp_path):
    with running("/usr/bin/python3", *languages.arguments("python", tmp_path)) as shop:
        with record("--kernel-only", "--pid", shop.pid) as recorder:
            await_many_samples(recorder)
    assert {function for function, _ in languages.places(recorder.trace)} == {None}


SPINNER = """package shop; public class NAME implements Runnable { static volatile long total;
  public void run() { for (;; Thread.yield()) spin(); }
  void spin() { for (int i = 0; i < 1000000; i++) total += i; } }"""
LOADER = """public class Loader extends ClassLoader {
  public static void main(String[] files) throws Exception {
    for (String file : files) {
      byte[] code = java.nio.file.Files.readAllBytes(java.nio.file.Path.of(file));
      var type = new Loader().defineClass(null, code, 0, code.length);
      new Thread((Runnable) type.getConstructor().newInstance()).start();
    }
    new java.io.File("started").createNewFile(); } }"""


def test_a_symbol_map_names_only_java_classes_that_are_in_files(record, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    names = "Loose", "Packed", "Nested", "Kowalska"
    sources = {"Loader": LOADER} | {name: SPINNER.replace("NAME", name) for name in names}
    for name, source in sources.items():
        (tmp_path / f"{name}.java").write_text(source)
    subprocess.run(["javac", "-d", ".", *(f"{name}.java" for name in sources)], check=True)
    for name in names[1:]:
        (tmp_path / f"shop/{name}.class").rename(f"{name}.bin")
    with zipfile.ZipFile("inner.zip", "w", zipfile.ZIP_DEFLATED) as inner:
        inner.write("Nested.bin", "shop/Nested.class")
    with zipfile.ZipFile("app.jar", "w") as jar:
        jar.write("Loader.class")
        jar.write("Packed.bin", "BOOT-INF/classes/shop/Packed.class")
        jar.write("inner.zip", "BOOT-INF/lib/inner.jar")
    flags = "-XX:+PreserveFramePointer -XX:CompileCommand=dontinline,*::spin -cp app.jar Loader"
    files = "shop/Loose.class", *(f"{name}.bin" for name in names[1:])
    with running("java", *flags.split(), *files) as shop:
        published = Path(f"/tmp/perf-{shop.pid}.map")

        def publishes_all():
            subprocess.run(["jcmd", str(shop.pid), "Compiler.perfmap"], capture_output=True)
            text = published.read_text() if published.exists() else ""
            return all(f"shop.{name}.spin" in text for name in names)

        wait_until(Path("started").exists, "the JVM")  # Until then, jcmd's signal would end it.
        wait_until(publishes_all, "the symbol map")
        with record("--kernel-only", "--pid", shop.pid) as recorder:
            for name in (*names[:3], "*"):
                recorder.await_text(f"shop.{name}.", "--no-events")
        published.unlink()
    sent = str(recorder.trace.objects)
    assert [name for name in names if f"shop.{name}." in sent] == ["Loose", "Packed", "Nested"]
    assert "kowalska" not in sent.lower()


def test_an_unknown_release_gets_no_names_and_is_reported(record, tmp_path):
    python = tmp_path / "python3"
    shutil.copy("/usr/bin/python3", python)
    listing = subprocess.getoutput(f"objdump -DF -j .rodata --disassemble=Py_Version {python}")
    with python.open("r+b") as file:
        file.seek(int(re.findall(r"File Offset: (\w+)", listing)[0], 16) + 2)
        file.write(bytes([99]))
    with running(python, *languages.arguments("python", tmp_path)) as shop:
        with record("--pid", shop.pid) as recorder:
            recorder.await_text(f"blind={RUNTIME}", "--no-events")
            await_many_samples(recorder)
        said = subprocess.check_output([STITCH, "doctor"], text=True)
    assert "BLIND    cannot see the functions of Python 3.99" in said
    assert "Python 3.99 will have no names" in recorder.log
    assert {function for function, _ in languages.places(recorder.trace)} == {None}


def test_a_process_that_becomes_another_runtime_is_read_as_that(record, tmp_path):
    python, node = (languages.arguments(name, tmp_path)[-1] for name in ("python", "node"))
    (tmp_path / "start.py").write_text(
        "import os, runpy, sys, threading\n"
        f"threading.Thread(target=runpy.run_path, args=['{python}']).start()\n"
        f"sys.stdin.readline(); os.execlp('node', 'node', '--no-turbo-inlining', '{node}')"
    )
    with running("/usr/bin/python3", tmp_path / "start.py") as shop:
        with record("--pid", shop.pid) as recorder:
            await_places(recorder, "python")
            shop.stdin.write(b"\n")
            await_places(recorder, "node")
