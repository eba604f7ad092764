"""Each request waits until its record is written, and one write has those of several requests.

A call is in only one graph, so each of the others must have a doubt. The Kafka broker is
librdkafka's mock. A task and a goroutine make batches in the same way, for nginx.
"""

import http.client
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, log, need, out, until, verdict, write

BROKER = """import confluent_kafka, time
host = confluent_kafka.Producer({"test.mock.num.brokers": 1, "test.mock.broker.rtt": 2})
print(host.list_topics("orders").brokers[1].port, flush=True)
time.sleep(600)
"""
PYTHON = """import asyncio, confluent_kafka, socket, sys, threading
manner, port, broker = sys.argv[1:]
REPLY, waiting = b"HTTP/1.1 204 No Content\\r\\n\\r\\n", []
if manner != "task":
    sender = confluent_kafka.Producer({"bootstrap.servers": f"127.0.0.1:{broker}"})
    sender.list_topics("orders")
    threading.Thread(target=lambda: list(iter(lambda: sender.poll(1), None)), daemon=True).start()
def produce(then):
    sender.produce("orders", b"an order", partition=0, on_delivery=lambda *_: then())
def talk(link):
    while link.recv(999):
        produce((done := threading.Event()).set)
        done.wait()
        link.sendall(REPLY)
async def serve(reader, writer):
    loop = asyncio.get_running_loop()
    while await reader.read(999):
        done = loop.create_future()
        if manner == "task": waiting.append(done), some.set()
        else: produce(lambda: loop.call_soon_threadsafe(done.set_result, 0))
        await done
        writer.write(REPLY)
async def main():
    await asyncio.start_server(serve, "127.0.0.1", port)
    reader, writer = await asyncio.open_connection("127.0.0.1", 8000)
    while await some.wait():
        await asyncio.sleep(0.005)
        batch, waiting[:] = waiting[:], []
        some.clear()
        writer.write(b"GET / HTTP/1.1\\r\\nHost: store\\r\\n\\r\\n")
        await reader.read(999)
        for done in batch: done.set_result(0)
some = asyncio.Event()
if manner != "threads": asyncio.run(main())
listener = socket.create_server(("127.0.0.1", int(port)))
while True: threading.Thread(target=talk, args=[listener.accept()[0]]).start()
"""
GO = """package main
import ("net"; "net/http"; "time")
func main() {
  waiting := make(chan chan int, 99)
  go func() {
    store, _ := net.Dial("tcp", "127.0.0.1:8000")
    for first := range waiting {
      time.Sleep(5 * time.Millisecond)
      batch := []chan int{first}
      for len(waiting) > 0 { batch = append(batch, <-waiting) }
      store.Write([]byte("GET / HTTP/1.1\\r\\nHost: store\\r\\n\\r\\n"))
      store.Read(make([]byte, 999))
      for _, done := range batch { close(done) }
    }
  }()
  http.ListenAndServe("127.0.0.1:8004", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
    done := make(chan int)
    waiting <- done
    <-done
  }))
}"""
PORTS = {"threads": 8001, "loop": 8002, "task": 8003, "go": 8004}
CLIENTS, TIMES = 4, 100


def ask(port):
    link = http.client.HTTPConnection("127.0.0.1", port)
    for _ in range(TIMES):
        time.sleep(random.uniform(0, 0.04))
        get(port, link=link)


rig = Rig()
if LIVE:
    store = "server { listen 127.0.0.1:8000; keepalive_requests 9999; return 204; }"
    rig.host("store", rig.nginx("store", store), 8000)
    rig.host("kafka", [sys.executable, "-c", BROKER])
    broker = until(lambda: out(rig.hosts[1]).strip(), 30, "the broker")
    for tier, port in PORTS.items():
        python = [sys.executable, write("app.py", PYTHON), tier, str(port), broker]
        rig.host(tier, [rig.go("app", GO)] if tier == "go" else python, port)
        with ThreadPoolExecutor(CLIENTS) as clients:
            list(clients.map(ask, [port] * CLIENTS))
found = [each for each in rig.requests() if each["hops"][0]["tier"] in PORTS]
need(len(found) == len(PORTS) * CLIENTS * TIMES, f"{len(found)} requests")
for tier in PORTS:
    own = [each for each in found if each["hops"][0]["tier"] == tier]
    log(tier, "".join("Xx.?"[2 * (len(each["hops"]) > 1) + bool(each["doubts"])] for each in own))
wrong = sum(len(each["hops"]) == 1 and not each["doubts"] for each in found)
verdict(not wrong, f"{wrong} of {len(found)} requests lack their write and have no doubt")
