"""Boots one of Debian's kernels under QEMU, with systemd and the package's units. It needs root.

    with Guest("6.1", tmp_path) as guest:
        guest.start("nginx -c $PWD/nginx.conf", port=8000)
        with guest.record() as recording:
            guest.run("python3 client.py")
        requests = recording.ask("requests")

A guest has no network device. It sees the host's /usr and this repository, and what it writes there
stays its own. Commands run in its folder, which both sides share under one path. The CPU is
emulated and 10 to 30 times slower, so build and examine on the host, and assert no durations.
With STITCH_TEST_MACHINE=arm64, guests are that kind, and see Debian's /usr for it.
"""

import json
import select
import shlex
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path
from typing import Any

from lab.guest.boot import KERNELS, MACHINE, PROGRAMS, REPOSITORY, kernel_folder, write_initramfs
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

__all__ = ["KERNELS", "MACHINE", "Guest", "Recording", "Service"]

PATIENCE = 600  # Seconds. It only ends a test that hangs.
BOOT_FLAGS = "quiet panic=-1 mitigations=off cryptomgr.notests no_timer_check"
DIE_WITH_US = "setpriv", "--pdeathsig=KILL"


class Guest:
    def __init__(self, kernel: str, folder: Path) -> None:
        self.kernel = kernel
        self.folder = folder.resolve()
        self._numbers = count()
        with ExitStack() as self._stack:
            self._work = Path(self._stack.enter_context(tempfile.TemporaryDirectory()))
            self._qemu = self._boot()
            self._await_status()
            self._stack = self._stack.pop_all()

    def __enter__(self) -> "Guest":
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def run(self, script: str, check: bool = True) -> str:
        """Runs a shell script as root, and returns all that it printed."""
        path = self.folder / f"guest-{next(self._numbers)}.sh"
        path.write_text(script)
        assert self._qemu.stdin
        self._qemu.stdin.write(f"sh -e {path} </dev/null >{path}.log 2>&1; echo $?\n".encode())
        status = self._await_status()
        printed = Path(f"{path}.log").read_text(errors="replace")
        if check and status != 0:
            raise RuntimeError(f"`{script}` gave {status} on Linux {self.kernel}:\n{printed}")
        return printed

    def start(self, command: str, port: int = 0) -> int:
        """Leaves a program running, and returns its pid once it listens on `port`, if given."""
        log = f"guest-{next(self._numbers)}.log"
        listens = f"grep -qs ':{port:04X} 0*:0000 0A' /proc/net/tcp /proc/net/tcp6"
        wait = f"until {listens}; do kill -0 $! || {{ cat {log}; exit 1; }}; sleep .3; done"
        return int(self.run(f"{command} >{log} 2>&1 &\n{wait if port else ''}\necho $!"))

    def as_collector(self, *arguments: object) -> "Service":
        """Starts `stitch ARGUMENTS` in a copy of the collector's unit, and so with its rights."""
        name = f"stitch-{next(self._numbers)}"
        service = Service(self, name)
        traces = arguments[0] != "doctor"  # Only those that trace tell systemd that they are ready.
        (self.folder / f"{name}.conf").write_text(
            f"""[Service]
            ExecStart=
            ExecStart=/usr/bin/stitch {shlex.join(map(str, arguments))}
            Restart=no
            {"" if traces else "Type=exec"}
            StandardOutput=append:{service.log}
            """
        )
        service.log.touch()
        self.run(
            f"""cat /units/stitch-collect.service {name}.conf > /units/{name}.service
            systemctl start {name}"""
        )
        return service

    @contextmanager
    def record(self, *flags: object) -> Iterator["Recording"]:
        """Traces the whole guest, unless the flags give a scope."""
        name = f"{next(self._numbers)}.stitch"
        service = self.as_collector("record", f"--output=/var/lib/stitch-collect/{name}", *flags)
        service.await_log("tracing as host")
        yield Recording(service, self.folder / name)
        service.stop()
        self.run(f"cp /var/lib/stitch-collect/{name} .")

    def _await_status(self) -> int:
        assert self._qemu.stdout
        ready, _, _ = select.select([self._qemu.stdout], [], [], PATIENCE)
        line = self._qemu.stdout.readline() if ready else b""
        if not line:
            console = (self.folder / "console.log").read_text(errors="replace")
            raise RuntimeError(f"Linux {self.kernel} does not answer:\n{console[-4000:]}")
        return int(line)

    def _spawn(self, *command: object, **options: Any) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen([*DIE_WITH_US, *map(str, command)], bufsize=0, **options)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _share(self, tag: str, source: Path, cache: str, mounts: str = "") -> list[str]:
        """Serves a folder until QEMU ends, and returns QEMU's flags for it."""
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(self._work / f"{tag}.socket"))
            listener.listen()
            options = f"source={source},cache={cache},log_level=err"
            serve = f"{mounts}\nexec /usr/lib/qemu/virtiofsd --fd={listener.fileno()} -o {options}"
            serve += f" 2>>{self.folder}/virtiofsd.log"
            self._spawn("unshare", "--mount", "sh", "-ec", serve, pass_fds=[listener.fileno()])
        return [
            *("-chardev", f"socket,id={tag},path={self._work}/{tag}.socket"),
            *("-device", f"vhost-user-fs-pci,chardev={tag},tag={tag}"),
        ]

    def _boot(self) -> "subprocess.Popen[bytes]":
        kernel = kernel_folder(self.kernel)
        (root := self._work / "root").mkdir()
        seen = {Path("/usr"): MACHINE.root / "usr", PROGRAMS: MACHINE.program.parent}
        for path in REPOSITORY, MACHINE.program.parent, kernel.resolve().parents[1]:
            seen[path] = path
        for name in "alternatives", "ssl/openssl.cnf", "java-*", "ld.so.cache":
            for source in MACHINE.root.glob(f"etc/{name}"):
                seen["/" / source.relative_to(MACHINE.root)] = source
        mounts = [
            f"mkdir -p {root}{path.parent}; {'mkdir -p' if source.is_dir() else 'touch'} "
            f"{root}{path}; mount --bind -o ro {source} {root}{path}"
            for path, source in seen.items()
        ]
        return self._spawn(
            *f"{MACHINE.qemu} -nodefaults -no-reboot -display none -nic none".split(),
            # With a thread for each CPU, kernels have died as they patched their own code.
            *"-accel tcg,thread=single -smp 2".split(),
            *"-m 2G -object memory-backend-memfd,id=ram,size=2G -M memory-backend=ram".split(),
            *self._share("root", root, "always", "\n".join(mounts)),
            *self._share("folder", self.folder, "auto,timeout=0"),
            *("-kernel", *kernel.glob("boot/vmlinuz-*")),
            *("-initrd", write_initramfs(kernel, self.folder, self._work)),
            *("-append", f"console={MACHINE.console} {BOOT_FLAGS}"),
            *("-serial", f"file:{self.folder}/console.log", "-chardev", "stdio,id=shell"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )


class Service:
    def __init__(self, guest: Guest, name: str) -> None:
        self.guest = guest
        self.name = name
        self.log = guest.folder / f"{name}.log"

    def show(self, name: str) -> str:
        """One of systemd's properties, such as MainPID."""
        return self.guest.run(f"systemctl show --value -p {name} {self.name}").strip()

    def await_log(self, text: str, times: int = 1) -> None:
        def said() -> bool:
            return self.log.read_text().count(text) >= times

        wait_until(lambda: said() or self._has_ended(), f"`{text}` in {self.log}", PATIENCE)
        if not said():
            raise RuntimeError(f"it ended without `{text}`:\n{self.log.read_text()}")

    def finish(self) -> str:
        """Waits for it to end well, and returns all that it printed."""
        wait_until(self._has_ended, f"the end of {self.name}", PATIENCE)
        if self.show("Result") != "success":
            raise RuntimeError(f"it failed:\n{self.log.read_text()}")
        return self.log.read_text()

    def stop(self) -> None:
        self.guest.run(f"systemctl stop {self.name}")
        self.finish()

    def _has_ended(self) -> bool:
        group = f"/sys/fs/cgroup/system.slice/{self.name}.service"
        return not self.guest.run(f"if grep -s . {group}/cgroup.procs; then sleep .5; fi")


class Recording:
    """`path` is there once the recorder has stopped."""

    def __init__(self, service: Service, path: Path) -> None:
        self.service = service
        self.path = path

    def ask(self, question: str, *flags: str) -> list[Any]:
        command = [STITCH, question, "--json", f"--input={self.path}", *flags]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]
