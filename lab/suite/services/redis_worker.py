"""Does the jobs on a Redis list, and puts each result on the list that the job names.

Its arguments are Redis's address, one to listen on so that it is seen to be ready, and the trouble
file. While that exists, one job in fifty computes or sleeps, as the last argument says.
"""

import itertools
import os
import socket
import sys
import time

from lab.suite.services.python_backends import split_address

LONG_JOB_SECONDS = 0.06


def compute(seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass


def main(broker: str, listen: str, trouble_file: str, how: str) -> None:
    redis = socket.create_connection(split_address(broker))

    def command(line: bytes) -> bytes:
        redis.sendall(line + b"\r\n")
        return redis.recv(4096).split()[-1]

    with socket.create_server(split_address(listen)):
        for count in itertools.count():
            results = command(b"BLPOP jobs 0")
            if count % 50 == 0 and os.path.exists(trouble_file):
                compute(LONG_JOB_SECONDS) if how == "cpu" else time.sleep(LONG_JOB_SECONDS)
            command(b"RPUSH %s done" % results)


if __name__ == "__main__":
    main(*sys.argv[1:])
