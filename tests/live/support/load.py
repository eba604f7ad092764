"""Open-loop load, by a timetable."""

import random
import selectors
import time
from collections import defaultdict, deque, namedtuple

from tests.live.support.servers import connect, is_whole, send_get

MOST_OPEN = 900
LINGER = 2
Sample = namedtuple("Sample", "due took path status")


class Load:
    """Keeps its connections, so that requests which hang go on hanging."""

    def __init__(self):
        self.samples = []
        self.poller = selectors.EpollSelector()
        self.idle = []
        self.busy = {}
        self.replies = defaultdict(bytes)

    def run(self, port, rates, end):
        """Poisson arrivals. rates(time) is {path: requests a second}."""
        waiting, due, path = deque(), time.time(), None
        while (now := time.time()) < end or ((self.busy or waiting) and now < end + LINGER):
            while due <= min(now, end):
                if path:
                    waiting.append((due, path))
                table = rates(due)
                total = sum(table.values())
                path = random.choices(list(table), list(table.values()))[0] if total else None
                due += random.expovariate(total) if total else 0.02
            while waiting and len(self.busy) < MOST_OPEN:
                self.send(port, *waiting.popleft())
            wait = due - time.time() if due < end else 0.01
            for key, _ in self.poller.select(wait if wait > 0.001 else 0):
                self.receive(key.fileobj)
        self.samples += [Sample(due, now - due, path, None) for due, path in self.busy.values()]

    def send(self, port, due, path):
        try:
            link = self.idle.pop() if self.idle else connect(port)
            send_get(link, path)
        except OSError:
            self.samples.append(Sample(due, time.time() - due, path, 0))
            return
        self.busy[link] = due, path
        self.poller.register(link, selectors.EVENT_READ)

    def receive(self, link):
        try:
            more = link.recv(1 << 16)
        except OSError:
            more = b""
        self.replies[link] += more
        if more and not is_whole(self.replies[link]):
            return
        (due, path), reply = self.busy.pop(link), self.replies.pop(link)
        self.poller.unregister(link)
        self.samples.append(Sample(due, time.time() - due, path, int(reply[9:12]) if more else 0))
        if more and b"onnection: close" not in reply:
            self.idle.append(link)
        else:
            link.close()

    def percentile(self, begin, end, path=None, part=0.99):
        """In ms, of the requests that ended in that time."""
        times = sorted(
            sample.took
            for sample in self.samples
            if begin <= sample.due + sample.took < end and path in (None, sample.path)
        )
        return 1000 * times[int(part * len(times))] if times else 0

    def rate(self, begin, end):
        return sum(begin <= sample.due < end for sample in self.samples) / (end - begin)
