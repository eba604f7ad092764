"""A small HTTP server that does what each request's X-Plan header says: plan_app.py PORT.

A plan is JSON: {"sleep": seconds, "status": 200, "drop": true, "calls": [[port, path, plan], ..]}.
A call that fails makes the status 502, unless the plan has "anyway".
"""

import json
import socket
import sys
import threading
import time


def call(links, port, path, plan, extra):
    try:
        if port not in links:
            links[port] = socket.create_connection(("127.0.0.1", port))
        text = f"GET {path} HTTP/1.1\r\nHost: a\r\n{extra}X-Plan: {json.dumps(plan)}\r\n\r\n"
        links[port].settimeout(plan.get("timeout"))
        links[port].sendall(text.encode())
        return int(links[port].recv(4096).split()[1])
    except (OSError, IndexError):
        if port in links:
            links.pop(port).close()
        return 599


def talk(link):
    links = {}
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        while request := link.recv(65536):
            lines = request.decode("latin1").split("\r\n")[1:]
            headers = dict(line.split(": ", 1) for line in lines if ": " in line)
            plan = json.loads(headers.get("X-Plan", "{}"))
            extra = f"traceparent: {headers['traceparent']}\r\n" if "traceparent" in headers else ""
            if plan.get("sleep"):
                time.sleep(plan["sleep"])
            status = plan.get("status", 200)
            for each in plan.get("calls", ()):
                if call(links, *each, extra) >= 500 and not plan.get("anyway"):
                    status = 502
            if plan.get("drop"):
                break
            link.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 3\r\n\r\nok\n" % status)
            for each in plan.get("afterwards", ()):
                call(links, *each, extra)
    except OSError:
        pass
    for each in (link, *links.values()):
        each.close()


listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=1024)
while True:
    threading.Thread(target=talk, args=[listener.accept()[0]], daemon=True).start()
