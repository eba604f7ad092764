"""Hops at stores, and calls to them, have their statement or command, and the code of an error."""

import os
import re
from collections import Counter

from tests.live.support.graphs import Rig, get
from tests.live.support.script import DIR, LIVE, STITCH, keep, kept, run, until, verdict

COUNT = 20
SHOP = """package main
import ("database/sql"; "net/http"; "github.com/gomodule/redigo/redis"
    _ "github.com/go-sql-driver/mysql"; _ "github.com/lib/pq")
func main() {
    orders, _ := sql.Open("postgres", "host=127.0.0.1 user=postgres sslmode=disable")
    stock, _ := sql.Open("mysql", "root@tcp(127.0.0.1)/")
    cache, _ := redis.Dial("tcp", "127.0.0.1:6379")
    first, _ := orders.Prepare("SELECT length($1) /* Wilhelmina */")
    second, _ := stock.Prepare(`SELECT concat(?, "Wilhelmina")`)
    http.HandleFunc("/", func(http.ResponseWriter, *http.Request) {
        first.Exec("Wilhelmina")
        orders.Exec("select 4929 / 0")
        second.Exec("Wilhelmina")
        stock.Exec("select missing, 'Wilhelmina'")
        cache.Do("hgetall", "Wilhelmina")
    })
    http.ListenAndServe("127.0.0.1:8000", nil)
}"""
WANTED = {
    ("select length(?)", None),
    ("select ? / ?", "PostgreSQL error 22012"),
    ("select concat(?)", None),
    ("select missing, ?", "MySQL error 1054"),
    ("HGETALL", None),
}

rig = Rig()
if LIVE:
    os.environ["XDG_STATE_HOME"] = DIR
    os.mkdir("my")
    mariadb = "/usr/sbin/mariadbd --no-defaults --user=root --skip-grant-tables".split()
    rig.host("mariadb", [*mariadb, f"--datadir={DIR}/my", f"--socket={DIR}/socket"], 3306, ())
    rig.host("postgres", rig.postgres(), 5432, ())
    rig.host("redis", ["redis-server", "--save", ""], 6379, ())
    until(lambda: "ready" in open("pg/postmaster.pid").read(), 30, "PostgreSQL")
    rig.host("shop", [rig.go("shop", SHOP)], 8000, ["--name-statements"])
    for _ in range(COUNT):
        get(8000, "/orders/7")
found = [request for request in rig.requests() if request.get("endpoint") == "GET /orders/*"]
served = [hop for request in found for hop in request["hops"][1:]]
if LIVE:
    ids = {hop["operation"] for hop in served if re.match("select #", hop.get("operation") or "")}
    keep({name: run(STITCH, "statement", name).stdout.strip() for name in ids})
shapes = kept()
hops = Counter((shapes.get(h.get("operation"), h.get("operation")), h.get("code")) for h in served)
(shown,) = rig.ask("show", found[-1]["id"])
calls = {(call.get("operation"), call.get("code")) for call in shown["hops"][0]["calls"]}
verdict(
    hops == dict.fromkeys(WANTED, COUNT) and calls == WANTED,
    f"{hops}; calls: {sorted(calls, key=str)}",
)
