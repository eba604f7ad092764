"""Programs in several languages, and what a recording of each must show."""

import subprocess
from collections import Counter
from pathlib import Path

HERE = Path(__file__).parent
# The innermost of a program's own functions, and whether it sleeps there.
PLACES = {
    "java": {("Shop.discount", False), ("Shop.sign", False), ("Shop.backOff", True)},
    "python": {
        *(("Basket.discount", False), ("größe", False), ("apply_rules", False)),
        ("back_off", True),
    },
    "stuck": {("hang", True), ("ask", True), ("tidy", False), ("count", False)},
    "php": {
        *(("Basket::discount", False), ("größe", False), ("apply_rules", False)),
        ("back_off", True),
    },
    "ruby": {
        *(("discount (shop.rb)", False), ("apply_rules (shop.rb)", False)),
        ("größe_of_all_rows_that_the_shop_has_in_stock (shop.rb)", False),
        ("back_off (shop.rb)", True),
    },
    "node": {
        *(("discount", False), ("save", False), ("applyRules", False), ("shop.js:21", False)),
        ("backOff (shop.js:14)", True),
    },
}
GARBAGE_COLLECTION = 6
JAVA_FLAGS = [
    "-Xmx256m",
    "-XX:-UsePerfData",
    "-XX:+AlwaysActAsServerClassMachine",
    "-XX:ActiveProcessorCount=2",
]


def arguments(language, folder):
    if language == "python":
        return [HERE / "shop.py"]
    if language == "node":  # What it inlines has no name, and when it does so is chance.
        return ["--no-turbo-inlining", HERE / "shop.js"]
    subprocess.run(["javac", "--release", "17", "-d", folder, HERE / "Shop.java"], check=True)
    return [*JAVA_FLAGS, "-cp", folder, "Shop"]


def own_function(sample):
    frames = sample["object"]["label"].splitlines() if sample["object"] else []
    return next((frame for frame in frames if not frame.startswith("~")), None)


def places(trace):
    return Counter((own_function(one), one["op"] == "sleep") for one in trace.find(type="sample"))


def asked_for_collection(trace):
    samples = trace.find(type="sample", op="sleep", bits=GARBAGE_COLLECTION)
    return {own_function(one) for one in samples if "System.gc" in str(one["object"])}


def check_java_waits(trace):
    """Each stuck thread's wait says what it is for, and a lock's says who owns it."""
    names = {thread["tid"]: thread["name"] for thread in trace.threads if thread["traced"]}
    waits = {
        wait["thread"]["name"]: (wait["awaited"], names.get(wait["position"]))
        for wait in trace.find(type="enter", op="futex_wait")
        if "awaited" in wait
    }
    expected = {
        "monitor 2": ("lock", "monitor 1"),
        "lock 2": ("lock", "lock 1"),
        "lock 1": ("news", None),
        "pool": ("place", None),
        "task": ("news", None),
    }
    assert {name: waits.get(name) for name in expected} == expected, waits
    assert asked_for_collection(trace) == {"Shop.tidy"}
