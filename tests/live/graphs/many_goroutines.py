"""A request keeps the calls of only 1,024 of its goroutines.

The rest become requests, and it is `complete`.

The handler starts a goroutine for each of 2,000 items, eight at a time. CONTROL=1: 1,000 items.
"""

import time

from tests.live.support.graphs import Rig, get
from tests.live.support.script import CONTROL, LIVE, verdict

APP = """package main
import ("net/http"; "os"; "strconv"; "sync"; "github.com/gomodule/redigo/redis")
func main() {
  items, _ := strconv.Atoi(os.Args[1])
  pool := &redis.Pool{MaxIdle: 8,
    Dial: func() (redis.Conn, error) { return redis.Dial("tcp", "127.0.0.1:6379") }}
  http.ListenAndServe("127.0.0.1:8001",
      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
    var all sync.WaitGroup
    turns := make(chan bool, 8)
    for i := 0; i < items; i++ {
      turns <- true
      all.Add(1)
      go func() {
        link := pool.Get()
        if _, err := link.Do("GET", "item"); err != nil { panic(err) }
        link.Close()
        <-turns
        all.Done()
      }()
    }
    all.Wait()
  }))
}
"""
ITEMS, TIMES = 1000 if CONTROL else 2000, 3


def test(rig):
    if LIVE:
        rig.host("redis", ["redis-server", "--port", "6379", "--save", ""], 6379)
        rig.host("shop", [rig.go("shop", APP), str(ITEMS)], 8001)
        time.sleep(1)
        for _ in range(TIMES):
            assert get(8001, "/batch")[0] == 200
            time.sleep(0.5)
    found = rig.requests()
    batches = [r for r in found if r["hops"][0]["tier"] == "shop"]
    assert len(batches) == TIMES
    return (
        len(found) != TIMES,
        (
            f"{TIMES} requests of {ITEMS} calls: {len(found)} listed, with"
            f" {[len(r['hops']) - 1 for r in batches]} callees, and"
            f" {sum(not r['doubts'] for r in batches)} complete"
        ),
    )


broken, figure = test(Rig())
verdict(not broken, figure)
