"""Starts Debian's proxies. Each is the host `front`, whose hops the load generator logs."""

import json
from pathlib import Path
from typing import Optional, Sequence

from lab.rig.network import free_address, port_of
from lab.rig.waiting import wait_until
from lab.suite.run import Run

FRONT = "front"


def _start(run: Run, address: str, config: str, *command: str) -> str:
    path = run.scratch / "front.conf"
    path.write_text(config)
    return run.serve(FRONT, FRONT, address, *command, path)


def start_nginx(run: Run, address: str, http: str, workers: int = 1) -> str:
    """`http` goes in the block of that name."""
    buffers = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    config = f"""
        daemon off; user root; worker_processes {workers}; pid {run.scratch}/nginx.pid;
        events {{ worker_connections 4096; }}
        http {{
          {"".join(f"{name}_temp_path {run.scratch}/{name};" for name in buffers)}
          keepalive_requests 1000000;
          {http}
        }}"""
    return _start(run, address, config, "/usr/sbin/nginx", "-e", "stderr", "-c")


def nginx(
    run: Run,
    upstreams: Sequence[str],
    workers: int = 1,
    keep_alive: bool = True,
    scheme: str = "http",
    script: Optional[Path] = None,
    log: str = "access.log",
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
    config = f"""
        access_log {run.scratch}/{log};
        sendfile on;
        upstream back {{ {servers} {"keepalive 64;" * keep_alive} }}
        server {{
          listen {address};
          location / {{
            {passing}
            proxy_ssl_protocols TLSv1.3;
            proxy_http_version 1.1;
            proxy_set_header Connection "{"" if keep_alive else "close"}";
          }}
        }}"""
    return start_nginx(run, address, config, workers)


def nginx_grpc(run: Run, upstream: str) -> str:
    """Takes many streams on a connection, and sends one at a time on each of its own."""
    address = free_address()
    config = f"""
        daemon off; user root; pid {run.scratch}/nginx.pid;
        events {{ worker_connections 4096; }}
        http {{
          access_log off;
          client_body_temp_path {run.scratch}/client_body;
          keepalive_requests 1000000;
          upstream back {{ server {upstream}; keepalive 256; }}
          server {{ listen {address} http2; location / {{ grpc_pass grpc://back; }} }}
        }}"""
    return _start(run, address, config, "/usr/sbin/nginx", "-e", "stderr", "-c")


def haproxy(
    run: Run,
    upstreams: Sequence[str],
    threads: int = 1,
    server: str = "",
    mode: str = "http",
    bind: str = "",
    more: Sequence[str] = (),
    splice: bool = True,
) -> str:
    """`server` and `bind` hold settings for each side. `splice` is for `tcp` mode."""
    address = free_address()
    servers = "\n".join(f"server s{i} {peer} {server}" for i, peer in enumerate(upstreams))
    options = ["http-reuse always"]
    if mode == "tcp":
        options = ["option splice-request", "option splice-response"] * splice
    config = f"""
        global
          nbthread {threads}
          maxconn 4096
        listen front
          mode {mode}
          timeout connect 10s
          timeout client 60s
          timeout server 60s
          bind {address} {bind}
          {chr(10).join([*options, *more])}
          {servers}\n"""
    _start(run, address, config, "/usr/sbin/haproxy", "-db", "-f")
    if "ssl" in server + bind:
        run.await_probes(FRONT, "frames inside TLS")
    return address


def apache_config(run: Run, address: str, modules: str, *lines: str) -> str:
    common = [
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
    ]
    return "\n".join([*common, *lines])


def apache(run: Run, upstreams: Sequence[str]) -> str:
    address = free_address()
    config = apache_config(
        run,
        address,
        "mpm_event authz_core proxy proxy_http proxy_balancer slotmem_shm lbmethod_byrequests",
        "<Proxy balancer://back>",
        *(f"BalancerMember http://{peer}" for peer in upstreams),
        "</Proxy>",
        "ProxyPass / balancer://back/",
    )
    return _start(run, address, config, "/usr/sbin/apache2", "-DFOREGROUND", "-f")


def lighttpd(run: Run, upstream: str) -> str:
    address = free_address()
    config = f"""
        server.modules = ("mod_proxy")
        server.document-root = "{run.scratch}"
        server.bind = "127.0.0.1"
        server.port = {port_of(address)}
        server.max-keep-alive-requests = 60000
        server.max-keep-alive-idle = 60
        proxy.server = ("" => (("host" => "127.0.0.1", "port" => {port_of(upstream)})))\n"""
    return _start(run, address, config, "/usr/sbin/lighttpd", "-D", "-f")


def squid(run: Run, upstream: str) -> str:
    address = free_address()
    config = f"""
        http_port {address} accel no-vhost defaultsite=back
        cache_peer 127.0.0.1 parent {port_of(upstream)} 0 originserver no-query no-digest
        never_direct allow all
        http_access allow all
        cache deny all
        access_log stdio:{run.scratch}/access.log
        cache_log {run.scratch}/cache.log
        pid_filename none
        netdb_filename none
        pinger_enable off
        visible_hostname front
        dns_nameservers 127.0.0.1
        shutdown_lifetime 0 seconds\n"""
    return _start(run, address, config, "/usr/sbin/squid", "-n", f"lab{run.seed}", "-N", "-f")


def h2o(run: Run, upstream: str) -> str:
    """Each of its threads has a loop of its own."""
    address = free_address()
    paths = {"/": {"proxy.reverse.url": f"http://{upstream}/"}}
    config = {
        "listen": {"host": "127.0.0.1", "port": port_of(address)},
        "num-threads": 4,
        "hosts": {"front": {"paths": paths}},
    }
    return _start(run, address, json.dumps(config), "h2o", "-c")


def stunnel(run: Run, upstream: str) -> str:
    """It has a thread for each connection, and speaks TLS to the upstream."""
    address = free_address()
    config = f"""foreground = yes
        syslog = no
        [front]
        client = yes
        accept = {address}
        connect = {upstream}\n"""
    return _start(run, address, config, "stunnel4")


def caddy(run: Run, upstream: str) -> str:
    address = free_address()
    config = f"""{{
          admin off
          auto_https off
        }}
        http://:{port_of(address)} {{
          bind 127.0.0.1
          reverse_proxy {upstream}
        }}\n"""
    command = "env", "-i", f"HOME={run.scratch}", "GOMAXPROCS=4", "/usr/bin/caddy", "run"
    return _start(run, address, config, *command, "--adapter=caddyfile", "--config")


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
