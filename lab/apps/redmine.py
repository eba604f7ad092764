"""nginx, two hosts of Puma that run Redmine, PgBouncer and PostgreSQL."""

import os
import random
import re
import signal
from contextlib import ExitStack, suppress
from pathlib import Path

from lab.apps.application import Application, Incident
from lab.apps.estate import as_user
from lab.apps.users import Client, Stream, prose, zipf
from lab.rig.waiting import wait_until

ISSUES = 1500
CGROUPS = Path("/sys/fs/cgroup")
WEB_HOSTS = "redmine-1", "redmine-2"
DATABASE = """production: {adapter: postgresql, host: pgbouncer-1, port: 6432, database: postgres,
  username: postgres, pool: 5, prepared_statements: false, advisory_locks: false}
"""
POOLER = """[databases]
postgres = host={address} user=postgres
[pgbouncer]
listen_addr = *
unix_socket_dir =
auth_type = any
default_pool_size = 5
pool_mode = {mode}
"""
FILL = f"""Redmine::DefaultData::Loader.load('en')
Setting.rest_api_enabled = '1'
Setting.notified_events = []
Setting.issues_export_limit = '5000'
admin = User.find(1)
admin.update_columns(must_change_passwd: false)
texts = File.readlines('../issues.txt')
projects = (1..3).map {{ |n| Project.create!(name: "Team #{{n}}", identifier: "team#{{n}}") }}
Issue.insert_all((1..{ISSUES}).map {{ |n| {{
  project_id: projects[n % 3].id, tracker_id: 1, status_id: 1, author_id: 1, root_id: n, lft: 1,
  rgt: 2, priority_id: IssuePriority.default.id, subject: texts[n - 1][0, 40],
  description: texts[n - 1], created_on: n.hours.ago, updated_on: n.hours.ago }} }})
puts admin.api_key
"""
RAILS = "env -C redmine RAILS_ENV=production SECRET_KEY_BASE=only-a-test SCHEMA=/dev/null"


def words(count: int) -> str:
    return prose(count, 3000)


def dissolve(group: Path, heir: Path) -> None:
    def gone() -> bool:
        with suppress(OSError):  # A thread that is ending still counts.
            for pid in (group / "cgroup.procs").read_text().split():
                (heir / "cgroup.procs").write_text(pid)
            group.rmdir()
        return not group.exists()

    wait_until(gone, f"{group} to empty")


def browse(client: Client) -> None:
    project = f"/projects/team{zipf(3)}"
    visits = [
        ("issue", f"/issues/{zipf(ISSUES)}"),
        ("issues", f"{project}/issues"),
        ("project", project),
        ("api", f"{project}/issues.json?limit=10"),
        ("asset", "/favicon.ico"),
    ]
    client.send(*random.choices(visits, [5, 1.5, 1.5, 2, 2])[0])


class Redmine(Application):
    front = "edge-1"
    places = {
        "edge-1": [3],
        "redmine-1": [0],
        "redmine-2": [1],
        "pgbouncer-1": [2],
        "postgres-1": [2],
    }

    def _set_pooler(self, mode: str) -> None:
        address = self.estate.address["postgres-1"]
        self.estate.write("pgbouncer.ini", POOLER.format(address=address, mode=mode))

    def _install(self) -> None:
        estate = self.estate
        estate.shell(
            "cp -r /usr/share/redmine .; cd redmine; rm Gemfile.lock instances config/database.yml;"
            "mkdir -p instances/default; cd instances/default; mkdir config log tmp files public"
        )
        estate.write("redmine/instances/default/config/database.yml", DATABASE)
        estate.write("redmine/config/database.yml", DATABASE)
        estate.write("redmine/Gemfile.local", "gem 'pg'\ngem 'puma'\n")
        estate.write("issues.txt", "".join(f"{words(30 + zipf(200))}\n" for _ in range(ISSUES)))
        estate.write("redmine/fill.rb", FILL)
        self._key = estate.shell(
            f"{RAILS} bundle install --local --quiet;"
            f"{RAILS} bundle exec rake db:migrate;"
            f"{RAILS} bundle exec ruby -r./config/environment fill.rb"
        ).split()[-1]
        self.psql("postgres-1", "postgres", "analyze")

    def start(self) -> None:
        estate = self.estate
        self.start_postgres("postgres-1")
        self._set_pooler("transaction")
        estate.serve("pgbouncer-1", f"{as_user('postgres')} pgbouncer pgbouncer.ini")
        estate.await_port("pgbouncer-1", 6432)
        self._install()
        for host in WEB_HOSTS:
            estate.serve(host, f"{RAILS} bundle exec puma -e production -t 5:5 -p 3000")
        for host in WEB_HOSTS:
            estate.await_port(host, 3000)
        self.start_edge(
            "proxy_pass http://puma; proxy_set_header Host $host;",
            "upstream puma { server redmine-1:3000; server redmine-2:3000; }",
        )
        for _ in WEB_HOSTS:
            self.client().must("/issues/1")

    def _report(self, client: Client) -> None:
        issue = {"project_id": zipf(3), "subject": words(5), "description": words(40)}
        client.send("report", "/issues.json", {"issue": issue}, {"X-Redmine-API-Key": self._key})

    def _export(self, client: Client) -> None:
        if "exports" in self.switches:
            client.send("export", "/issues.csv?set_filter=1&c[]=all_inline&c[]=description")

    def streams(self) -> list[Stream]:
        return [(4, browse), (0.7, self._report), (0.5, self._export)]

    def cpu_quota(self, cure: ExitStack) -> None:
        """redmine-2 is given a quota of 15% of a CPU, so its Puma is throttled."""
        groups = dict(re.findall(r"(?m)^\d+:(\w*).*:/(.*)", Path("/proc/self/cgroup").read_text()))
        old = "cpu" in groups  # Version 1.
        own = CGROUPS / "cpu" / groups["cpu"] if old else CGROUPS / groups[""]
        group = (own if old else CGROUPS) / self.work.name
        group.mkdir()
        cure.callback(dissolve, group, own)
        (group / ("cpu.cfs_quota_us" if old else "cpu.max")).write_text("15000")
        (group / "cgroup.procs").write_text(str(self.estate.pid_of("redmine-2", "puma")))

    def csv_exports(self, cure: ExitStack) -> None:
        """A script exports all issues as CSV every 2 s, and other threads wait for Ruby's lock."""
        self.switch_on("exports", cure)

    def read_only(self, cure: ExitStack) -> None:
        """PostgreSQL is left read-only, as after a failover, so each write fails with 25006."""
        change = "set default_transaction_read_only = off; alter system {}; select pg_reload_conf()"
        setting = "default_transaction_read_only"
        self.psql("postgres-1", "postgres", change.format(f"set {setting} = on"))
        cure.callback(self.psql, "postgres-1", "postgres", change.format(f"reset {setting}"))

    def queued_migration(self, cure: ExitStack) -> None:
        """An ALTER TABLE waits for an idle transaction, and all who read `issues` wait for it."""
        psql = "psql -q -h postgres-1 -U postgres"
        reader = "echo 'begin; select count(*) from issues;'; sleep infinity"
        migration = "sleep 1; echo 'begin; alter table issues add due text; rollback;'"
        self.estate.beside(cure, f"({reader}) | {psql} & ({migration}) | {psql}; wait")

    def _reload_pooler(self, mode: str) -> None:
        self._set_pooler(mode)
        os.kill(self.estate.pid_of("pgbouncer-1", "pgbouncer"), signal.SIGHUP)

    def session_pooling(self, cure: ExitStack) -> None:
        """PgBouncer pools by session, so 5 of Rails' connections keep the pool and others wait."""
        self._reload_pooler("session")
        cure.callback(self._reload_pooler, "transaction")

    incidents = [
        Incident(cpu_quota, "issue", r"redmine-2(?! waiting on a lock)", r"quota|throttl"),
        Incident(csv_exports, "issue", r"redmine", r"(?i)csv|export"),
        Incident(read_only, "report", r"postgres", r"25006|read.only"),
        Incident(queued_migration, "issue", r"^[^;]*postgres", r"\block\b|alter"),
        Incident(session_pooling, "issue", r"pgbouncer", r"pool|limit"),
    ]
