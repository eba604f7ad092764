"""HAProxy, and a SolrCloud of two JVMs that call each other over HTTP/2 inside TLS."""

import random
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlencode

from lab.apps.application import Application, Incident
from lab.apps.estate import as_user
from lab.apps.users import Client, Stream, prose, zipf
from lab.rig.waiting import wait_until

DOCUMENTS = 200_000
PORTS = {"solr-1": 8983, "solr-2": 8984}
ZOOKEEPER = 9983  # Inside solr-1's JVM.
AS_NOBODY = as_user("nobody", "nogroup")
HAPROXY = """global
  maxconn 1000
  nbthread 2
defaults
  mode http
  timeout connect 2s
  timeout client 60s
  timeout server 60s
listen search
  bind :443 ssl crt edge.pem
  balance roundrobin
  server s1 solr-1:8983 ssl verify none
  server s2 solr-2:8984 ssl verify none
"""


def words(count: int) -> str:
    return prose(count, 60_000)


def document(number: int) -> dict[str, object]:
    return {
        "id": str(number),
        "name_t": words(6),
        "about_t": words(30),
        "brand_s": f"b{zipf(500)}",
        "shelf_s": f"s{zipf(40)}",
        "price_f": round(random.random() * 500, 2),
    }


def select(client: Client, kind: str, **query: object) -> None:
    client.send(kind, f"/solr/catalog/select?{urlencode(query)}")


def shopper(client: Client) -> None:
    pick = random.random()
    if pick < 0.6:
        facets = {"facet": "true", "facet.field": "brand_s"}
        select(client, "search", q=words(2), df="about_t", **facets)
    elif pick < 0.85:
        select(client, "shelf", q=f"shelf_s:s{zipf(40)}", sort="price_f asc", rows=24)
    else:
        client.send("get", f"/solr/catalog/get?id={zipf(DOCUMENTS - 1)}")


class Solr(Application):
    front = "haproxy-1"
    places = {"haproxy-1": [2], "solr-1": [0], "solr-2": [1]}

    @property
    def _package(self) -> Path:
        return self.tools / "solr"

    def _start_node(self, host: str, flags: str = "") -> None:
        home, keys = self.work / host, self.work / "solr.p12"
        self.estate.shell(f"install -d -o nobody {host} {host}/logs")
        self.estate.serve(
            host,
            f"{AS_NOBODY} env HOME={home} JAVA_HOME={self._package}/lib/jvm SOLR_HEAP=600m"
            f" SOLR_HOST_ADVERTISE={host} SOLR_HOST={host} SOLR_HOST_BIND=0.0.0.0"
            f" SOLR_LOGS_DIR={home}/logs SOLR_PID_DIR={home} SOLR_LOG_LEVEL=WARN"
            " SOLR_ULIMIT_CHECKS=false SOLR_SECURITY_MANAGER_ENABLED=false"
            " SOLR_SSL_ENABLED=true SOLR_SSL_CHECK_PEER_NAME=false"
            f" SOLR_SSL_KEY_STORE={keys} SOLR_SSL_KEY_STORE_PASSWORD=secret"
            f" SOLR_SSL_TRUST_STORE={keys} SOLR_SSL_TRUST_STORE_PASSWORD=secret"
            " SOLR_OPTS=-Dsolr.zookeeper.embedded.host=0.0.0.0"
            f" {self._package}/libexec/apache-solr/bin/solr start -f -p {PORTS[host]}"
            f" --solr-home {home} {flags}",
        )
        self.estate.await_port(host, PORTS[host])

    def start(self) -> None:
        self.estate.shell(
            f"{self._package}/lib/jvm/bin/keytool -genkeypair -alias solr -keyalg EC"
            " -storepass secret -keystore solr.p12 -dname CN=solr"
            " -ext SAN=DNS:solr-1,DNS:solr-2,DNS:localhost;"
            "chmod 644 solr.p12; cat edge.crt edge.key >edge.pem"
        )
        self._start_node("solr-1")
        self.estate.await_port("solr-1", ZOOKEEPER)
        self._start_node("solr-2", f"-z solr-1:{ZOOKEEPER}")
        self.estate.write("haproxy.cfg", HAPROXY)
        self.estate.serve("haproxy-1", "haproxy -db -f haproxy.cfg")
        self.estate.await_port("haproxy-1", 443)
        client, admin = self.client(), "/solr/admin/collections?action="
        status = f"{admin}CLUSTERSTATUS"
        wait_until(lambda: client.send("setup", status)[1].count(b"_solr") >= 2, "both nodes")
        client.must(f"{admin}CREATE&name=catalog&numShards=2")
        for first in range(0, DOCUMENTS, 5000):
            client.must("/solr/catalog/update", [document(n) for n in range(first, first + 5000)])
        client.must("/solr/catalog/update?commit=true")

    def _feed(self, client: Client) -> None:
        commit = "commit=true" if "commit" in self.switches else "commitWithin=60000"
        documents = [document(random.randrange(DOCUMENTS)) for _ in range(10)]
        client.send("feed", f"/solr/catalog/update?{commit}", documents)

    def _crawler(self, client: Client) -> None:
        if "crawler" in self.switches:
            start = random.randrange(100_000, 150_000)
            select(client, "crawler", q="*:*", sort="price_f asc", start=start, rows=20)

    def streams(self) -> list[Stream]:
        return [(20, shopper), (2, self._feed), (0.8, self._crawler)]

    def commit_storm(self, cure: ExitStack) -> None:
        """The feed commits each update, so Solr writes a segment and opens a searcher each time."""
        self.switch_on("commit", cure)

    def heap_dumps(self, cure: ExitStack) -> None:
        """A job runs jcmd GC.class_histogram on solr-2 every 3 s, which stops that JVM."""
        jcmd = f"{self._package}/lib/jvm/bin/jcmd {self.estate.pid_of('solr-2', 'java')}"
        count = f"{AS_NOBODY} {jcmd} GC.class_histogram | tail -1"
        self.estate.beside(cure, f"while :; do {count}; sleep 3; done")

    def deep_paging(self, cure: ExitStack) -> None:
        """A crawler pages 100,000 results deep, so both JVMs spend their CPU on sorting."""
        self.switch_on("crawler", cure)

    # Solr may not recover from deep paging.
    incidents = [
        Incident(commit_storm, "feed", r"solr", r"(?i)commit|IndexWriter|openNewSearcher|fsync"),
        Incident(heap_dumps, "search", r"solr-2", r"jcmd"),
        Incident(deep_paging, "search", r"solr.* CPU", r"(?i)sort|mergeIds|TopField|PriorityQueue"),
    ]
