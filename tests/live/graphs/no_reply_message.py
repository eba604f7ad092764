"""After a message with no reply, a database's next hop goes to the request before.

Go's database/sql closes each prepared statement, which MariaDB does not answer. CONTROL=1 sets the
driver's interpolateParams, so nothing is prepared.
"""

import http.client
import os
import time

from tests.live.support.graphs import Rig, draw, get
from tests.live.support.script import CONTROL, DIR, LIVE, verdict

APP = """package main
import ("database/sql"; "fmt"; "net/http"; "os"; _ "github.com/go-sql-driver/mysql")
func main() {
  db, _ := sql.Open("mysql", "root@tcp(127.0.0.1:3306)/?interpolateParams=" + os.Args[1])
  http.ListenAndServe("127.0.0.1:8001",
      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    var text string
    if err := db.QueryRow("select ?", "a").Scan(&text); err != nil { panic(err) }
    fmt.Fprint(w, text)
  }))
}
"""
COUNT = 200


def test(rig):
    if LIVE:
        app = rig.go("shop", APP)
        os.mkdir("data")
        rig.host(
            "mariadb",
            [
                "mariadbd",
                "--no-defaults",
                f"--datadir={DIR}/data",
                "--user=root",
                "--skip-grant-tables",
                "--bind-address=127.0.0.1",
                f"--socket={DIR}/socket",
                "--innodb-use-native-aio=0",
                "--innodb-log-file-size=8M",
            ],
            3306,
        )
        rig.host("shop", [app, "true" if CONTROL else "false"], 8001)
        time.sleep(1)
        link = http.client.HTTPConnection("127.0.0.1", 8001)
        for _ in range(COUNT):  # One at a time.
            assert get(8001, link=link)[0] == 200
            time.sleep(0.05)
    found = [r for r in rig.requests() if r["hops"][0]["tier"] == "shop"]
    assert len(found) == COUNT
    # All hosts share a clock, so a callee that ends after the next request began is that one's.
    wrong = [
        r
        for r, after in zip(found, found[1:])
        if any(hop["end_mono_ns"] > after["hops"][0]["start_mono_ns"] for hop in r["hops"])
    ]
    incomplete = sum(bool(r["doubts"]) for r in found)
    print(draw(found[COUNT // 2]))
    unknown = sum(row["ns"] for r in found for row in r["blame"] if row["kind"] == "unknown")
    return (
        len(wrong) + incomplete > 2,
        (
            f"{len(wrong)} of {COUNT} graphs hold a hop of the next request; {incomplete} are"
            f" incomplete; {100 * unknown / sum(r['latency_ns'] for r in found):.0f}% of the time"
            " is unknown"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
