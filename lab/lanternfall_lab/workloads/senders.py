"""Who sends the target's traffic, and to which model. All figures are assumed, and the seed varies them."""

from bisect import bisect
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from random import Random

import numpy as np
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall_lab.workloads.scenario import Arrival, Setting, Shard
from lanternfall_lab.workloads.shapes import Floats

TENANTS = [f"tenant-{rank}" for rank in range(10_000)]
MODELS = 12

_TOP_TENANTS = 100
_LEAST_SHARE = 1e-6  # For a model with no traffic, since a fleet file allows no 0.
_SURGE_SHARES = 0.02, 0.2  # Before it, and at its height.
_SURGE_STEP_S = 120.0  # It takes this long to climb, stays as long, and takes as long to fade.
_SECONDS_BETWEEN_BURSTS = 900.0  # For each of the other models.
_MAX_SURPLUS = (
    50.0  # In requests. A model whose conversations outlast a burst is not starved for it afterwards.
)


def tenant_shares(setting: Setting) -> Floats:
    """Returns a power law with a flattened head, under which the top hundred send nearly 90%."""
    rng = setting.rng("tenants")
    ranks, top_share = np.arange(len(TENANTS)) + rng.uniform(1.5, 5), rng.uniform(0.88, 0.895)
    low, high = 1.0, 3.0
    for _ in range(30):
        exponent = (low + high) / 2
        shares: Floats = ranks**-exponent / np.sum(ranks**-exponent)
        low, high = (exponent, high) if shares[:_TOP_TENANTS].sum() < top_share else (low, exponent)
    return shares


@dataclass(frozen=True)
class _Burst:
    model: int
    from_s: float
    for_s: float
    factor: float


class ModelShares:
    """Each model's share of requests over time. They follow a power law, on which bursts come and go.

    One minor model also surges, from early in the measured time.
    """

    def __init__(self, setting: Setting) -> None:
        rng = setting.rng("models")
        self._weights = np.arange(1.0, MODELS + 1) ** -rng.uniform(1.3, 1.7)
        self.surging = rng.randrange(4, 8)
        self.surges_s = setting.warmup_s + rng.uniform(0.1, 0.3) * setting.seconds
        self._bursts = []
        for model in range(1, MODELS):
            own = setting.rng("models", model)
            at_s = -_SURGE_STEP_S
            while (at_s := at_s + own.expovariate(1 / _SECONDS_BETWEEN_BURSTS)) < setting.duration_s:
                self._bursts.append(_Burst(model, at_s, own.uniform(60, 180), own.uniform(1.5, 3)))

    def at(self, at_s: float) -> Floats:
        weights = self._weights.copy()
        for burst in self._bursts:
            if 0 < (progress := (at_s - burst.from_s) / burst.for_s) < 1:
                weights[burst.model] *= np.interp(
                    progress, (0, 0.25, 0.75, 1), (1, burst.factor, burst.factor, 1)
                )
        usual, height = _SURGE_SHARES
        steps = (at_s - self.surges_s) / _SURGE_STEP_S
        surging_share = np.interp(steps, (0, 1, 2, 3), (usual, height, height, usual))
        weights[self.surging] = 0
        shares: Floats = weights / weights.sum() * (1 - surging_share)
        shares[self.surging] = surging_share
        return shares

    def by_name(self, names: list[str], at_s: float) -> dict[str, float]:
        """The dozen are dealt over the fleet's models in turn."""
        dozen = self.at(at_s)
        return {name: float(dozen[number :: len(names)].sum()) for number, name in enumerate(names)}


def with_declared_shares(setting: Setting) -> Fleet:
    """The fleet of an operator who knows each model's traffic at the start, but not what is to come."""
    shares = ModelShares(setting).by_name(list(setting.fleet.model_named), 0.0)
    models = [replace(model, share=max(shares[model.name], _LEAST_SHARE)) for model in setting.fleet.models]
    return replace(setting.fleet, models=tuple(models))


def with_senders(arrivals: Iterable[Arrival], setting: Setting, shard: Shard) -> Iterator[Arrival]:
    """Gives each conversation a tenant and a model, which it keeps. The dozen are dealt over the fleet's models."""
    rng, names = setting.rng("senders", *shard), list(setting.fleet.model_named)
    tenants_cdf = np.cumsum(tenant_shares(setting))[:-1].tolist()
    dealer = _ModelDealer(ModelShares(setting), rng)
    for arrival in arrivals:
        conversation = arrival.conversation
        if conversation.sender is None:
            conversation.sender = TENANTS[bisect(tenants_cdf, rng.random())], dealer.choose()
        arrival.tenant, model = conversation.sender
        arrival.model = names[model % len(names)]
        dealer.note(arrival.at_s, model)
        yield arrival


class _ModelDealer:
    """Chooses models for new conversations, so that the shares hold for requests.

    Follow-ups come minutes later, to their conversation's model. Drawing by the shares would therefore blunt a
    surge. So each request adds to what every model is owed, and new conversations go to those that are owed some.
    """

    def __init__(self, shares: ModelShares, rng: Random) -> None:
        self._shares = shares
        self._rng = rng
        self._owed = np.zeros(MODELS)  # In requests.
        self._second = 0
        self._shares_now = shares.at(0)

    def choose(self) -> int:
        odds = np.cumsum(np.maximum(self._owed + self._shares_now, 0))
        return min(int(odds.searchsorted(self._rng.random() * odds[-1], "right")), MODELS - 1)

    def note(self, at_s: float, model: int) -> None:
        if int(at_s) > self._second:
            self._second = int(at_s)
            self._shares_now = self._shares.at(at_s)
            self._owed = np.maximum(self._owed, -_MAX_SURPLUS)
            self._owed -= self._owed.sum() * self._shares_now
        self._owed += self._shares_now
        self._owed[model] -= 1
