"""Behind Apache's default event MPM with TLS, most requests lack their call to PHP-FPM.

Twelve clients keep their connections. One thread reads each request, calls PHP, waits and replies.
CONTROL=1: the same without TLS. Needs apache2-bin, php8.2-fpm, curl and openssl.
"""

import time
from collections import Counter

from tests.live.support.recorded import (
    CONTROL,
    DIR,
    apache,
    certificate,
    finish,
    host,
    line,
    log_of,
    need,
    php_fpm,
    spawn,
    verdict,
    write,
)

CLIENTS, EACH = 12, 75
write("www/index.php", '<?php usleep($_GET["ms"] * 1000); echo "ok";')
certificate()
site = f'ProxyPassMatch "^/.*" "fcgi://127.0.0.1:9000{DIR}/www/index.php"\n'
if not CONTROL:
    site += f"SSLEngine on\nSSLCertificateFile {DIR}/c.pem\nSSLCertificateKeyFile {DIR}/k.pem"
host("php", php_fpm(workers=14), 9000)
host("apache", apache(site, "proxy proxy_fcgi ssl socache_shmcb"), 8001)
time.sleep(2)
clients = []
for number in range(CLIENTS):
    times = ("150,60,30", "60,30,140", "30,130,60")[number % 3]
    url = f"http{'' if CONTROL else 's'}://127.0.0.1:8001/orders?n=[1-{EACH // 3}]&ms={{{times}}}"
    clients.append(spawn(["curl", "-sk", "--http1.1", url], f"client{number}"))
for client in clients:
    client.wait()
    need(log_of(client) == "ok" * EACH, "a client lacks replies")
listed = finish()
own = [r for r in listed if r["hops"][0]["tier"] == "apache"]
need(len(own) == CLIENTS * EACH, f"{len(own)} were listed")
lacking = [r for r in own if len(r["hops"]) != 2]
for request in lacking[-1:]:
    print(line(request))
print("those by certainty:", dict(Counter(r["certainty"] for r in lacking)))
print(
    "PHP's hops with no caller:",
    dict(Counter(r["origin"] for r in listed if r["hops"][0]["tier"] == "php")),
)
verdict(
    len(lacking) <= len(own) // 100,
    "one callee in 99% of requests",
    f"{len(lacking)} of {len(own)} have not",
)
