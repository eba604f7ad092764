"""Linux 6.1 rounds each BPF function's stack up to 32 bytes, and allows a chain of calls 512."""

import functools
import re
import subprocess
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[2] / "src"


@pytest.mark.parametrize("machine", ["x86_64", "aarch64"])
def test_every_program_fits_the_stack_of_the_oldest_kernel(machine):
    flags = "-target bpf -mcpu=v3 -O2 -g -DWITHOUT_CASTS -I/usr/include/x86_64-linux-gnu -S -o-"
    command = [
        "clang-19",
        *flags.split(),
        f"-D__{machine}__",
        f"-I{SOURCE}",
        SOURCE / "trace/collector/bpf/trace.bpf.c",
    ]
    assembly = subprocess.check_output(command, text=True)
    bodies = dict(
        re.findall(r"^(\w+): +# @\w+\n(\.Lfunc_begin.*?)^\.Lfunc_end", assembly, re.M | re.S)
    )

    @functools.cache
    def deepest(function):
        body = re.sub(r"#.*|^\s*\..*", "", bodies[function], flags=re.M)
        offsets = re.findall(r"\(r10 - (\d+)\)", body)
        offsets += [offset for _, offset in re.findall(r"(r\d) = r10\s+\1 \+= -(\d+)", body)]
        own = (max(map(int, offsets), default=1) + 31) // 32 * 32
        callees = set(re.findall(r"\w+", body)) & bodies.keys() - {function}
        below, chain = max(map(deepest, callees), default=(0, []))
        return own + below, [f"{function} {own}", *chain]

    total, chain = max(map(deepest, bodies))
    assert 256 < total <= 512, ", ".join(chain)
