"""What a guest boots from: a kernel, and an initramfs that mounts the host's programs."""

import shutil
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
KERNELS = "6.1", "6.12"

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
ExecStart=sh -c 'exec </dev/ttyS1 >/dev/ttyS1; stty raw -echo; echo 0; exec sh -s +i'
StandardOutput=tty
WorkingDirectory={folder}
Environment=PYTHONDONTWRITEBYTECODE=1
"""


def kernel_folder(kernel: str) -> Path:
    subprocess.run([REPOSITORY / "tools/fetch-kernels"], check=True)
    return REPOSITORY / "build/test-tools/kernels" / kernel


def write_initramfs(kernel: Path, program: Path, folder: Path, work: Path) -> Path:
    """With the package's units and users. `work` is for scratch files."""
    tree = work / "initramfs"
    texts = {
        "init": INIT.format(folder=folder),
        "files/units/shell.service": SHELL_UNIT.format(folder=folder),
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
    copies["bin/busybox"] = Path("/bin/busybox")
    copies |= {f"modules/{n:02}.ko": module for n, module in enumerate(modules_of(kernel))}
    for name in *texts, *copies, "files/usr/bin/stitch":
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
    for name, text in texts.items():
        (tree / name).write_text(text)
    for name, source in copies.items():
        shutil.copy(source, tree / name)
    (tree / "files/usr/bin/stitch").symlink_to(program)
    (tree / "init").chmod(0o755)
    pack = "find . | cpio --quiet -o -H newc > ../initramfs.cpio"
    subprocess.run(pack, shell=True, check=True, cwd=tree)
    return work / "initramfs.cpio"


def modules_of(kernel: Path) -> list[Path]:
    """In the order in which they load."""
    (release,) = (kernel / "lib/modules").iterdir()
    ask = ["/sbin/modprobe", "-d", str(kernel), "-S", release.name, "--show-depends", "-a"]
    said = subprocess.check_output([*ask, "virtio_pci", "virtiofs", "overlay"], text=True)
    return list(dict.fromkeys(Path(word) for word in said.split() if word.startswith("/")))
