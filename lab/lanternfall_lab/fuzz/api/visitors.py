"""Bound requests that go through the API: they are rendered, resumed anywhere, and kept once they complete.

Each has a tenant of its own, by which `Borders` knows its messages before its client has heard of any id.
"""

import asyncio
from contextlib import suppress
from hashlib import sha256
from random import Random

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.serving import Offer, Render
from lanternfall_lab.emulation import fake_images
from lanternfall_lab.fuzz.api.world import World
from lanternfall_lab.fuzz.borders import Binding, Borders

_VISITORS = 4
_TRIES = 6
_GATEWAY = Tenant(name="gateway", key_sha256=(sha256(b"gateway").hexdigest(),), may_act_for=True)
_WORDS = 100  # Other clients' bills are found by their prompts' lengths, and none has so long a one.


def with_visitors(fleet: Fleet, rng: Random) -> Fleet:
    choices = [None, *((geo,) for geo in fleet.geos)]
    names = [f"visitor-{number}" for number in range(_VISITORS)]
    tenants = [
        Tenant(name=name, key_sha256=(sha256(name.encode()).hexdigest(),), geos=rng.choice(choices))
        for name in names
    ]
    return replace(fleet, tenants=(*fleet.tenants, _GATEWAY, *tenants))


async def visit(world: World, rng: Random, within_s: float) -> None:
    """Sets `world.borders`, which then has any breaches."""

    def owner_of(message: Offer | Render) -> Binding | None:
        if isinstance(message, Render):
            return next((each for each in bindings.values() if each.name.encode() in message.body), None)
        return bindings.get(message.reply.tenant) if message.reply else None

    bindings = {
        each.name: Binding(each.name, each.geos, "" if each.geos else rng.choice(world.fleet.geos))
        for each in world.fleet.tenants[-_VISITORS:]
    }
    world.borders = borders = Borders(world.fleet, world.cluster.hosts, lambda: world.clock.now_s)
    borders.owner_of = owner_of
    await asyncio.gather(
        *(_call(world, borders, each, Random(rng.random()), within_s) for each in bindings.values())
    )


async def _call(world: World, borders: Borders, binding: Binding, rng: Random, within_s: float) -> None:
    body: dict[str, object] = {
        "prompt": f"{binding.name} " * _WORDS,
        "max_tokens": rng.choice((4, 12, 40)),
        "stream": True,
    }
    body |= {"inference_geo": binding.inference_geo or "global"}
    target = "POST /v1/completions"
    if "image" in world.fleet.inputs:
        url = fake_images.data_url(fake_images.picture(binding.name, side=rng.choice((8, 400))))
        parts = [{"type": "text", "text": body.pop("prompt")}, {"type": "image_url", "image_url": url}]
        target, body["messages"] = "POST /v1/chat/completions", [{"role": "user", "content": parts}]
    headers: dict[str, object] = {"X-Resumable": 1, "X-Deadline-Ms": rng.choice((3000, 6000, 30_000))}
    key = rng.choice((binding.name, _GATEWAY.name))
    headers |= {"X-Tenant": binding.name} if key == _GATEWAY.name else {}
    event_ids: list[str] = []
    await asyncio.sleep(rng.uniform(0, within_s / 2))
    for _ in range(_TRIES):
        scheduler = rng.choice(world.schedulers)
        geo = world.fleet.region_named[world.host(scheduler).me.region].geo
        borders.callers.add((binding.name, scheduler))
        resume = {"Last-Event-ID": rng.choice(event_ids[-3:])} if event_ids else {}
        call = world.call(scheduler, target, headers | resume, body, key)
        with suppress(TimeoutError):
            async with asyncio.timeout(rng.uniform(0.5, within_s / 3)):
                while (line := await call.lines.get()) is not None:
                    event_ids += [line[4:].decode()] * line.startswith(b"id: ")
        call.hang_up()
        borders.seen["bound calls"] += call.status == 200
        if call.status and (call.status == 421) != bool(binding.geos and geo not in binding.geos):
            borders.breaches.append(f"escaped: {scheduler}, in {geo}, answered {binding} with {call.status}")
