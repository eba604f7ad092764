"""A server and its client, for a real collector to trace.

When its input ends, it prints how many requests it has made.
"""

import select
import socket
import sys
import threading
import time


def serve(listener: socket.socket) -> None:
    while True:
        with listener.accept()[0] as connection:
            while request := connection.recv(100):
                connection.sendall(request)


def main() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(listener,), daemon=True).start()
    made = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        with socket.create_connection(listener.getsockname()) as connection:
            for _ in range(20):
                connection.sendall(b"ping")
                connection.recv(100)
                made += 1
                time.sleep(0.005)
    print(made)


if __name__ == "__main__":
    main()
