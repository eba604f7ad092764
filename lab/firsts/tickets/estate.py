"""The ticket seller's hosts, and how its programs and its database are built."""

import subprocess
import tempfile
from pathlib import Path

from lab.firsts import programs
from lab.firsts.estate import OUTSIDE, Estate, Stage, hosts_of
from lab.firsts.programs import shell
from lab.rig.waiting import wait_until

SERVICES = Path(__file__).resolve().parent / "services"
BUILT = programs.BUILT / "tickets"
GO_PROGRAMS = ("api", "partners", "fans", "crowd", "scraper")
MYSQL = "mariadb --no-defaults --unbuffered -N -u root -h 127.0.3.18 tickets"
PARTNERS = r"127\.0\.4\.1\b"
REPLICA = "mariadb --no-defaults -S replica-1/sock tickets"
REDIS = "redis-cli -h 127.0.3.17"
INNODB = "--innodb-log-file-size=64M --innodb-buffer-pool-size=256M --innodb-use-native-aio=0"
JARS = ("tomcat10-embed-core", "tomcat10-annotations-api", "mariadb-java-client")
DISKS = ("mysql-1", "replica-1", "locks-1", "index-3")  # Each has a block device of its own.


def mariadb(host: str, number: int) -> Stage:
    command = (
        f"mariadbd --no-defaults --user=root --datadir=$PWD/{host}/data --socket=$PWD/{host}/sock"
        f" --bind-address=127.0.3.{number} --server-id={number} --skip-name-resolve {INNODB}"
        " --skip-grant-tables --log-bin=binlog --relay-log=relay"
        " --rpl-semi-sync-master-enabled --rpl-semi-sync-slave-enabled"
        " --rpl-semi-sync-master-wait-no-slave=0"
    )
    return [(host, command, (f"127.0.3.{number}", 3306))]


def site(host: str, address: str) -> Stage:
    names = f"HOST={host} ADDRESS={address} WORK=$PWD SERVICES={SERVICES} BUILT={BUILT}"
    modules = " ".join(f"-d extension={name}" for name in "mysqlnd mysqli igbinary redis".split())
    php = f"php-fpm8.2 -FRn {modules} -d zend_extension=opcache -y {SERVICES}/fpm.conf"
    return [
        (host, f"{names} {php}", (address, 9000)),
        (host, f"{names} apache2 -DFOREGROUND -f {SERVICES}/apache.conf", (address, 8080)),
    ]


def own(host: str, number: int, port: int) -> Stage:
    """A program of the firm's own, which is named as its tier is."""
    program, _, shard = host.partition("-")
    address = f"127.0.3.{number}"
    return [(host, f"{BUILT}/{program} {shard} {address}:{port}", (address, port))]


STAGES: list[Stage] = [
    [
        (OUTSIDE, f"{BUILT}/partners", ("127.0.4.1", 9200)),
        *mariadb("mysql-1", 18),
        *mariadb("replica-1", 19),
        (
            "kv-1",
            "redis-server --bind 127.0.3.17 --save '' --protected-mode no --dir /dev/shm"
            " --enable-debug-command yes",
            ("127.0.3.17", 6379),
        ),
        (
            "locks-1",
            "etcd --data-dir locks-1/data --listen-client-urls http://127.0.3.20:2379"
            " --advertise-client-urls http://127.0.3.20:2379",
            ("127.0.3.20", 2379),
        ),
        ("egress-1", f"squid -N -f {SERVICES}/squid.conf", ("127.0.3.21", 3128)),
        *own("index-1", 7, 7700),
        *own("index-2", 8, 7700),
        *own("index-3", 9, 7700),
        *own("seats-1", 10, 50051),
        *own("seats-2", 11, 50051),
        *own("passes-1", 15, 8090),
        *site("site-1", "127.0.3.3"),
        *site("site-2", "127.0.3.4"),
        (
            "risk-1",
            f"/usr/bin/python3 -B -m uvicorn --app-dir {SERVICES} --host 127.0.3.13"
            " --lifespan off --timeout-keep-alive 60 risk:app >/dev/null",
            ("127.0.3.13", 8000),
        ),
        (
            "wallet-1",
            "java -Xmx600m -XX:+PreserveFramePointer"
            f" -cp {BUILT}:{':'.join(f'{BUILT}/{jar}.jar' for jar in JARS)} Wallet",
            ("127.0.3.14", 8080),
        ),
        (
            "booking-1",
            f"puma -q -e production -t 12:12 -b tcp://127.0.3.12:3000 {SERVICES}/booking.ru",
            ("127.0.3.12", 3000),
        ),
    ],
    [
        *own("api-1", 5, 8000),
        *own("api-2", 6, 8000),
        ("printer-1", f"ruby {SERVICES}/printer.rb", None),
        (
            "pages-1",
            "varnishd -F -j none -n $PWD/varnish -a 127.0.3.2:6081 -T 127.0.3.2:6082 -S none"
            f" -p thread_pool_min=20 -s malloc,64m -f {SERVICES}/pages.vcl",
            ("127.0.3.2", 6081),
        ),
    ],
    [("lb-1", f"BUILT={BUILT} haproxy -f {SERVICES}/haproxy.cfg", ("127.0.3.1", 8080))],
]
# Work that goes on whether or not there is an incident, and slows no customer much.
NUISANCES = (
    (
        "cron-1",
        "while sleep 1; do echo 'insert into outbox (note) select seq from seq_1_to_50;"
        f" delete from outbox order by id limit 50;'; done | {MYSQL}",
    ),
    ("cron-1", f"while sleep 3; do {REDIS} info; {MYSQL} -e 'show global status'; done"),
    (
        "replica-1",
        f"while sleep 2; do {REPLICA}"
        " -e 'select venue, sum(sold) from shows, seq_1_to_300 group by venue'; done",
    ),
    ("site-2", "while sleep 2.5; do nice gzip <site-2.access; done"),
    ("seats-1", "while sleep 4; do flock inventory.lock sleep 1; done"),
    (OUTSIDE, f"{BUILT}/scraper"),
)


def compile_all() -> None:
    programs.build_go(SERVICES / "go", BUILT, GO_PROGRAMS)
    shell(f"cp {' '.join(f'/usr/share/java/{jar}.jar' for jar in JARS)} .", BUILT)
    shell(f"javac -cp '*' -d . {SERVICES}/Wallet.java", BUILT)
    shell(f"gcc -O2 {SERVICES}/passes.c -o passes -levent -lsqlite3 -lcrypto -lm", BUILT)
    shell(f"php -n {SERVICES}/framework.php", BUILT)
    with tempfile.TemporaryDirectory() as folder:
        for command in (
            f"protoc -I {SERVICES} --cpp_out=. --grpc_out=. seats.proto"
            " --plugin=protoc-gen-grpc=/usr/bin/grpc_cpp_plugin",
            f"g++ -std=c++20 -O2 -I. {SERVICES}/seats.cpp *.cc -o {BUILT}/seats"
            " $(pkg-config --libs grpc++ protobuf)",
            f"cp -r {SERVICES}/index .; cd index; RUSTC=/usr/bin/rustc /usr/bin/cargo build -q"
            " --release --offline --config 'source.crates-io.replace-with=\"debian\"'"
            " --config 'source.debian.directory=\"/usr/share/cargo/registry\"';"
            f" cp target/release/index {BUILT}",
            "openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=tickets.test -keyout key"
            f" -out certificate 2>/dev/null; cat key certificate >{BUILT}/site.pem",
            f"mariadb-install-db --no-defaults --user=root --datadir=$PWD/data {INNODB}",
            f"mariadbd --no-defaults --user=root --datadir=$PWD/data {INNODB} --bootstrap"
            f" --log-error=log <{SERVICES}/schema.sql; tar cSf {BUILT}/data.tar data",
        ):
            shell(command, folder)


class Tickets(Estate):
    stages = STAGES
    hosts = hosts_of(STAGES, "cron-1")
    customers = f"{BUILT}/fans"
    warm_up = 4
    handlers = r"serve|main\.(api|every)|^main$|::main|answer|SeatService::Quote"

    @staticmethod
    def build() -> None:
        programs.build_once(SERVICES, BUILT, compile_all)

    def prepare(self) -> None:
        for host in DISKS:
            image = f"/dev/shm/{host}.disk"
            shell(f"truncate -s 1G {image}; mkfs.ext4 -q -O ^has_journal {image}")
            shell(f"mkdir {host}; mount -o loop,noinit_itable,nobarrier {image} {host}", self.work)
            self.callback(shell, f"umount {self.work / host}")
        for host in ("mysql-1", "replica-1"):
            shell(f"tar xf {BUILT}/data.tar; sync -f .", self.work / host)
        shell(f"install -m 644 {SERVICES}/screen.sh .", self.work)
        shell("mkdir varnish; mount -t tmpfs varnish varnish", self.work)
        self.callback(shell, f"umount {self.work}/varnish")
        shell("mkdir site-1 site-2; cd site-1; seq -f sess_old%g 50000 | xargs touch", "/dev/shm")

    def finish_stage(self, number: int) -> None:
        if number == 0:
            follow = "change master to master_host='127.0.3.18', master_user='root'; start slave"
            shell(f'{REPLICA} -e "{follow}"', self.work)
            ask = [*MYSQL.split(), "-e", "show status like 'Rpl_semi_sync_master_clients'"]
            wait_until(lambda: subprocess.check_output(ask).split()[-1] == b"1", "the replica", 60)

    def start_background(self) -> None:
        for host, command in NUISANCES:
            self.run(host, f"({command}) >/dev/null")
