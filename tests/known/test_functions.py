"""Open bugs in the names of functions."""

import subprocess
from contextlib import ExitStack

import pytest

from tests.collector.tracing import Recorder
from tests.known.mark import expect, known_bug
from tests.live.support.runner import SLOW

pytestmark = [SLOW, pytest.mark.usefixtures("tracing_works")]


def start(stack, *command, **options):
    process = stack.enter_context(subprocess.Popen(list(map(str, command)), **options))
    stack.callback(process.kill)
    return process


INLINED = """function discount(x) { for (let i = 0; i < 20; i++) x = (x * 31 + i) % 97; return x; }
function total() { let x = 1; for (let i = 0; i < 1e5; i++) x = discount(x); return x; }
for (let i = 0; i < 100; i++) total();
console.log();
setInterval(total, 1);"""


@known_bug("V8 does not export the layout of what tells its inlined functions")
def test_an_inlined_function_is_named_and_not_its_caller(tmp_path):
    (tmp_path / "shop.js").write_text(INLINED)
    with ExitStack() as stack:
        node = start(stack, "node", tmp_path / "shop.js", stdout=subprocess.PIPE)
        node.stdout.readline()
        with Recorder(tmp_path / "a.stitch", "--pid", node.pid) as recorder:
            recorder.await_text("total", "--no-events")
    expect("discount" in str(recorder.trace.objects), "only the caller is named")
