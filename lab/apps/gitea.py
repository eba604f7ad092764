"""Traefik, Gitea and its git processes, PostgreSQL and Redis."""

import base64
import json
import random
import threading
from contextlib import ExitStack

from lab.apps.application import Application, Incident
from lab.apps.estate import as_user
from lab.apps.users import Client, Stream, prose, zipf
from lab.rig.waiting import wait_until

COMMITS = {"billing": 150, "website": 150, "mobile": 150, "infra": 150, "monolith": 2500}
REPOSITORIES = list(COMMITS)
PASSWORD = "only-a-test-1"
SETTINGS = """RUN_USER = nobody
RUN_MODE = prod
[server]
HTTP_PORT = 3000
ROOT_URL = https://traefik-1/
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = postgres
HOST = postgres-1:5432
NAME = gitea
USER = postgres
MAX_IDLE_CONNS = 10
MAX_OPEN_CONNS = 20
[cache]
ADAPTER = redis
HOST = redis://redis-1:6379/0
[session]
PROVIDER = redis
PROVIDER_CONFIG = redis://redis-1:6379/1
[queue]
TYPE = redis
CONN_STR = redis://redis-1:6379/2
[security]
INSTALL_LOCK = true
[cron.update_checker]
ENABLED = false
[actions]
ENABLED = false
[picture]
DISABLE_GRAVATAR = true
[log]
LEVEL = Warn
"""
ROUTES = {
    "routers": {"all": {"rule": "PathPrefix(`/`)", "service": "gitea", "tls": {}}},
    "services": {"gitea": {"loadBalancer": {"servers": [{"url": "http://gitea-1:3000"}]}}},
}
OLD_COMMENTS = """
    insert into comment (type, poster_id, issue_id, content, created_unix, updated_unix)
    select 0, 1, 1000 + n / 5, md5(n::text), n, n from generate_series(1, 600000) n; analyze"""


def words(count: int) -> str:
    return prose(count, 3000)


def commit(number: int) -> str:
    """As git fast-import reads it."""
    body = "".join(f"{words(8)}\n" for _ in range(60))
    return (
        "commit refs/heads/main\n"
        f"committer Dev <dev@example.test> {1700000000 + number * 600} +0000\n"
        f"data 11\nchange{number:05}\nM 644 inline src/d{number % 7}/f{number % 90}.txt\n"
        f"data {len(body)}\n{body}\n"
    )


def browse(client: Client) -> None:
    home, file = f"/acme/{REPOSITORIES[zipf(5) - 1]}", zipf(89)
    visits = [
        ("home", home),
        ("issues", f"{home}/issues"),
        ("issue", f"{home}/issues/{zipf(20)}"),
        ("file", f"{home}/src/branch/main/src/d{file % 7}/f{file}.txt"),
        ("commits", f"{home}/commits/branch/main"),
        ("explore", "/explore/repos"),
        ("asset", "/assets/img/logo.svg"),
    ]
    client.send(*random.choices(visits, [2, 3, 5, 2, 0.5, 1, 4])[0])


class Gitea(Application):
    front = "traefik-1"
    places = {"traefik-1": [3], "gitea-1": [0, 1], "postgres-1": [2], "redis-1": [3]}
    _editing = threading.Lock()  # Two edits of one branch at once would conflict.

    def _fill(self, token: str) -> None:
        client = self.client()
        wait_until(lambda: client.send("setup", "/explore/repos")[0] == 200, "Traefik's route")
        for name, commits in COMMITS.items():
            client.must("/api/v1/user/repos", {"name": name, "default_branch": "main"}, self._token)
            self.estate.shell(
                f"git init -q -b main {name}; git -C {name} fast-import --quiet;"
                f"git -C {name} push -q http://acme:{token}@gitea-1:3000/acme/{name}.git main",
                "".join(map(commit, range(commits))),
            )
            for _ in range(20):
                issue = {"title": words(5), "body": words(80)}
                client.must(f"/api/v1/repos/acme/{name}/issues", issue, self._token)
        self.psql("postgres-1", "gitea", OLD_COMMENTS)

    def start(self) -> None:
        estate, programs, home = self.estate, self.tools / "gitea/bin", self.work / "gitea"
        self.start_postgres("postgres-1")
        self.psql("postgres-1", "postgres", "create database gitea")
        self.start_redis("redis-1")
        estate.write("gitea/app.ini", SETTINGS)
        gitea = (
            f"{as_user('nobody', 'nogroup')} env HOME={home} USER=nobody PATH=/usr/bin:/bin"
            f" {programs}/gitea -w {home} -c {home}/app.ini"
        )
        token = estate.shell(
            f"chown -R nobody gitea; {gitea} migrate; {gitea} admin user create --username acme"
            f" --password {PASSWORD} --email acme@example.test --must-change-password=false;"
            f"{gitea} admin user generate-access-token -u acme --scopes all --raw"
        ).split()[-1]
        self._token = {"Authorization": f"token {token}"}
        estate.serve("gitea-1", f"{gitea} web")
        estate.write("routes.yml", json.dumps({"http": ROUTES}))
        estate.serve(
            "traefik-1",
            f"{programs}/traefik --global.checknewversion=false --global.sendanonymoususage=false"
            " --entrypoints.web.address=:443 --providers.file.filename=routes.yml",
        )
        estate.await_port("gitea-1", 3000)
        estate.await_port("traefik-1", 443)
        self._fill(token)

    def _api(self, client: Client) -> None:
        issues = f"/api/v1/repos/acme/{random.choice(REPOSITORIES)}/issues"
        if random.random() < 0.15:
            comments = f"{issues}/{random.randint(5, 20)}/comments"
            client.send("comment", comments, {"body": words(30)}, self._token)
        else:
            client.send("api", f"{issues}?limit=5", None, self._token)

    def _bot(self, client: Client) -> None:
        secret = base64.b64encode(f"acme:{PASSWORD}".encode()).decode()
        proof = {"Authorization": f"Basic {secret}"} if "password" in self.switches else self._token
        client.send("bot", f"/api/v1/repos/acme/{random.choice(REPOSITORIES)}/labels", None, proof)

    def _edit(self, client: Client) -> None:
        path = f"/api/v1/repos/acme/website/contents/notes/{random.getrandbits(40)}.md"
        with self._editing:
            client.send("edit", path, {"content": "aGVsbG8K"}, self._token)

    def streams(self) -> list[Stream]:
        return [(12, browse), (3, self._api), (3, self._bot), (0.25, self._edit)]

    def lost_index(self, cure: ExitStack) -> None:
        """The index on comment.issue_id is dropped, so every issue's page scans 600,000 rows."""
        index = 'index "IDX_comment_issue_id"'
        self.psql("postgres-1", "gitea", f"drop {index}")
        cure.callback(self.psql, "postgres-1", "gitea", f"create {index} on comment (issue_id)")

    def password_bot(self, cure: ExitStack) -> None:
        """A bot changes from a token to a password, so Gitea runs PBKDF2 for each of its polls."""
        self.switch_on("password", cure)

    def slow_hook(self, cure: ExitStack) -> None:
        """A new pre-receive hook sleeps for 1.5 s, and each edit of a file waits for it."""
        hook = next(self.work.glob("gitea/**/acme/website.git")) / "hooks/pre-receive.d/policy"
        hook.write_text("#!/bin/sh\nsleep 1.5\n")
        hook.chmod(0o755)
        cure.callback(hook.unlink)

    incidents = [
        Incident(lost_index, "issue", r"postgres", r"select #"),
        Incident(password_bot, "bot", r"gitea.* running on the CPU", r"(?i)pbkdf2|password"),
        Incident(
            slow_hook, "edit", r"gitea.* (another process|sleep)", r"sleep|policy|pre-receive"
        ),
    ]
