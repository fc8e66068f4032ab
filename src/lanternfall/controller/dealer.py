"""Decides which model each pod runs. The sizer has already decided how many pods each region has.

A pod changes model in seconds if a neighbour has that model, and otherwise in minutes. So the objective of
`sharing.py` is minimised twice. First for a few minutes ahead, with any change allowed: that decides in which
regions a model should live, and one pod starts to load it in each that is new. Then for the present, with only the
quick changes allowed: that decides how many pods it has there.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace

import numpy as np

from lanternfall.config.fleet import Fleet
from lanternfall.controller.bounds import Bound, Reported
from lanternfall.controller.forecast import Vector
from lanternfall.controller.inventory import Group, Inventory, Rented
from lanternfall.controller.moves import share_out
from lanternfall.controller.needs import BRIEF_S, Owed, Work
from lanternfall.controller.policy import BoundWork
from lanternfall.controller.sharing import Objective, Table, Weights
from lanternfall.controller.telemetry import Telemetry
from lanternfall.controller.turns import (
    Candidates,
    Claims,
    claims_s,
    left_out,
    pooled,
    unpooled,
    with_room_inside,
)
from lanternfall.protocol.needs import WANTED_S, Need, loading_s, may_run
from lanternfall.protocol.sizing import PodRole

# How far a rise is projected, for the present and for later. The first covers seeing it and making a quick change.
# Pods that are moved sooner often have to move again, since most rises are short.
_SOON_S, _LATER_S = 20.0, 90.0
_OPENING_S = 220.0  # The same for choosing a model's regions, since a new pool serves only after 130 s.
_TURN_S = 40.0  # After its pod has loaded, so that the requests which waited for it can start.
_RESUMED_S = 60.0  # A removed one keeps a pod open for this long, which is how long clients try to resume.
_PERHAPS_WANTED = 0.5  # In pods. A model that must have this many yields its last only to one that has none.
_CHANGING_SHARE, _MIN_CHANGING = 0.1, 2  # Of all pods, how many may be out of service for a quick change.
_FOLLOWING_SLACK = 1.2  # In pods. A prefill pod changes model only to mend a larger imbalance than this.
_PODS_IN_A_CELL = 24  # Fewer of one model could not divide prefill from decode finely.

Change = tuple[Rented, str]  # A pod, and the model that it is to run.


class Dealer:
    """One deal, of the pods as they are now.

    Only decode pods are dealt, since a model can do nothing without one. Prefill pods follow them in proportion.
    """

    def __init__(
        self,
        fleet: Fleet,
        telemetry: Telemetry,
        inventory: Inventory,
        now_s: float,
        weights: Weights,
        pod_sizes: Sequence[float] = (1.0,),
    ) -> None:
        """`pod_sizes` has each region's `RegionObservation.pod_size`."""
        self._telemetry = telemetry
        self._inventory = inventory
        self._weights = weights
        self._now_s = now_s
        self._regions = list(fleet.region_named)
        running = {group.model for group in inventory.settled}
        running |= {pod.model for pod in inventory.unsettled.values()}
        self._open_requests = telemetry.running_requests(now_s)
        running |= {spec.name for spec in fleet.removed_specs if self._open_requests[spec.name]}
        self._models = [*fleet.model_named, *sorted(running - fleet.model_named.keys())]
        self._ranks = telemetry.ranks_by_emptiness()
        self._listed = len(fleet.model_named)
        self._floors = [spec.min_pods for spec in fleet.model_named.values()]

        owned = [pod for pod in inventory.pods.values() if pod.is_owned] if fleet.has_pools else []
        self._pod_sizes = np.multiply(telemetry.popularity.pod_sizes, pod_sizes)
        movable = self._settled("decode")
        others = [pod for pod in inventory.unsettled.values() if pod.role == "decode"]
        leaving = self._count([pod for pod in others if pod.phase == "leaving" and pod.takes_work])
        self._is_warm = movable > 0
        self._changing = [pod for pod in others if pod.is_changing_model]
        self._soon = self._count(self._changing) * self._is_warm + leaving
        since_s = inventory.unsettled_since_s
        coming = self._count([pod for pod in others if _is_coming(pod, now_s - since_s[pod.order.name])])
        forecasts = [telemetry.popularity.of(model) for model in self._models]
        fewest = np.full(len(self._models), -1.0)
        # A controller that has just started cannot know which models were asked for before that.
        is_unsure = (now_s - telemetry.listening_from_s < WANTED_S) & ((movable + coming).sum(axis=1) > 0)
        for row, spec in enumerate(fleet.model_named.values()):
            is_wanted = now_s - forecasts[row].asked_s < WANTED_S
            fewest[row] = max(spec.min_pods, is_wanted, _PERHAPS_WANTED * is_unsure[row])
        followers = self._settled("prefill").sum(axis=0) / movable.sum(axis=0).clip(min=1)
        demand = self._demand(0.0)
        offered_per_s = {name: telemetry.popularity.of(name).rates_per_s[1] for name in fleet.model_named}
        allowed = np.array([[may_run(fleet, m, r) for r in self._regions] for m in self._models], float)
        self._later = Table(
            demand_pods=demand,
            rise_pods=(self._demand(_LATER_S) - demand).sum(axis=1),
            debt=np.array([each.debt for each in forecasts]),
            fewest=fewest,
            movable=movable,
            fixed=coming,
            may_grow=allowed,
            kept=self._count([pod for pod in owned if pod.takes_work and pod.role == "decode"]),
            pod_capacity=(1 + followers) * self._pod_sizes,
            rtt_s=np.array([[fleet.rtt_s(one, other) for other in self._regions] for one in self._regions]),
            lanes=min(fleet.profile_of(region, "decode").lanes for region in self._regions),
            bounds=telemetry.bound_rates.bounds(now_s, offered_per_s, self._regions, movable),
            barred=None if allowed.all() else 1 - allowed,
        )
        self._loads_left = {
            (need.model, *[name in (need.regions or self._regions) for name in self._regions]): due_s
            / loading_s(fleet)
            for need, due_s in telemetry.bound_rates.due_s(now_s).items()
        }
        self._wanted = self._later  # Before any model is left out.
        self._rows = np.flatnonzero(fewest > 0)  # Of the candidates.
        self._candidates = self._candidates_for_turns(fleet, now_s)
        self._later, self._left_out = self._without_those_that_wait(0)

    def _candidates_for_turns(self, fleet: Fleet, now_s: float) -> Candidates:
        table, rows = self._wanted, self._rows
        names = [self._models[row] for row in rows]
        forecasts = [self._telemetry.popularity.of(name) for name in names]
        running = self._open_requests
        has_pod, is_loading = table.movable[rows].sum(axis=1) > 0, table.fixed[rows].sum(axis=1) > 0
        draining = {pod.standing.model for pod in self._inventory.unsettled.values() if pod.standing}
        # A stream that has been accepted cannot wait for a turn.
        is_stranded = (
            np.array([running[name] > 0 and name not in draining for name in names], bool) & ~has_pod
        )
        owed = [fleet.model_named[name].min_pods for name in names]
        has_just_waited = np.array([now_s - each.waiting_s < _TURN_S for each in forecasts], bool)
        return Candidates(
            demand_pods=table.demand_pods[rows].sum(axis=1) / table.pod_capacity.mean(),
            must_have=np.maximum(owed, is_stranded),
            has_pod=has_pod,
            offered_per_s=np.array([each.usual_per_s for each in forecasts]),
            running_requests=np.array([running[name] for name in names]),
            waited_s=np.array([each.waited_s for each in forecasts]),
            is_its_turn=is_loading | (has_pod & has_just_waited),
            loads_left=np.array([self._loads_left.get((n, *[1] * len(self._regions)), 0.0) for n in names]),
        )

    def _bounds_in_turn(self, added_pods: int) -> list[Bound]:
        """Returns the bound work that is to have pods for now."""
        table = self._wanted
        bounds, forecast = table.bounds, self._telemetry.popularity.of
        has_pod = np.array([each.served_s > 0 for each in bounds], bool)
        is_loading = np.array([table.fixed[each.row] @ each.inside > 0 for each in bounds], bool)
        claimants = Claims(
            has_pod=has_pod,
            offered_per_s=np.array([b.share * forecast(self._models[b.row]).usual_per_s for b in bounds]),
            running_requests=np.zeros(len(bounds)),
            waited_s=np.array([each.waited_s for each in bounds]),
            is_its_turn=is_loading | np.array([0 < each.served_s < _TURN_S for each in bounds], bool),
            loads_left=np.array(
                [self._loads_left.get((self._models[b.row], *b.inside), 0.0) for b in bounds]
            ),
        )
        return with_room_inside(bounds, claimants, (table.movable + table.fixed).sum(axis=0) + added_pods)

    def _without_those_that_wait(self, added_pods: int) -> tuple[Table, list[int]]:
        """Returns the table without the demand of the models that must wait for their turns, and their rows."""
        table, stays = self._wanted, np.ones(len(self._models))
        held = (table.movable + table.fixed).sum(axis=1)
        bounds = self._bounds_in_turn(added_pods)
        must_have = np.maximum(self._candidates.must_have, np.isin(self._rows, [b.row for b in bounds]))
        candidates = replace(self._candidates, must_have=must_have)
        rows = self._rows[left_out(candidates, held.sum() + added_pods, table.lanes)].tolist()
        waiting = {each.row for each in table.bounds} - {each.row for each in bounds}
        # If all of its requests wait for a turn inside, a pod would be of no use to it, or be another's turn.
        is_all_bound = np.array(
            [r in waiting and self._is_all_bound(self._models[r]) for r in self._rows], bool
        )
        rows += [row for row in self._rows[is_all_bound & (must_have == 0)].tolist() if row not in rows]
        stays[rows] = 0
        # One that waits for a turn inside may lose its only pod for a while, or two such could never trade places.
        yields = np.isin(self._rows, list(waiting)) & (must_have == 0) & (held[self._rows] == 1)
        yields &= ~candidates.is_its_turn
        fewest = table.fewest * stays
        fewest[self._rows[yields]] *= _PERHAPS_WANTED
        without = replace(
            table,
            demand_pods=table.demand_pods * stays[:, None],
            rise_pods=table.rise_pods * stays,
            fewest=fewest,
            may_grow=table.may_grow * stays[:, None],
            bounds=bounds,
        )
        return without, rows

    def _is_all_bound(self, model: str) -> bool:
        return self._now_s - self._telemetry.popularity.of(model).asked_anywhere_s >= WANTED_S

    def changes(self, is_needed: Callable[[Rented], object]) -> list[Change]:
        """Returns the pods that should change model now."""
        later = replace(self._later, movable=pooled(self._later.movable, self._left_out))
        weights = replace(self._weights, sure_rise=1.0)  # Each search looks only as far as its changes take.
        ahead = replace(later, rise_pods=later.rise_pods * _OPENING_S / _LATER_S)
        planned = share_out(Objective(ahead, weights))
        movable, first = later.movable.copy(), np.zeros_like(planned)
        for row, column in np.argwhere((planned > 0) & (later.movable + later.fixed == 0)):
            first[row, column] = 1
            movable[(movable - planned)[:, column].argmax(), column] -= 1
        now = replace(
            later,
            rise_pods=later.rise_pods * _SOON_S / _LATER_S,
            movable=movable,
            fixed=self._soon,
            may_grow=later.may_grow * (movable > 0),
            kept=np.minimum(planned, movable).clip(max=1),
        )
        return self._name(share_out(Objective(now, weights), self._budget(movable)) + first, is_needed)

    def _budget(self, movable: Vector) -> float:
        """Returns how many more pods may go out of service. Those of models that are left out are not missed."""
        left_out = {self._models[row] for row in self._left_out}
        missed = [pod for pod in self._changing if not (pod.standing and pod.standing.model in left_out)]
        away = (self._count(missed) * self._is_warm).sum()
        return float(max(_CHANGING_SHARE * movable.sum(), _MIN_CHANGING) - away)

    def replacements(self, is_needed: Callable[[Rented], object]) -> list[Change]:
        """Returns the same for a provider that can only end a pod and start another, which is never quick."""
        weights = replace(self._weights, change=self._weights.first_change / 2, first_change=0.0)
        # A provider that starts the wrong model would otherwise have pods replaced for ever.
        may_grow = (
            self._later.may_grow * ~np.isin(self._models, [*self._inventory.mistaken.values()])[:, None]
        )
        table = replace(self._later, may_grow=may_grow, movable=pooled(self._later.movable, self._left_out))
        return self._name(share_out(Objective(table, weights)), is_needed)

    def fewest_pods(self) -> int:
        """Returns the decode pods that several models need between them, since each must have whole ones."""
        wanted = self._wanted
        demand = wanted.demand_pods.sum(axis=1) / wanted.pod_capacity.mean()
        pods = np.maximum(np.ceil(demand + np.sqrt(demand / wanted.lanes)), wanted.fewest)
        pods = np.maximum(pods * (wanted.fewest >= 1), wanted.kept.sum(axis=1))  # Owned ones serve no other.
        return int(pods.sum()) if self._listed > 1 else 0

    def bound_work(self) -> tuple[BoundWork, ...]:
        """Returns what all models need between them, in each set of regions that some request is bound to."""
        demand, bounds, works = self._wanted.demand_pods.sum(axis=1), self._wanted.bounds, []
        for inside in dict.fromkeys([tuple(bound.inside.tolist()) for bound in bounds]):
            within = sorted(
                [each for each in bounds if (each.inside <= inside).all()], key=lambda each: each.share
            )
            shares = {each.row: each.share for each in within}  # A model's largest.
            pods = sum([demand[row] * share for row, share in shares.items()])
            works.append(BoundWork(list(inside), float(pods / max(demand.sum(), 1e-9))))
        return tuple(works)

    def table_of_needs(self) -> list[Owed]:
        """Returns each model's floor, and a pod for each narrower need that has lately been reported."""
        telemetry, table = self._telemetry, []
        needs = dict.fromkeys(map(Need, self._models), Reported()) | telemetry.bound_rates.needs(self._now_s)
        rows = {model: row for row, model in enumerate(self._models)}
        in_turn = {(each.row, *each.inside.tolist()) for each in self._later.bounds}
        of_models = np.where(self._candidates.must_have > 0, np.inf, claims_s(self._candidates))
        claims = dict(zip(self._rows.tolist(), of_models.tolist(), strict=True))
        waits_s = {(each.row, *each.inside.tolist()): each.waited_s for each in self._wanted.bounds}
        for need, (age_s, stalled_pods, large_share) in needs.items():
            if (row := rows.get(need.model)) is None:
                continue
            forecast, is_whole = telemetry.popularity.of(need.model), need == Need(need.model)
            inside = np.array([name in (need.regions or self._regions) for name in self._regions], float)
            pods = kept = int(self._wanted.fewest[row]) if is_whole else 1
            if is_whole and row < self._listed and self._is_all_bound(need.model):
                pods = kept = self._floors[row]  # A pod that none of its requests can use is not owed.
            if (
                row >= self._listed
            ):  # It was removed, so only its open streams and their resumes are owed a pod.
                kept = int((self._now_s - forecast.asked_s if is_whole else age_s) < _RESUMED_S)
                pods = kept * (self._open_requests[need.model] > 0)
            has_turn = self._later.fewest[row] == self._wanted.fewest[row]
            has_turn &= not need.regions or row >= self._listed or (row, *inside.tolist()) in in_turn
            load_pods = float(forecast.recent_demand_pods @ inside)
            claim_s = max(claims.get(row, np.inf), waits_s.get((row, *inside.tolist()), 0.0))
            large_pods = large_share * float(forecast.recent_demand_pods.sum()) * (row < self._listed)
            work = Work(load_pods, stalled_pods, large_pods, forecast.is_refusing)
            floor = self._floors[row] if is_whole and row < self._listed else 0
            table += [Owed(need, pods, kept, floor, bool(has_turn), work, claim_s)] * (kept > 0)
        return table

    def shares(self, growth: Mapping[str, int]) -> dict[str, dict[str, int]]:
        """Returns the decode pods that each model should have in each region, once those have grown by so many."""
        later, _ = self._without_those_that_wait(max(sum(growth.values()), 0))
        pods = later.movable + later.fixed
        added = np.multiply([growth.get(r, 0) for r in self._regions], self._pod_sizes)
        steps = added / later.pod_capacity
        free = replace(self._weights, change=0.0, churn=0.0, first_change=0.0, resize=0.0, gap=0.0)
        objective = Objective(
            replace(later, movable=pods.copy(), fixed=np.zeros_like(pods), growth_pods=added.sum()),
            free,
        )
        for column in np.argsort(-steps):
            left = round(abs(steps[column]))
            while left:
                size = max(left // len(self._models), 1)
                move = np.outer([0, size * np.sign(steps[column])], np.arange(len(steps)) == column)
                costs = np.ravel([np.diff(objective(row, each + move)) for row, each in enumerate(pods)])
                is_barred = (self._wanted.may_grow[:, column] == 0) & (steps[column] > 0)
                row = np.where(is_barred, np.inf, costs).argmin()
                pods[row] = (pods[row] + move[1]).clip(min=0)
                left -= size
        rows = zip(self._models[: self._listed], pods.astype(int).tolist(), strict=False)
        return {model: dict(zip(self._regions, row, strict=True)) for model, row in rows}

    def _demand(self, ahead_s: float) -> Vector:
        demand = self._telemetry.popularity.demand_pods(self._models, ahead_s)
        demand[self._listed :] = 0
        return demand

    def _settled(self, role: PodRole) -> Vector:
        settled = self._inventory.settled
        return np.array(
            [[len(settled.get(Group(r, m, role), ())) for r in self._regions] for m in self._models], float
        )

    def _count(self, pods: list[Rented]) -> Vector:
        counts = Counter((pod.model, pod.order.region) for pod in pods)
        return np.array(
            [[counts[model, region] for region in self._regions] for model in self._models], float
        )

    def _name(self, dealt: Vector, is_needed: Callable[[Rented], object]) -> list[Change]:
        decode_pods = unpooled(dealt, self._later.movable, self._left_out)
        gains = decode_pods - self._later.movable
        prefill_gains = self._following(decode_pods + self._later.fixed)
        return [*self._pair("decode", gains, is_needed), *self._pair("prefill", prefill_gains, is_needed)]

    def _following(self, decode_pods: Vector) -> Vector:
        """Returns the prefill pods that each model should gain, which is at most one in each region."""
        settled = self._settled("prefill")
        others = self._inventory.unsettled.values()
        pods = settled + self._count([p for p in others if p.role == "prefill" and p.phase != "leaving"])
        decode_pods[self._listed :] = 0
        excess = pods - decode_pods * pods.sum(axis=0) / decode_pods.sum(axis=0).clip(min=1)
        excess[decode_pods == 0] += _FOLLOWING_SLACK  # There it is of little use.
        gains = np.zeros_like(pods)
        for column in np.flatnonzero(settled.any(axis=0) & decode_pods.any(axis=0)):
            giver = np.where(settled[:, column] > 0, excess[:, column], -np.inf).argmax()
            taker = excess[:, column].argmin()
            if excess[giver, column] - excess[taker, column] > _FOLLOWING_SLACK:
                gains[[giver, taker], column] = -1, 1
        return gains

    def _pair(self, role: PodRole, gains: Vector, is_needed: Callable[[Rented], object]) -> Iterator[Change]:
        for region, column in zip(self._regions, gains.astype(int).T.tolist(), strict=True):
            gained = Counter(dict(zip(self._models, column, strict=True)))
            cells = {
                model: self._by_cell(Group(region, model, role), is_needed)
                for model, gain in gained.items()
                if gain
            }
            numbers = sorted(
                {number for place, number in self._telemetry.cells if place == region}.union(*cells.values())
            )
            ideal = {model: _ideal_layout(pods, gained[model], numbers) for model, pods in cells.items()}
            counts = {model: {n: len(pods[n]) for n in numbers} for model, pods in cells.items()}
            for giver, taker in zip((-gained).elements(), gained.elements(), strict=True):
                giving, taking = (
                    {n: (counts[m][n] + 1) / (ideal[m][n] + 1) for n in numbers} for m in (giver, taker)
                )
                _, cell = max((giving[n] - taking[n], n) for n in numbers if cells[giver][n])
                counts[giver][cell] -= 1
                counts[taker][cell] += 1
                yield cells[giver][cell].pop(), taker

    def _by_cell(self, group: Group, is_needed: Callable[[Rented], object]) -> dict[int, list[Rented]]:
        """Returns each cell's pods, ending with the one that would be missed least."""
        cells = defaultdict(list)
        pods = self._inventory.settled.get(group, {})
        may_go = {name: not (pod.is_owned or is_needed(pod)) for name, pod in pods.items()}
        for name in sorted(pods, key=lambda name: (may_go[name], -self._ranks.get(name, np.inf))):
            cells[self._inventory.cell_of[name][1]].append(pods[name])
        return cells


def _is_coming(pod: Rented, away_s: float) -> bool:
    return pod.is_changing_model or pod.phase == "booting" or (pod.phase == "serving" and away_s < BRIEF_S)


def _ideal_layout(pods: Mapping[int, list[Rented]], gain: int, cells: list[int]) -> dict[int, float]:
    """Returns the pods that a model should have in each cell. It uses as many cells as it can fill well."""
    counts = Counter({cell: len(pods.get(cell, ())) for cell in cells})
    total = counts.total() + gain
    homes = dict(counts.most_common(max(total // _PODS_IN_A_CELL, 1)))
    return {cell: (cell in homes) * total / len(homes) for cell in cells}
