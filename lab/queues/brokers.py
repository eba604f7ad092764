"""Brokers that listen on loopback, and keep nothing."""

import sys

from lab.rig.network import free_address, free_port, port_of
from lab.rig.waiting import wait_until
from lab.suite.run import Run

KAFKA = """import confluent_kafka, sys, time
host = confluent_kafka.Producer({"test.mock.num.brokers": 1})
print("port", host.list_topics("orders").brokers[1].port, flush=True)
time.sleep(3600)
"""


def start_broker(run: Run, kind: str, traced: bool) -> str:
    """Returns its address."""
    tier, address = ("broker" if traced else None), free_address()
    if kind == "redis":
        server = ["redis-server", "--bind", "127.0.0.1", "--save", "", "--port", port_of(address)]
        return run.serve("broker-1", tier, address, *server)
    if kind == "kafka":
        run.spawn("broker-1", [sys.executable, "-c", KAFKA])
        log = run.folder / "broker-1.log"
        port = wait_until(lambda: log.read_text().partition("port ")[2].strip(), "Kafka's mock")
        return f"127.0.0.1:{port}"
    return start_rabbitmq(run, tier, address)


def start_rabbitmq(run: Run, tier: str | None, address: str) -> str:
    mapper = free_address()
    run.serve("epmd", None, mapper, "epmd", "-address", "127.0.0.1", "-port", port_of(mapper))
    settings = {
        "NODENAME": "rabbit@localhost",
        "NODE_IP_ADDRESS": "127.0.0.1",
        "NODE_PORT": port_of(address),
        "DIST_PORT": free_port(),
        "MNESIA_BASE": run.scratch / "mnesia",
        "LOG_BASE": run.scratch,
        "ENABLED_PLUGINS_FILE": run.scratch / "plugins",
        "SERVER_ADDITIONAL_ERL_ARGS": "+S 2 -start_epmd false "
        "-kernel inet_dist_use_interface {127,0,0,1}",
    }
    environment = [f"RABBITMQ_{name}={value}" for name, value in settings.items()]
    environment += [f"HOME={run.scratch}", f"ERL_EPMD_PORT={port_of(mapper)}"]
    server = "/usr/lib/rabbitmq/bin/rabbitmq-server"
    return run.serve("broker-1", tier, address, "env", *environment, server)
