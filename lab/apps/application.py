"""What each application provides, and the servers that several of them use."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar

from lab.apps.estate import NETWORK, Estate, as_user
from lab.apps.users import Client, Stream
from lab.rig.waiting import wait_until


@dataclass(frozen=True)
class Incident:
    """The patterns are held against the lead: a verdict's words before its first caveat."""

    cause: Callable[[Any, ExitStack], None]  # A method of its application. The stack has the cure.
    harms: str  # The kind of request, as clients log it, in which it shows most.
    place: str  # The lead points the right way if it has this.
    fix: str  # An engineer knows what to change if it also has this.

    @property
    def name(self) -> str:
        return self.cause.__name__

    @property
    def truth(self) -> str:
        return " ".join((self.cause.__doc__ or "").split())


class Application(ABC):
    front: ClassVar[str]  # The host that users reach, on port 443.
    places: ClassVar[Mapping[str, Sequence[int]]]  # As Estate takes them.
    incidents: ClassVar[Sequence[Incident]]

    def __init__(self, estate: Estate, tools: Path, log: Path) -> None:
        """`tools` has what tools/fetch-current has fetched."""
        self.estate = estate
        self.work = estate.work
        self.tools = tools
        self.switches: set[str] = set()  # What users do differently for now.
        self._log = log
        estate.make_certificate()

    @abstractmethod
    def start(self) -> None:
        """Starts every host, and fills the application with data."""

    @abstractmethod
    def streams(self) -> list[Stream]:
        ...

    def client(self) -> Client:
        return Client(self.front, self._log)

    def switch_on(self, name: str, cure: ExitStack) -> None:
        self.switches.add(name)
        cure.callback(self.switches.remove, name)

    def start_redis(self, host: str) -> None:
        bind = f"--bind {self.estate.address[host]}"
        self.estate.serve(host, f"redis-server {bind} --save '' --protected-mode no")

    def start_postgres(self, host: str) -> None:
        programs = f"{as_user('postgres')} {max(Path('/usr/lib/postgresql').glob('*/bin'))}"
        self.estate.shell(
            f"install -d -o postgres {host}; {programs}/initdb -A trust -E UTF8 -N {host};"
            f"echo 'host all all {NETWORK}0/24 trust' >>{host}/pg_hba.conf"
        )
        self.estate.serve(
            host,
            f"{programs}/postgres -D {host} -h {self.estate.address[host]} -k ''"
            " -c synchronous_commit=off -c max_wal_size=128MB",
        )
        wait_until(lambda: "accepting" in self.estate.shell(f"pg_isready -h {host} || true"), host)

    def psql(self, host: str, database: str, statements: str) -> None:
        self.estate.shell(
            f"psql -qAt -v ON_ERROR_STOP=1 -h {host} -U postgres {database}", statements
        )

    def nginx(self, host: str, servers: str) -> str:
        """Writes its settings, and returns its command."""
        folders = " ".join(
            f"{kind}_temp_path {host}-{kind};" for kind in ("client_body", "proxy", "fastcgi")
        )
        self.estate.write(
            f"{host}.conf",
            f"daemon off; pid {host}.pid; events {{}}"
            f" http {{ access_log off; {folders} {servers} }}",
        )
        return f"nginx -p {self.work} -e stderr -c {host}.conf"

    def start_edge(self, location: str, upstreams: str = "") -> None:
        """An nginx that ends TLS at the front."""
        tls = "listen 443 ssl; ssl_certificate edge.crt; ssl_certificate_key edge.key;"
        servers = f"{upstreams} server {{ {tls} location / {{ {location} }} }}"
        self.estate.serve(self.front, self.nginx(self.front, servers))
        self.estate.await_port(self.front, 443)
