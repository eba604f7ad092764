"""Puts a card number in every part of every protocol's messages, and in the names of files, sockets
and threads, once a line comes in."""

import ctypes
import fcntl
import os
import re
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from framing import connected

CARD = "4929173065528841"
NAME = "Wilhelmina"  # No rule about digits could catch this.
SECRET = f"{NAME}{CARD}"
PR_SET_NAME = 15


def letter(kind, body):
    return kind + struct.pack("!I", 4 + len(body)) + body


def packet(number, body):
    return struct.pack("<I", len(body) | number << 24) + body


def statements(*forms):
    """With these ways of quoting and those of both dialects. The last is too long to read whole."""
    both = "'%s'", "'a'' %s'", r"'a\' %s'", r"'a\\', '%s'", r"'a\', ' %s '", "N'%s'", "'a'\n'%s'"
    for form in *both, "1 /* %s */", "1 -- %s\n", "1 /* ' */, ' %s '", "'O' %s", *forms:
        value = form % f"{NAME} {CARD}" + "'" * (form == "'O' %s")
        for sql in value, f"{value}, {CARD}, 0x{CARD}, x'{CARD}', -{CARD}.0e1, t{CARD}":
            yield f"select {sql} from refunds".encode()
    yield f"select 1 from refunds where a in ('{f' {NAME}' * 2000}')".encode()


def conversations():
    dashed = "-".join(CARD[at : at + 4] for at in range(0, 16, 4))
    headers = f"Cookie: {SECRET}\r\ntraceparent: {SECRET}\r\nContent-Length: 26\r\n\r\n{SECRET}"
    for start in (
        f"POST /cards/{CARD}/refund?{SECRET}",
        f"POST /cards/{dashed}/x{CARD}/{dashed.replace('-', '/')};{NAME}#{NAME}",
        f"POST http://{NAME}:{CARD}@{NAME}/cards?next=/{NAME}",
        f"{NAME.upper()} /cards/{NAME}@example.com",
    ):
        lines = f"{start} HTTP/1.1", f"HTTP/1.1 500 {SECRET}"
        yield [f"{line}\r\n{headers}".encode() for line in lines]
    secret = SECRET.encode()
    yield b"*2\r\n$26\r\n%b\r\n$26\r\n%b\r\n" % (secret, secret), b"-%b\r\n" % secret
    yield letter(b"Q", secret + b"\0"), letter(b"E", b"M" + secret) + letter(b"Z", b"I")
    for sql in statements(r"E'a\' %s'", "U&'%s'", "$$%s$$", "$a$ $$ %s$a$", "1 /* /* */ %s */"):
        yield letter(b"Q", sql + b"\0"), letter(b"Z", b"I")
        parse, bind = letter(b"P", secret + b"\0" + sql + b"\0\0\0"), letter(b"B", b"\0" + secret)
        yield parse + bind + letter(b"S", b""), letter(b"Z", b"I")
    for sql in statements('"%s"', r'"a\" %s"', "_utf8'%s'", "1 # %s\n", "/*! '*/ %s' */"):
        yield packet(0, b"\x0e"), packet(1, bytes(7)), packet(0, b"\3" + sql), packet(
            1, b"\xff\x26\4#" + secret
        )
    yield b"\x17\3\3\0\x1a" + secret, b"\x17\3\3\0\x1a" + secret
    # Content where HTTP/2 has its stream id.
    yield b"\0\0\1\1\5" + CARD.encode(), b"\0\0\1\1\5" + CARD.encode()


def call_grpc():
    def refuse(_, context):
        context.abort(grpc.StatusCode.INTERNAL, SECRET)

    server = grpc.server(ThreadPoolExecutor(1))
    methods = {"Pay": grpc.unary_unary_rpc_method_handler(refuse)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("shop.Cards", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
        for method in "Pay", f"Pay{CARD}", f"Pay?{NAME}":
            call = channel.unary_unary(f"/shop.Cards/{method}")
            assert call.future(SECRET.encode(), metadata=[("card", SECRET)]).exception()
    server.stop(0).wait()


def name_thread(name):
    ctypes.CDLL(None).prctl(PR_SET_NAME, name.encode())


def serve_under_lock(server, file):
    """The thread takes its name from the request, and waits for a file that is named for it."""
    name_thread("for " + server.recv(1000).decode()[: len(NAME)])
    with open(file) as session:
        fcntl.flock(session, fcntl.LOCK_EX)
    server.sendall(b"ok")


def ask_until_it_waits(client):
    client.sendall(SECRET.encode())
    waiter = re.compile(rf"-> FLOCK .* {os.getpid()} ")
    while not waiter.search(Path("/proc/locks").read_text()):
        time.sleep(0.01)
    time.sleep(0.1)


def hold(name, file, client):
    name_thread(name)
    with open(file, "w") as session:
        fcntl.flock(session, fcntl.LOCK_EX)
        ask_until_it_waits(client)


def lock_files():
    for holder, file in (SECRET, f"sess_{NAME}"), (f"pay-{CARD}", f"{SECRET}.lock"):
        with connected() as (client, server), ThreadPoolExecutor(2) as threads:
            served = threads.submit(serve_under_lock, server, file)
            threads.submit(hold, holder, file, client).result()
            served.result()
            client.recv(9)


def lock_from_another_process():
    """A holder that shares no interpreter lock with the server cannot pass for its helper."""
    file, pipe = f"sess_{NAME}", subprocess.PIPE
    holding = ["flock", file, "sh", "-c", "echo; exec cat"]
    with connected() as (client, server), ThreadPoolExecutor(1) as threads:
        threads.submit(serve_under_lock, server, file)
        with subprocess.Popen(holding, stdin=pipe, stdout=pipe) as holder:
            holder.stdout.readline()
            ask_until_it_waits(client)
        client.recv(9)


def name_a_worker():
    """It has a name already, and reads no socket itself."""
    with ThreadPoolExecutor(1) as worker:
        for name in "worker", NAME:
            worker.submit(name_thread, name).result()
        worker.submit(os.getppid).result()


def start_for_a_request():
    """A thread, and then a process, which read no socket themselves."""

    def work():
        name_thread(NAME)
        os.getppid()

    with ThreadPoolExecutor(1) as worker:
        worker.submit(work).result()
    if (child := os.fork()) == 0:
        work()
        os._exit(0)
    os.waitpid(child, 0)


def use_sockets():
    os.makedirs(f"{NAME}/{NAME * 7}")
    for path in (
        f"{NAME}/{CARD}.sock",
        f"{NAME}/{NAME * 7}/a",
        "/".join([NAME, ".."] * 4 + [NAME, "b"]),
    ):
        with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as client:
            listener.bind(path)
            listener.listen()
            client.connect(path)
            with listener.accept()[0] as server:
                for source, sink in (client, server), (server, client):
                    source.sendall(b"hello")
                    sink.recv(9)


if __name__ == "__main__":
    sys.stdin.readline()
    for messages in conversations():
        with connected() as (source, sink):
            for message in messages:
                source.sendall(message)
                sink.recv(len(message), socket.MSG_WAITALL)
                source, sink = sink, source
    start_for_a_request()
    call_grpc()
    lock_files()
    lock_from_another_process()
    name_a_worker()
    use_sockets()
    print("done", flush=True)
    sys.stdin.readline()
