"""app-2 drops the connection on each request, with no reply. nginx answers 502."""

from tests.live.support.script import CONTROL
from tests.live.support.servers import HOST, incident
from tests.live.support.verdicts import run


def app(path):
    if HOST == "app-2" and incident():
        if CONTROL:
            return 500
        raise OSError


def main(case):
    for i in 1, 2, 3:
        case.service(f"app-{i}", 24000 + i, app)
    case.nginx(
        "edge-1",
        24000,
        "upstream a {"
        + "".join(f"server 127.0.0.1:{24000 + i} max_fails=0;" for i in (1, 2, 3))
        + "keepalive 64; } server { listen 127.0.0.1:24000; location / { proxy_pass http://a;"
        " proxy_next_upstream off; } }",
    )
    case.drive(24000, lambda t: {"/": 100})
    case.judge(
        "the errors begin on app-2, which reads each request and hangs up",
        least=0,
        whole=lambda answer: answer["failures"] and answer["failures"]["host"] == "app-2",
    )


run(main)
