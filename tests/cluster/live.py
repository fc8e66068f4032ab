"""What the tests of live clusters do to them, and ask of them."""

import json
import ssl
import time
import urllib.request
from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet
from lanternfall.protocol import reference
from lanternfall_lab.emulation.live_cluster import Cluster

T = TypeVar("T")


def small_fleet(regions: int = 3) -> Fleet:
    """`laptop` with one of everything in each region."""
    fleet = load_fleet("laptop")
    few = {"prefill_pods": 0, "min_prefill_pods": 0, "decode_pods": 1, "min_decode_pods": 1}
    kept = tuple(replace(region, schedulers=1, gates=1, **few) for region in fleet.regions[:regions])
    names = {region.name for region in kept}
    links = tuple(link for link in fleet.links if {link.source, link.target} <= names)
    return replace(fleet, regions=kept, links=links, controllers=1, boot_s=0.5)


def patient_fleet():
    """Its objectives are lax, so that a busy machine causes no refusal."""
    fleet = small_fleet(1)
    objectives = replace(fleet.objectives, tpot_ms=1000, ttft_base_ms=30_000)
    return replace(fleet, stores=1, controllers=0, objectives=objectives)


def eventually(attempt: Callable[[], T], within_s: float = 45.0) -> T:
    """The first answer that is true. A refused connection or an HTTP error is "not yet"."""
    give_up_at_s = time.monotonic() + within_s
    while True:
        try:
            if answer := attempt():
                return answer
            assert time.monotonic() < give_up_at_s, "it never happened"
        except OSError:
            if time.monotonic() > give_up_at_s:
                raise
        time.sleep(0.1)


def fetch(cluster: Cluster, url: str, body: object = None, key: str | None = None) -> bytes:
    headers = {"Authorization": f"Bearer {key or cluster.api_key}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers)
    context = ssl.create_default_context(cafile=cluster.ca_file) if cluster.ca_file else None
    with urllib.request.urlopen(request, timeout=20, context=context) as response:
        return response.read()


def named(cluster: Cluster, name: str) -> NodeEntry:
    return next(node for node in cluster.nodes() if node.name == name)


def health(cluster: Cluster, name: str) -> dict:
    return json.loads(fetch(cluster, f"{named(cluster, name).url}/health"))


def serves_exactly(cluster: Cluster, url: str) -> bool:
    """A refusal raises `OSError`, for `eventually` to retry. A wrong token fails at once."""
    prompt = list(range(1000, 1300))
    body = {"model": "lanternfall", "prompt": prompt, "max_tokens": 8, "return_token_ids": True}
    choice = json.loads(fetch(cluster, f"{url}/v1/completions", body))["choices"][0]
    assert choice["token_ids"] == reference.reply(prompt, load_tokenizer(None).alphabet, 8)[0]
    return True
