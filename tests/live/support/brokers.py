"""Brokers, with a shop that makes jobs and workers that run them. Each logs what it really did."""

import http.client
import json
import os
import shutil
import time
from pathlib import Path

from tests.live.support.outcome import NOT_INSTALLED
from tests.live.support.recorded import (
    DIR,
    PYTHON,
    await_port,
    log_of,
    need,
    objects,
    recorders,
    run,
    spawn,
    stitch,
    trace,
    until,
    write,
)

HERE = Path(__file__).resolve().parent
shutil.copy(HERE / "brokers_app.py", "app.py")
os.environ["PYTHONPATH"] += f":{DIR}"
os.environ.update(PYTHONDONTWRITEBYTECODE="1", C_FORCE_ROOT="1", SHOP_FOLDER=DIR)


def host(name, command, port=None, flags=(), **options):
    """Runs a program under a recorder of its own. The host `web-1` has the tier `web`."""
    os.makedirs("recordings", exist_ok=True)
    own = [
        f"--output=recordings/{name}.stitch",
        f"--host={name}",
        f"--tier={name.rpartition('-')[0]}",
    ]
    own += ["--name-routes", "--ring-size=8M"]
    recorders.append(
        trace(name, "record", *own, *flags, *(["--", *command] if command else []), **options)
    )
    if port:
        await_port(port)
    return recorders[-1]


def finish():
    """Ends the recordings. A run that lost events is void."""
    time.sleep(1)
    for process in recorders:
        process.terminate()
    for process in recorders:
        process.wait(60)
        need(" 0 lost" in log_of(process), f"{process.name} lost events")


SOURCE = ["--input=recordings"]


def ask(*words):
    return objects(*words, *SOURCE)


def tell():
    """Prints and returns what `queues` and `why` say."""
    print(stitch("queues", *SOURCE).partition("\n\n")[0])
    why = ask("why")[0]
    print(f"why: {why['state']}: {why['verdict']}")
    return ask("queues"), why


def program(name, text, *words, python=PYTHON):
    """The command for a program that starts with `from app import *`."""
    return [python, write(f"{name}.py", "from app import *\n" + text), *map(str, words)]


def redis(server="redis-server", port=6379):
    spawn([server, "--bind", "127.0.0.1", "--save", "", "--port", str(port)], f"redis-{port}")
    await_port(port)


def redis_cli(*words):
    return run("redis-cli", *map(str, words)).stdout.strip()


def rabbitmq():
    spawn(["epmd", "-address", "127.0.0.1"], "epmd")
    await_port(4369)
    erlang = "+S 2 +sbwt none +sbwtdcpu none +sbwtdio none -start_epmd false"
    settings = {"NODENAME": "rabbit@localhost", "NODE_IP_ADDRESS": "127.0.0.1", "LOG_BASE": DIR}
    settings |= {"MNESIA_BASE": f"{DIR}/mnesia", "ENABLED_PLUGINS_FILE": f"{DIR}/plugins"}
    settings |= {"SERVER_ADDITIONAL_ERL_ARGS": erlang}
    env = (
        os.environ | {f"RABBITMQ_{name}": value for name, value in settings.items()} | {"HOME": DIR}
    )
    spawn(["/usr/lib/rabbitmq/bin/rabbitmq-server"], "rabbitmq", env=env)
    until(lambda: ":5672 " in run("ss", "-ltn").stdout, 100, "RabbitMQ")


def channel():
    import pika

    return pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1", heartbeat=0)).channel()


def kafka(name="kafka"):
    """librdkafka's mock broker, with the topic `orders` in four partitions. Returns its address."""
    text = """import confluent_kafka
host = confluent_kafka.Producer({"test.mock.num.brokers": 1})
print("port", host.list_topics("orders").brokers[1].port, flush=True)
time.sleep(3600)"""
    broker = spawn(program("mock", text), name)
    return "127.0.0.1:" + until(lambda: log_of(broker).partition("port ")[2].strip(), 40, name)


def shop(text, *words, name="shop-1", port=8000, python=PYTHON):
    """`text` defines put(order), which each request calls."""
    return host(
        name, program(f"shop_{port}", f"{text}\nserve({port}, put)", *words, python=python), port
    )


def bank():
    """The server that each job calls, if work() is told to."""
    return host("bank-1", program("bank", "serve(8001)"), 8001)


def worker(name, text, *words, python=PYTHON):
    """`text` calls ready() once it is connected."""
    before = len(truth("ready"))
    process = host(name, program(name.replace("-", "_"), text, *words, python=python))
    until(lambda: len(truth("ready")) > before, 60, name)
    return process


def celery(broker, tasks, flags, settings="", name="worker-1"):
    """Writes tasks.py, and starts a stock Celery worker on it."""
    head = f"from app import *\nimport celery\napp = celery.Celery(broker='{broker}')\n"
    write("tasks.py", f"{head}app.conf.update(task_default_queue='orders', {settings})\n{tasks}")
    words = f"-m celery -A tasks worker --without-mingle --without-gossip -l info -n {name} {flags}"
    process = host(name, [PYTHON, *words.split()])
    until(lambda: " ready." in log_of(process), 90, name)
    return process


_orders = 0


def sent():
    return _orders


def order(port=8000, **fields):
    """The client's port tells which order a request was."""
    global _orders
    number = _orders = _orders + 1
    link = http.client.HTTPConnection("127.0.0.1", port, 30, ("127.0.0.1", 10000 + number))
    link.request("POST", "/orders", json.dumps({"n": number, **fields}).encode())
    need(link.getresponse().status == 200, "the shop failed")
    link.close()
    return number


def load(rate, seconds, *kinds, port=8000):
    """Sends orders one by one, with each of `kinds` in turn."""
    start = time.monotonic()
    for number in range(round(rate * seconds)):
        time.sleep(max(start + number / rate - time.monotonic(), 0))
        order(port, **(kinds[number % len(kinds)] if kinds else {}))


def truth(event):
    """The programs' own log."""
    lines = (
        Path("truth.jsonl").read_text().split("\n")[:-1] if os.path.exists("truth.jsonl") else []
    )
    return [line for line in map(json.loads, lines) if line["event"] == event]


def drain(runs=None, seconds=60):
    until(lambda: len(truth("ran")) >= (runs or _orders), seconds, "the jobs")


def port_of(hop):
    return int((hop["client"] or ":0").rpartition(":")[2])


def listed():
    """Returns the jobs, and the shop's requests by their order's number."""
    found = ask("requests", "--origin=all")
    asked = {
        port_of(one["hops"][0]) - 10000: one for one in found if one["hops"][0]["tier"] == "shop"
    }
    return [one for one in found if one["origin"] == "job"], asked


def runs_of(job):
    """The logged runs whose calls to the bank this job has."""
    ports = {port_of(hop) for hop in job["hops"] if hop["tier"] == "bank"}
    return [one for one in truth("ran") if one.get("port") in ports]


def count(values):
    values = list(map(str, values))
    return {value: values.count(value) for value in sorted(set(values))}


def installed(variable, path):
    """A file of a program that `make live-deps` does not install, in that variable's folder."""
    found = Path(os.environ.get(variable, "/nonexistent"), path)
    if not found.exists():
        print(f"{variable} has no {path}: see this script's head", flush=True)
        os._exit(NOT_INSTALLED)
    return str(found)


def tool(path):
    return installed("QUEUES_ENV", path)
