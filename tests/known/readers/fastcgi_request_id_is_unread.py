"""nginx gives each request an X-Request-Id, and passes it to PHP-FPM. Both have --name-clients.

`--request-id` must find a request by the id "in the request of any hop".

CONTROL=1: nginx passes it on over HTTP, to PHP's own server.
"""

import os
import time

from tests.live.support.cluster import Cluster
from tests.live.support.script import CONTROL, DIR, listening, need, run, until, verdict, write

PASS = (
    "proxy_set_header X-Request-Id $request_id; proxy_pass http://127.0.0.1:9000;"
    if CONTROL
    else f"""fastcgi_param REQUEST_METHOD $request_method; fastcgi_param REQUEST_URI $request_uri;
      fastcgi_param SCRIPT_FILENAME {DIR}/index.php; fastcgi_param HTTP_X_REQUEST_ID $request_id;
      fastcgi_pass 127.0.0.1:9000;"""
)
TEMPORARY = "".join(
    f"{kind}_temp_path {DIR}/{kind}; "
    for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
)
NGINX = f"""daemon off; master_process off; pid {DIR}/nginx.pid; events {{}}
http {{ access_log off; {TEMPORARY} server {{ listen 127.0.0.1:8001; location / {{ {PASS} }} }} }}
"""
FPM = f"""[global]
error_log = {DIR}/fpm.log
[www]
user = root
listen = 127.0.0.1:9000
pm = static
pm.max_children = 2
"""

cluster = Cluster(1, etcds=0)
os.chmod(write("index.php", "<?php echo $_SERVER['HTTP_X_REQUEST_ID'];"), 0o644)
fpm = "/usr/sbin/php-fpm8.2", "-nFR", "-y", write("fpm.conf", FPM)
php = ("php", "-n", "-S", "127.0.0.1:9000", "index.php") if CONTROL else fpm
nginx = "/usr/sbin/nginx", "-e", "stderr", "-c", write("nginx.conf", NGINX)
for host, command, port in ("php", php, 9000), ("nginx", nginx, 8001):
    cluster.collect(host, *command, flags=[f"--tier={host}", "--name-clients"])
    until(lambda: listening(port), 60, host)
ids = [run("curl", "-s", "http://127.0.0.1:8001/orders").stdout for _ in range(20)]
need(all(len(one) == 32 for one in ids), "PHP did not get the ids")
time.sleep(1)
cluster.late()
need(sum(len(row["hops"]) == 2 for row in cluster.lines(0, "requests")) == 20, "hops are missing")
found = sum(len(cluster.lines(0, f"requests?request_id={one}")) for one in ids)
verdict(found == 20, f"{found} of 20 requests are found by the id that PHP got")
