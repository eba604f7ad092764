"""An import floods a RabbitMQ queue, and an operator purges it. The worker is idle for the next 25
s, and the broker holds nothing. So no message waits, and the backlog has ended.

CONTROL=1: the worker runs them all.
"""

import time

from tests.live.support.brokers import channel, drain, finish, load, rabbitmq, shop, tell, worker
from tests.live.support.recorded import CONTROL, need, verdict

rabbitmq()
admin = channel()
admin.queue_declare("orders")
worker(
    "worker-1",
    """
line = channel()
line.basic_qos(prefetch_count=1)
line.basic_consume("orders", lambda _, method, __, body: (work(body), line.basic_ack(method.delivery_tag)))
ready()
line.start_consuming()""",  # noqa: E501
)
shop("line = channel()\nput = lambda order: line.basic_publish('', 'orders', message(order))")
load(5, 10, {"seconds": 0.05})
load(75, 4, {"seconds": 0.05})
drain() if CONTROL else print("purged", admin.queue_purge("orders").method.message_count)
time.sleep(25)
need(admin.queue_declare("orders", passive=True).method.message_count == 0, "messages wait")
finish()
rows, why = tell()
verdict(
    rows[0]["waiting"] < 3 and not rows[0]["backlog"],
    "none waiting, and no backlog that goes on",
    f"{rows[0]['waiting']} waiting, for {rows[0]['oldest_ns'] / 1e9:.1f} s",
)
