"""The manifests in deploy/, as the real `kubectl kustomize` renders them."""

import subprocess
import sysconfig
from functools import cache
from pathlib import Path

import yaml

DEPLOY = Path(__file__).parents[2] / "deploy"
SCRIPTS = Path(sysconfig.get_path("scripts"))
REGIONS = ("us-east", "eu-west", "us-west")
OLDEST_KUBERNETES, NEWEST_KUBERNETES = "1.31", "1.37"


@cache
def rendered(region: str) -> list[dict]:
    command = [SCRIPTS / "kubectl", "kustomize", DEPLOY / "kubernetes" / region]
    return list(yaml.safe_load_all(subprocess.run(command, check=True, capture_output=True).stdout))


def manifest(region: str, kind: str, name: str) -> dict:
    (found,) = (m for m in rendered(region) if (m["kind"], m["metadata"]["name"]) == (kind, name))
    return found


def self_signed(folder: Path) -> dict[str, str]:
    """The content of the Secret `lanternfall-tls`, made as the manual says."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=lanternfall"
    more = "-addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
    subprocess.run([*command.split(), *more.split()], cwd=folder, check=True, capture_output=True)
    return {name: (folder / name).read_text() for name in ("tls.crt", "tls.key")}
