"""A gRPC server dies. Its caller's channel dials in the background, and fails calls at once.

CONTROL=1: it lives, and answers UNAVAILABLE.
"""


from tests.live.support.runtimes import grpc_caller, grpc_server
from tests.live.support.script import CONTROL, verdict
from tests.live.support.verdicts import run


def main(case):
    grpc_server(
        case, "context.abort(grpc.StatusCode.UNAVAILABLE, '')" if CONTROL else "os._exit(1)"
    )
    grpc_caller(case)
    case.drive(24000, lambda t: {"/": 30}, calm=25, slow=45)
    answer = case.why()
    verdict("stock" in answer["verdict"].split(), answer["verdict"])


run(main)
