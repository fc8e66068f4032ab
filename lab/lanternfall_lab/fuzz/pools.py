"""What a seed with pools adds: unlike pods in one region, a sizer that chooses among them, and moving prices.

It checks that no KV cache passes between pods that cannot share it, and that no reserved pod is given up.
"""

from collections import Counter
from collections.abc import Callable
from random import Random
from typing import cast

from msgspec.structs import replace

from lanternfall.config.fleet import DEFAULT_PROFILE, Fleet, Region
from lanternfall.config.pools import Market, Pool
from lanternfall.pod.agent import Pod
from lanternfall.protocol.message import Message
from lanternfall.protocol.serving import Blocks, Keep, Offer, RemoteBlocks, Replicate
from lanternfall.protocol.sizing import DrainPods, Terminate
from lanternfall_lab.emulation.events import Reclaim, SetPrice
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.sim.emulation import VirtualEmulation
from lanternfall_lab.sim.host import Host

FIRST_POOLS_SEED = 700_000_000
_MARKETS: tuple[Market, ...] = ("reserved", "spot", "spot", "on-demand")
_HALVED = "halved"  # A profile whose KV cache has half the bytes.
_REPLACED_AFTER_S = 180.0  # A reserved pod that has been unhealthy this long may be replaced.


def draw_pools_fleet(draw_fleet: Callable[[Random], Fleet], rng: Random) -> Fleet:
    fleet = draw_fleet(rng)
    own = {model.profile_name for model in fleet.served_models} - {DEFAULT_PROFILE}
    usual = fleet.default_profile
    halved = replace(usual, kv_bytes_per_token=usual.kv_bytes_per_token // 2, prefill_b_ms=0.05)
    profiles = [name for name in fleet.profiles if name not in own] + [_HALVED]
    regions = [
        _with_pools(rng, region, profiles) if region.pods and (n == 0 or rng.random() < 0.7) else region
        for n, region in enumerate(fleet.regions)
    ]
    return replace(
        fleet,
        regions=tuple(regions),
        profiles=fleet.profiles | {_HALVED: halved},
        controllers=max(fleet.controllers, 1),
    )


def _with_pools(rng: Random, region: Region, profiles: list[str]) -> Region:
    names = [f"kind-{n}" for n in range(rng.choice((1, 2, 3, 3)))]
    homes = [rng.choice(names) for _ in range(region.pods)]
    pools = []
    for name in names:
        pods = homes.count(name)
        market = rng.choice(_MARKETS[not pods :])
        max_pods = None if market == "reserved" else rng.choice((None, pods, pods + 2))
        profile, kv_group = rng.choice(profiles), rng.choice(("", "", "", "apart"))
        pools.append(
            Pool(name=name, market=market, profile=profile, pods=pods, max_pods=max_pods, kv_group=kv_group)
        )
    return replace(region, pools=tuple(pools), max_pods=region.quota_pods)


def with_pools_of_engines(rng: Random, fleet: Fleet) -> Fleet:
    """For the API's campaign: each region's engines are in two reserved pools, which may be kept apart."""
    regions = []
    for region in fleet.regions:
        engines, kv_group = region.engines, rng.choice(("", "apart", "apart"))
        first = Pool(name="first", market="reserved", pods=1, engines=engines[:1], kv_group=kv_group)
        rest = Pool(name="rest", market="reserved", pods=region.pods - 1, engines=engines[1:])
        regions.append(replace(region, pools=(first, rest), engines=(), engines_hand_off=bool(engines)))
    return replace(fleet, regions=tuple(regions))


def move_the_market(stage: Stage, rng: Random, seconds: float) -> None:
    for region in stage.cluster.config.fleet.regions:
        for pool in [pool.name for pool in region.pools if not pool.is_reserved]:
            for _ in range(rng.choice((0, 2, 5))):
                factor = rng.choice((0.1, 0.3, 3.0, 10.0, 1000.0))
                event = SetPrice(region=region.name, pool=pool, factor=factor)
                stage.clock.call_at(rng.uniform(0, seconds), stage.world.cloud.apply, event)
        if rng.random() < 0.3:
            reclaim = Reclaim(region=region.name, fraction=0.5, notice_s=rng.choice((0, 3)), for_s=5)
            stage.clock.call_at(
                stage.clock.now_s + rng.uniform(0, seconds / 2), stage.world.cloud.apply, reclaim
            )


class PoolsWitness:
    """Judges every message by the fleet file alone, and by no node's belief."""

    def __init__(self, world: VirtualEmulation, seen: Counter[str]) -> None:
        self.breaches: list[str] = []
        self._world, self._cluster, self._seen = world, world.cluster, seen
        regions = world.cluster.config.fleet.regions
        self._pools = {f"{region.name}-pod-{pool.name}": pool for region in regions for pool in region.pools}

    def judge(self, sender: Host, to: str, message: Message) -> None:
        seen, receiver = self._seen, self._cluster.hosts.get(to)
        is_between_pods = isinstance(message, Offer) and sender.me.role != "scheduler"
        if receiver and (is_between_pods or isinstance(message, Blocks | RemoteBlocks | Keep | Replicate)):
            seen["transfers between pools"] += self._pool_of(sender.me.name) != self._pool_of(to)
            if self._cache_of(sender) != self._cache_of(receiver):
                self._breach(f"mixed: {sender.me.name} sent {to} a {type(message).__name__}")
        ended = [message.name] if isinstance(message, Terminate) else []
        if isinstance(message, DrainPods):
            drains = message.orders.items()
            ended = [name for name, drain in drains if not (drain.then_role or drain.then_model)]
        for name in ended:
            pool = self._pool_of(name)
            seen["retirements in pools"] += pool is not None
            if pool and pool.is_reserved and self._is_wanted(name):
                self._breach(f"retired: {name}, which is reserved")

    def _is_wanted(self, pod: str) -> bool:
        """One that has been preempted is ended like any other."""
        running = [
            each.order.name for each in self._world.cloud.listing().instances if each.state == "running"
        ]
        return pod in running and self._cluster.clock.now_s < _REPLACED_AFTER_S

    def _pool_of(self, pod: str) -> Pool | None:
        return self._pools.get(pod.rpartition("-")[0])

    def _cache_of(self, host: Host) -> tuple[int, str]:
        pool = self._pool_of(host.me.name)
        return cast(Pod, host.node).profile.kv_bytes_per_token, pool.kv_group if pool else ""

    def _breach(self, what: str) -> None:
        self.breaches.append(f"{what}, at {self._cluster.clock.now_s:.3f} s")
