"""After a line of input, one thread waits for ever, one for a slow peer, and one collects."""

import gc
import socket
import threading

ROWS = [[number] for number in range(200000)]


def hang():
    lock = threading.Lock()
    with lock:
        lock.acquire()


def ask():
    own, _other = socket.socketpair()
    own.settimeout(0.2)
    while True:
        try:
            own.recv(1)
        except TimeoutError:
            pass


def tidy():
    gc.collect()


def count():
    return sum(row[0] for row in ROWS)


input()
threading.Thread(target=hang).start()
threading.Thread(target=ask).start()
while True:
    tidy()
    count()
