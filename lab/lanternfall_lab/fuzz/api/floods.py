"""Overloads a simulated scheduler: its work takes virtual time, and it is sent more than it has time for."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from lanternfall_lab.fuzz.api.loop import LoopHost
from lanternfall_lab.fuzz.api.world import TENANTS, World

# A scheduler is made this slow so that few requests overload it. The ratio is about that of live ones.
REQUEST_S, READ_S = 0.03, 0.0005


@contextmanager
def short_of_cpu(host: LoopHost) -> Iterator[None]:
    host.request_s, host.read_s = REQUEST_S, READ_S
    try:
        yield
    finally:
        host.request_s = host.read_s = 0.0


async def flood(world: World, rng: Random, within_s: float, log: list[str]) -> None:
    """Its requests cost as much to read as any, and are then rejected, so they leave no record to be judged."""
    for_s = rng.uniform(2, 8)
    await asyncio.sleep(rng.uniform(0, within_s - for_s))
    scheduler, tenant, times = rng.choice(world.schedulers), rng.choice(TENANTS).name, rng.choice((2, 4, 10))
    log.append(f"{world.clock.now_s:7.3f} s  {tenant} overloads {scheduler} {times} times, for {for_s:.2f} s")
    world.witness.floods[tenant, scheduler].append(world.witness.stop([scheduler], for_s))
    until_s = time.monotonic() + for_s
    with short_of_cpu(world.host(scheduler)):
        while time.monotonic() < until_s:
            world.call(scheduler, "POST /v1/completions", {}, {"prompt": []}, tenant)
            await asyncio.sleep(rng.expovariate(times / REQUEST_S))
