"""Starts Debian's proxies. Each is the host `front`, whose hops the load generator logs."""

from pathlib import Path
from typing import Optional, Sequence

from lab.cluster import wait_until
from lab.suite.run import Run, free_address

FRONT = "front"


def _start(run: Run, address: str, config: str, *command: str) -> str:
    path = run.scratch / "front.conf"
    path.write_text(config)
    return run.serve(FRONT, FRONT, address, *command, path)


def nginx(
    run: Run,
    upstreams: Sequence[str],
    workers: int = 1,
    keep_alive: bool = True,
    scheme: str = "http",
    script: Optional[Path] = None,
) -> str:
    """With a `script` to run, it speaks FastCGI."""
    address = free_address()
    passing = f"proxy_pass {scheme}://back;"
    if script:
        passing = f"""
            fastcgi_pass back;
            include /etc/nginx/fastcgi_params;
            fastcgi_param SCRIPT_FILENAME {script};"""
    servers = "".join(f"server {'unix:' * peer.startswith('/')}{peer};" for peer in upstreams)
    buffers = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    config = f"""
        daemon off; user root; worker_processes {workers}; pid {run.scratch}/nginx.pid;
        events {{ worker_connections 4096; }}
        http {{
          access_log {run.scratch}/access.log;
          {"".join(f"{name}_temp_path {run.scratch}/{name};" for name in buffers)}
          sendfile on;
          keepalive_requests 1000000;
          upstream back {{ {servers} {"keepalive 64;" * keep_alive} }}
          server {{
            listen {address};
            location / {{
              {passing}
              proxy_ssl_protocols TLSv1.3;
              proxy_http_version 1.1;
              proxy_set_header Connection "{"" if keep_alive else "close"}";
            }}
          }}
        }}"""
    return _start(run, address, config, "/usr/sbin/nginx", "-e", "stderr", "-c")


def haproxy(
    run: Run,
    upstreams: Sequence[str],
    threads: int = 1,
    server: str = "",
    mode: str = "http",
) -> str:
    """`server` holds settings for each upstream. In `tcp` mode it relays with splice."""
    address = free_address()
    servers = "\n".join(f"server s{i} {peer} {server}" for i, peer in enumerate(upstreams))
    options = ["http-reuse always"]
    if mode == "tcp":
        options = ["option splice-request", "option splice-response"]
    config = f"""
        global
          nbthread {threads}
          maxconn 4096
        listen front
          mode {mode}
          timeout connect 10s
          timeout client 60s
          timeout server 60s
          bind {address}
          {chr(10).join(options)}
          {servers}\n"""
    return _start(run, address, config, "/usr/sbin/haproxy", "-db", "-f")


def apache(run: Run, upstreams: Sequence[str]) -> str:
    address = free_address()
    modules = "mpm_event authz_core proxy proxy_http proxy_balancer slotmem_shm lbmethod_byrequests"
    lines = [
        *(f"LoadModule {m}_module /usr/lib/apache2/modules/mod_{m}.so" for m in modules.split()),
        f"ServerRoot {run.scratch}",
        f"DefaultRuntimeDir {run.scratch}",
        "PidFile apache.pid",
        "ErrorLog error.log",
        "ServerName front",
        "User nobody",
        "Group nogroup",
        f"Listen {address}",
        "MaxKeepAliveRequests 0",
        "KeepAliveTimeout 60",
        "<Proxy balancer://back>",
        *(f"BalancerMember http://{peer}" for peer in upstreams),
        "</Proxy>",
        "ProxyPass / balancer://back/",
    ]
    return _start(run, address, "\n".join(lines), "/usr/sbin/apache2", "-DFOREGROUND", "-f")


def varnish(run: Run, upstream: str) -> str:
    """It caches nothing here. One thread serves the client while another fetches."""
    address = free_address()
    config = f"""vcl 4.1;
        backend back {{ .host = "{upstream}"; }}
        sub vcl_recv {{ return (pass); }}"""
    options = (
        "-F",
        "-j",
        "none",
        "-T",
        "none",
        "-n",
        str(run.scratch / "varnish"),
        "-a",
        address,
    )
    _start(run, address, config, "/usr/sbin/varnishd", *options, "-f")
    wait_until(lambda: "Child starts" in (run.folder / f"{FRONT}.log").read_text(), "Varnish")
    return address
