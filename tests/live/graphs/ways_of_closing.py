"""Every way of closing, with and without TLS, near and far, read and unread. A request or a call
has failed just if its client says so, or else is marked where no event can tell.
"""

import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from tests.live.support import closings
from tests.live.support.closings import PATIENCE, dial, read_reply, request, say_goodbye
from tests.live.support.far_path import FAR, open_far_path
from tests.live.support.graphs import Rig
from tests.live.support.script import LIVE, keep, kept, log, run, verdict

NEAR = "127.0.0.1"
CLIENTS = "reads", "times_out", "resets", "says_goodbye", "half_closes", "half_closes_late"
CLIENTS += ("says_goodbye_and_reads",)
ENDINGS = "closes", "hangs_up", "says_goodbye", "says_goodbye_late"
CALLS = [
    ("answers", "reads", "fails"),
    *product(("is_silent", "stalls", "breaks_off"), ["reads"], ("fails", "copes")),
    *product(["stalls"], ("takes_the_head", "takes_a_line", "goes_on"), ["fails"]),
]
PORTS = {"app": 8000, "threads": 8010, "loop": 8020, "unread_app": 8030, "unread_threads": 8040}


def ask_app(tier, address, tls, client, ending):
    with dial(address, PORTS[tier], tls) as link:
        port, whole = link.getsockname()[1], False
        link.sendall(request(ending))
        if client not in ("reads", "half_closes"):
            link.settimeout(PATIENCE)
            try:
                link.recv(1)
            except TimeoutError:
                link.settimeout(None)
        if client == "resets":
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        elif client == "says_goodbye":
            say_goodbye(link)
        elif client != "times_out":
            if client == "says_goodbye_and_reads":
                say_goodbye(link)
                link.setblocking(True)
            if client != "reads":
                socket.socket.shutdown(link, socket.SHUT_WR)
            whole = read_reply(link)
    return port, not whole


def ask_front(tier, *way):
    with dial(NEAR, PORTS[tier], 0) as link:
        link.sendall(request(*way))
        port, failed = link.getsockname()[1], link.recv(999).endswith(b"1body")
    time.sleep(2 * closings.PAUSE)
    return port, failed


def calls_of(listed):
    return rig.ask("show", listed["id"])[0]["hops"][0]["calls"]


def may_go_untold(way, told):
    """Unread bytes with no reply, whose client has left, may have needed none."""
    if way[3] == "half_closes" and not told:
        return True
    return way[3] != "reads" and ["failed" in each for each in told] == [False]


def may_be_marked(tier, address, tls, *how):
    """A loop polls alike whether it awaits a body or not, and so can any caller inside TLS. A
    far client that has read its reply may reset the goodbye behind it, or be reset for its own.
    """
    if len(how) == 3:
        return how[0] != "answers" and (tier == "loop" or tls)
    return address == FAR and (
        how[0] == "says_goodbye_and_reads" or (how[0] == "half_closes_late" and "goodbye" in how[1])
    )


rig = Rig()
if LIVE:
    keys = "req -x509 -newkey rsa:2048 -nodes -subj /CN=app -keyout key.pem -out cert.pem"
    run("openssl", *keys.split()).check_returncode()
    open_far_path()
    server = [sys.executable, closings.__file__]
    rig.plain("store", [*server, "store", str(closings.STORE_PORT)], closings.STORE_PORT)
    for tier, port in PORTS.items():
        command = [*server, tier.removeprefix("unread_"), str(port)]
        rig.host(tier, command, port, ["--kernel-only"] * tier.startswith("unread"))
    for tier in "threads", "loop":  # Probes are placed once a process uses TLS.
        ask_front(tier, NEAR, 1, *CALLS[0])
    ask_app("app", NEAR, 1, "reads", "closes")
    time.sleep(2)
    to_apps = [
        way
        for way in product(("app", "unread_app"), (NEAR, FAR), (0, 1), CLIENTS, ENDINGS)
        if way[2] or "goodbye" not in way[3] + way[4]
    ]
    # With nothing read, no event shows a reply's length.
    to_fronts = [
        (tier, address, tls, *call)
        for tier, address, tls, call in product(PORTS, (NEAR, FAR), (0, 1), CALLS)
        if "app" not in tier and (tier != "unread_threads" or call[0] in ("answers", "is_silent"))
    ]
    with ThreadPoolExecutor(4) as pool:
        logged = dict(zip(to_apps, pool.map(lambda way: ask_app(*way), to_apps)))
    keep(logged | {way: ask_front(*way) for way in to_fronts})

found = {}
for each in rig.requests():
    root = each["hops"][0]
    found.setdefault((root["tier"], int(root["client"].rpartition(":")[2])), []).append(each)
wrong = marked = 0
for way, (port, failed) in kept().items():
    listed = found.get((way[0], port), [])
    told = [call for each in listed for call in calls_of(each)] if way[5:] else listed
    unsure = any("guessed_outcome" in each["doubts"] for each in listed)
    right = [each.get("failed", False) for each in told] == [failed]
    if way[0] == "unread_app" and way[4] == "hangs_up":
        right |= may_go_untold(way, told)
    marked += unsure
    guessed = unsure and may_be_marked(*way) and not told[0].get("failed")  # A guess is no failure.
    if not (guessed if unsure else right):
        wrong += 1
        log(way, failed, [(each.get("failed"), each.get("outcome")) for each in told], unsure)
verdict(not wrong, f"{wrong} of {len(kept())} ways are told wrongly, and {marked} are marked")
