"""30% of grpcio's handlers sleep for 2 s, and their deadline is 1 s. The pool never fills.

CONTROL=1: the deadline is 5 s.
"""


from tests.live.support.runtimes import grpc_caller, grpc_server
from tests.live.support.script import CONTROL
from tests.live.support.verdicts import run


def main(case):
    grpc_server(case, "time.sleep(2)")
    grpc_caller(case, 5 if CONTROL else 1)
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=20)
    case.judge("count_stock sleeps", lambda cause: cause.get("function") == "count_stock")


run(main)
