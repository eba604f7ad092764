"""pooler_app.py PORT: a web server at 8001 that connects to PostgreSQL for each request."""
import socket
import sys
import threading


def reply(input):
    while head := input.read(5):
        input.read(int.from_bytes(head[1:], "big") - 4)
        if head[:1] in b"EZ":
            return head[:1] == b"Z"


def query():
    with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as link, link.makefile(
        "rb"
    ) as input:
        start = b"\0\3\0\0user\0lab\0database\0postgres\0\0"
        link.sendall((len(start) + 4).to_bytes(4, "big") + start)
        if not reply(input):
            return False
        link.sendall(b"Q\0\0\0\x0dselect 1\0")
        done = reply(input)
        link.sendall(b"X\0\0\0\4")
        return done


def talk(link):
    while link.recv(4096):
        try:
            status = 200 if query() else 500
        except OSError:
            status = 500
        link.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % status)


listener = socket.create_server(("127.0.0.1", 8001))
while True:
    threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()
