"""Reads the ids of plain gRPC streams off the run's loopback device, for the truth."""

import re
import socket
import struct
import threading
import time
from collections import defaultdict
from contextlib import suppress
from typing import Iterator, Optional

from lab.grade.truth import Json, append_lines
from lab.rig.network import port_of
from lab.suite.run import Run

HOP_BASE = 16
PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9
IPV4, FORCE_RECEIVE_BUFFER = 0x0800, 33
CALL = re.compile(rb"GET /commit/(\d+)/(\d+)/")


Packets = list[tuple[int, bytes]]  # Each with its time.


def _ways(packets: Packets) -> dict[tuple[int, int], Packets]:
    """Each byte from each port to each, once and in order, however the segments came."""
    ways: defaultdict[tuple[int, int], dict[int, tuple[int, bytes]]] = defaultdict(dict)
    first: dict[tuple[int, int], int] = {}
    for when, packet in packets:
        segment = packet[(packet[0] & 15) * 4 :]
        source, target, sequence = struct.unpack_from("!HHI", segment)
        offset = (sequence - first.setdefault((source, target), sequence)) % 2**32
        for place, byte in enumerate(segment[(segment[12] >> 4) * 4 :], offset):
            ways[source, target].setdefault(place, (when, bytes([byte])))
    return {way: [found[place] for place in sorted(found)] for way, found in ways.items()}


def _frames(packets: Packets, port: int) -> Iterator[tuple[int, int, int, bytes]]:
    """The time, client's port, stream and payload of each frame, in either direction."""
    for (source, target), timed in _ways(packets).items():
        data, at = b"".join(byte for _, byte in timed), PREFACE_BYTES * (target == port)
        while (end := at + FRAME_HEADER_BYTES + int.from_bytes(data[at : at + 3], "big")) <= len(
            data
        ):
            stream = int.from_bytes(data[at + 5 : at + FRAME_HEADER_BYTES], "big")
            yield timed[at][0], source + target - port, stream, data[at + FRAME_HEADER_BYTES : end]
            at = end


def _lines(packets: Packets, port: int, proxy: Optional[str]) -> Iterator[Json]:
    frames = sorted(_frames(packets, port))
    ends = {(client, stream): when for when, client, stream, _ in frames}
    for when, client, stream, payload in frames:
        if not (call := CALL.search(payload)):
            continue
        line: Json = {
            "type": "stream",
            "request": int(call[1]),
            "hop": int(call[2]),
            "stream": stream,
        }
        if proxy:
            line.update(
                type="hop", hop=line["hop"] // HOP_BASE, parent=line["hop"] // HOP_BASE**2
            )
            line.update(host=proxy, client=f"127.0.0.1:{client}")
            line.update(start_mono_ns=when, end_mono_ns=ends[client, stream])
        yield line


def note_streams(run: Run, address: str, proxy: Optional[str] = None) -> None:
    """Notes the stream of each hop that is served at `address`. Call it before any client starts.

    A `proxy` logs nothing, so its hops are noted whole. Their messages name the hops behind it.
    """
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
    tap.setsockopt(socket.SOL_SOCKET, FORCE_RECEIVE_BUFFER, 1 << 28)
    tap.bind(("lo", IPV4))
    tap.settimeout(0.1)
    packets: Packets = []
    stopping, port = threading.Event(), port_of(address)

    def listen() -> None:
        while not stopping.is_set():
            with suppress(TimeoutError):
                while packet := tap.recv(1 << 17):
                    if packet[9] == socket.IPPROTO_TCP and port in struct.unpack_from(
                        "!HH", packet, 20
                    ):
                        packets.append((time.monotonic_ns(), packet))

    def finish() -> None:
        stopping.set()
        listener.join()
        tap.close()
        append_lines(run.folder / "wire.truth.jsonl", _lines(packets, port, proxy))

    listener = threading.Thread(target=listen)
    listener.start()
    run.callback(finish)
