"""A follower of `otlp`, and a receiver that records which requests it is sent."""

import contextlib
import gzip
import re
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lab.rig.programs import STITCH
from lab.witness.history import SECOND, window_of
from lab.witness.stage import Stage

# The attribute's key, and the tags and sizes of its value.
_REQUEST_ID = re.compile(rb"stitch\.request\.id\x12.\x0a.([0-9a-f]+)", re.DOTALL)


class Exporter:
    def __init__(self, stage: Stage, start: int) -> None:
        self.ids: set[str] = set()
        self.newest = 0  # The latest window of which a request has come.
        exporter = self

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(size := int(self.headers["Content-Length"]))
                if len(body) < size:
                    return
                body = gzip.decompress(body) if self.headers["Content-Encoding"] else body
                ids = [name.decode() for name in _REQUEST_ID.findall(body)]
                stage.history.add("export", ids=ids)
                exporter.ids.update(ids)
                exporter.newest = max([exporter.newest, *(window_of({"id": one}) for one in ids)])
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer((stage.ip, 0), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = ["env", f"XDG_STATE_HOME={stage.folder}", STITCH, "otlp", "--follow"]
        command += [f"--cluster={stage.address}", *stage.role("reader"), "--id=witness"]
        command += [f"--endpoint=http://{stage.ip}:{server.server_port}", "--origin=all"]
        command += ["--unsampled", f"--range={start // SECOND - 1}.."]
        self._follower = stage.client("exporter", command)

    @contextlib.contextmanager
    def killed(self) -> Iterator[None]:
        self._follower.kill()
        yield
        self._follower.start()
