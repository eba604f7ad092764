"""HAProxy, two hosts of Apache and mod_php that run WordPress, MariaDB and two name servers."""

import random
from contextlib import ExitStack
from urllib.parse import urlencode

from lab.apps.application import Application, Incident
from lab.apps.estate import NETWORK
from lab.apps.users import Client, Stream, prose, zipf

POSTS = 200
WEB_HOSTS = "wordpress-1", "wordpress-2"
NAME_SERVERS = "dns-1", "dns-2"
SETTINGS = """<?php
define('DB_HOST', 'db.example.test'); define('DB_NAME', 'blog');
define('DB_USER', 'blog'); define('DB_PASSWORD', 'blog');
define('WP_HOME', 'https://haproxy-1'); define('WP_SITEURL', WP_HOME);
define('DISABLE_WP_CRON', true); define('WP_DEFAULT_THEME', 'twentytwentyone');
$_SERVER['HTTPS'] = 'on'; $table_prefix = 'wp_';
require_once ABSPATH . 'wp-settings.php';
"""
INSTALL = """<?php
define('WP_INSTALLING', true);
function wp_new_blog_notification() {}
require 'wordpress-1/wp-load.php'; require ABSPATH . 'wp-admin/includes/upgrade.php';
wp_install('News', 'admin', 'admin@example.test', false, '', 'only-a-test');
update_option('permalink_structure', '/%postname%/');
update_option('comments_notify', 0); update_option('moderation_notify', 0);
foreach (file('posts.txt') as $n => $text)
    wp_insert_post(['post_title' => 'Story ' . ($n + 1), 'post_content' => $text,
        'post_status' => 'publish', 'post_author' => 1, 'import_id' => 1001 + $n]);
"""
APACHE = """ServerName {host}
Listen 80
PidFile {work}/{host}.pid
DefaultRuntimeDir {work}
ErrorLog {work}/{host}.errors
User www-data
Group www-data
LoadModule mpm_prefork_module /usr/lib/apache2/modules/mod_mpm_prefork.so
LoadModule authz_core_module /usr/lib/apache2/modules/mod_authz_core.so
LoadModule dir_module /usr/lib/apache2/modules/mod_dir.so
LoadModule php_module /usr/lib/apache2/modules/libphp8.2.so
MaxRequestWorkers 40
DocumentRoot {work}/{host}
DirectoryIndex index.php
FallbackResource /index.php
<Files *.php>
SetHandler application/x-httpd-php
</Files>
"""
ASSET = "/wp-includes/images/blank.gif"
HAPROXY = f"""defaults
  mode http
  timeout connect 5s
  timeout client 50s
  timeout server 50s
listen blog
  bind :443 ssl crt edge.pem
  balance roundrobin
  option httpchk GET {ASSET}
  server one wordpress-1:80 check
  server two wordpress-2:80 check
"""
VENDOR = """import http.server as web, time
class Vendor(web.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(1.2); self.send_response(204); self.end_headers()
web.ThreadingHTTPServer(("", 8099), Vendor).serve_forever()
"""
LICENCE = f"""<?php
function gallery_check_licence() {{ wp_remote_get('http://{NETWORK}1:8099/licence'); }}
add_action('wp_head', 'gallery_check_licence');
"""
BLOAT = """insert into wp_options (option_name, option_value, autoload)
    select concat('visit_', seq), repeat(md5(seq), 12), 'yes' from seq_1_to_25000"""
LEAK = """<?php mysqli_report(MYSQLI_REPORT_OFF);
for (;; usleep(30000)) {
    $link = @new mysqli('mariadb-1', 'blog', 'blog');
    if ($link->connect_errno) sleep(1); else $kept[] = $link;
}
"""


def words(count: int) -> str:
    return prose(count, 3000)


def read(client: Client) -> None:
    visits = [
        ("post", f"/story-{zipf(POSTS)}/"),
        ("home", "/"),
        ("search", f"/?s={words(1)}"),
        ("api", "/wp-json/wp/v2/posts?per_page=3"),
        ("feed", "/feed/"),
        ("asset", ASSET),
    ]
    client.send(*random.choices(visits, [8, 2, 1, 1, 0.5, 4])[0])


def comment(client: Client) -> None:
    post = 1000 + random.randint(1, POSTS)
    form = dict(comment_post_ID=post, author="A", email="a@example.test", comment=words(20))
    kind = {"Content-Type": "application/x-www-form-urlencoded"}
    client.send("comment", "/wp-comments-post.php", urlencode(form), kind)


class WordPress(Application):
    front = "haproxy-1"
    places = {
        "haproxy-1": [3],
        "wordpress-1": [0],
        "wordpress-2": [1],
        "mariadb-1": [2],
        "dns-1": [3],
        "dns-2": [3],
    }

    def _sql(self, statements: str) -> None:
        self.estate.shell("mariadb --no-defaults -S db/socket", statements)

    def _start_stores(self) -> None:
        estate, data = self.estate, f"--no-defaults --user=mysql --datadir={self.work}/db"
        estate.shell(f"install -d -o mysql db; mariadb-install-db {data}")
        estate.serve(
            "mariadb-1",
            f"mariadbd {data} --socket={self.work}/db/socket --skip-name-resolve"
            " --innodb-flush-log-at-trx-commit=2",
        )
        record = f"--host-record=db.example.test,{estate.address['mariadb-1']}"
        for host in NAME_SERVERS:
            estate.serve(host, f"dnsmasq -k -C /dev/null -R --pid-file --local=/test/ {record}")
            estate.await_port(host, 53)
        servers = "".join(f"nameserver {estate.address[host]}\n" for host in NAME_SERVERS)
        estate.write("resolv.conf", f"{servers}options timeout:2\n")
        estate.await_port("mariadb-1", 3306)
        self._sql("create database blog; grant all on blog.* to blog identified by 'blog'")

    def start(self) -> None:
        estate = self.estate
        self._start_stores()
        for host in WEB_HOSTS:
            estate.shell(f"cp -rL /usr/share/wordpress {host}")
            estate.write(f"{host}/wp-config.php", SETTINGS)
            flood = "<?php add_filter('wp_is_comment_flood', '__return_false', 99);"
            estate.write(f"{host}/wp-content/mu-plugins/comments.php", flood)
            estate.write(f"{host}.conf", APACHE.format(host=host, work=self.work))
            estate.serve(host, f"apache2 -f {self.work}/{host}.conf -DFOREGROUND")
            estate.await_port(host, 80)
        estate.write("posts.txt", "".join(f"{words(200 + zipf(900))}\n" for _ in range(POSTS)))
        estate.shell("php", INSTALL)
        estate.write("haproxy.cfg", HAPROXY)
        estate.shell("cat edge.crt edge.key >edge.pem")
        estate.serve("haproxy-1", "haproxy -db -f haproxy.cfg")
        estate.await_port("haproxy-1", 443)
        self.client().must("/story-1/")

    def streams(self) -> list[Stream]:
        return [(9, read), (0.3, comment)]

    def _add_plugin(self, host: str, code: str, cure: ExitStack) -> None:
        plugin = f"{host}/wp-content/mu-plugins/gallery.php"
        self.estate.write(plugin, code)
        cure.callback((self.work / plugin).unlink)

    def autoload_bloat(self, cure: ExitStack) -> None:
        """A plugin leaves 10 MB of autoloaded options, which each request fetches and unpacks."""
        self._sql(f"use blog; {BLOAT}")
        cure.callback(self._sql, "delete from blog.wp_options where option_name like 'visit%'")

    def licence_check(self, cure: ExitStack) -> None:
        """A new plugin asks its vendor's untraced server on each page, and that takes 1.2 s."""
        self.estate.write("vendor.py", VENDOR)
        self.estate.beside(cure, "/usr/bin/python3 vendor.py")
        for host in WEB_HOSTS:
            self._add_plugin(host, LICENCE, cure)

    def half_deploy(self, cure: ExitStack) -> None:
        """A deploy leaves out a file on wordpress-2, so PHP there dies and answers 500."""
        self._add_plugin("wordpress-2", "<?php require __DIR__ . '/gallery/load.php';", cure)

    def dead_resolver(self, cure: ExitStack) -> None:
        """The first name server falls silent, so each lookup of the database waits for 2 s."""
        nft = "ip netns exec dns-1 nft"
        rule = "type filter hook input priority 0; policy drop;"
        self.estate.shell(f"{nft} -f -", f"table ip fault {{ chain in {{ {rule} }}; }}")
        cure.callback(self.estate.shell, f"{nft} delete table ip fault")

    def connection_leak(self, cure: ExitStack) -> None:
        """An untraced job leaks connections, so MariaDB refuses new ones: too many connections."""
        self.estate.write("report.php", LEAK)
        self.estate.beside(cure, "php report.php")

    incidents = [
        Incident(autoload_bloat, "post", r"mariadb|wordpress", r"select #|alloptions"),
        Incident(licence_check, "post", r":8099|licence", r":8099|licence"),
        Incident(half_deploy, "post", r"wordpress-2", r"(?i)fatal|require|deploy"),
        Incident(dead_resolver, "post", r"(?i)dns|:53\b|lookup", r"dns-1|10\.83\.0\.14"),
        Incident(connection_leak, "post", r"mariadb", r"(?i)1040|too many|max_connections"),
    ]
