"""Keeps a fleet of real engines to one model: the one that it has served for longest.

No file says which weights the engines should have, so the fleet remembers. Each pod reports its engine's model and
for how long that has been served. Each offer gives the pod the scheduler's own figure, so the memory outlives any
node that restarts, and ends only when all have stopped together. That is how a fleet's model is changed.

Each LoRA adapter is remembered likewise. A pod with another under that name fails only that adapter's requests.
"""

from collections import defaultdict
from math import inf

from msgspec.structs import replace

from lanternfall.protocol.control import MAX_STATUS_GAP_S, Load
from lanternfall.protocol.identity import EngineModel

_LISTEN_S = 2 * MAX_STATUS_GAP_S  # The first pod to be heard may be the odd one.
_SAME_AGE_S = 1.0


class FleetModel:
    def __init__(self) -> None:
        self.model: EngineModel | None = None
        self._since_s, self._settles_s = inf, -inf
        self._adapters = defaultdict[str, FleetModel](FleetModel)

    def is_settled(self, now_s: float) -> bool:
        return now_s >= self._settles_s

    def for_offer(self, now_s: float, adapter: str = "") -> EngineModel | None:
        wanted = self._adapters[adapter].for_offer(now_s) if adapter in self._adapters else None
        adapters = {adapter: wanted} if wanted else {}
        return self.model and replace(self.model, age_s=now_s - self._since_s, adapters=adapters)

    def judge(self, load: Load, now_s: float) -> Load:
        """Returns the load as it should be taken: that of a failing pod, if its model is not the fleet's."""
        if (model := load.model) is None:
            return load
        if difference := self._weigh(model, now_s):
            fault = f"its engine does not serve the fleet's model: {difference}"
            return replace(load, open=False, fault=fault, window_tokens=0)
        for name, adapter in model.adapters.items():
            self._adapters[name]._weigh(adapter, now_s)
        return load

    def _weigh(self, model: EngineModel, now_s: float) -> str:
        """Takes it for the fleet's if it is the oldest. Returns how it then differs from that."""
        if self.model is None:
            self.model, self._settles_s = model, now_s + _LISTEN_S
        since_s, difference = now_s - model.age_s, model.difference_from(self.model)
        if not difference:
            self._since_s = min(self._since_s, since_s)
            return ""
        # Engines that start together are put in an order that every scheduler will agree on.
        is_tied = since_s < self._since_s + _SAME_AGE_S and not self.is_settled(now_s)
        if since_s < self._since_s - _SAME_AGE_S or (is_tied and _order(model) < _order(self.model)):
            self.model, self._since_s = model, since_s
            return ""
        return difference


def _order(model: EngineModel) -> tuple[str, tuple[float, ...], str, str, tuple[float, ...]]:
    return model.source, model.logprobs, repr(model.defaults), model.sliding_window, model.long_logprobs
