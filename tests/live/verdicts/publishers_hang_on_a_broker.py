"""RabbitMQ's memory alarm stops it from reading, and the workers that publish hang."""

import subprocess
import sys

from tests.live.support.runtimes import rabbitmq
from tests.live.support.verdicts import run

SERVER = """import pika, socket, threading
def work():
    channel = pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1")).channel()
    channel.confirm_delivery()
    while True:
        link = listener.accept()[0]
        link.recv(4096)
        channel.basic_publish("", "orders", b"an order")
        link.sendall(b"HTTP/1.1 200 OK\\r\\nConnection: close\\r\\nContent-Length: 2\\r\\n\\r\\nok")
        link.close()
listener = socket.create_server(("127.0.0.1", 24000), backlog=4096)
for _ in range(4):
    threading.Thread(target=work).start()
"""


def main(case):
    broker = rabbitmq()
    case.trace("rabbit-1", broker, 5672)
    case.trace("api-1", [sys.executable, "-c", SERVER], 24000)
    alarm = [broker[0].with_name("rabbitmqctl"), "set_vm_memory_high_watermark", "0"]
    case.drive(24000, lambda t: {"/": 10}, slow=25, act=lambda: subprocess.run(alarm))
    case.judge("the broker has stopped reading", lambda cause: "5672" in cause["text"], least=0)


run(main)
