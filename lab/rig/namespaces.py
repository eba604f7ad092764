"""Keeps a run's network, mounts and processes apart from the machine's."""

import ctypes
import subprocess

# Goes before a command. When that ends, the kernel ends whatever it has left running.
ISOLATE = "setsid unshare --net --pid --mount-proc --kill-child".split()


def _unshare(flag: int, what: str) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(flag) != 0:
        raise OSError(ctypes.get_errno(), f"cannot have {what} of its own")


def start_loopback() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def enter_new_network() -> None:
    """For this thread, and what it starts from now on."""
    _unshare(0x40000000, "a network")
    start_loopback()


def keep_mounts_private() -> None:
    """They then end with this process. Call it before any thread starts."""
    _unshare(0x20000, "mounts")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def keep_shared_memory_private() -> None:
    _unshare(0x8000000, "shared memory")


def keep_host_name_private() -> None:
    _unshare(0x4000000, "a host name")
