"""One node: a guest with systemd, containerd, a kubelet and kube-proxy."""

import base64
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

from lab.guest import BOOT_FLAGS
from lab.kube.control import IN_GUESTS, ControlPlane
from lab.kube.node_files import node_files
from lab.rig.network import free_port
from lab.rig.programs import ROOT
from lab.rig.waiting import wait_until

FILES = ROOT / "build/kubelet"  # From tools/prepare-kubelet.
NODE_PORT = 30500
OFFERS = "10.0.2.101"  # Where a guest fetches the file that it is offered.
# A switch of tasks costs a millisecond here, and Go's threads nap for microseconds if they can.
FEWER_SWITCHES = "highres=off preempt=none norandmaps"
PATIENCE = 900  # Seconds. It only ends a test that hangs.


class Machine:
    """It boots a new disk. `wire` has the two UDP ports on loopback that join nodes 1 and 2."""

    def __init__(self, control: ControlPlane, number: int, wire: tuple[int, int]) -> None:
        self.control = control
        self.name = f"node-{number}"
        self.folder = Path(tempfile.mkdtemp(prefix=f"{self.name}.", dir=control.folder))
        self.port = free_port()  # Leads to its NODE_PORT.
        kubelet = free_port()
        addresses = [
            {"type": "InternalIP", "address": f"10.0.3.{number}"},
            {"type": "ExternalIP", "address": "127.0.0.1"},
        ]
        control.create("Node", {"name": self.name}, status={"addresses": addresses})
        self._write_initramfs(node_files(control, number, kubelet))
        self._qemu = self._boot(number, kubelet, wire)

    def await_ready(self) -> None:
        def ready() -> bool:
            conditions = self.control.get("node", self.name)["status"].get("conditions", [])
            return any(one["type"] == "Ready" and one["status"] == "True" for one in conditions)

        wait_until(ready, f"{self.name} to be ready", PATIENCE)

    def run(self, script: str) -> str:
        """Runs a shell script as root, and returns all that it printed."""
        printed = ""
        with socket.socket(socket.AF_UNIX) as shell:
            shell.settimeout(PATIENCE)
            shell.connect(str(self.folder / "shell"))
            shell.sendall(base64.b64encode(script.encode()) + b"\n")
            for line in shell.makefile(errors="replace"):
                text, ended, status = line.partition("@status ")
                printed += text
                if ended and int(status) == 0:
                    return printed
                if ended:
                    break
        raise RuntimeError(f"`{script}` failed on {self.name}:\n{printed}")

    def boot_id(self) -> str:
        """As its kubelet last told."""
        return str(self.control.get("node", self.name)["status"]["nodeInfo"]["bootID"])

    def add_image(self, name: str, archive: Path) -> None:
        """Imports an OCI archive as local.test/NAME, with the tag that it has."""
        shutil.copy(archive, self.folder / "offer")
        self.run(f"busybox wget -qO- http://{OFFERS} >/images/{name}.tar && sh -e /etc/kube/import")

    def switch_off(self) -> None:
        self._qemu.kill()
        self._qemu.wait()

    def _write_initramfs(self, files: dict[str, str]) -> None:
        tree = shutil.copytree(FILES / "initramfs", self.folder / "initramfs")
        for name, text in files.items():
            path = tree / "files/etc" / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        pack = "find . | cpio --quiet -o -H newc > ../initramfs.cpio"
        subprocess.run(pack, shell=True, check=True, cwd=tree)

    def _boot(self, number: int, kubelet: int, wire: tuple[int, int]) -> "subprocess.Popen[bytes]":
        folder = self.folder
        serve = folder / "serve"
        serve.write_text("sed '/^\\r$/q' >/dev/null; printf 'HTTP/1.0 200 OK\\r\\n\\r\\n'; cat $1")
        outside = [
            "user,id=outside,restrict=on,ipv6=off",
            f"hostfwd=tcp:127.0.0.1:{kubelet}-10.0.2.15:{kubelet}",
            f"hostfwd=tcp:127.0.0.1:{self.port}-10.0.2.15:{NODE_PORT}",
            f"guestfwd=tcp:{IN_GUESTS}:6443-cmd:/bin/busybox nc 127.0.0.1 {self.control.port}",
            f"guestfwd=tcp:{OFFERS}:80-cmd:sh {serve} {folder}/offer",
        ]
        own, other = wire[number - 1], wire[2 - number]
        flags = f"""-nodefaults -display none -cpu Westmere -accel tcg,thread=multi
            {"-smp 8 -m 10G" if number == 1 else "-smp 2 -m 3G"}
            -L {FILES}/qemu/usr/share/qemu -L {FILES}/qemu/usr/share/seabios
            -kernel {FILES}/vmlinuz -initrd {folder}/initramfs.cpio
            -drive file={FILES}/disk,format=raw,if=virtio,snapshot=on
            -device virtio-net-pci,netdev=outside,romfile=
            -netdev socket,id=wire,udp=127.0.0.1:{other},localaddr=127.0.0.1:{own}
            -device virtio-net-pci,netdev=wire,romfile=,mac=52:54:00:00:03:0{number}
            -device virtio-rng-pci -serial file:{folder}/console.log
            -serial unix:{folder}/shell,server=on,wait=off"""
        return self.control.start(
            FILES / "qemu/usr/bin/qemu-system-x86_64",
            *flags.split(),
            *("-netdev", ",".join(outside)),
            *("-append", f"console=ttyS0 {FEWER_SWITCHES} {BOOT_FLAGS}"),
        )
