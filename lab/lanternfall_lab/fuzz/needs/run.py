"""Runs one seed: steady requests of a few kinds, faults that take their pods, and the oracle's verdicts.

| Check | It fails if |
|---|---|
| `barred` | A pod is ordered or run for a model outside that model's regions |
| `quota` | A machine is started beyond a quota, with those that are stopping counted |
| `unordered` | A want has lacked a pod for two slots and the time to notice, while a sound pool had room for one |
| `refused` | A kind of request goes unserved beside an open pod that could serve it |
| `unmet` | In the end a request, a floor or an open stream has no pod, though some fleet would give each its own |
| `starved` | Somebody must wait, and a kind of request never has its turn on a pod that no floor needs |
| `churn` | Machines of one pool and model are started again and again |
| `turned away` | Among several models, a request may not wait for a pod, though its regions have a machine |
| `held` | A request is said to wait for a pod, though one that could serve it has long been open |
| `unreplaced` | Under `fixed`, a pod has had its notice for two slots, and its pool has room and no successor |
"""

import dataclasses
import math
import traceback
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, RemovedModel
from lanternfall.config.models import ModelSpec
from lanternfall.protocol.message import Message
from lanternfall.protocol.residency import residency_of
from lanternfall.protocol.sizing import DrainPods, Ending, LaunchOrder
from lanternfall.runtime.cores import Cores, controller_for
from lanternfall_lab.emulation.events import Reclaim, SetPrice
from lanternfall_lab.fuzz.clients import StrictClient
from lanternfall_lab.fuzz.needs.draw import PROMPT_TOKENS, draw_needs_fleet, places_of
from lanternfall_lab.fuzz.needs.oracle import (
    Machine,
    Place,
    Want,
    can_all_be_met,
    could_have_a_turn,
    has_room,
)
from lanternfall_lab.fuzz.needs.site import VirtualSite
from lanternfall_lab.fuzz.run import HUNG_CPU_S, SeedReport, cpu_limit
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words
from lanternfall_lab.sim.host import Host

_FAULTS_S = 20.0, 45.0
_CALM_S = 75.0  # No seed ends sooner, so that the sizer has had time to retire what it wants to.
_LAST_S = 700.0  # Enough for a few changes of model, each of two minutes, one after another.
_TURNS_S = 500.0  # With that, enough for three kinds of request to have a turn each.
_PATIENT_SHARE = 0.3  # Of the seeds. Only those wait to see the turns, which takes ten times as long.
_MOST_STARTS_IN_A_MINUTE = 5
_NOTICE_S = 8.0  # For a request or a pod's death to reach the controller.
_SERVED_WITHIN_S = 15.0
_JOINS_WITHIN_S = 60.0  # As docs/engines.md has it, for such short boots.
_ASKS_EVERY_S, _ASK_DEADLINE_S = 3, 8.0
_BATCH_TOKENS = 1000


@dataclass(eq=False)
class _Caller:
    """Sends one kind of request every few seconds."""

    model: ModelSpec
    geo: str
    want: Want
    from_s: float
    sent: list[StrictClient] = field(default_factory=list)
    batch: list[StrictClient] = field(default_factory=list)  # Long replies, which are owed their ends.
    is_rendered: bool = True  # Until a prompt is, nobody can know its length.
    turned_away_s: float = 0.0  # When one was last told that it could not wait to be rendered.

    @property
    def served_s(self) -> float:
        return max([each.sent_s for each in self.sent if each.outcome == "length"], default=0.0)

    @property
    def denied_a_wait_s(self) -> float:
        ended = [(each.sent_s, each.ended_s) for each in self.sent[-5:] if each.outcome == "no_pods"]
        return max(
            [self.turned_away_s, *[at_s for sent_s, at_s in ended if at_s < sent_s + _ASK_DEADLINE_S - 2]]
        )

    @property
    def has_open_streams(self) -> bool:
        return any(each.accepted and not each.outcome for each in self.batch)


class _Trial:
    def __init__(self, seed: int, report: SeedReport) -> None:
        self._rng = rng = Random(f"needs {seed}")
        self._report, self._is_patient = report, Random(f"patience {seed}").random() < _PATIENT_SHARE
        self._whole = whole = draw_needs_fleet(rng)
        change = rng.choice(("", "add", "remove")) if len(whole.models) > 1 else ""
        self._fleet = replace(whole, models=whole.models[:-1]) if change == "add" else whole
        self._places = places_of(whole)
        self._is_fixed = rng.random() < 0.15
        self._renders = (
            rng.random() < 0.3
        )  # As with real engines, no request is submitted until a pod renders it.
        self._failing: dict[Place, Ending] = {}
        self._site = VirtualSite(self._failure_of, rng.choice((0, 0, 30))) if rng.random() < 0.6 else None
        provider = {"provider": self._site.attach} if self._site else {}
        controller = controller_for("fixed" if self._is_fixed else "dpp", change_roles=True, **provider)
        self.stage = stage = Stage(self._fleet, Cores(controller=controller), seed)
        stage.witnesses.append(self._note_changes)
        if self._site:
            self._site.world = stage.world
        self._becoming: dict[str, str] = {}  # By pod: the model that it has been told to change to.
        self._noticed: set[str] = set()
        self._has_killed = False
        self._lost_boots: dict[str, float] = {}  # Until it is overdue, nothing tells one from a slow boot.
        self._refusals: set[str] = set()
        self._since_s: dict[tuple[str, object], float] = {}  # How long each check's condition has held.
        self._started_s = {each.order: -math.inf for each in stage.world.cloud.listing().instances}
        self._has_machines_s: dict[str, float] = {}  # By region: since when, in a fleet of several models.
        self._callers = [self._draw_caller() for _ in range(rng.choice((1, 2, 3)))]
        for _ in range(rng.choice((0, 1, 2, 4))):
            fault = rng.choice(
                (self._preempt, self._preempt, self._kill, self._fail_starts, self._move_price)
            )
            stage.clock.call_at(rng.uniform(*_FAULTS_S), fault)
        if change:
            removed = (RemovedModel(whole.models[-1], whole.default_profile),)
            without = replace(whole, models=whole.models[:-1], removed_models=removed)
            stage.clock.call_at(rng.uniform(*_FAULTS_S), self._publish, whole if change == "add" else without)
        if rng.random() < 0.4:
            stage.clock.call_at(_FAULTS_S[0] - 2, self._send_batch, self._callers[0], rng.choice((1, 6)))
        self._log(f"{self._is_fixed=} {self._renders=} commands={bool(self._site)} {change=}")

    def run(self) -> None:
        stage = self.stage
        while not self._report.breaches:
            stage.run_for(1.0)
            now_s = stage.clock.now_s
            for number, caller in enumerate(
                self._active_callers()
            ):  # In turn, so that each fits an empty pod.
                if round(now_s) % _ASKS_EVERY_S == number:
                    caller.sent += self._send(caller, 2, _ASK_DEADLINE_S)
            self._check()
            if now_s > _CALM_S and (self._is_content() or self._is_fixed or self._is_rightly_short()):
                self._report.seen["all served" if self._is_content() else "too few pods"] += 1
                break
            overtime_s = now_s - _LAST_S
            if overtime_s > 0 and self._could_be_content():
                self._breach(f"unmet: {self._wants()} on {self._machines(is_open=True)}")
            elif overtime_s > _TURNS_S:
                self._breach(f"starved: {self._starved()} on {self._machines(is_open=True)}")
        self._report.breaches += stage.clients.breaches + stage.clients.borders.breaches

    # Traffic.

    def _draw_caller(self) -> _Caller:
        rng, names = self._rng, list(self._whole.region_named)
        model = rng.choice(list(self._whole.model_named.values()))
        geo = rng.choice(model.regions or ("", rng.choice(names)))  # Each region is a geography of its own.
        regions = frozenset([geo] if geo else names)
        most = max(place.memory_tokens for place in self._places.values() if place.region in regions)
        tokens = rng.choice([each for each in PROMPT_TOKENS if each < most])
        return _Caller(model, geo, Want(model.name, regions, tokens), rng.choice((2.0, rng.uniform(2, 40))))

    def _active_callers(self) -> list[_Caller]:
        now_s, listed = self.stage.clock.now_s, self._fleet.model_named
        return [each for each in self._callers if now_s >= each.from_s and each.model.name in listed]

    def _send(self, caller: _Caller, reply_tokens: int, deadline_s: float) -> list[StrictClient]:
        rng, geos, model = self._rng, (caller.geo,) if caller.geo else None, caller.model
        region, tenant = caller.geo or rng.choice(list(self._fleet.region_named)), caller.geo or "anywhere"
        residency = residency_of(self._fleet, geos)
        if self._renders:
            [scheduler] = [each for each in self.stage.schedulers() if each.io.me.region == region]
            pool, until_s = scheduler.pools[model.name], self.stage.clock.now_s + _ASK_DEADLINE_S
            waits = pool.unserved.join(
                tenant, lambda: None, lambda: self.stage.clock.now_s < until_s, residency
            )
            caller.is_rendered = pool.availability.has_pods(residency)
            if not caller.is_rendered:
                caller.turned_away_s = caller.turned_away_s if waits else self.stage.clock.now_s
                return []
        prompt = words(rng, caller.want.tokens)
        ask = Ask(0, region, tenant, prompt, reply_tokens, deadline_s=deadline_s, model=model, geos=geos)
        return [self.stage.clients.send(ask)]

    def _send_batch(self, caller: _Caller, streams: int) -> None:
        for _ in range(streams * (caller in self._active_callers())):
            caller.batch += self._send(caller, _BATCH_TOKENS, 4 * _LAST_S)

    # Faults.

    def _victim(self) -> str | None:
        orders = [each.order for each in self.stage.world.cloud.listing().instances]
        hosts = self.stage.cluster.hosts
        names = [o.name for o in orders if o.name in hosts and not self._place_of(o).is_reserved]
        return self._rng.choice(names) if names else None

    def _preempt(self) -> None:
        if pod := self._victim():
            world, notice_s = self.stage.world, self._rng.choice((5.0, 30.0, 60.0))
            self._noticed.add(pod)
            self._log(f"{pod} has {notice_s} s")
            if self._site:  # Only the pod hears of it, as with `--notices`.
                self.stage.pod(pod).has_notice = True
                world.warn(pod, notice_s)
                self.stage.clock.call_at(self.stage.clock.now_s + notice_s, world.end, pod)
            else:
                world.cloud.preempt([pod], notice_s)

    def _kill(self) -> None:
        if pod := self._victim():
            self._log(f"{pod} dies")
            self._has_killed = True
            if self._site:
                self.stage.world.end(pod)
                if self._site.is_booting(pod):
                    self._lost_boots[pod] = self.stage.clock.now_s
            else:
                self.stage.world.cloud.preempt([pod], 0)

    def _fail_starts(self) -> None:
        region = self._rng.choice(self._whole.regions)
        places = [
            each for each in self._places.values() if each.region == region.name and not each.is_reserved
        ]
        if self._site:
            places = self._rng.choice((places, [self._rng.choice(places)])) if region.pools else places
            self._failing |= dict.fromkeys(places, "boot-failure")
        else:
            spot = [each for each in places if region.pool_named[each.pool].market == "spot"]
            self._failing |= dict.fromkeys(spot, "stock-out")
            self.stage.world.cloud.apply(
                Reclaim(region=region.name, fraction=0, notice_s=0, for_s=4 * _LAST_S)
            )
        self._log(f"starts fail in {list(self._failing)}")
        self._kill()

    def _failure_of(self, order: LaunchOrder) -> Ending | None:
        if failure := self._failing.get(self._place_of(order)):
            self._refusals.add(order.name)
        return failure

    def _move_price(self) -> None:
        region, pool = self._rng.choice(list(self._places))
        self.stage.world.cloud.apply(SetPrice(region=region, pool=pool, factor=self._rng.choice((0.1, 10.0))))

    def _publish(self, fleet: Fleet) -> None:
        self._log(f"published {[each.name for each in fleet.models]}")
        self._fleet, cluster = fleet, self.stage.cluster
        cluster.config = dataclasses.replace(cluster.config, fleet=fleet)
        for host in list(cluster.hosts.values()):
            host.run(host.node.reconfigure, (fleet,))

    # What is true, from the cloud's books and the pods themselves.

    def _place_of(self, order: LaunchOrder) -> Place:
        pool = order.name.partition("-pod-")[2].rpartition("-")[0] or ("spot" if order.spot else "on-demand")
        return self._places[order.region, pool]

    def _note_changes(self, sender: Host, to: str, message: Message) -> None:
        if isinstance(message, DrainPods):
            self._becoming |= {
                pod: each.then_model for pod, each in message.orders.items() if each.then_model
            }

    def _machines(self, *, is_open: bool = False, is_coming: bool = False) -> list[Machine]:
        """All of them, or those whose pods are open, or also those whose pods are on their way."""
        stage, machines = self.stage, []
        for instance in stage.world.cloud.listing().instances:
            order, name = instance.order, instance.order.name
            pod = stage.pod(name) if name in stage.cluster.hosts else None
            model = pod.model.name if pod else order.model
            serves = pod is not None and pod.open and pod.role == "decode"
            may_boot = stage.clock.now_s < self._lost_boots.get(name, -_JOINS_WITHIN_S) + _JOINS_WITHIN_S
            comes = order.role == "decode" and (
                instance.state == "booting" or name in self._becoming or may_boot
            )
            if serves:
                self._becoming = {n: to for n, to in self._becoming.items() if (n, to) != (name, model)}
            is_going = name in self._noticed or (self._site is not None and name in self._site.stopping)
            if not (is_open or is_coming) or (not is_going and (serves or (is_coming and comes))):
                machines.append(Machine(self._place_of(order), self._becoming.get(name, model)))
        return machines

    def _wants(self, *, with_new_requests: bool = True) -> list[Want]:
        names = frozenset(self._fleet.region_named)
        floors = [Want(m.name, frozenset(m.regions) or names, 0, m.min_pods) for m in self._fleet.models]
        active = self._active_callers() * with_new_requests
        callers = [each for each in self._callers if each in active or each.has_open_streams]
        return floors + [each.want._replace(tokens=each.want.tokens * each.is_rendered) for each in callers]

    def _in_stock(self) -> list[Place]:
        return [place for place in self._places.values() if place not in self._failing]

    def _is_content(self) -> bool:
        machines, since_s = self._machines(is_open=True), self.stage.clock.now_s - _SERVED_WITHIN_S
        return (
            all(want.is_met(machines) for want in self._wants())
            and all(caller.served_s > since_s for caller in self._active_callers())
            and not any(caller.has_open_streams for caller in self._callers)
        )

    def _could_be_content(self) -> bool:
        return can_all_be_met(self._wants(), self._machines(is_coming=True), self._in_stock())

    def _is_rightly_short(self) -> bool:
        return not (self._could_be_content() or (self._is_patient and self._starved()))

    def _starved(self) -> list[Want]:
        """Those that have not been served since the faults, though the floors and open streams leave them a pod."""
        owed, coming = self._wants(with_new_requests=False), self._machines(is_coming=True)
        unserved = [each.want for each in self._active_callers() if each.served_s < _FAULTS_S[1]]
        return [want for want in unserved if could_have_a_turn(want, owed, coming, self._in_stock())]

    # The checks.

    def _check_churn(self) -> None:
        now_s, orders = (
            self.stage.clock.now_s,
            [each.order for each in self.stage.world.cloud.listing().instances],
        )
        self._started_s = dict.fromkeys(orders, now_s) | self._started_s
        recent = Counter(
            [(self._place_of(o), o.model) for o, at_s in self._started_s.items() if now_s - at_s < 60]
        )
        if churned := [kind for kind, starts in recent.items() if starts > _MOST_STARTS_IN_A_MINUTE]:
            self._breach(f"churn: {churned}")

    def _check_waits(
        self, everything: list[Machine], serving: list[Machine]
    ) -> dict[tuple[str, object], float]:
        now_s, active = self.stage.clock.now_s, self._active_callers()
        has_machines = {each.place.region for each in everything} if len(self._fleet.models) > 1 else set()
        self._has_machines_s = {region: self._has_machines_s.get(region, now_s) for region in has_machines}
        for caller in active:
            since_s = min([self._has_machines_s.get(region, now_s) for region in caller.want.regions])
            if caller.denied_a_wait_s > since_s + _NOTICE_S:
                self._breach(f"turned away: {caller.want} on {everything}")
        lacking = {each.model.name for each in active if not each.want._replace(tokens=0).is_met(serving)}
        waiting = {
            name for each in self.stage.schedulers() for name, pool in each.pools.items() if pool.unserved
        }
        return {("held", model): _NOTICE_S for model in waiting - lacking}

    def _check(self) -> None:
        everything, coming = self._machines(), self._machines(is_coming=True)
        for place, model in everything:
            if not self._whole.model_named[model].may_run_in(place.region):
                self._breach(f"barred: {model} is in {place.region}")
        endings = self.stage.world.cloud.listing().endings
        if "quota" in endings.values():
            self._breach(f"quota: {[name for name, why in endings.items() if why == 'quota']}")
        refused = {name for name, why in endings.items() if why == "stock-out"} | self._refusals
        tried = len(refused)  # A refused order starts the wait again, since nothing could have foretold it.
        # A start that failed may have left a machine, so it holds its place until its `stop` has ended.
        stopping = self._site.being_stopped() if self._site else ()
        failed = [Machine(self._place_of(o), o.model) for o in stopping if o.name in self._refusals]
        free = [place for place in self._in_stock() if has_room(place, everything + failed)]
        self._check_churn()
        order_s = 2 * self._fleet.sizing.slot_s + _NOTICE_S
        holding: dict[tuple[str, object], float] = {}
        for want in () if self._is_fixed else self._wants():
            if not want.is_met(coming) and any(want.suits(Machine(place, want.model)) for place in free):
                holding["unordered", (want, want.share_met(coming), tried)] = order_s
        for place in free if self._is_fixed and not self._failing else ():
            pods = self._whole.region_named[place.region].pool_named[place.pool].pods
            if self._noticed and not self._has_killed and sum(each.place == place for each in coming) < pods:
                holding["unreplaced", place] = order_s
        is_full, machines = any(each.has_open_streams for each in self._callers), self._machines(is_open=True)
        for caller in () if is_full else self._active_callers():
            if caller.want.is_met(machines):
                holding["refused", (caller.want, caller.served_s)] = _SERVED_WITHIN_S
        holding |= self._check_waits(everything, machines)
        now_s = self.stage.clock.now_s
        self._since_s = {key: self._since_s.get(key, now_s) for key in holding}
        for (check, what), most_s in holding.items():
            if now_s - self._since_s[check, what] > most_s:
                self._breach(f"{check}: {what} on {coming}")

    def _log(self, what: str) -> None:
        self._report.faults.append(f"{self.stage.clock.now_s:.1f} s: {what}")

    def _breach(self, what: str) -> None:
        self._report.breaches.append(f"{what}, at {self.stage.clock.now_s:.0f} s")


def run_needs_seed(seed: int) -> SeedReport:
    report = SeedReport(seed)
    try:
        with cpu_limit(HUNG_CPU_S):
            trial = _Trial(seed, report)
            trial.run()
            report.seen += trial.stage.clients.seen + Counter(faults=len(report.faults) - 1)
    except Exception:
        report.breaches.append(f"crashed: {traceback.format_exc(-4)}")
    return report
