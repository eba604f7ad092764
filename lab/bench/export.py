"""Times `stitch otlp` against a receiver that answers each batch only after a round trip."""

import argparse
import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory

from lab.rig.cluster import Cluster
from lab.rig.programs import STITCH_LAB, output


class FarReceiver(ThreadingHTTPServer):
    request_queue_size = 256
    round_trip = 0.0
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self) -> None:
        time.sleep(2 * FarReceiver.round_trip)  # TCP's handshake, and that of TLS 1.3.
        self.request = FarReceiver.tls.wrap_socket(self.request, server_side=True)
        super().setup()

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        time.sleep(FarReceiver.round_trip)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m lab.bench.export", description=__doc__)
    parser.add_argument("--round-trip", type=float, default=0.05, help="in seconds")
    parser.add_argument("--seconds", type=int, default=20, help="of a fleet of nine hosts")
    options = parser.parse_args()
    FarReceiver.round_trip = options.round_trip
    with TemporaryDirectory() as folder, FarReceiver(("127.0.0.1", 0), Handler) as server:
        key, certificate, fleet = (Path(folder, name) for name in ("key", "certificate", "fleet"))
        subject = "-subj", "/CN=receiver", "-addext", "subjectAltName=IP:127.0.0.1"
        output("openssl", "req", "-x509", "-nodes", *subject, "-keyout", key, "-out", certificate)
        FarReceiver.tls.load_cert_chain(certificate, key)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        size = "--hosts=9", "--rate=100000", f"--seconds={options.seconds}"
        output(STITCH_LAB, "fleet", *size, f"--output={fleet}")
        keep = ["--", "--keep-graphs=36500d", "--keep-summaries=36500d"]
        with Cluster(Path(folder, "cluster"), 3, keep) as cluster:
            cluster.json("replay", "--speed", "max", str(fleet))
            cluster.settle()
            start = time.monotonic()
            receiver = f"--endpoint=https://127.0.0.1:{server.server_port}"
            sent = json.loads(cluster.run("otlp", receiver, f"--ca-file={certificate}"))["sent"]
            print(f"{sent} spans, {sent / (time.monotonic() - start):.0f} spans/s")


main()
