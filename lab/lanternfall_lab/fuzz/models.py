"""What a seed with several models adds: the same prompts to each of them, and pods that swap models."""

from dataclasses import replace
from random import Random

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.config.models import Model
from lanternfall_lab.fuzz.fault_schedule import Fault, WideFaultSchedule
from lanternfall_lab.fuzz.fleets import draw_fleet, draw_fleet_of_cells, draw_wide_fleet
from lanternfall_lab.fuzz.geos import HOME_GEO
from lanternfall_lab.fuzz.traffic import Ask, draw_traffic, draw_wide_traffic

FIRST_MODELS_SEED = 100_000_000
SEEDS_OF_RARE_MODELS = range(11_000_000, 12_000_000)
SEEDS_OF_BOUND_MODELS = range(21_000_000, 22_000_000)
_RARE_MODELS_REQUESTS = 300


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


def draw_rare_models_fleet(rng: Random) -> Fleet:
    """More models than pods, and a controller to give them turns."""
    fleet = draw_fleet(rng)
    regions = [
        msgspec.structs.replace(each, prefill_pods=0, decode_pods=rng.choice((3, 4)))
        for each in fleet.regions[:2]
    ]
    names = {each.name for each in regions}
    return msgspec.structs.replace(
        fleet,
        regions=tuple(regions),
        links=tuple([each for each in fleet.links if {each.source, each.target} <= names]),
        controllers=rng.choice((1, 2)),
        models=tuple(Model(name=f"model-{number}") for number in range(12)),
    )


def draw_rare_models_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """One request in twenty is for a rare model. Some can wait for its turn, and some cannot."""
    usual, *rare = fleet.model_named.values()
    asks: list[Ask] = []
    while len(asks) < _RARE_MODELS_REQUESTS:
        asks += draw_traffic(rng, fleet, seconds)
    return [
        replace(ask, model=rng.choice(rare), deadline_s=rng.choice((20, 200, 400)))
        if rng.random() < 0.05
        else replace(ask, model=usual)
        for ask in asks
    ]


def draw_bound_models_fleet(rng: Random) -> Fleet:
    """The same, with its first region alone in a geography."""
    while len((fleet := draw_rare_models_fleet(rng)).regions) < 2:
        pass
    home, other = fleet.regions
    return msgspec.structs.replace(fleet, regions=(msgspec.structs.replace(home, geo=HOME_GEO), other))


def draw_bound_models_traffic(rng: Random, fleet: Fleet, seconds: float) -> list[Ask]:
    """Every request for a rare model is bound to that region, which has fewer pods than there are such models."""
    return [
        ask if ask.model is fleet.default_model else replace(ask, inference_geo=HOME_GEO)
        for ask in draw_rare_models_traffic(rng, fleet, seconds)
    ]
