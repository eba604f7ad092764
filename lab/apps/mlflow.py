"""nginx, MLflow on Uvicorn, PostgreSQL with a synchronous standby, and SeaweedFS as its S3."""

import json
import os
import random
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from lab.apps.application import Application, Incident
from lab.apps.estate import NETWORK, as_user
from lab.apps.users import Client, Stream, zipf
from lab.rig.waiting import wait_until

RUNS = 40
API = "/api/2.0/mlflow"
ENVIRONMENT = (
    "env AWS_ACCESS_KEY_ID=only-a-test AWS_SECRET_ACCESS_KEY=first AWS_DEFAULT_REGION=us-east-1"
    " AWS_EC2_METADATA_DISABLED=true MLFLOW_S3_ENDPOINT_URL=http://s3-1:8333 OMP_NUM_THREADS=1"
    " MLFLOW_DISABLE_TELEMETRY=true MLFLOW_SERVER_ENABLE_JOB_EXECUTION=false"
)
UPLOAD = """import boto3, os, sys
s3 = boto3.client("s3", endpoint_url=os.environ["MLFLOW_S3_ENDPOINT_URL"])
s3.create_bucket(Bucket="models")
for run in sys.argv[1:]:
    s3.put_object(Bucket="models", Key=f"0/{run}/artifacts/model.bin", Body=os.urandom(300000))
"""
SYNCHRONOUS = "alter system set synchronous_standby_names = '*'; select pg_reload_conf()"


def metric(name: str) -> dict[str, object]:
    return {"key": name, "value": random.random(), "timestamp": int(1000 * time.time())}


class MLflow(Application):
    front = "edge-1"
    places = {
        "edge-1": [3],
        "mlflow-1": [0, 1],
        "postgres-1": [2],
        "standby-1": [2],
        "s3-1": [2],
    }

    def _start_database(self) -> None:
        estate = self.estate
        programs = f"{as_user('postgres')} {max(Path('/usr/lib/postgresql').glob('*/bin'))}"
        self.start_postgres("postgres-1")
        estate.shell(f"echo 'host replication all {NETWORK}0/24 trust' >>postgres-1/pg_hba.conf")
        self.psql("postgres-1", "postgres", "select pg_reload_conf()")
        estate.shell(
            "install -d -m 700 -o postgres standby-1;"
            f"{programs}/pg_basebackup -h postgres-1 -U postgres -D standby-1 -R -N -c fast"
        )
        estate.serve("standby-1", f"{programs}/postgres -D standby-1 -h '*' -k '' -c fsync=off")
        # Commits wait for the standby, but not for a disk that the whole machine shares.
        self.psql(
            "postgres-1",
            "postgres",
            "alter role postgres set synchronous_commit = on; alter system set fsync = off;"
            + SYNCHRONOUS,
        )

    def _set_key(self, key: str) -> None:
        self.estate.shell(
            f"{self.tools}/mlflow/bin/weed shell -master=s3-1:9333 -filer=s3-1:8888",
            "s3.configure -user=mlflow -actions=Admin -apply"
            f" -access_key=only-a-test -secret_key={key}\n",
        )

    def _set_edge(self, more: str = "") -> str:
        return self.nginx(
            "edge-1",
            "limit_req_zone $server_port zone=all:1m rate=8r/s; server { listen 443 ssl;"
            " ssl_certificate edge.crt; ssl_certificate_key edge.key;"
            f" location / {{ {more} proxy_pass http://mlflow-1:5000; }} }}",
        )

    def _fill(self, programs: Path) -> None:
        client = self.client()
        wait_until(lambda: client.send("setup", "/health")[0] == 200, "MLflow", 300)
        self._runs = []
        for _ in range(RUNS):
            created = json.loads(client.must(f"{API}/runs/create", {"experiment_id": "0"}))
            run = created["run"]["info"]["run_id"]
            settings = [{"key": f"setting{n}", "value": str(zipf(99))} for n in range(10)]
            batch = {"run_id": run, "params": settings, "metrics": [metric("loss")]}
            client.must(f"{API}/runs/log-batch", batch)
            self._runs.append(run)
        self.estate.shell(f"{ENVIRONMENT} {programs}/python - {' '.join(self._runs)}", UPLOAD)

    def start(self) -> None:
        estate, programs = self.estate, self.tools / "mlflow/bin"
        estate.shell("mkdir s3")
        estate.serve(
            "s3-1",
            f"{programs}/weed server -dir=s3 -ip={estate.address['s3-1']} -s3"
            " -master.volumeSizeLimitMB=64 -volume.max=20",
        )
        self._start_database()
        estate.serve(
            "mlflow-1",
            f"{ENVIRONMENT} {programs}/mlflow server --host 0.0.0.0 --workers 2 --allowed-hosts '*'"
            " --backend-store-uri postgresql+psycopg2://postgres@postgres-1/postgres"
            " --artifacts-destination s3://models",
        )
        estate.await_port("s3-1", 8333)
        self._set_key("first")
        estate.await_port("mlflow-1", 5000)
        estate.serve("edge-1", self._set_edge())
        estate.await_port("edge-1", 443)
        self._fill(programs)

    def _train(self, client: Client) -> None:
        batch = {"run_id": random.choice(self._runs), "metrics": [metric("loss"), metric("recall")]}
        client.send("log", f"{API}/runs/log-batch", batch)

    def _browse(self, client: Client) -> None:
        run = self._runs[zipf(RUNS) - 1]
        visits = [
            ("run", f"{API}/runs/get?run_id={run}", None),
            ("history", f"{API}/metrics/get-history?run_id={run}&metric_key=loss", None),
            ("search", f"{API}/runs/search", {"experiment_ids": ["0"], "max_results": 20}),
        ]
        client.send(*random.choices(visits, [3, 2, 1])[0])

    def _download(self, client: Client) -> None:
        run = self._runs[zipf(RUNS) - 1]
        client.send("model", f"{API}-artifacts/artifacts/0/{run}/artifacts/model.bin")

    def streams(self) -> list[Stream]:
        return [(6, self._train), (6, self._browse), (2, self._download)]

    def _drop(self, host: str, which: str, cure: ExitStack) -> None:
        nft = f"ip netns exec {host} nft"
        rule = f"type filter hook input priority 0; {which} drop;"
        self.estate.shell(f"{nft} -f -", f"table ip fault {{ chain in {{ {rule} }}; }}")
        cure.callback(self.estate.shell, f"{nft} delete table ip fault")

    def lossy_link(self, cure: ExitStack) -> None:
        """A fifth of the packets from the object store to MLflow are lost, and sent again."""
        store = self.estate.address["s3-1"]
        self._drop("mlflow-1", f"ip saddr {store} numgen random mod 5 0", cure)

    def noisy_neighbour(self, cure: ExitStack) -> None:
        """A backup runs many gzip processes on the CPUs of mlflow-1, so MLflow waits for a CPU."""
        for cpu in self.estate.cpus["mlflow-1"] * 6:
            self.estate.beside(cure, f"taskset -c {cpu} gzip </dev/urandom >/dev/null")

    def rotated_key(self, cure: ExitStack) -> None:
        """The object store's key is rotated but not MLflow's: it answers 403, and MLflow 401."""
        self._set_key("second")
        cure.callback(self._set_key, "first")

    def _reload_edge(self, more: str) -> None:
        self._set_edge(more)
        os.kill(int((self.work / "edge-1.pid").read_text()), signal.SIGHUP)

    def rate_limit(self, cure: ExitStack) -> None:
        """nginx's new rate limit counts all users as one, so nginx itself answers 503."""
        self._reload_edge("limit_req zone=all burst=5 nodelay;")
        cure.callback(self._reload_edge, "")

    def lost_standby(self, cure: ExitStack) -> None:
        """The synchronous standby is cut off, so each commit on postgres-1 waits for it."""
        self._drop("standby-1", "", cure)

    incidents = [
        Incident(lossy_link, "model", r"s3", r"retransmi|lost|loss"),
        Incident(noisy_neighbour, "run", r"mlflow", r"gzip"),
        Incident(rotated_key, "model", r"s3", r"403"),
        Incident(rate_limit, "run", r"begin in edge|edge on edge-1|edge answers", r"limit"),
        Incident(lost_standby, "log", r"postgres|standby", r"standby|SyncRep"),
    ]
