"""The manual's links resolve, and its examples are true."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parent.parent


def git(*arguments):
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.M | re.S)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", each).lower().replace(" ", "-") for each in headings}


def broken_links(page):
    for link in re.findall(r"\]\((?!\w+:)([^)]+)\)", re.sub(r"`.*?`", "", prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            yield link


def test_a_missing_page_or_heading_is_found(tmp_path):
    page = tmp_path / "a.md"
    page.write_text("## The `up` flag\n[a](#the-up-flag) [b](b.md) [c](a.md#no) [d](https://d)")
    assert list(broken_links(page)) == ["b.md", "a.md#no"]


def test_every_relative_link_resolves():
    pages = git("ls-files", "*.md")
    assert "README.md" in pages
    assert [f"{page}: {link}" for page in pages for link in broken_links(ROOT / page)] == []


def test_the_examples_print_what_the_manual_shows(tmp_path):
    subprocess.run(["tar", "-xf", ROOT / "lab/demo/recording.tar.xz", "-C", tmp_path], check=True)
    text = "".join(page.read_text() for page in ROOT.glob("docs/*.md"))
    examples = re.findall(r"^\$ stitch ([^\n]*/tmp/incident[^\n]*)\n(.*?)^```", text, re.M | re.S)
    assert examples
    for command, shown in examples:
        words = command.replace("/tmp/incident", str(tmp_path)).split()
        printed = subprocess.check_output([ROOT / "build/bin/stitch", *words], text=True)
        for line in shown.splitlines():
            assert line.removesuffix("...") in printed, command


def test_every_page_that_the_code_names_exists():
    mentions = git("grep", "-oIE", r"docs/[a-z/-]+\.md", "--", ":!*.md")
    assert [each for each in mentions if not (ROOT / each.partition(":")[2]).exists()] == []


def test_every_key_in_etcd_has_a_fate():
    """A key that a rebuild neither puts back nor can do without loses data."""
    table = (ROOT / "docs/formats/replication.md").read_text().partition("| Key, under")[2]
    rows = [row.split(" | ") for row in table.partition("\n\n")[0].splitlines()[2:]]
    assert all(len(row) == 3 for row in rows)
    listed = [row[0].strip("| `") for row in rows]
    used = set(git("grep", "-ohE", '"stitch/[a-z/]+', "--", "src", ":!*_test.cc"))
    keys = {key.removeprefix('"stitch/') for key in used} - {"spool"}  # That is a folder.
    assert len(keys) > 10
    assert [key for key in keys if not any(one.startswith(key) for one in listed)] == []
