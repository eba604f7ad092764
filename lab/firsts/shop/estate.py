"""The shop's hosts, and how its programs and its database are built."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from lab.firsts import programs
from lab.firsts.estate import OUTSIDE, Estate, Stage, hosts_of
from lab.firsts.programs import AS_NOBODY, shell
from lab.rig.waiting import wait_until

SERVICES = Path(__file__).resolve().parent / "services"
BUILT = programs.BUILT / "shop"
POSTGRES = "/usr/lib/postgresql/15/bin"
GO_PROGRAMS = ("catalog", "pricing", "stock", "shipper", "partner", "shoppers", "monitor")
PSQL = f"{POSTGRES}/psql -qX -h 127.0.1.10 -U shop postgres"
REDIS = "redis-cli -h 127.0.1.11"
JAVA = "java -Xmx800m -XX:+PreserveFramePointer -Dsun.net.httpserver.nodelay=true"

STAGES: list[Stage] = [
    [
        (OUTSIDE, f"{BUILT}/partner", ("127.0.2.1", 9100)),
        (
            "db-1",
            f"{AS_NOBODY} {POSTGRES}/postgres -D data -h 127.0.1.10 -k '' -c jit=off"
            " -c synchronous_commit=off -c max_parallel_workers_per_gather=0 -c fsync=off",
            ("127.0.1.10", 5432),
        ),
        (
            "sessions-1",
            "redis-server --bind 127.0.1.11 --save '' --enable-debug-command yes"
            " --protected-mode no",
            ("127.0.1.11", 6379),
        ),
        ("cache-1", "memcached -u nobody -l 127.0.1.12 -t 2", ("127.0.1.12", 11211)),
        ("broker-1", "nats-server -a 127.0.1.13", ("127.0.1.13", 4222)),
        ("pricing-1", f"{BUILT}/pricing 127.0.1.5:9005", ("127.0.1.5", 9005)),
        ("pricing-2", f"{BUILT}/pricing 127.0.1.6:9006", ("127.0.1.6", 9006)),
        ("media-1", f"{BUILT}/media", ("127.0.1.7", 9007)),
        ("edge-1", f"nginx -e stderr -p $PWD -c {SERVICES}/nginx.conf", ("127.0.1.1", 8000)),
        (
            "orders-1",
            f"/usr/bin/python3 -B -m gunicorn --pythonpath {SERVICES}"
            f" -c {SERVICES}/gunicorn_settings.py orders",
            ("127.0.1.8", 9008),
        ),
    ],
    [
        ("stock-1", f"{BUILT}/stock", None),
        ("catalog-1", f"{BUILT}/catalog", ("127.0.1.4", 9004)),
        ("web-1", f"node --perf-basic-prof {SERVICES}/web.js 1", ("127.0.1.2", 9002)),
        ("web-2", f"node --perf-basic-prof {SERVICES}/web.js 2", ("127.0.1.3", 9003)),
        (
            "accounts-1",
            f"{JAVA} -cp {BUILT}:/usr/share/java/postgresql.jar Accounts | {BUILT}/shipper",
            ("127.0.1.9", 9009),
        ),
    ],
]
JOBS = (
    f"while sleep 2; do {PSQL} -c 'select count(*) from reviews'; {REDIS} info;"
    " head -c 300000 /dev/urandom | gzip; done >/dev/null"
)


def compile_all() -> None:
    programs.build_go(SERVICES / "go", BUILT, GO_PROGRAMS)
    shell(f"g++ -std=c++20 -O2 -pthread {SERVICES}/media.cpp -o media -lz", BUILT)
    shell(f"javac -d . {SERVICES}/Accounts.java", BUILT)
    with tempfile.TemporaryDirectory() as folder:
        shutil.chown(folder, "nobody")
        shell(f"{AS_NOBODY} {POSTGRES}/initdb -N -U shop -A trust --locale C data", folder)
        shell(
            f"{AS_NOBODY} {POSTGRES}/postgres --single -FD data <{SERVICES}/schema.sql postgres",
            folder,
        )
        shell(f"tar cf {BUILT}/data.tar data", folder)


class Shop(Estate):
    stages = STAGES
    hosts = hosts_of(STAGES, "jobs-1")
    customers = f"{BUILT}/shoppers"
    warm_up = 2
    handlers = r"serve|main\.quote|render(\(|$)|main\.(stock|catalog|every)|^main$|keep_house"

    @staticmethod
    def build() -> None:
        programs.build_once(SERVICES, BUILT, compile_all)

    def prepare(self) -> None:
        (self.work / "template.html").write_text("<p>shop</p>" * 200)
        (self.work / "resolv.conf").write_text("nameserver 127.0.2.53\n")
        shell(f"tar xf {BUILT}/data.tar; mount --bind resolv.conf /etc/resolv.conf", self.work)
        self.callback(shell, "umount /etc/resolv.conf")

    def finish_stage(self, number: int) -> None:
        if number == 0:
            ready = [f"{POSTGRES}/pg_isready", "-qh", "127.0.1.10", "-U", "shop", "-d", "postgres"]
            wait_until(lambda: subprocess.call(ready) == 0, "the database", 60)
        else:
            shell(f"{REDIS} debug populate 600000 session")

    def start_background(self) -> None:
        self.run(OUTSIDE, f"{BUILT}/monitor")
        self.run("jobs-1", JOBS)
