"""Requests wait for locks whose words are no pthread mutex's. Each is still a `lock`.

A thread named keeper holds the lock for 60 ms at a time, and lets it go for 5. The first half of
the requests is not judged: stacks lack the libraries that were loaded in the last few seconds.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.live.support.graphs import Rig, get
from tests.live.support.script import LIVE, verdict, write

RUST = """
use std::{io::*, net::*, sync::*, thread::*, time::*};
static RATES: RwLock<()> = RwLock::new(());
fn main() {
  Builder::new().name("keeper".into()).spawn(|| loop {
    { let _held = RATES.write(); sleep(Duration::from_millis(60)); }
    sleep(Duration::from_millis(5));
  }).unwrap();
  for client in TcpListener::bind("127.0.0.1:8001").unwrap().incoming() {
    let mut client = client.unwrap();
    spawn(move || if client.read(&mut [0; 999]).unwrap_or(0) > 0 {
      drop(RATES.read());
      let _ = client.write(b"HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n");
    });
  }
}"""
ABSEIL = """
#include <absl/synchronization/mutex.h>
#include <netinet/in.h>
#include <pthread.h>
#include <unistd.h>
#include <thread>
absl::Mutex rates;
int main() {
  std::thread([] {
    pthread_setname_np(pthread_self(), "keeper");
    for (;; usleep(5000)) { absl::MutexLock held(&rates); usleep(60000); }
  }).detach();
  const int door = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address = {AF_INET, htons(8002)};
  bind(door, (const sockaddr*)&address, sizeof(address));
  listen(door, 64);
  while (true) std::thread([client = accept(door, nullptr, nullptr)] {
    char text[999];
    if (read(client, text, sizeof(text)) > 0) {
      { absl::MutexLock held(&rates); }
      dprintf(client, "HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n");
    }
    close(client);
  }).detach();
}"""
RUBY = """
require "socket"; require "monitor"
RATES = Monitor.new
Thread.new { loop { RATES.synchronize { sleep 0.06 }; sleep 0.005 } }.name = "keeper"
door = TCPServer.new("127.0.0.1", 8003)
loop { Thread.new(door.accept) { |client|
  if client.gets("\\r\\n\\r\\n")
    RATES.synchronize {}
    client.write("HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n")
  end
  client.close
} }"""
PORTS = {"rust": 8001, "abseil": 8002, "ruby": 8003}


def ask(port):
    for _ in range(120):
        get(port)
        time.sleep(0.02)


rig = Rig()
if LIVE:
    subprocess.run(["rustc", "-O", "-Cstrip=symbols", write("rust.rs", RUST)], check=True)
    flags = "-O1", "-w", "-pthread", "-labsl_synchronization", "-oabseil"
    subprocess.run(["g++", write("abseil.cc", ABSEIL), *flags], check=True)
    commands = ["./rust"], ["./abseil"], ["ruby", write("shop.rb", RUBY)]
    for (tier, port), command in zip(PORTS.items(), commands):
        rig.host(tier, command, port)
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(ask, 2 * list(PORTS.values())))
found, parts = rig.requests(), {}
for tier in PORTS:
    own = [each for each in found if each["hops"][0]["tier"] == tier]
    rows = [row for each in own[len(own) // 2 :] for row in each["blame"]]
    held = [row for row in rows if (row["holder"] or {}).get("thread") == "keeper"]
    parts[tier] = sum(row["ns"] for row in held if row["kind"] == "lock") / sum(
        row["ns"] for row in held
    )
verdict(
    min(parts.values()) > 0.9,
    "of the waits for the keeper, these are a lock: "
    + ", ".join(f"{tier} {part:.0%}" for tier, part in parts.items()),
)
