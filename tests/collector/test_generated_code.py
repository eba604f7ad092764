"""Programs make code that is named for a customer, in each way that gives it a file's name."""

import shutil
import subprocess
import zipapp

import pytest
from test_languages import running
from test_privacy import unpacked

from lab.rig.network import free_port
from lab.rig.waiting import wait_until

# Each reads the customer's name from its input. `price_NAME` claims to be in the program's own
# file, `invoice_NAME` is in a file that it writes, and `coupon_NAME` in one of an earlier run.
PYTHON = """
import os, runpy
def zorblax(functions):
    for function in functions:
        function()
name, scope = input(), {}
text = "def %s_" + name + "():\\n for _ in range(300000): pass"
exec(compile(text % "price", __file__, "exec"), scope)
exec(compile(text % "search", f"/nowhere/{name}.py", "exec"), scope)
exec(compile(text % "export", os.__file__, "exec"), scope)
with open(f"{name}.py", "w") as file:
    file.write(text % "invoice" + "\\nfor _ in range(300000): pass")
scope |= runpy.run_path(os.path.abspath(f"cache/{name}.py"))
while True:
    scope |= runpy.run_path(os.path.abspath(f"{name}.py"))
    zorblax([scope[key] for key in scope if key.endswith(name)])
"""
RUBY = """
def zorblax(name) = %w[price invoice coupon].each { |kind| send("#{kind}_#{name}") }
name = gets.chomp
text = "def %s_#{name}; i = 0; i += 1 while i < 300_000; end"
Object.class_eval(text % "price", __FILE__, __LINE__)
File.write("#{name}.rb", text % "invoice")
["./#{name}.rb", "./cache/#{name}.rb"].each { |file| require file }
loop { zorblax(name) }
"""
PHP = """<?php
function zorblax($name) {
    foreach (["price", "invoice", "coupon"] as $kind) "{$kind}_$name"();
    include __DIR__ . "/page_$name.php";
}
$name = trim(fgets(STDIN));
$loop = 'for ($i = 0; $i < 1000000; $i++);';
eval("function price_$name() { $loop }");
file_put_contents("page_$name.php", "<?php $loop");
file_put_contents("rules.php", "<?php function invoice_$name() { $loop }");
require __DIR__ . "/rules.php";
require __DIR__ . "/cache/$name.php";
while (true) zorblax($name);
"""
NODE = """
const fs = require('fs'), vm = require('vm');
function zorblax(functions) { for (const one of functions) one(); }
const name = fs.readFileSync(0, 'utf8').trim();
const text = (kind) => `(function ${kind}_${name}() { for (let i = 0; i < 1e7; i++); })`;
fs.writeFileSync(`${name}.js`, `module.exports = [${text('invoice')}, () => ${text('report')}()]`);
const functions = [
  vm.runInThisContext(text('price'), {filename: __filename}),
  vm.runInThisContext(`() => ${text('search')}()`, {filename: `/nowhere/${name}.js`}),
  ...require(`./${name}.js`), require(`./cache/${name}.js`)];
setInterval(() => zorblax(functions));
"""
JAVA = """
import java.nio.file.*;
public class Shop extends ClassLoader {
  static void zorblax(Runnable[] all) { for (;; Thread.yield()) for (var one : all) one.run(); }
  static Runnable make(String name, boolean keep) throws Exception {
    Files.writeString(Path.of(name + ".java"), "public class " + name + " implements Runnable {"
        + "volatile int n; public void run() { for (n = 0; n < 3000000; n++); } }");
    javax.tools.ToolProvider.getSystemJavaCompiler().run(null, null, null, name + ".java");
    byte[] code = Files.readAllBytes(Path.of(name + ".class"));
    if (!keep) Files.delete(Path.of(name + ".class"));
    var type = new Shop().defineClass(null, code, 0, code.length);
    return (Runnable) type.getConstructor().newInstance();
  }
  public static void main(String[] none) throws Exception {
    String name = new java.util.Scanner(System.in).nextLine();
    zorblax(new Runnable[] {make("price_" + name, false), make("invoice_" + name, true)});
  }
}
"""
PROGRAMS = {
    "py": (["/usr/bin/python3"], PYTHON, "def coupon_NAME():\n for _ in range(300000): pass"),
    "rb": (["ruby"], RUBY, "def coupon_NAME; i = 0; i += 1 while i < 300_000; end"),
    "php": (["php"], PHP, "<?php function coupon_NAME() { for ($i = 0; $i < 1000000; $i++); }"),
    "js": (
        ["node", "--no-turbo-inlining"],
        NODE,
        "module.exports = function coupon_NAME() { for (let i = 0; i < 1e7; i++); }",
    ),
    "java": (["java", "-XX:-UsePerfData"], JAVA, ""),
}
FURTHER = {"py": ["search_", "export_"], "php": ["page_"], "js": ["search_", "report_"]}


def sent_by(recorder):
    return unpacked(recorder.path.read_bytes()).decode(errors="replace")


@pytest.mark.parametrize("ending", [*PROGRAMS, "class"])
def test_no_customer_is_named_by_generated_code(record, tmp_path, monkeypatch, ending):
    monkeypatch.chdir(tmp_path)
    kind = ending.replace("class", "java")
    command, source, cached = PROGRAMS[kind]
    script = tmp_path / f"Shop.{kind}"
    script.write_text(source)
    (tmp_path / "cache").mkdir()
    (tmp_path / f"cache/wilhelmina.{kind}").write_text(cached.replace("NAME", "wilhelmina"))
    if ending == "class":
        subprocess.run(["javac", script], check=True)
        script = "Shop"
    wanted = ["zorblax", "price_", "invoice_", *FURTHER.get(ending, []), "coupon_" * bool(cached)]
    with running(*command, script) as shop, record("--pid", shop.pid) as recorder:
        shop.stdin.write(b"wilhelmina\n")
        shop.stdin.close()
        wait_until(lambda: all(word in sent_by(recorder) for word in wanted), str(wanted))
    assert "wilhelmina" not in sent_by(recorder)


def test_php_that_is_deployed_under_a_running_server_keeps_its_names(record, tmp_path):
    server = ["php", "-S", f"127.0.0.1:{free_port()}", "-t", tmp_path]
    with running(*server) as php, record("--pid", php.pid) as recorder:
        (tmp_path / "index.php").write_text("<?php require 'kestrel.php'; new Kestrel();")
        (tmp_path / "kestrel.php").write_text(
            "<?php class Kestrel { function __construct() { $this->quuxle(); }"
            " function quuxle() { for ($i = 0; $i < 10000000; $i++); } }"
        )

        def is_named():
            subprocess.run(["curl", "-s", server[2]])
            return "Kestrel::quuxle" in sent_by(recorder)

        wait_until(is_named, "that name")


@pytest.mark.parametrize("compressed", [False, True])
def test_a_zipapp_vouches_only_for_its_own_words(record, tmp_path, monkeypatch, compressed):
    monkeypatch.chdir(tmp_path)
    for folder in "shop", "cache":
        (tmp_path / folder).mkdir()
    (tmp_path / "cache/wilhelmina.py").touch()
    (tmp_path / "shop/__main__.py").write_text(PYTHON.replace("/nowhere", f"{tmp_path}/shop.pyz"))
    zipapp.create_archive("shop", "shop.pyz", "/bin/python3" * compressed, compressed=compressed)
    wanted = ["zorblax", "price_", "search_"]
    with running("/usr/bin/python3", "shop.pyz") as shop, record("--pid", shop.pid) as recorder:
        shop.stdin.write(b"wilhelmina\n")
        shop.stdin.close()
        wait_until(lambda: all(word in sent_by(recorder) for word in wanted), str(wanted))
    assert "wilhelmina" not in sent_by(recorder)


def test_classes_in_an_image_of_jlink_keep_their_names(record, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "module-info.java").write_text("module shop {}")
    (tmp_path / "Till.java").write_text(
        "package com.kestrel; public class Till { static volatile int n;"
        " static void zorblax() { for (n = 0; n < 3000000; n++); }"
        " public static void main(String[] none) { for (;; Thread.yield()) zorblax(); } }"
    )
    subprocess.run(["javac", "-d", "classes", "module-info.java", "Till.java"], check=True)
    subprocess.run(["jlink", "-p", "classes", "--add-modules=shop", "--output=image"], check=True)
    shutil.rmtree("classes")
    java = ["image/bin/java", "-XX:-UsePerfData", "-m", "shop/com.kestrel.Till"]
    with running(*java) as shop, record("--pid", shop.pid) as recorder:
        wait_until(lambda: "Till.zorblax" in sent_by(recorder), "that name")
