"""What nodes keep of tenants that have come and gone."""

import asyncio
import gc
from collections import deque
from collections.abc import Iterator
from weakref import WeakValueDictionary

import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.workers import INLINE_BODY_BYTES
from lanternfall.api.tenants.accounts import IDLE_S
from lanternfall.config.tenant_records import TenantRecord
from lanternfall.config.tenants import key_digest
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines

GUESTS = {f"guest-{number}" for number in range(4)}
MEANT_TO_STAY = {
    "TenantDirectory.encoded",  # So that no name is used twice.
    "SchedulerCounters.usual_reply_tokens",  # It keeps a fixed number of tenants.
}
SEARCHED = tuple(
    f"lanternfall.{package}" for package in ("api", "scheduler", "pod", "engine", "cluster", "config")
)


def places_that_name_a_guest(*roots: object) -> Iterator[str]:
    """Searches all that can be reached, so that it covers a table which is added later. Records are left out."""
    waiting, seen = deque(("", root) for root in roots), {}
    while waiting:
        place, each = waiting.popleft()
        kind = type(each)
        if kind is str:
            yield from [place] * (each in GUESTS)
        elif id(each) not in seen:
            seen[id(each)] = each
            if isinstance(each, dict | WeakValueDictionary):
                waiting += [(place, part) for part in (*each, *each.values())]
            elif isinstance(each, list | tuple | set | frozenset | deque):
                waiting += [(place, part) for part in each]
            elif kind.__module__.startswith(SEARCHED):
                names = [*getattr(each, "__dict__", ()), *getattr(kind, "__slots__", ())]
                waiting += [(f"{kind.__name__}.{name}", getattr(each, name, None)) for name in names]


async def visit(world: World, name: str) -> None:
    scheduler = world.schedulers[0]
    host = world.host(scheduler)
    limits = {"max_tokens_per_min": "100000", "max_streams": "5"}
    keys = frozenset([key_digest(name.encode())])
    record = TenantRecord(version=1, name=name, is_added=True, keys=keys, settings=limits)
    host.enter(host.node.tenants.merge, [record])

    large = {"prompt": [5], "max_tokens": 2, "user": "x" * INLINE_BODY_BYTES}
    assert (await world.call(scheduler, "POST /v1/completions", {}, large, name).json())["usage"]
    assert "data" in await world.call(scheduler, "GET /v1/usage", {}, key=name).json()
    streamed = {"prompt": [5], "max_tokens": 50, "stream": True}
    left = world.call(scheduler, "POST /v1/completions", {"X-Resumable": 1}, streamed, name)
    await asyncio.sleep(0.5)
    assert left.status == 200
    left.close()
    host.enter(host.node.tenants.merge, [replace(record, is_removed=True)])


@pytest.mark.parametrize("has_real_engines", [False, True])
def test_a_tenant_that_has_gone_leaves_only_its_record(has_real_engines):
    async def story(world: World) -> set[str]:
        await asyncio.gather(*[visit(world, name) for name in sorted(GUESTS)])
        for _ in range(10):  # The dashboard shows the last few requests.
            await world.call(
                world.schedulers[0], "POST /v1/completions", {}, {"prompt": [6], "max_tokens": 1}
            ).json()
        await asyncio.sleep(IDLE_S + 5)
        gc.collect()
        return set(places_that_name_a_guest(*world.nodes.values(), *world.servers.values()))

    fleet = fleet_of_engines()
    if not has_real_engines:
        fleet = replace(fleet, regions=(replace(fleet.regions[0], engines=()),))
    assert World(1, fleet).run(story) == MEANT_TO_STAY
