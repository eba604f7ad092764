"""File systems of their own for the stitchers, on which a power cut drops what was not synced."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

_SHUTDOWN = 0x8004587D  # XFS_IOC_GOINGDOWN, which ext4 shares.
_NO_LOG_FLUSH = 2
_SIZE = 4 << 30  # Of a sparse file.


class Disk:
    def __init__(self, folder: Path, file_system: str) -> None:
        self.folder = folder
        self._image = folder.with_suffix(f".{file_system}")
        folder.mkdir()
        with self._image.open("wb") as image:
            image.truncate(_SIZE)
        subprocess.run([f"mkfs.{file_system}", "-q", self._image], check=True)
        self._mount()

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.folder], check=True)

    def cut_power(self) -> None:
        """Nothing more reaches the device: neither dirty pages nor the journal."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _SHUTDOWN, struct.pack("I", _NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        subprocess.run(["umount", self.folder], check=True)
        self._mount()
