"""What a guest boots from: a kernel, and an initramfs that mounts the host's programs."""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from lab.rig.programs import STITCH

REPOSITORY = Path(__file__).resolve().parents[2]
KERNELS = "6.1", "6.12"
PROGRAMS = Path("/opt/stitch")  # In a guest. The units would not see a build in /tmp or /home.


@dataclass(frozen=True)
class Machine:
    root: Path  # Its /usr and /etc are below this.
    kernels: Path
    program: Path
    qemu: str  # Its first serial port is the console, and "shell" is the `terminal`.
    console: str
    terminal: str
    compiler: str
    go_name: str


X86 = Machine(
    Path("/"),
    REPOSITORY / "build/test-tools/kernels",
    Path(STITCH).resolve(),
    "qemu-system-x86_64 -cpu max -device isa-serial,chardev=shell,index=1",
    "ttyS0",
    "ttyS1",
    "gcc",
    "amd64",
)
# `make arm64` fills this folder.
ARM64 = Machine(
    REPOSITORY / "build-arm64/guest",
    REPOSITORY / "build-arm64/kernels",
    REPOSITORY / "build-arm64/bin/stitch",
    "qemu-system-aarch64 -M virt -cpu neoverse-n1 -device virtio-serial "
    "-device virtconsole,chardev=shell",
    "ttyAMA0",
    "hvc0",
    f"clang-19 --target=aarch64-linux-gnu --sysroot={REPOSITORY}/build-arm64/sysroot -fuse-ld=mold",
    "arm64",
)
MACHINE = ARM64 if os.environ.get("STITCH_TEST_MACHINE") == "arm64" else X86

# The guest may write anywhere, as a container may, but only its folder is written through.
INIT = """#!/bin/busybox sh
set -e
/bin/busybox --install /bin
for module in /modules/*; do insmod $module; done
mkdir /host /changes /new
mount -t virtiofs -o ro root /host
mount -t tmpfs changes /changes
mkdir /changes/upper /changes/work
mount -t overlay -o lowerdir=/host,upperdir=/changes/upper,workdir=/changes/work root /new
cd /new
mkdir -p dev proc sys run root var/lib var/log .{folder}
mkdir -p tmp var/tmp && chmod 1777 tmp var/tmp
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
mount -t virtiofs folder .{folder}
cp -r /files/. .
export SYSTEMD_UNIT_PATH=/units SYSTEMD_GENERATOR_PATH=/none
exec switch_root /new /lib/systemd/systemd --unit=shell.service --log-target=console
"""

SHELL_UNIT = """[Unit]
DefaultDependencies=no
[Service]
ExecStartPre=systemd-sysusers /stitch.sysusers
ExecStart=sh -c 'exec </dev/{terminal} >/dev/{terminal}; stty raw -echo; echo 0; exec sh -s +i'
StandardOutput=tty
WorkingDirectory={folder}
Environment=PYTHONDONTWRITEBYTECODE=1
"""


def kernel_folder(kernel: str) -> Path:
    if MACHINE is X86:
        subprocess.run([REPOSITORY / "tools/fetch-kernels"], check=True)
    return MACHINE.kernels / kernel


def write_initramfs(kernel: Path, folder: Path, work: Path) -> Path:
    """With the package's units and users. `work` is for scratch files."""
    tree = work / "initramfs"
    texts = {
        "init": INIT.format(folder=folder),
        "files/units/shell.service": SHELL_UNIT.format(folder=folder, terminal=MACHINE.terminal),
        "files/units/sysinit.target": "[Unit]\n",
        "files/etc/passwd": "root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n",
        "files/etc/group": "root:x:0:\nnogroup:x:65534:\n",
        "files/etc/hosts": "127.0.0.1 localhost guest\n",
        "files/etc/hostname": "guest\n",
        "files/etc/machine-id": "",
    }
    packaging = REPOSITORY / "packaging"
    copies = {f"files/units/{unit.name}": unit for unit in packaging.glob("*.service")}
    copies["files/stitch.sysusers"] = packaging / "stitch.sysusers"
    copies["files/etc/stitch/stitch.toml"] = packaging / "stitch.toml"
    copies["bin/busybox"] = MACHINE.root / "bin/busybox"
    copies |= {f"modules/{n:02}.ko": module for n, module in enumerate(modules_of(kernel))}
    for name in *texts, *copies, "files/usr/bin/stitch":
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
    for name, text in texts.items():
        (tree / name).write_text(text)
    for name, source in copies.items():
        shutil.copy(source, tree / name)
    (tree / "files/usr/bin/stitch").symlink_to(PROGRAMS / MACHINE.program.name)
    (tree / "init").chmod(0o755)
    pack = "find . | cpio --quiet -o -H newc > ../initramfs.cpio"
    subprocess.run(pack, shell=True, check=True, cwd=tree)
    return work / "initramfs.cpio"


def modules_of(kernel: Path) -> list[Path]:
    """In the order in which they load."""
    (release,) = (kernel / "lib/modules").iterdir()
    ask = ["/sbin/modprobe", "-d", str(kernel), "-S", release.name, "--show-depends", "-a"]
    wanted = "virtio_pci", "virtio_console", "virtiofs", "overlay"
    said = subprocess.check_output([*ask, *wanted], text=True)
    return list(dict.fromkeys(Path(word) for word in said.split() if word.startswith("/")))
