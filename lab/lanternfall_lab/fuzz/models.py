"""What a seed with several models adds: the same prompts to each of them, and pods that swap models."""

from dataclasses import replace
from random import Random

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.config.models import Model
from lanternfall_lab.fuzz.fault_schedule import Fault, WideFaultSchedule
from lanternfall_lab.fuzz.fleets import draw_fleet_of_cells, draw_wide_fleet
from lanternfall_lab.fuzz.traffic import Ask, draw_wide_traffic

FIRST_MODELS_SEED = 100_000_000


def has_several_models(seed: int) -> bool:
    """Four seeds in each eight have, so that the campaign through the API pairs them with every kind of engine."""
    return seed >= FIRST_MODELS_SEED and seed % 8 < 4


def draw_models_fleet(rng: Random) -> Fleet:
    fleet = rng.choice((draw_wide_fleet, draw_wide_fleet, draw_fleet_of_cells))(rng)
    models = tuple(Model(name=f"model-{number}") for number in range(rng.choice((2, 2, 3))))
    return msgspec.structs.replace(fleet, models=models)


def draw_models_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """Requests that share a prefix go to any of the models, so a cache that crossed over would be used."""
    models = list(fleet.model_named.values())
    return [replace(ask, model=rng.choice(models)) for ask in draw_wide_traffic(rng, fleet, seconds)]


class ModelsFaultSchedule(WideFaultSchedule):
    def _kinds(self) -> list[Fault]:
        return [*super()._kinds(), *[self._change_model] * 3]

    def _change_model(self, _: float) -> str:
        """Restarts a pod with no drain and no broken connection, so that offers for its old model still come."""
        stage = self._stage
        if not (pods := stage.world.pods()):
            return "no pod to change model"
        host, pod = self._rng.choice(pods)
        name = host.me.name
        model = self._rng.choice([each for each in self._fleet.model_named if each != pod.model.name])
        stage.pod_models[name] = model
        stage.cluster.kill(name, silently=True)
        stage.world.boot(name, pod.role, host.me.region)
        return f"{name} comes back with {model}"
