"""The package and the tarball hold a program that runs the main job outside the checkout."""

import filecmp
import json
import re
import subprocess
from pathlib import Path

from lab.cluster import STITCH, STITCH_LAB

REPOSITORY = Path(__file__).resolve().parents[1]


def run(*command, **options):
    return subprocess.check_output(list(map(str, command)), text=True, **options)


def test_the_packaged_program_stitches_recordings(tmp_path):
    run(REPOSITORY / "tools/package", STITCH, tmp_path)
    run("dpkg-deb", "--extract", *tmp_path.glob("*.deb"), tmp_path / "deb")
    run("tar", "-C", tmp_path, "-xzf", *tmp_path.glob("*.tar.gz"))
    program = tmp_path / "deb/usr/bin/stitch"
    (unpacked,) = tmp_path.glob("stitch-*/usr/bin/stitch")
    assert filecmp.cmp(program, unpacked)
    assert set(re.findall(r"(\S+)\.so\S* =>", run("ldd", program))) <= {"libc", "libm"}

    run(STITCH_LAB, "fleet", "--hosts=6", "--seconds=1", "--seed=1", "--output", tmp_path / "fleet")
    settings = ["--config", tmp_path / "deb/etc/stitch/stitch.toml"]
    audit = json.loads(run(program, "audit", "--json", "--input", "fleet", *settings, cwd=tmp_path))
    assert audit["balanced"] and audit["in_graphs"] > 0

    for unit in (tmp_path / "deb/usr/lib/systemd/system").iterdir():
        (command,) = re.findall(r"^ExecStart=/usr/bin/stitch (.*)", unit.read_text(), re.MULTILINE)
        name, flag, _ = command.split()
        assert flag in run(program, name, "--help")
