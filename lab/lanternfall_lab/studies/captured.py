"""The traffic of the records' studies: facts that a live scheduler wrote, played again under new ids.

The first study to need them runs `lanternfall bench` for two minutes, and keeps the log's facts in `.tools/`. They
are captured again whenever `Fact` gains a field.
"""

import asyncio
import subprocess
import sys
from base64 import urlsafe_b64encode
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial
from heapq import heappop, heappush
from itertools import accumulate
from pathlib import Path
from random import Random

import msgspec
import uvloop
from msgspec.structs import replace

from lanternfall.cluster.local.layout import read_secret
from lanternfall.cluster.manifest import StoreAccess, read_manifest
from lanternfall.config.loader import load_fleet
from lanternfall.records.facts import Fact, Plan, RequestRef, Resumes, decode_facts, pack
from lanternfall.records.jetstream import StoreLog
from lanternfall.records.log import PARTITIONS, Kind, Pages, Table
from lanternfall.records.outcome import is_receipt
from lanternfall.records.usage import Query, Row, export_usage, read_time_s
from lanternfall.records.writer import Writer
from lanternfall.runtime.process import write_atomically
from lanternfall_lab.emulation.live_cluster import Cluster

TENANTS = 10_000
START_MS = 1_799_366_400_000  # A midnight.
ALLOWED_MS = 600_000
TICK_MS = 25
_MODELS = 12
_PODS = 1440  # In a region. The captured scheduler has a few, whose names would compress too well.
_HANG_UPS = 200  # One request in so many.
_KEPT = Path(".tools", f"captured-facts-{len(Fact.__struct_fields__)}-{len(Plan.__struct_fields__)}.msgpack")
_TENANT_NAMES = [f"tenant-{n}" for n in range(TENANTS)]
_TENANT_WEIGHTS = list(accumulate((n + 1) ** -1.35 for n in range(TENANTS)))

Story = list[Fact]  # All that was written of one request, in order.


def keep_capture() -> None:
    if not _KEPT.exists():
        print("Capturing a live scheduler's facts.", flush=True)
        _KEPT.parent.mkdir(exist_ok=True)
        write_atomically(_KEPT, pack(_capture()))


@cache
def captured_stories() -> list[Story]:
    keep_capture()
    rng = Random(0)
    stories = msgspec.msgpack.decode(_KEPT.read_bytes(), type=list[Story])
    return [_on_other_pods(_as_written(story), rng) for story in stories]


@cache
def _packed_plans() -> dict[int, tuple[bytes, list[int]]]:
    """By the identity of a story's plans: their bytes, and their times. To pack them anew took half of a player."""
    plans = (fact.plans for story in captured_stories() for fact in story)
    return {id(each): (pack(each), [plan.at_ms for plan in each]) for each in plans}


def _capture() -> list[Story]:
    async def read(cluster: Cluster) -> set[Fact]:
        access = StoreAccess(read_manifest(cluster.path).stores, read_secret(cluster.state / "secret"), None)
        connection, facts = access.connection(), set[Fact]()
        async with connection.kept():
            await asyncio.sleep(3)
            log = StoreLog(connection)
            for partition in range(PARTITIONS):
                after = 0
                while entries := (await log.read(partition, after)).entries:
                    after = entries[-1].sequence
                    facts.update(*(decode_facts(each.body) for each in entries if each.kind is Kind.FACTS))
        return facts

    laptop = load_fleet("laptop")
    region = replace(laptop.regions[0], schedulers=1)
    with Cluster.start(replace(laptop, regions=(region,), links=(), stores=1, store_regions=())) as cluster:
        bench = ["bench", "--cluster", str(cluster.path), "--seconds", "60"]
        subprocess.run([sys.executable, "-m", "lanternfall", *bench], stdout=subprocess.DEVNULL, check=False)
        facts = uvloop.run(read(cluster))
    stories: defaultdict[str, Story] = defaultdict(list)
    for fact in sorted(facts, key=lambda fact: (fact.request.arrived_ms, fact.step)):
        stories[fact.request.id].append(fact)
    whole = [each for each in stories.values() if is_receipt(each[-1]) and not any(f.leg for f in each)]
    if not whole:
        raise SystemExit("no request completed, so there is nothing to play")
    return whole


def _as_written(story: Story) -> Story:
    """Puts back the facts that a recorder did not ship, since the next said all that they did.

    Any other missing step was a note of the stream's position, which reaches no disk. Notes are not played.
    """
    facts, receipt = {fact.step: fact for fact in story}, story[-1]
    facts.setdefault(receipt.step - 1, replace(receipt, step=receipt.step - 1, is_unsent=True))
    for step in 1, 0:
        later = facts[min(each for each in facts if each >= step)]
        at_ms = later.first_token_ms if step else later.opened_ms
        going = replace(later, ending=None, reason="", is_unsent=False, position=min(step, later.position))
        facts.setdefault(step, replace(going, step=step, at_ms=at_ms or later.opened_ms))
    return [facts[step] for step in sorted(facts)]


def _on_other_pods(story: Story, rng: Random) -> Story:
    names = defaultdict[str, str](lambda: f"us-east-pod-{rng.randrange(_PODS)}")

    def moved(plan: Plan) -> Plan:
        losers = tuple(
            replace(each, prefill_pod=names[each.prefill_pod], decode_pod=names[each.decode_pod])
            for each in plan.alternatives
        )
        pods = {"prefill_pod": names[plan.prefill_pod], "decode_pod": names[plan.decode_pod]}
        return replace(plan, alternatives=losers, **pods)

    shared = {fact.plans: tuple(map(moved, fact.plans)) for fact in story}
    return [replace(fact, plans=shared[fact.plans]) for fact in story]


class Traffic:
    """Requests of some schedulers, from tenants that are as uneven as the target's. Plans come packed."""

    def __init__(
        self, resumes: Resumes, schedulers: Sequence[str], seed: int = 1, partition: int | None = None
    ) -> None:
        self.tokens = Counter[str]()  # By tenant, of the requests that have begun.
        self.completed = 0  # Of those whose receipts have come due.
        self._stories = captured_stories()
        self._packed_plans = _packed_plans()
        self._resumes = resumes
        self._call_prefix = b"" if partition is None else bytes([partition])
        self._rng = Random(seed)
        self._schedulers = [(name, Pages(self._rng.randbytes, name)) for name in schedulers]
        self._facts: dict[int, list[Fact]] = {}  # By tick.
        self._ticks: list[int] = []  # A heap.

    @property
    def has_open_requests(self) -> bool:
        return bool(self._ticks)

    def begin(self, count: int, at_ms: int, allowed_ms: int = ALLOWED_MS, now_s: float | None = None) -> None:
        """A request that is hung up on is billed at its deadline. Pages age by `now_s`, or else by `at_ms`."""
        now_s = at_ms / 1000 if now_s is None else now_s
        for tenant in self._rng.choices(_TENANT_NAMES, cum_weights=_TENANT_WEIGHTS, k=count):
            facts = self._retold(self._rng.choice(self._stories), tenant, at_ms, allowed_ms, now_s)
            self.tokens[tenant] += facts[-1].prompt_tokens + facts[-1].position
            for fact in facts:
                if (tick := fact.at_ms // TICK_MS) not in self._facts:
                    self._facts[tick] = []
                    heappush(self._ticks, tick)
                self._facts[tick].append(fact)

    def due(self, at_ms: int) -> list[Fact]:
        """Returns the facts that are written by then. It returns each once."""
        facts: list[Fact] = []
        while self._ticks and self._ticks[0] <= at_ms // TICK_MS:
            facts += self._facts.pop(heappop(self._ticks))
        self.completed += sum(map(is_receipt, facts))
        return facts

    def _retold(self, story: Story, tenant: str, at_ms: int, allowed_ms: int, now_s: float) -> Story:
        rng, first = self._rng, story[0]
        scheduler, pages = rng.choice(self._schedulers)
        call, later_ms = (self._call_prefix + rng.randbytes(16))[:16], at_ms - first.request.arrived_ms
        name = f"req-{urlsafe_b64encode(rng.randbytes(36)).decode()}"
        request = RequestRef(name, pages.next(call, now_s), at_ms, at_ms + allowed_ms)
        model = f"model-{int(_MODELS * rng.random() ** 3)}"
        if not rng.randrange(_HANG_UPS):
            story = [*story[:-2], replace(story[-1], ending="cancelled", reason="client_disconnected")]
        facts: Story = []
        captured: tuple[Plan, ...] | None = None
        for fact in story:
            if fact.plans is not captured:
                packed, times_ms = self._packed_plans[id(captured := fact.plans)]
                for each_ms in times_ms:
                    packed = packed.replace(pack(each_ms), pack(each_ms + later_ms))
                plans = msgspec.Raw(packed)
            facts.append(
                replace(
                    fact,
                    request=request,
                    tenant=tenant,
                    model=model,
                    resumes=self._resumes,
                    call=call,
                    scheduler=scheduler,
                    opened_ms=fact.opened_ms + later_ms,
                    at_ms=fact.at_ms + later_ms,
                    first_token_ms=fact.first_token_ms and fact.first_token_ms + later_ms,
                    plans=plans,
                )
            )
        return facts


def write(writer: Writer, facts: Iterable[Fact], on_ending: Callable[[], None]) -> None:
    """Gives each fact to the writer as a scheduler would, and so a receipt as its completion is released."""

    def end(completion: Fact) -> None:
        on_ending()
        writer.record(replace(completion, step=completion.step + 1, is_unsent=False))

    for fact in facts:
        if not fact.step:
            writer.open(fact, lambda: None)
        elif fact.is_unsent:
            writer.end(fact, partial(end, fact), may_linger=True)
        elif not is_receipt(fact):
            writer.record(fact)


def scheduler_names(count: int) -> list[str]:
    return [f"us-east-scheduler-{n}" for n in range(count)]


def by_page(facts: Iterable[Fact]) -> dict[int, list[Fact]]:
    pages: defaultdict[int, list[Fact]] = defaultdict(list)
    for fact in facts:
        pages[fact.request.page].append(fact)
    return pages


async def exported_rows(table: Table) -> list[Row]:
    """Reads every page. A busy hour fills one."""
    rows, query = list[Row](), Query()
    while True:
        page = await export_usage(table, query)
        rows += page.data
        if not page.next_from:
            return rows
        query = Query(from_s=read_time_s(page.next_from, "next_from"))


def tokens_in(rows: Iterable[Row]) -> Counter[str]:
    tokens = Counter[str]()
    for row in rows:
        tokens[row.tenant] += row.prompt_tokens + row.completion_tokens
    return tokens


async def exported_tokens(table: Table) -> Counter[str]:
    return tokens_in(await exported_rows(table))


def difference(rows: Sequence[Row], requests: int, tokens: Counter[str]) -> str:
    """Says how the rows differ from what was played. It is empty if they are exact."""
    billed, extra = tokens_in(rows), sum(row.requests for row in rows) - requests
    over, under = billed - tokens, tokens - billed
    if not (extra or over or under):
        return ""
    return (
        f"{extra:+,} requests. {len(over):,} tenants are over by {over.total():,} tokens, "
        f"and {len(under):,} under by {under.total():,}."
    )
