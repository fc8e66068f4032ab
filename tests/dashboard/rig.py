"""Answers as a cluster's processes would give them, at any size."""

from urllib.parse import parse_qsl, urlsplit

import msgspec
from msgspec.structs import replace

from lanternfall.api.observe.stats import PodStats, RegionStats, StatsSnapshot, TenantStats
from lanternfall.api.tenants.accounts import TenantTotals
from lanternfall.cluster.manifest import NodeEntry
from lanternfall.config.fleet import Fleet
from lanternfall.dashboard.snapshot import Answers
from lanternfall.dashboard.view import ClusterView, PageQuery
from lanternfall.protocol.links import LinkState
from lanternfall.protocol.node import POD_ROLES, starting_nodes
from lanternfall.protocol.sizing import Instance, LaunchOrder, Listing, Quote
from lanternfall.records.usage import Export, Query, Row


def stats(uptime_s: float, incarnation: int = 1, regions=None, **counts: float) -> StatsSnapshot:
    return StatsSnapshot(incarnation, uptime_s, 0, counts, {}, {}, regions or {}, [], bindings=set())


def answers_of(fleet: Fleet, at_s: float = 0.0) -> Answers:
    """Everything answers, every pod is half busy, and each scheduler completes 10 requests a second."""
    nodes = [NodeEntry(name, role, region, 1, "") for name, role, region in starting_nodes(fleet)]
    pods = [node for node in nodes if node.role in POD_ROLES]

    def seen_from(region: str) -> dict[str, RegionStats]:
        here = [
            PodStats(p.name, p.role == "decode", True, True, 0.5, 0.3, 900)
            for p in pods
            if p.region == region
        ]
        links = [LinkState(link.target, 5e8, 5e8, 0, 1e8) for link in fleet.links if link.source == region]
        return {region: RegionStats(here, links)}

    snapshots = {
        node.name: stats(at_s, 1, seen_from(node.region), offered=10 * at_s, completed=10 * at_s)
        for node in nodes
        if node.role == "scheduler"
    }
    rented = [Instance(LaunchOrder(pod.name, pod.region, pod.role, True), "running") for pod in pods]
    listing = Listing(0, 0, rented, {}, dict.fromkeys(fleet.region_named, Quote(360, 1025)))
    return Answers(at_s, nodes, snapshots, listing, pods_usd=0.1 * len(pods) * at_s)


def with_a_failing_pod(answers: Answers) -> Answers:
    for each in answers.snapshots.values():
        if view := each.regions.get("us-east"):
            view.pods[0] = replace(view.pods[0], open=False, fault="its engine is away")
    return answers


def with_busy_tenants(answers: Answers, names: list[str]) -> Answers:
    """Deals them out among the schedulers."""
    totals = TenantTotals(offered=int(1234 * answers.at_s), prompt_tokens=int(7_654_321 * answers.at_s))
    tenant = TenantStats(totals, 12_345, 2.5, 100, 2000, 0, 9_000_000, {"a-model-with-a-long-name": 50_000})
    for n, (name, each) in enumerate(answers.snapshots.items()):
        tenants = dict.fromkeys(names[n :: len(answers.snapshots)], tenant)
        answers.snapshots[name] = replace(each, tenants=tenants)
    return answers


def serve_view(page, view: ClusterView, age_s: float = 0, unlocked: bool = True) -> None:
    """Answers the page's polls from the view, as the dashboard's process does."""

    def answer(route):
        query = msgspec.convert(dict(parse_qsl(urlsplit(route.request.url).query)), PageQuery, strict=False)
        route.fulfill(body=msgspec.json.encode(view.for_page(query, view.picture["at_s"] + age_s, unlocked)))

    page.route("**/api/picture*", answer)


def usage_pages(requests_by_hour: dict[int, dict[str, int]], asked: list[int] | None = None):
    """Returns an export with a page for each hour, which notes in `asked` the hours that were read."""

    async def pages(query: Query):
        for hour, requests in requests_by_hour.items():
            if query.from_s <= 3600 * hour < query.to_s:
                (asked if asked is not None else []).append(hour)
                rest = [0] * (len(Row.__struct_fields__) - 5)
                yield Export(data=[Row("", name, "m", n, 10 * n, *rest) for name, n in requests.items()])

    return pages
