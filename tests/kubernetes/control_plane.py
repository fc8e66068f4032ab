"""A real Kubernetes control plane on loopback, with its own kubeconfig."""

import json
import os
import secrets
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import trustme

from lanternfall_lab.studies.peers.processes import free_port, running
from tests.cluster.live import eventually


@dataclass
class ControlPlane:
    programs: Path
    folder: Path
    server: str
    restart_server: Callable[[], None] | None = None
    server_pid: int = 0

    def run(self, program: str, *arguments: str, stdin: object = None) -> subprocess.CompletedProcess:
        env = {"KUBECONFIG": str(self.folder / "kubeconfig"), "HOME": str(self.folder), "PATH": os.defpath}
        command = [self.programs / program, *arguments]
        return subprocess.run(command, env=env, input=json.dumps(stdin), text=True, capture_output=True)

    def kubectl(self, *arguments: str, stdin: object = None) -> str:
        done = self.run("kubectl", *arguments, stdin=stdin)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def get(self, *arguments: str) -> dict:
        return json.loads(self.kubectl("get", "-ojson", *arguments))


@contextmanager
def control_plane(programs: Path, folder: Path, namespace: str) -> Iterator[ControlPlane]:
    port, token, authority = free_port(), secrets.token_hex(), trustme.CA()
    plane = ControlPlane(programs, folder, f"https://127.0.0.1:{port}")
    certificate = authority.issue_cert("127.0.0.1")
    authority.cert_pem.write_to_path(ca := folder / "ca.crt")
    certificate.cert_chain_pems[0].write_to_path(folder / "tls.crt")
    certificate.private_key_pem.write_to_path(key := folder / "tls.key")
    (folder / "tokens.csv").write_text(f"{token},admin,1,system:masters\n")
    config = {
        "clusters": [
            {"name": namespace, "cluster": {"server": plane.server, "certificate-authority": str(ca)}}
        ],
        "users": [{"name": namespace, "user": {"token": token}}],
        "contexts": [
            {"name": namespace, "context": {"cluster": namespace, "user": namespace, "namespace": namespace}}
        ],
        "current-context": namespace,
    }
    (folder / "kubeconfig").write_text(json.dumps(config))
    etcd, peers = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    with ExitStack() as stack:

        def start(program: str, stack: ExitStack = stack, **flags: object) -> int:
            options = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
            return stack.enter_context(
                running([str(programs / program), *options], folder / f"{program}.log", {})
            )

        start(
            "etcd",
            data_dir=folder / "etcd",
            listen_client_urls=etcd,
            advertise_client_urls=etcd,
            listen_peer_urls=peers,
            initial_advertise_peer_urls=peers,
            initial_cluster=f"default={peers}",
        )
        server = stack.enter_context(ExitStack())
        start_server = partial(
            start,
            "kube-apiserver",
            server,
            etcd_servers=etcd,
            bind_address="127.0.0.1",
            advertise_address="127.0.0.1",
            secure_port=port,
            endpoint_reconciler_type="none",
            tls_cert_file=folder / "tls.crt",
            tls_private_key_file=key,
            token_auth_file=folder / "tokens.csv",
            authorization_mode="RBAC",
            service_account_key_file=key,
            service_account_signing_key_file=key,
            service_account_issuer=plane.server,
            service_cluster_ip_range="10.96.0.0/16",
        )

        def restart_server() -> None:
            server.close()
            plane.server_pid = start_server()
            eventually(lambda: plane.run("kubectl", "get", "--raw=/readyz").returncode == 0, 120)

        plane.restart_server = restart_server
        restart_server()
        common = {"kubeconfig": folder / "kubeconfig", "secure_port": 0, "leader_elect": "false"}
        keys = {"root_ca_file": ca, "service_account_private_key_file": key}
        start("kube-controller-manager", **common, **keys, controllers="*,-nodelifecycle")
        # It can miss the binding of a pod's claim, and by default looks again only as Helm gives up.
        start("kube-scheduler", **common, pod_max_in_unschedulable_pods_duration="10s")
        yield plane
