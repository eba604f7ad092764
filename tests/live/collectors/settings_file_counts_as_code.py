"""A secret path that stands only in a settings file leaves the host by default.

`python3 -m gunicorn -c settings.py` has no script on its command line, so the settings pass for it.
CONTROL=1: the same file is named by GUNICORN_CMD_ARGS. Needs python3-gunicorn.
"""

import os
import time

from tests.live.support.recorded import (
    CONTROL,
    PYTHON,
    finish,
    get,
    host,
    need,
    stitch,
    verdict,
    write,
)

SECRET = "kqzvbnWrtplxAmdhe"
write("settings.py", f'bind = "127.0.0.1:8001"\nraw_env = ["WEBHOOK=/hooks/{SECRET}"]\n')
write(
    "app.py",
    'def app(env, start):\n    start("200 OK", [("Content-Length", "0")])\n    return []\n',
)
named = {"env": dict(os.environ, GUNICORN_CMD_ARGS="-c settings.py")} if CONTROL else {}
host(
    "api",
    [PYTHON, "-m", "gunicorn", *([] if CONTROL else ["-c", "settings.py"]), "app:app"],
    8001,
    **named,
)
for _ in range(80):
    need(b" 200 " in get(8001, f"/hooks/{SECRET}"), "no reply")
    time.sleep(0.05)
names = {r.get("endpoint") for r in finish()}
need(names, "no request was listed")
verdict(SECRET not in stitch("dump", "recordings/api.stitch"), "only an id", names)
