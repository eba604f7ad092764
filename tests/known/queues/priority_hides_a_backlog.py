"""An overloaded RabbitMQ queue has messages of priority 0 and 5. `waiting` must be near the
broker's count.

CONTROL=1: the queue has no priorities.
"""

from tests.live.support.brokers import channel, finish, load, rabbitmq, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

rabbitmq()
admin = channel()
admin.queue_declare("orders", arguments={} if CONTROL else {"x-max-priority": 5})
worker(
    "worker-1",
    """
line = channel()
line.basic_qos(prefetch_count=1)
line.basic_consume("orders", lambda _, method, __, body: (work(body), line.basic_ack(method.delivery_tag)))
ready()
line.start_consuming()""",  # noqa: E501
)
shop(
    """import pika
line = channel()
put = lambda order: line.basic_publish("", "orders", message(order), pika.BasicProperties(priority=order["priority"]))"""  # noqa: E501
)
kinds = [{"priority": priority, "seconds": 0.05} for priority in (5, 0)]
load(6, 10, *kinds)
load(30, 22, *kinds)
finish()
length = admin.queue_declare("orders", passive=True).method.message_count
need(length > 150, f"the broker holds only {length}")
rows, why = tell()
waiting = sum(row["waiting"] for row in rows)
verdict(
    why["state"] == "backlog" and waiting >= 0.7 * length,
    f"a backlog of {length}",
    f"{why['state']}, with {waiting} waiting",
)
