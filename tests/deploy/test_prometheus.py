"""Our metrics, rules and dashboard, as Debian's Prometheus and promtool see them."""

import json
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlencode
from urllib.request import urlopen

import pytest
import yaml

from lanternfall.cluster.local.layout import FreePorts
from tests.cluster.live import eventually, fetch, serves_exactly
from tests.deploy.manifests import DEPLOY

pytestmark = pytest.mark.skipif(
    not (shutil.which("prometheus") and shutil.which("promtool")), reason="needs `apt-get install prometheus`"
)

FOLDER = DEPLOY / "prometheus"
RULES = yaml.safe_load((FOLDER / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((DEPLOY / "grafana/lanternfall.json").read_text())["panels"]
_SELECTOR = re.compile(r"\b(?:lanternfall_|vllm:|process_|up\b)\w*(?:\{[^}]*\})?")


def promtool(*arguments: str, given: bytes = b"") -> tuple[int, str]:
    done = subprocess.run(["promtool", *arguments], input=given, cwd=FOLDER, capture_output=True)
    return done.returncode, (done.stdout + done.stderr).decode()


def test_each_alert_fires_when_it_should_and_only_then_and_the_guide_says_what_to_do():
    for command in ("check config prometheus.yml", "test rules alerts_test.yml"):
        status, said = promtool(*command.split())
        assert status == 0, said
    cases = [
        test["alert_rule_test"][0]
        for test in yaml.safe_load((FOLDER / "alerts_test.yml").read_text())["tests"]
    ]
    assert {(c["alertname"], "exp_alerts" in c) for c in cases} == {
        (r["alert"], x) for r in RULES for x in (True, False)
    }
    guide = (DEPLOY.parent / "docs/operations.md").read_text()
    assert not [
        rule["alert"] for rule in RULES if f"`{rule['alert'].removeprefix('Lanternfall')}`" not in guide
    ]


@contextmanager
def prometheus(cluster, folder):
    """Our own configuration, only faster, and pointed at this cluster."""
    config = (FOLDER / "prometheus.yml").read_text().replace("../../.lanternfall", str(cluster.state))
    (folder / "config.yml").write_text(
        config.replace("15s", "2s").replace("alerts.yml", str(FOLDER / "alerts.yml"))
    )
    ports = FreePorts("127.0.0.1")
    address = f"127.0.0.1:{ports.take()}"

    def ask(path: str, **query: str):
        with urlopen(f"http://{address}/api/v1/{path}?{urlencode(query)}", timeout=20) as response:
            return json.load(response)["data"]

    command = [
        "prometheus",
        "--config.file=config.yml",
        f"--web.listen-address={address}",
        "--log.level=warn",
    ]
    command += ["--storage.tsdb.path=data"]  # Debian's default is one directory for the whole machine.
    with subprocess.Popen(command, cwd=folder, env=os.environ | {"GOMAXPROCS": "2"}) as process:
        try:
            yield ask
        finally:
            process.kill()


@pytest.mark.live
def test_prometheus_scrapes_every_node_and_every_panel_and_alert_has_data(cluster, tmp_path):
    def numbers(query: str) -> list[str]:
        query = query.replace("$region", ".*").replace("$__rate_interval", "1m")
        return [row["value"][1] for row in ask("query", query=query)["result"] if row["value"][1] != "NaN"]

    def empty_after_more_traffic() -> list[str]:
        with ThreadPoolExecutor() as threads:
            assert all(
                threads.map(lambda node: serves_exactly(cluster, node.url), cluster.nodes("scheduler"))
            )
        empty[:] = [query for query in empty if not numbers(query)]
        return empty

    empty = [target["expr"] for panel in PANELS for target in panel.get("targets", ())]
    # A rule that names a series which nobody exports would pass its own unit test, and never fire.
    empty += [selector for rule in RULES for selector in _SELECTOR.findall(rule["expr"])]
    empty += ["gen_ai_server_time_to_first_token_seconds_count > 0"]
    with prometheus(cluster, tmp_path) as ask:
        eventually(lambda: len(numbers("up == 1")) == len(cluster.nodes()) == len(numbers("up")))
        try:
            eventually(lambda: not empty_after_more_traffic())
        finally:
            assert not empty
        (group,) = ask("rules")["groups"]
        assert not [
            (r["name"], r["health"], r.get("lastError")) for r in group["rules"] if r["health"] != "ok"
        ]


@pytest.mark.live
def test_promtool_objects_to_nothing_but_the_colon_in_the_names_that_are_vllms(cluster):
    for node in {node.role: node for node in cluster.nodes()}.values():
        _, said = promtool("check", "metrics", given=fetch(cluster, f"{node.url}/metrics"))
        assert not [
            line for line in said.splitlines() if not re.match(r"vllm:.* should not contain ':'", line)
        ], node.role
