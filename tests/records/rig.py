"""A store in memory, with facts and marks written by hand, for the tests of settling, look-ups and usage."""

from typing import NamedTuple

from lanternfall.records.facts import Fact, Plan, RequestRef, Resumes, body_of, pack
from lanternfall.records.log import PARTITIONS, Kind
from lanternfall.records.lookups import Lookups
from lanternfall.records.marks import Mark, encode_mark, start_mark
from lanternfall.records.reading import PageCache
from lanternfall.records.settling import Pace, PartitionRunner, Progress
from lanternfall.records.usage import Query, export_usage
from lanternfall.records.verdicts import decode_verdicts
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryStore, MemoryTable

NOON_MS = 1_799_409_600_000  # 2027-01-08T12:00:00Z
DEADLINE_MS = NOON_MS + 600_000
TRIO = ("a", "b", "c")
PLAN = Plan(NOON_MS, "pod-0", "pod-1", "ship", "cheapest", None, 0, 0, 100, 0, 0.1, 0.001, 1, (), 0)


def request(number=0, page=0, arrived_ms=NOON_MS, allowed_ms=600_000):
    return RequestRef(f"req-{page}-{number}", page, arrived_ms, arrived_ms + allowed_ms)


def opened(ref, resumes=Resumes.SAME_REPLY, **fields):
    usual = {
        "tenant": "acme",
        "model": "lanternfall",
        "prompt_tokens": 100,
        "scheduler": "scheduler-0",
        "opened_ms": ref.arrived_ms,
        "at_ms": ref.arrived_ms,
        "branch": 0,
        "plans": (PLAN,),
    }
    return Fact(request=ref, resumes=resumes, **usual | fields)


def ended(ref, resumes=Resumes.SAME_REPLY, ending="completed", **fields):
    reason = "stop" if ending == "completed" else "client_disconnected"
    usual = {"step": 1, "at_ms": ref.arrived_ms + 1000, "position": 10, "cached_tokens": 0, "reason": reason}
    return opened(ref, resumes, ending=ending, **usual | fields)


class View(NamedTuple):
    facts: list
    is_complete: bool = True
    has_store: bool = True
    lagging: tuple = ()
    stored_ms: int = 0
    starts_ms: dict | None = None
    retirements: tuple = ()
    has_silent_trio: bool = False


class Rig:
    def __init__(self):
        self.store = MemoryStore()
        self.log = MemoryLog(self.store)
        self.table = MemoryTable(self.store)

    def now_s(self):
        return NOON_MS / 1000

    async def ship(self, *facts):
        for fact in facts:
            await self.log.append(Kind.FACTS, fact.request.page, body_of([pack(fact)]))

    async def mark(self, through_ms, recorders=TRIO, trio=TRIO, from_ms=0):
        for name in recorders:
            mark = Mark("+".join(trio), name, from_ms, from_ms, from_ms, through_ms)
            for partition in range(PARTITIONS):
                await self.log.append(Kind.MARKS, partition, encode_mark(mark))

    async def start(self, scheduler, at_ms):
        for partition in range(PARTITIONS):
            await self.log.append(Kind.MARKS, partition, encode_mark(start_mark(scheduler, at_ms)))

    def runner(self, partition=0, trip=None, **pace):
        """It saves after every round."""
        log = MemoryLog(self.store, trip) if trip else self.log
        table = MemoryTable(self.store, trip) if trip else self.table
        return PartitionRunner(log, table, partition, Progress(), Pace(**{"usage_s": 0, "idle_s": 0} | pace))

    async def settle(self, runner=None):
        """Runs a settler, by default a new one, until it has read its own verdicts back."""
        runner = runner or self.runner()
        for _ in range(2):
            while not await runner.run_round():
                pass

    async def drop_all(self):
        """Asks for all the room that the log now takes, and gets it."""
        self.store.wanted_through[0] = wanted = self.store.end(0)
        runner = self.runner()
        for _ in range(5):
            await runner.run_round()
        self.drop_released()
        assert self.store.dropped_through[0] >= wanted

    def drop_released(self):
        """Makes room as a full archive does, in a store whose clock is an hour ahead."""
        store, last = self.store, self.store.released[0] - 1
        if last <= store.dropped_through[0]:
            return
        for entries in (each for key, each in store.pages.items() if not key[1] % PARTITIONS):
            entries[:] = [each for each in entries if each.sequence > last]
        store.dropped_through[0], store.whole_since_ms = last, NOON_MS + 3600_000

    def verdicts(self):
        """Returns the first of each request, by id."""
        entries = [each for part in self.store.partitions for each in part if each.kind is Kind.VERDICTS]
        return {each.id: each for entry in reversed(entries) for each in decode_verdicts(entry.body)}

    async def usage(self, **query):
        return (await export_usage(self.table, Query(**query))).data

    async def look_up(self, ref, *views, running=(), log=None, await_verdict_s=0):
        """Each view that the look-up takes is the next of `views`, or else the last again."""
        left = list(views or [View([])])

        async def view(_):
            return left.pop(0) if len(left) > 1 else left[0]

        async def ask_running(legs):
            return [each for each in running if each.leg in {leg.leg for leg in legs}]

        return await Lookups(PageCache(log or self.log, self.table), view, self, 0, await_verdict_s).describe(
            ref, ask_running
        )
