"""RabbitMQ copies each event to the queues `mail` and `audit`. Their consumers are of one tier, and
audit's falls behind. Its messages wait, and that is a backlog.

CONTROL=1: the two consumers have a tier each.
"""

from tests.live.support.brokers import channel, finish, load, rabbitmq, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

WORKER = """
line = channel()
def handle(_, method, __, body):
    work(json.loads(body) | ({"seconds": 0.005} if ARGS[0] == "mail" else {}))
    line.basic_ack(method.delivery_tag)
line.basic_qos(prefetch_count=1)
line.basic_consume(ARGS[0], handle)
ready()
line.start_consuming()"""
rabbitmq()
admin = channel()
admin.exchange_declare("events", "topic")
for number, queue in enumerate(("mail", "audit"), 1):
    admin.queue_declare(queue)
    admin.queue_bind(queue, "events", "order.*")
    worker(f"{queue if CONTROL else 'worker'}-{number}", WORKER, queue)
shop(
    "line = channel()\nput = lambda order: line.basic_publish('events', 'order.created',"
    " message(order))"
)
load(10, 10, {"seconds": 0.005})
load(10, 20, {"seconds": 0.5})
finish()
length = admin.queue_declare("audit", passive=True).method.message_count
need(length > 130, f"the broker holds only {length}")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows)
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * length,
    f"a backlog of {length}",
    f"{why['state']}, with {waiting} waiting",
)
