"""A real API server on loopback, with its etcd and any of Kubernetes' controllers."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from lab.rig.network import free_port
from lab.rig.processes import spawn
from lab.rig.programs import ROOT, output, run
from lab.rig.waiting import wait_until

TOOLS = ROOT / "build/conda-tools/bin"
DIE_WITH_US = "setpriv", "--pdeathsig=KILL"
IN_GUESTS = "10.0.2.100"  # Where guests find the API server.
IN_PODS = "10.96.0.1"


class ControlPlane:
    """Leaving the `with` block ends it. `flags` are more of the API server's."""

    def __init__(self, folder: Path, *flags: str) -> None:
        self.folder = folder
        self.port = free_port()
        self.certificate = folder / "api.pem"
        self._key = folder / "api.key"
        self.config = folder / "kubeconfig"
        self._token = output("openssl", "rand", "-hex", "16").strip()
        with ExitStack() as self._stack:
            self._serve(flags)
            self._stack = self._stack.pop_all()

    def __enter__(self) -> "ControlPlane":
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def start(self, program: Path | str, *flags: object) -> "subprocess.Popen[bytes]":
        """Runs a program until the control plane ends."""
        process = spawn([*DIE_WITH_US, program, *flags], self.folder / f"{Path(program).name}.log")
        self._stack.callback(process.wait)
        self._stack.callback(process.kill)
        return process

    def start_controllers(self, *names: str) -> None:
        self.start(
            TOOLS / "kube-controller-manager",
            *self._alone(),
            f"--controllers={','.join(names)}",
            f"--root-ca-file={self.certificate}",
        )

    def start_scheduler(self) -> None:
        self.start(TOOLS / "kube-scheduler", *self._alone())

    def config_for(self, address: str, authority: Path) -> str:
        """An administrator's kubeconfig."""
        server = {"server": f"https://{address}", "certificate-authority": str(authority)}
        config = {
            "clusters": [{"name": "t", "cluster": server}],
            "users": [{"name": "t", "user": {"token": self._token}}],
            "contexts": [{"name": "t", "context": {"cluster": "t", "user": "t"}}],
            "current-context": "t",
        }
        return json.dumps(config)

    def command(self, tool: str) -> list[str]:
        cache = [f"--cache-dir={self.folder}/cache"] if tool == "kubectl" else []
        return [str(TOOLS / tool), f"--kubeconfig={self.config}", *cache]

    def kubectl(self, *arguments: object, **options: Any) -> str:
        return output(*self.command("kubectl"), *arguments, **options)

    def helm(self, *arguments: object) -> str:
        command = [*self.command("helm"), *map(str, arguments)]
        return subprocess.check_output(command, text=True, timeout=1800)

    def get(self, *arguments: object) -> Any:
        return json.loads(self.kubectl("get", "-o=json", *arguments))

    def create(self, kind: str, metadata: Any, version: str = "v1", **rest: Any) -> Any:
        item = {"apiVersion": version, "kind": kind, "metadata": metadata, **rest}
        return json.loads(self.kubectl("create", "-o=json", "-f=-", input=json.dumps(item)))

    def account(self, name: str) -> Path:
        """A folder like the one that a pod of that service account has."""
        folder = self.folder / f"{name}.account"
        folder.mkdir(exist_ok=True)
        (folder / "token").write_text(self.kubectl("create", "token", name))
        (folder / "ca.crt").write_text(self.certificate.read_text())
        (folder / "namespace").write_text("default")
        return folder

    def _alone(self) -> list[str]:
        return [f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0"]

    def _serve(self, flags: tuple[str, ...]) -> None:
        folder, key, certificate = self.folder, self._key, self.certificate
        (folder / "tokens").write_text(f"{self._token},admin,1,system:masters\n")
        request = f"""openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes
            -subj /CN=api -addext subjectAltName=IP:127.0.0.1,IP:{IN_GUESTS},IP:{IN_PODS}
            -keyout {key} -out {certificate}"""
        output(*request.split(), stderr=subprocess.DEVNULL)
        self.config.write_text(self.config_for(f"127.0.0.1:{self.port}", certificate))
        self.config.chmod(0o600)
        etcd = f"http://127.0.0.1:{free_port()}"
        store = f"""--data-dir={folder}/api-etcd --listen-client-urls={etcd}
            --advertise-client-urls={etcd} --listen-peer-urls=http://127.0.0.1:{free_port()}"""
        self.start("etcd", *store.split())
        # It calls a kubelet only at its node's ExternalIP, which is loopback.
        server = f"""--etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
            --secure-port={self.port} --endpoint-reconciler-type=none --authorization-mode=RBAC
            --token-auth-file={folder}/tokens --tls-cert-file={certificate}
            --tls-private-key-file={key} --kubelet-client-certificate={certificate}
            --kubelet-client-key={key} --kubelet-preferred-address-types=ExternalIP
            --service-account-key-file={certificate} --service-account-signing-key-file={key}
            --service-account-issuer=test --service-cluster-ip-range=10.96.0.0/24"""
        self.start(TOOLS / "kube-apiserver", *server.split(), *flags)
        probe = [*self.command("kubectl"), "get", "--raw=/readyz"]
        wait_until(lambda: run(*probe).returncode == 0, "the API server", 300)
