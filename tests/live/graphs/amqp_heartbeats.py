"""Messages and heartbeats pass through RabbitMQ with no answers. None of them is a request."""

from tests.live.support.graphs import Rig
from tests.live.support.runtimes import rabbitmq
from tests.live.support.script import LIVE, verdict
from tests.live.support.stores import COUNT, run_shop

SHOP = """import pika, threading
def connect():
    return pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1", heartbeat=4)).channel()
sender, reader = connect(), connect()
reader.queue_declare("receipts")
reader.basic_consume("receipts", lambda channel, got, *_: channel.basic_ack(got.delivery_tag))
threading.Thread(target=reader.start_consuming, daemon=True).start()
def use(number):
    sender.basic_publish("", "receipts", b"a receipt")
"""

rig = Rig()
if LIVE:
    rig.host("rabbit", rig.plain("broker", rabbitmq(), 5672).pid)
    run_shop(rig, SHOP, at_once=1)
found = rig.requests()
roots = [request["hops"][0] for request in rig.ask("requests", "--origin=all")]
invented = sum((root["server"] or "").endswith(":5672") for root in roots)
verdict((len(found), invented) == (COUNT, 0), f"{len(found)} listed, and {invented} at the broker")
