"""nginx, Varnish, two hosts of nginx and PHP-FPM that run MediaWiki, MariaDB and memcached."""

import os
import random
import signal
from contextlib import ExitStack
from urllib.parse import urlencode

from lab.apps.application import Application, Incident
from lab.apps.estate import as_user
from lab.apps.users import Client, Stream, prose, zipf
from lab.rig.waiting import wait_until

PAGES = 150
CODE = "/usr/share/mediawiki"
WEB_HOSTS = "web-1", "web-2"
SETTINGS = """
$wgMainCacheType = CACHE_MEMCACHED; $wgMemCachedServers = ['{memcached}:11211'];
$wgUseCdn = true; $wgCdnMaxAge = 600; $wgArticlePath = '/wiki/$1'; $wgPingback = false;
$wgEnableEmail = false; $wgRateLimits = []; $wgJobRunRate = 0;
$wgCacheDirectory = '{work}/wiki/cache';
"""
POOL = """[global]
pid = {work}/{host}-fpm.pid
error_log = {work}/{host}-fpm.log
process_control_timeout = 5
[www]
user = www-data
listen = {work}/{host}.socket
listen.mode = 0666
pm = static
pm.max_children = 5
env[MW_CONFIG_FILE] = {work}/wiki/LocalSettings.php
"""
VCL = """vcl 4.1; import directors;
backend w1 { .host = "web-1"; }
backend w2 { .host = "web-2"; }
sub vcl_init { new web = directors.round_robin(); web.add_backend(w1); web.add_backend(w2); }
sub vcl_recv { set req.backend_hint = web.backend(); }
"""
STRIP_COOKIES = 'sub vcl_recv { if (req.http.Cookie !~ "session") { unset req.http.Cookie; } }\n'


def words(count: int) -> str:
    return prose(count, 3000)


def section() -> str:
    box = "{{Box|" + f"{words(1)}|{words(4)}" + "}}"
    return f"== {words(2)} ==\n{words(90)} [[Topic {zipf(PAGES)}]]\n{box}\n"


def reader(client: Client) -> None:
    client.cookies = {"_ga": "GA1.2.3"}
    client.send("reader", f"/wiki/Topic_{zipf(PAGES)}")


def staff(client: Client) -> None:
    client.cookies, page = {"wiki_session": "x"}, f"Topic_{zipf(PAGES)}"
    visits = [
        ("page", f"/wiki/{page}"),
        ("history", f"/index.php?title={page}&action=history"),
        (
            "search",
            f"/api.php?action=query&list=search&srwhat=text&format=json&srsearch={words(1)}",
        ),
    ]
    client.send(*random.choices(visits, [6, 1, 1.5])[0])


def editor(client: Client) -> None:
    title = f"Talk:Topic_{random.randint(1, PAGES)}"
    form = dict(action="edit", format="json", title=title, appendtext=f"\n{words(20)}", token="+\\")
    kind = {"Content-Type": "application/x-www-form-urlencoded"}
    client.send("edit", "/api.php", urlencode(form), kind)


class MediaWiki(Application):
    front = "edge-1"
    places = {
        "edge-1": [3],
        "varnish-1": [2],
        "web-1": [0],
        "web-2": [1],
        "mariadb-1": [2],
        "memcached-1": [2],
    }

    def _maintain(self, script: str) -> None:
        settings = f"MW_CONFIG_FILE={self.work}/wiki/LocalSettings.php"
        self.estate.shell(f"{settings} {as_user('www-data')} php {CODE}/maintenance/{script}")

    def _start_stores(self) -> None:
        estate, data = self.estate, f"--no-defaults --user=mysql --datadir={self.work}/db"
        estate.shell(f"install -d -o mysql db; mariadb-install-db {data}")
        estate.serve(
            "mariadb-1",
            f"mariadbd {data} --socket={self.work}/db/socket --skip-name-resolve"
            " --innodb-flush-log-at-trx-commit=2",
        )
        estate.serve(
            "memcached-1", f"memcached -u nobody -l {estate.address['memcached-1']} -m 128"
        )
        estate.await_port("mariadb-1", 3306)
        estate.await_port("memcached-1", 11211)
        estate.shell(
            "mariadb --no-defaults -S db/socket",
            "create user wiki identified by 'wiki'; create database wiki;"
            "grant all on wiki.* to wiki",
        )

    def _install(self) -> None:
        self.estate.shell("install -d -o www-data wiki")
        self._maintain(
            "install.php --dbserver mariadb-1 --dbname wiki --dbuser wiki --dbpass wiki"
            f" --confpath {self.work}/wiki --scriptpath '' --server https://edge-1 --skins Vector"
            " --pass only-a-test-123 Handbook Admin"
        )
        with (self.work / "wiki/LocalSettings.php").open("a") as file:
            file.write(
                SETTINGS.format(memcached=self.estate.address["memcached-1"], work=self.work)
            )
        self.estate.write("pages/Template:Box", "{| class=wikitable\n|-\n! {{{1}}}\n| {{{2}}}\n|}")
        for page in range(1, PAGES + 1):
            self.estate.write(
                f"pages/Topic {page}", "".join(section() for _ in range(3 + zipf(40)))
            )
        self._maintain("importTextFiles.php pages/*")

    def _set_pool(self, host: str, more: str = "") -> None:
        self.estate.write(f"{host}-fpm.conf", POOL.format(work=self.work, host=host) + more)

    def start(self) -> None:
        self._start_stores()
        self._install()
        for host in WEB_HOSTS:
            self._set_pool(host)
            nginx = self.nginx(
                host,
                f"server {{ listen 80; root {CODE}; location /wiki/ {{ rewrite ^ /index.php; }}"
                " location ~ \\.php$ { include /etc/nginx/fastcgi.conf;"
                f" fastcgi_pass unix:{self.work}/{host}.socket; }} }}",
            )
            tiers = "--tier=nginx", "--tier-rule=php=program:php*"
            self.estate.serve(host, f"php-fpm8.2 -F -y {host}-fpm.conf & {nginx}", *tiers)
            wait_until((self.work / f"{host}.socket").exists, f"PHP on {host}")
        self.estate.write("good.vcl", VCL + STRIP_COOKIES)
        self.estate.write("bad.vcl", VCL)
        self.estate.serve(
            "varnish-1",
            f"varnishd -F -a :80 -n {self.work}/varnish -f {self.work}/good.vcl -s malloc,128m",
        )
        self.estate.await_port("varnish-1", 80)
        self.start_edge(
            "proxy_pass http://cache; proxy_http_version 1.1; proxy_set_header Connection '';"
            " proxy_set_header Host $host; proxy_set_header X-Forwarded-Proto https;",
            "upstream cache { server varnish-1; keepalive 16; }",
        )
        client = self.client()
        for page in range(1, PAGES + 1):
            client.must(f"/wiki/Topic_{page}")

    def streams(self) -> list[Stream]:
        return [(25, reader), (6, staff), (0.4, editor)]

    def _reload_php(self, more: str) -> None:
        self._set_pool("web-2", more)
        os.kill(int((self.work / "web-2-fpm.pid").read_text()), signal.SIGUSR2)

    def opcache_off(self, cure: ExitStack) -> None:
        """OPcache is turned off on web-2, so its PHP compiles MediaWiki anew for each request."""
        self._reload_php("php_admin_flag[opcache.enable] = off\n")
        cure.callback(self._reload_php, "")

    def cache_bypass(self, cure: ExitStack) -> None:
        """Varnish no longer strips a cookie, so it passes to PHP the pages that it had cached."""
        admin = f"ip netns exec varnish-1 varnishadm -t 60 -n {self.work}/varnish"
        self.estate.shell(f"{admin} vcl.load bad {self.work}/bad.vcl; {admin} vcl.use bad")
        cure.callback(self.estate.shell, f"{admin} vcl.use boot")

    def backup_lock(self, cure: ExitStack) -> None:
        """An untraced backup locks the tables and stalls, so each edit waits in a worker."""
        dump = "mariadb-dump --no-defaults -h mariadb-1 -uwiki -pwiki wiki"
        self.estate.beside(cure, f"{dump} | sleep infinity")

    def memcached_down(self, _cure: ExitStack) -> None:
        """memcached dies, so PHP is refused, and MediaWiki parses every page again."""
        os.kill(self.estate.pid_of("memcached-1", "memcached"), signal.SIGKILL)

    incidents = [
        Incident(opcache_off, "page", r"php.* on web-2", r"compile|zendparse|lex_scan"),
        Incident(
            cache_bypass, "reader", r"php|varnish making", r"varnish making .* calls to nginx"
        ),
        Incident(backup_lock, "edit", r"mariadb", r"MDL_|metadata lock|table lock"),
        Incident(memcached_down, "page", r"memcached", r"refused"),
    ]
