"""The packaged collector reads nginx's own pointers, but not with --kernel-only."""

WORDS = "orders users items cart search account login status".split()
FRONT = """
    limit_req_zone $server_addr zone=all:1m rate=10r/s;
    server {
      listen 127.0.0.1:8000;
      listen 127.0.0.1:8002 http2;
      location / { limit_req zone=all burst=99; proxy_pass http://127.0.0.1:8001/check/; }
    }"""
BACK = "server { listen 127.0.0.1:8001; return 204; }"
CLIENTS = "http://127.0.0.1:8000", "--http2-prior-knowledge http://127.0.0.1:8002"


def held_back_calls(guest, *flags):
    """For each request, its endpoint and its callees' hops."""
    with guest.record(*flags) as recording:
        guest.run(f"for _ in 1 2 3; do curl -sS {CLIENTS[0]}/; sleep .2; done")
        guest.run(f"curl -sSZ --parallel-immediate '{CLIENTS[0]}/{{{','.join(WORDS)}}}'")
        guest.run("".join(f"curl -sS {CLIENTS[1]}/{word} & " for word in WORDS) + "wait; sleep 1")
    over_tcp = [request for request in recording.ask("requests") if request["hops"][0]["client"]]
    requests = sorted(over_tcp, key=lambda request: request["start_ns"])
    return [(request.get("endpoint"), request["hops"][1:]) for request in requests[3:]]


def test_nginx_says_whose_each_call_is(guest):
    for name, servers, port in ("back", BACK, 8001), ("front", FRONT, 8000):
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        folders = "".join(f"{kind}_temp_path /tmp/{name};" for kind in kinds)
        (guest.folder / f"{name}.conf").write_text(
            f"daemon off; pid {name}.pid; events {{}}"
            f"http {{ access_log off; {folders} {servers} }}"
        )
        guest.start(f"/usr/sbin/nginx -p $PWD -e stderr -c {name}.conf -g 'user root;'", port=port)

    found = held_back_calls(guest, "--name-routes")
    assert len(found) == 2 * len(WORDS)
    for endpoint, callees in found:
        wanted = endpoint.replace("/", "/check/"), "proven"
        assert [(hop["endpoint"], hop["evidence"]) for hop in callees] == [wanted]

    found = held_back_calls(guest, "--kernel-only")
    assert any(hop["evidence"] == "inferred" for _, callees in found for hop in callees)
