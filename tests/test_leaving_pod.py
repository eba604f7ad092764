"""`stitch chart leave`, against a stand-in for an API server whose token runs out."""

import http.server
import json
import shutil
import ssl
import threading

from lab.rig.network import free_address
from lab.rig.processes import running
from lab.rig.programs import STITCH, output
from lab.rig.waiting import wait_until

SCALED_DOWN = [{"metadata": {"name": "others"}, "spec": {"replicas": 2}}]
REFUSALS = 15  # It asks once a second at most, and waits for its first answer for 10 s.


def test_a_drain_outlasts_errors_of_an_api_server_that_is_told_its_name(tmp_path):
    output(STITCH, "certs", f"--output={tmp_path}/certs", "--http-hosts=localhost")
    shutil.copy(tmp_path / "certs/reader/ca.pem", tmp_path / "ca.crt")
    for name in "token", "namespace":
        (tmp_path / name).write_text(name)
    answers = [(200, SCALED_DOWN), *[(401, [])] * REFUSALS, (200, [])]
    server_names = set()

    class Api(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, sets = answers.pop(0)
            body = json.dumps({"items": sets}).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "certs/stitcher/cert.pem", tmp_path / "certs/stitcher/key.pem")
    tls.sni_callback = lambda _, name, __: server_names.add(name)
    with http.server.HTTPServer(("127.0.0.1", 0), Api) as api:
        api.socket = tls.wrap_socket(api.socket, server_side=True)
        threading.Thread(target=api.serve_forever, daemon=True).start()
        flags = f"""--release=s --domain=s:7400 --cluster={free_address()} --account={tmp_path}
            --api=localhost:{api.server_port}"""
        with running([STITCH, "chart", "leave", *flags.split()]) as leave:
            wait_until(lambda: leave.poll() is not None, "the release to be removed", 120)
        api.shutdown()
    assert (leave.returncode, answers, server_names) == (0, [], {"localhost"})
