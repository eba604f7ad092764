"""Hours of history in a minute: recordings of a quiet fleet from yesterday, replayed in parts."""

import ctypes
import shutil
import struct
import time
from pathlib import Path

from lab.rig.programs import output
from tests.live.support.script import LAB, log, until

PART = 512  # Seconds.
BEGIN = (int(time.time()) - 86400) // PART * PART


def as_version_5(file):
    """So that 0.5.0 takes it. The layout is the same: see docs/formats/batch.md."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes = ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64
    xxh3.restype = ctypes.c_uint64
    data, at = bytearray(file.read_bytes()), 12
    while at < len(data):
        begin, end = at + 4, at + 4 + struct.unpack_from("<I", data, at)[0]
        split = begin + 13 + data[begin + 12]
        head, body = bytes(data[begin + 13 : split]), bytes(data[split:end])
        checksum = xxh3(body, len(body), xxh3(head, len(head), 5))
        struct.pack_into("<BQ", data, begin + 3, 5, checksum)
        at = end
    file.write_bytes(data)


class Past:
    """It asks stitcher `asked`."""

    def __init__(self, cluster, old_format=False):
        self.cluster, self.old_format, self.parts, self.asked = cluster, old_format, 0, 0

    def add(self, parts):
        for _ in range(parts):
            size = "--hosts=3", f"--seconds={PART - 8}", "--rate=100", "--shape=lean"
            when = f"--start={BEGIN + self.parts * PART}", f"--seed={self.parts + 1}"
            output(LAB, "fleet", *size, *when, "--incident=none", "--output=part")
            for file in Path("part").glob("*.stitch") if self.old_format else []:
                as_version_5(file)
            place = f"--cluster={self.cluster.addrs}"
            output(self.cluster.program, "replay", place, "--speed=max", "part")
            shutil.rmtree("part")
            self.parts += 1
            until(self.settled, 90, "the part to be final")
            time.sleep(3)  # For thinning, which in real time has minutes.
            log(f"{self.kept()} s of {self.parts * PART} s are kept")

    def settled(self):
        audit = self.cluster.json(self.asked, "audit")
        return audit and audit["caught_up"] and audit["open"] == 0

    def kept(self):
        """The seconds of history that can be asked about."""
        question = f"windows?range={BEGIN - 10}..now"
        first = until(lambda: self.cluster.lines(self.asked, question), 30, "the windows")[0]
        return round(BEGIN + self.parts * PART - first["start_ns"] / 1e9)
