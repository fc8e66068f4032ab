"""Fleets of wrapped engines, and a plain client."""

import json
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.studies.peers.stands import one_region
from tests.cluster.live import eventually, fetch, health


def wrapping(urls: Sequence[str], profile: Profile, prefill_pods: int = 0, hands_off: bool = False) -> Fleet:
    fleet = one_region(prefill_pods, len(urls) - prefill_pods, profile, schedulers=2)
    region = replace(fleet.regions[0], engines=tuple(urls), engines_hand_off=hands_off or prefill_pods > 0)
    return replace(fleet, regions=(region,))


def await_engines(cluster: Cluster) -> None:
    for pod in cluster.nodes("prefill") + cluster.nodes("decode"):
        eventually(lambda name=pod.name: health(cluster, name)["open"])


@dataclass
class Reply:
    id: str = ""
    event_id: str = ""
    tokens: list[int] = field(default_factory=list)
    text: str = ""
    usage: dict[str, Any] = field(default_factory=dict)
    finish_reason: str | None = None
    timeout_s: float = 60.0

    @property
    def cached_tokens(self) -> int:
        return self.usage["prompt_tokens_details"]["cached_tokens"]

    def follow(self, url: str, key: str, prompt: list[int], max_tokens: int, **more: Any) -> Iterator[int]:
        """Yields how many tokens have come. Resumes, if some had before."""
        body = {"prompt": prompt, "max_tokens": max_tokens, "ignore_eos": True, "temperature": 0}
        body |= {"stream": True, "stream_options": {"include_usage": True}, "return_token_ids": True} | more
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        headers |= {"Last-Event-ID": self.event_id} if self.event_id else {"X-Resumable": "1"}
        request = urllib.request.Request(f"{url}/v1/completions", json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request, timeout=self.timeout_s) as response:
            for line in response:
                if line.startswith(b"id:"):
                    self.event_id = line[3:].strip().decode()
                elif line.startswith(b"data: {"):
                    event = json.loads(line[6:])
                    assert "error" not in event, event
                    self.id, self.usage = event["id"], event.get("usage") or self.usage
                    for choice in event["choices"]:
                        self.tokens += choice.get("token_ids") or []
                        self.text += choice["text"]
                        self.finish_reason = choice["finish_reason"] or self.finish_reason
                    yield len(self.tokens)


def ask(url: str, key: str, prompt: list[int], max_tokens: int, **more: Any) -> Reply:
    reply = Reply()
    list(reply.follow(url, key, prompt, max_tokens, **more))
    return reply


def plan_of(cluster: Cluster, reply: Reply, scheduler: int = 0) -> dict[str, Any]:
    url = f"{cluster.nodes('scheduler')[scheduler].url}/v1/requests/{reply.id}"
    return eventually(lambda: json.loads(fetch(cluster, url)))


def counted(urls: Sequence[str], name: str, **labels: str) -> float:
    """A metric, summed over those servers."""
    return counted_in(pages_of(urls), name, **labels)


def pages_of(urls: Sequence[str]) -> list[str]:
    return [urllib.request.urlopen(f"{url}/metrics").read().decode() for url in urls]


def counted_in(pages: list[str], name: str, **labels: str) -> float:
    families = [family for page in pages for family in text_string_to_metric_families(page)]
    samples = [sample for family in families for sample in family.samples if sample.name == name]
    return sum(sample.value for sample in samples if labels.items() <= sample.labels.items())
