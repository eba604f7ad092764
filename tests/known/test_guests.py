"""Open bugs that show only when a whole machine is traced."""

import subprocess

from lab.guest import Guest
from tests.collector import tls_servers
from tests.known.mark import expect, known_bug
from tests.live.support.runner import SLOW

pytestmark = SLOW


@known_bug("the kernel puts breakpoints into every private mapping")
def test_a_copy_of_a_probed_library_has_no_breakpoints(tmp_path):
    subprocess.run(tls_servers.MAKE_PEM.split(), check=True, capture_output=True, cwd=tmp_path)
    with Guest("6.12", tmp_path) as guest:
        guest.run("mkdir /run/app; cp /usr/lib/x86_64-linux-gnu/libssl.so.3 /run/app")
        server = "openssl s_server -www -cert key.pem -accept 127.0.0.1:8001"
        guest.start(f"LD_LIBRARY_PATH=/run/app {server}", port=8001)
        collector = guest.as_collector("record", "--output=/var/lib/stitch-collect/x.stitch")
        collector.await_log("tracing as host")
        guest.run("curl -sko /dev/null https://127.0.0.1:8001/")
        collector.await_log("inside TLS from /run/app")
        guest.run("export HOME=/root; cd /run/app; git init -q; git add .")
        collector.stop()
        guest.run("export HOME=/root; git -C /run/app show :libssl.so.3 > /run/copy")
        wrong = guest.run("cmp -l /run/app/libssl.so.3 /run/copy", check=False)
    expect(not wrong, f"bytes that differ: {wrong}")
