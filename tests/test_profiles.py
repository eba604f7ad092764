"""A release is refused while the compiler's profiles describe other code."""

import shutil
import subprocess

from lab.rig.programs import ROOT


def test_a_profile_is_stale_from_a_large_change_until_it_is_renewed(tmp_path):
    def write(name, text):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        with (tmp_path / name).open("a") as file:
            file.write(text)

    def stale():
        git = ["git", "-C", tmp_path, "-c", "user.name=test", "-c", "user.email=test@example.com"]
        for words in ["init"], ["add", "."], ["commit", "-m", "Change"]:
            subprocess.run([*git, *words], check=True, capture_output=True)
        check = subprocess.run([tmp_path / "tools/train-check"], capture_output=True, text=True)
        assert check.returncode == bool(check.stderr)
        return [line.split()[0] for line in check.stderr.splitlines()]

    for name in "tools/train-check", "cmake/profile.cmake":
        write(name, "")
        shutil.copy(ROOT / name, tmp_path / name)
    for library in "slice", "collector", "cli":
        write(f"src/{library}/CMakeLists.txt", f"stitch_library({library} DEPS base)\n")
        write(f"src/{library}/code.cc", "line\n" * 1000)
    for profile in "stitch", "collector":
        write(f"cmake/{profile}.profdata", "counts")
    assert stale() == []

    write("src/slice/code.cc", "a small mend\n")
    write("src/slice/code_test.cc", "a test\n" * 100)
    write("src/cli/code.cc", "not profiled\n" * 100)
    assert stale() == []

    write("src/slice/code.cc", "a new rule\n" * 20)
    assert stale() == ["cmake/stitch.profdata"]
    write("src/collector/code.cc", "a new fact\n" * 20)
    write("cmake/stitch.profdata", "new counts")
    assert stale() == ["cmake/collector.profdata"]
