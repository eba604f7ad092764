"""An address that is a round trip of 6 ms away."""

import fcntl
import os
import queue
import struct
import threading
import time

from tests.live.support.script import run

FAR, DELAY = "10.9.0.2", 0.003


def open_far_path():
    """Whatever is sent to FAR comes back from there, a little later."""
    tunnel, packets = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(tunnel, 0x400454CA, struct.pack("16sH22x", b"far", 0x1001))
    run("sh", "-ec", "ip address add 10.9.0.1/24 dev far; ip link set far up").check_returncode()

    def take():
        while packet := os.read(tunnel, 2000):
            packets.put((time.monotonic() + DELAY, packet))

    def give():
        for due, packet in iter(packets.get, None):
            time.sleep(max(0, due - time.monotonic()))
            if packet[0] >> 4 == 4:
                os.write(tunnel, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()
