"""Estimates how much work each model is about to be offered, and where.

A change of model takes seconds, so these figures follow demand far more closely than the sizer's do. They are not
stored: every replica keeps its own, and a new one has them within seconds.
"""

import math
from collections.abc import Mapping, Sequence
from statistics import median_low

import numpy as np

from lanternfall.controller.forecast import Vector
from lanternfall.controller.policy import Traffic

ModelSample = Sequence[Traffic]  # One model's traffic over one tick, by region.

_LATEST_S, _QUICK_S, _STEADY_S, _SLOW_S = 3.0, 8.0, 40.0, 120.0  # The memories of four running means.
_CHANCE_SIGMAS = 2.0
_LATEST_CHANCE = 0.2  # The deviation of the latest mean from the quick one, over the root of the rate.
_EARLY_SLOPE = 1.8
_USUAL_SWING = 0.03  # One model's rate moves by this share against the others', however large it is.
_USUAL_BURST = 1.2  # All rates together often rise by this factor for some seconds.
_QUEUE_CLEARS_S = 15.0
_LEAST_ACCEPTED = 0.5  # A smaller share does not show that a model's requests cost more than the fleet's.
_ALLOWED_MISSES = 0.015  # The share by which one model may do worse than the fleet.
_MAX_MISSES = 0.1  # No more counts towards the debt, so that one outage is not paid for at length.
_MAX_DEBT = 3.0
_FEW_REFUSALS_PER_S = 0.02  # The quick mean falls below this about 15 s after a lone refusal.
_FORGET_S = 3600.0


class _Mean:
    """A running mean that forgets exponentially, and is unbiased from its first sample."""

    def __init__(self, memory_s: float, size: int) -> None:
        self.value: Vector = np.zeros(size)
        self._memory_s = memory_s
        self._weight = 0.0

    def add(self, sample: Sequence[float], length_s: float) -> None:
        gain = 1 - math.exp(-length_s / self._memory_s)
        self._weight += gain * (1 - self._weight)
        self.value = self.value + gain / self._weight * (np.array(sample) - self.value)


class ModelForecast:
    def __init__(self, pod_sizes: Sequence[float]) -> None:
        regions = len(pod_sizes)
        self._pod_sizes = pod_sizes
        self.asked_s = -math.inf
        self.asked_anywhere_s = -math.inf  # By a request that any of its pods could serve.
        self.waiting_s = -math.inf  # When a request was last waiting for it to get a pod.
        self.waited_s = 0.0  # By all of its requests together, since it last had one.
        self.debt = 0.0  # In seconds of its traffic, missed beyond the allowance.
        self._latest = _Mean(_LATEST_S, 1)  # Requests offered.
        self._quick = _Mean(_QUICK_S, 3)  # Requests offered, accepted and missed.
        self._steady = _Mean(_STEADY_S, 3)  # Requests offered and accepted, and work.
        self._arrivals = _Mean(_SLOW_S, regions)
        self._load = _Mean(_QUICK_S, regions)

    def observe(self, length_s: float, sample: ModelSample) -> None:
        offered = sum(each.offered_per_s for each in sample)
        accepted = offered - sum(each.refused_per_s for each in sample)
        work_pods = np.dot(
            self._pod_sizes, [each.load_pods + each.waiting_pod_s / _QUEUE_CLEARS_S for each in sample]
        )
        self._latest.add([offered], length_s)
        self._quick.add([offered, accepted, sum(each.missed_per_s for each in sample)], length_s)
        # While its pods are unheard, the requests that they take say nothing of what a request costs.
        self._steady.add([offered, accepted if work_pods else 0.0, work_pods], length_s)
        self._arrivals.add([each.offered_per_s for each in sample], length_s)
        self._load.add([each.load_pods for each in sample], length_s)

    @property
    def offered_and_missed(self) -> Vector:
        return self._quick.value[::2]

    def charge(self, length_s: float, fleets_miss_share: float) -> None:
        """Updates the debt. Misses that every model has are the sizer's to cure, so only the excess counts."""
        offered, missed = self.offered_and_missed
        share = min(missed / offered - fleets_miss_share, _MAX_MISSES) if offered * _SLOW_S > 1 else 0.0
        self.debt = min(max(self.debt + length_s * (share - _ALLOWED_MISSES), 0.0), _MAX_DEBT)

    @property
    def recent_demand_pods(self) -> Vector:
        """Its load, by the region in which that ran, scaled up for the requests that were refused."""
        offered, accepted, _ = self._quick.value.tolist()
        return self._load.value * float(max(offered / max(accepted, 1 / _QUICK_S), 1.0))

    @property
    def is_refusing(self) -> bool:
        offered, accepted, _ = self._quick.value.tolist()
        return bool(offered - accepted > _FEW_REFUSALS_PER_S)

    @property
    def accepted_and_work(self) -> Vector:
        """Requests a second, and the pods that they keep busy."""
        return self._steady.value[1:].clip(min=0)

    def origins(self) -> Vector:
        """Returns each region's share of its requests."""
        arrivals = self._arrivals.value + 1e-9
        shares: Vector = arrivals / arrivals.sum()
        return shares

    @property
    def usual_per_s(self) -> float:
        """The slow mean of its requests, which is the only steady one if it is rare."""
        return float(self._arrivals.value.sum())

    @property
    def rates_per_s(self) -> tuple[float, float, float]:
        """The latest, the quick and the steady mean of its requests."""
        return self._latest.value[0], self._quick.value[0], self._steady.value[0]


def _chance(rates_per_s: Vector, memory_s: float) -> Vector:
    """Returns how far running means of steady rates may stray."""
    return np.hypot(_CHANCE_SIGMAS * np.sqrt(rates_per_s / (2 * memory_s)), _USUAL_SWING * rates_per_s)


def _rates_per_s(forecasts: Sequence[ModelForecast], ahead_s: float) -> Vector:
    """Believes at once only the part of a change that is beyond chance. A model's own rise is also projected.

    One that most models share is not. It is usually a short burst, or reports that came unevenly.
    """
    latest, quick, steady = np.array([each.rates_per_s for each in forecasts]).T
    shared = max(median_low(quick / steady.clip(min=1e-9)), 1.0)
    own = latest * quick.sum() / max(latest.sum(), 1e-9) / shared
    slope = (own - steady - _chance(steady, _LATEST_S)).clip(min=0) / (_STEADY_S - _LATEST_S)
    level = np.minimum(steady, quick + _chance(steady, _QUICK_S))
    # That slope is too low as a rise begins, and lingers for a minute after it has ended. The latest one does not,
    # but chance moves it more, so each bounds the other.
    latest_slope = (own - quick / shared + _LATEST_CHANCE * np.sqrt(quick)) / (_QUICK_S - _LATEST_S)
    projected = ahead_s * latest_slope.clip(0, _EARLY_SLOPE * slope)
    rates: Vector = max(shared / _USUAL_BURST, 1.0) * (level + slope * _STEADY_S + projected)
    return rates


class Popularity:
    def __init__(self, pod_sizes: Sequence[float]) -> None:
        """Work is counted in the fleet's smallest pods. `pod_sizes` has the size of each region's, in those."""
        self.pod_sizes = pod_sizes
        self._models: dict[str, ModelForecast] = {}

    def of(self, model: str) -> ModelForecast:
        if model not in self._models:
            self._models[model] = ModelForecast(self.pod_sizes)
        return self._models[model]

    def note_asked(self, model: str, at_s: float, *, is_bound: bool = False) -> None:
        forecast = self.of(model)
        forecast.asked_s = max(forecast.asked_s, at_s)
        if not is_bound:
            forecast.asked_anywhere_s = at_s

    def note_waiting(self, model: str, now_s: float, request_s: float) -> None:
        self.of(model).waiting_s = now_s
        self.of(model).waited_s += request_s

    def note_running(self, model: str) -> None:
        if model in self._models:
            self._models[model].waited_s = 0.0

    def observe(self, now_s: float, length_s: float, samples: Mapping[str, ModelSample]) -> None:
        for model in list(self._models | dict.fromkeys(samples)):
            if model in samples or now_s - self.of(model).asked_s < _FORGET_S:
                self.of(model).observe(length_s, samples.get(model, [Traffic()] * len(self.pod_sizes)))
            else:
                del self._models[model]
        offered, missed = sum((each.offered_and_missed for each in self._models.values()), np.zeros(2))
        for forecast in self._models.values():
            forecast.charge(length_s, missed / max(offered, 1e-9))

    def demand_pods(self, models: Sequence[str], ahead_s: float) -> Vector:
        """Returns the work that each model will be offered, by the region where it will arrive.

        A model's work for each request is its own once it has served a few, and until then the fleet's.
        """
        forecasts = [self.of(model) for model in models]
        accepted, work_pods = np.array([each.accepted_and_work for each in forecasts]).T
        few_per_s = 1 / _STEADY_S
        usual_pod_s = work_pods.sum() / max(accepted.sum(), few_per_s)
        pod_s = (work_pods + few_per_s * usual_pod_s) / (accepted + few_per_s)
        # After an outage, the refusals of those that had waited make it seem that next to none is accepted.
        offered = np.array([each.rates_per_s[-1] for each in forecasts]).clip(min=1e-9)
        pod_s = pod_s.clip(max=np.maximum(work_pods / (_LEAST_ACCEPTED * offered), usual_pod_s))
        # Long replies go on being work after requests have stopped coming.
        running_pods = np.minimum(work_pods, [each.recent_demand_pods @ self.pod_sizes for each in forecasts])
        pods = np.maximum(pod_s * _rates_per_s(forecasts, ahead_s), running_pods)
        demand: Vector = pods[:, None] * [each.origins() for each in forecasts]
        return demand
