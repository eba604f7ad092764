"""Named users, behind a real nginx that signs them in."""

import base64
import http.client
import subprocess
from pathlib import Path

from lab.rig.cluster import Cluster
from lab.rig.network import free_port
from lab.rig.processes import running
from lab.rig.programs import STITCH
from lab.rig.waiting import wait_until

SHARED, PROXYS = "shared-0123456789abcdef", "proxy-0123456789abcdef"
USER = "X-Forwarded-User"
NGINX = """
daemon off; master_process off; pid pid; events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
  scgi_temp_path .;
  server {{
    listen {proxy};
    location / {{
      auth_basic stitch;
      auth_basic_user_file users;
      proxy_pass http://{stitcher};
      proxy_http_version 1.1;
      proxy_set_header Authorization "Bearer {token}";
      proxy_set_header X-Forwarded-User $remote_user;
    }}
    location /api/v1/windows {{
      proxy_pass http://{stitcher};
      proxy_set_header Authorization "Bearer {token}";
    }}
  }}
}}
"""


def get(address: str, path: str, authorization: str = "", *users: str) -> tuple[int, str]:
    link = http.client.HTTPConnection(address, timeout=60)
    try:
        link.putrequest("GET", path)
        link.putheader("Authorization", authorization)
        for user in users:
            link.putheader(USER.lower(), user)
        link.endheaders()
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    except ConnectionRefusedError:
        return 0, ""
    finally:
        link.close()


def test_only_the_proxy_names_users_and_their_questions_are_logged(tmp_path: Path) -> None:
    (tmp_path / "shared").write_text(SHARED)
    (tmp_path / "proxys").write_text(PROXYS)
    (tmp_path / "users").write_text("on-call:{PLAIN}secret\n")
    login = "Basic " + base64.b64encode(b"on-call:secret").decode()
    flags = "--", f"--token-file={tmp_path}/shared", f"--proxy-token-file={tmp_path}/proxys"
    with Cluster(tmp_path / "cluster", 1, flags) as cluster:
        stitcher, proxy = cluster.nodes[0].http, f"127.0.0.1:{free_port()}"
        (tmp_path / "conf").write_text(NGINX.format(proxy=proxy, stitcher=stitcher, token=PROXYS))
        with running(["/usr/sbin/nginx", "-e", "stderr", "-p", tmp_path, "-c", "conf"]):
            wait_until(lambda: get(proxy, "/")[0] == 401, "nginx", 30)
            assert get(proxy, "/", login)[0] == 200
            assert get(proxy, "/api/v1/status", login)[0] == 200
            assert get(proxy, "/api/v1/status", login)[0] == 200
            assert get(proxy, "/api/v1/audit", login, "admin")[0] == 200
            for users in [], ["admin", "on-call"], ["admin, on-call"]:
                status, text = get(proxy, "/api/v1/windows", "", *users)
                assert status == 403 and f"must name one user in {USER}" in text
        for authorization in "", "Bearer ", f"Bearer {SHARED}", login:
            status, text = get(stitcher, "/api/v1/status", authorization, "admin")
            assert status == 403 and "only the proxy may name a user" in text
        assert get(stitcher, "/api/v1/status")[0] == 401
        assert get(stitcher, "/metrics", f"Bearer {SHARED}")[0] == 200
        log = cluster.nodes[0].log.read_text()
    assert [line.partition(" ")[2] for line in log.splitlines() if ' asks "/' in line] == [
        'user "on-call" asks "/api/v1/status"',
        'user "on-call" asks "/api/v1/audit"',
        'the shared token at 127.0.0.1 asks "/metrics"',
    ]
    assert "refused 127.0.0.1, which names a user" in log


def test_the_proxys_token_alone_lets_nobody_else_in_and_must_be_its_own(tmp_path: Path) -> None:
    (tmp_path / "token").write_text(PROXYS)
    flag = f"--proxy-token-file={tmp_path}/token"
    with Cluster(tmp_path / "cluster", 1, ["--", flag]) as cluster:
        for authorization in "", "Bearer ":
            assert get(cluster.nodes[0].http, "/api/v1/status", authorization)[0] == 403
    serve = [STITCH, "serve", f"--data={tmp_path}/data", "--listen=127.0.0.1:0", flag]
    for wrong in f"--token-file={tmp_path}/token", "--user-header=Host", "--user-header=X-User:":
        command = [*serve, "--http=127.0.0.1:0", wrong]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert done.returncode == 2 and "of its own" in done.stderr
