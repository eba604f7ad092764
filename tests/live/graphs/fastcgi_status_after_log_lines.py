"""PHP-FPM fails with 500 after it has logged 2 KiB. Its hop has no status, and is `complete`.

By default PHP sends its log, such as notices and stack traces, to the web server before the reply's
head. Only PHP is traced. CONTROL=1: it logs one line. Needs nginx and php8.2-fpm.
"""

from tests.live.support.recorded import (
    CONTROL,
    DIR,
    await_port,
    finish,
    get,
    host,
    line,
    need,
    nginx,
    php_fpm,
    spawn,
    verdict,
    write,
)

write(
    "www/index.php",
    f"""<?php
usleep(300000);
for ($n = 0; $n < {1 if CONTROL else 40}; $n++)
  trigger_error("Passing null to parameter #1 of type string is deprecated", E_USER_DEPRECATED);
throw new RuntimeException("the database went away");""",
)
host("php", php_fpm(more="php_admin_flag[log_errors]=on\nphp_admin_flag[display_errors]=off"), 9000)
place = f"include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME {DIR}/www/index.php;"
spawn(
    nginx(
        f"server {{ listen 127.0.0.1:8001; location / {{ {place} fastcgi_pass 127.0.0.1:9000; }} }}"
    ),
    "nginx",
)
await_port(8001)
COUNT = 30
for _ in range(COUNT):
    need(b" 500 " in get(8001, "/orders"), "no 500")
listed = finish()
need(len(listed) == COUNT, f"{len(listed)} were listed")
print(line(listed[-1]))
failed = sum(bool(r.get("failed")) for r in listed)
unmarked = sum(not r.get("failed") and not r["doubts"] for r in listed)
verdict(failed == COUNT, f"{COUNT} failed", f"{failed} failed; {unmarked} others have no doubt")
