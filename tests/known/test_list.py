"""The known issues and the limits with no fix name every test that is expected to fail."""

import re

from lab.rig.programs import ROOT
from tests.live.support.runner import scripts_beside


def unit_tests():
    for path in [*ROOT.glob("src/**/*_test.cc"), *ROOT.glob("lab/**/*_test.cc")]:
        if path.name == "known_bug_test.cc":
            continue
        for test in re.split(r"^TEST\w*", path.read_text(), flags=re.M)[1:]:
            if "KnownBug(" in test:
                yield ".".join(re.match(r"\((\w+),\s+(\w+)", test).groups())


def python_tests():
    for path in ROOT.glob("tests/**/test_*.py"):
        yield from re.findall(r"^@known_bug.*?^def (\w+)", path.read_text(), re.M | re.S)


def test_the_manual_names_every_open_bug_and_no_other():
    issues = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1]
    issues += (ROOT / "docs/open-bugs.md").read_text()
    limits = (ROOT / "docs/limits.md").read_text()
    issues += limits.split("\n## What has no fix\n")[1].split("\n## ")[0]
    last_cells = " ".join(re.findall(r"([^|]*)\|$", issues, re.M))
    scripts = scripts_beside(__file__)
    assert set(re.findall(r"`(.+?)`", last_cells)) == {*scripts, *unit_tests(), *python_tests()}
