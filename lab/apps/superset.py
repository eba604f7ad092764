"""nginx, Apache Superset on gunicorn, two PostgreSQL servers, Redis and a Celery worker."""

import json
import random
import re
import threading
import time
from contextlib import ExitStack

from lab.apps.application import Application, Incident
from lab.apps.users import Client, Stream, zipf
from lab.rig.waiting import wait_until

PASSWORD = "only-a-test"
REGIONS = 20
SETTINGS = """from cachelib.redis import RedisCache
SECRET_KEY = "only-a-test-" * 4
WTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False
LOG_LEVEL = "WARNING"
JWT_ACCESS_TOKEN_EXPIRES = 7200
SQLALCHEMY_DATABASE_URI = "postgresql://postgres@meta-1/postgres"
CACHE_CONFIG = DATA_CACHE_CONFIG = dict(
    CACHE_TYPE="RedisCache", CACHE_DEFAULT_TIMEOUT=3600, CACHE_REDIS_URL="redis://redis-1/1")
RESULTS_BACKEND = RedisCache(host="redis-1", db=2, default_timeout=60)
class CELERY_CONFIG:
    broker_url = result_backend = "redis://redis-1/0"
    imports = ("superset.sql_lab",)
    worker_prefetch_multiplier = 1
"""
SALES = """create table sales as select n id, n % 40 region, n % 900 product,
    (random() * 500)::int amount from generate_series(1, 400000) n;
    create index on sales (product); analyze;
    alter system set max_parallel_workers_per_gather = 0; select pg_reload_conf()"""
PAGES = [
    "/api/v1/dashboard/",
    "/api/v1/chart/",
    "/api/v1/dataset/1",
    "/api/v1/database/",
    "/health",
]
POLLS = [0.5, 1, 2] + [5] * 12  # Pauses, in seconds.


class Superset(Application):
    front = "edge-1"
    places = {
        "edge-1": [3],
        "superset-1": [0, 1],
        "celery-1": [0, 1],
        "redis-1": [3],
        "meta-1": [3],
        "warehouse-1": [2],
    }

    def _fill(self) -> None:
        client = self.client()
        wait_until(lambda: client.send("setup", "/health")[0] == 200, "Superset", 300)
        login = {"username": "admin", "password": PASSWORD, "provider": "db"}
        token = json.loads(client.must("/api/v1/security/login", login))["access_token"]
        self._token = {"Authorization": f"Bearer {token}"}
        warehouse = {
            "database_name": "warehouse",
            "sqlalchemy_uri": "postgresql://postgres@warehouse-1/postgres",
            "allow_run_async": True,
        }
        client.must("/api/v1/database/", warehouse, self._token)
        sales = {"database": 1, "schema": "public", "table_name": "sales"}
        client.must("/api/v1/dataset/", sales, self._token)
        for region in range(1, REGIONS + 1):
            self._chart(client, region)

    def start(self) -> None:
        estate = self.estate
        self.start_postgres("meta-1")
        self.start_postgres("warehouse-1")
        self.start_redis("redis-1")
        self.psql("warehouse-1", "postgres", SALES)
        estate.write("config.py", SETTINGS)
        programs = (
            f"env SUPERSET_HOME={self.work}/home SUPERSET_CONFIG_PATH={self.work}/config.py"
            f" FLASK_APP=superset C_FORCE_ROOT=1 OMP_NUM_THREADS=1 {self.tools}/superset/bin"
        )
        estate.shell(
            f"{programs}/superset db upgrade; {programs}/superset fab create-admin --username admin"
            f" --password {PASSWORD} --firstname A --lastname B --email a@example.test;"
            f"{programs}/superset init"
        )
        estate.serve(
            "superset-1",
            f"{programs}/gunicorn -b :8088 -w 2 --threads 4 --timeout 120 --keep-alive 75"
            " 'superset.app:create_app()'",
        )
        worker = "--app=superset.tasks.celery_app:app worker -c 2 -O fair"
        estate.serve("celery-1", f"{programs}/celery {worker}")
        estate.await_port("superset-1", 8088)
        self.start_edge("proxy_pass http://superset-1:8088;")
        self._fill()

    def _chart(self, client: Client, region: int = 0) -> None:
        total = {
            "expressionType": "SIMPLE",
            "aggregate": "SUM",
            "column": {"column_name": "amount"},
            "label": "total",
        }
        regions = {"col": "region", "op": "<=", "val": REGIONS + (region or zipf(REGIONS))}
        query = {"columns": ["product"], "metrics": [total], "row_limit": 50, "filters": [regions]}
        chart = {"datasource": {"id": 1, "type": "table"}, "queries": [query]}
        client.send("chart", "/api/v1/chart/data", chart, self._token)

    def _browse(self, client: Client) -> None:
        client.send("browse", random.choice(PAGES), None, self._token)

    def _analyst(self, client: Client, statement: str = "") -> None:
        """Submits a query to Celery and polls for it, as SQL Lab does."""
        usual = f"select region, sum(amount) from sales where product = {zipf(899)} group by 1"
        job = {
            "database_id": 1,
            "runAsync": True,
            "schema": "public",
            "client_id": f"{random.getrandbits(40):x}",
            "sql": statement or usual,
        }
        status, reply = client.send("submit", "/api/v1/sqllab/execute/", job, self._token)
        if status != 202:
            return
        query = f"/api/v1/query/{json.loads(reply)['query']['queryId']}"
        for pause in POLLS:
            time.sleep(pause)
            state = client.send("poll", query, None, self._token)[1]
            if re.search(rb'"status":\s*"(success|failed)"', state):
                return

    def streams(self) -> list[Stream]:
        return [(4, self._chart), (4, self._browse), (0.7, self._analyst)]

    def queue_backlog(self, _cure: ExitStack) -> None:
        """Two long queries occupy both Celery workers, so all others wait in the queue for 40 s."""
        for _ in range(2):
            long_query = self.client(), "select pg_sleep(40)"
            threading.Thread(target=self._analyst, args=long_query, daemon=True).start()

    def cache_expiry(self, cure: ExitStack) -> None:
        """The dataset is cached for only 1 s, so nearly every chart queries the warehouse."""
        self.psql("meta-1", "postgres", "update tables set cache_timeout = 1")
        self.estate.shell("redis-cli -h redis-1 -n 1 flushdb")
        cure.callback(self.psql, "meta-1", "postgres", "update tables set cache_timeout = null")

    def audit_lock(self, cure: ExitStack) -> None:
        """A job locks the table `logs` for 3 s in every 8, and most requests insert there."""
        one_round = "begin; lock table logs; select pg_sleep(3); commit; select pg_sleep(5);\n"
        self.estate.write("job.sql", one_round * 1000)
        self.estate.beside(cure, "psql -q -h meta-1 -U postgres -f job.sql")

    incidents = [
        Incident(queue_backlog, "poll", r"warehouse|celery", r"select #|queue"),
        Incident(
            cache_expiry, "chart", r"warehouse|superset", r"of it is [^;]* calls? to warehouse"
        ),
        Incident(audit_lock, "chart", r"meta", r"\block\b"),
    ]
