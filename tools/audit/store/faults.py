"""What is done to store nodes, and in what order: at random, or as one of the stories that once lost a write."""

import asyncio
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

import psutil

from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store.archive.parquet import read_messages
from lanternfall.cluster.store.archive.shelf import FOLDER
from lanternfall.cluster.store.disk import data_folders, is_sealed
from lanternfall.cluster.store.peers import ask_status
from lanternfall_lab.emulation.events import Partition
from lanternfall_lab.emulation.live_cluster import Cluster
from tools.audit.store.harm import HARMS, step_clock
from tools.audit.store.history import History, marks_in

_DAY_S = 86_400
_LANTERNFALL = sys.executable, "-m", "lanternfall"
_LACKS_KEYS = "no source has a readable copy of some writes"
_RESTORE_S = 15.0  # For so long the operator keeps the nodes stopped.


class Step(NamedTuple):
    act: str
    node: int
    for_s: float
    then_wait_s: float = 0.0


# An `outage` is a kill that seems to have lasted a day. `restore` puts back a copy of the files, and `rollback`
# a snapshot of the volume, both as if a day old. `learning` is no fault: it waits until a blank node has begun
# to catch up. `damage` spoils any one file of a node that is stopped, and `rot` a file of messages under one that
# runs. `clock` puts a running node's clock days ahead or behind, for a while. `operator` is no fault either: if a
# node says that the given one may have the last copy of a write, it does what `docs/operations.md` then asks for.
# `drain` stops a node in order, and `roll` runs that command beside the steps that follow it.
_HARMLESS, _DESTRUCTIVE = ["kill", "pause", "partition"], ["wipe", "wipe", "restore", "rollback"]
_ACTS = {
    "plain": _HARMLESS,
    "clocks": [*_HARMLESS, "clock", "clock", "clock"],
    "random": [*_HARMLESS, "outage", *_DESTRUCTIVE],
}
STORIES = {
    "deposed-in-silence": [Step("partition", 0, 14)],
    "two-wiped": [Step("wipe", 0, 2), Step("wipe", 1, 2)],
    "restored-beside-a-long-outage": [Step("outage", 0, 7, 4), Step("restore", 1, 3), Step("kill", 2, 3)],
    "rolled-back-while-all-were-down": [
        Step("outage", 0, 7, 4),
        Step("rollback", 1, 3),
        Step("outage", 2, 3),
    ],
    "last-copy-on-a-learner": [
        Step("wipe", 0, 2),
        Step("learning", 0, 30),
        Step("kill", 0, 4),
        Step("wipe", 1, 3),
        Step("wipe", 2, 3),
        Step(
            "operator", 0, 60
        ),  # No disk is whole, and the store never restores itself from such disks alone.
    ],
    "teacher-rolled-back": [
        Step("wipe", 0, 2),
        Step("wipe", 1, 2),
        Step("learning", 0, 30),
        Step("rollback", 2, 2),
    ],
    "restored-beside-a-learner": [
        Step("wipe", 0, 2),
        Step("wipe", 1, 2, 2.1),
        Step("restore", 1, 0.5),
        Step("kill", 2, 0.5),
    ],
}
PLANS = [*_ACTS, "cold-start", "roll", "one-disk", "damaged-file", "rotting-file", *STORIES]


def draw(plan: str, random: Random, stores: int) -> list[Step]:
    if plan in STORIES:
        nodes = random.sample(range(stores), 3)
        return [step._replace(node=nodes[step.node]) for step in STORIES[plan]]
    if plan == "cold-start":
        stops = [Step(random.choice(["kill", "drain"]), n, random.uniform(1, 3)) for n in range(stores)]
        return [*stops[:-1], stops[-1]._replace(then_wait_s=2), *_pauses(random, stores, 4)]
    if plan == "roll":
        return [Step("roll", 0, 0), *_pauses(random, stores, 4 * stores)]
    if plan == "one-disk":
        return _one_disk(random, stores, random.choice(_DESTRUCTIVE))
    if plan == "damaged-file":
        return _one_disk(random, stores, "damage")
    if plan == "rotting-file":
        return [Step("rot", random.randrange(stores), 5)]
    gaps_s = [0, 0, 0.3, 1, 2, 3, 4, 6]
    return [
        Step(
            random.choice(_ACTS[plan]), random.randrange(stores), random.uniform(2, 10), random.choice(gaps_s)
        )
        for _ in range(random.randint(3, 7))
    ]


def _pauses(random: Random, stores: int, count: int) -> list[Step]:
    """One node at a time. Most are brief, to reorder the steps of an admission, and a few outlast a leader."""
    lengths_s = [random.choice([0.1, 0.3, 1, 2.5, 6]) * random.uniform(0.5, 1) for _ in range(count)]
    return [Step("pause", random.randrange(stores), s, s + random.uniform(0, 1.5)) for s in lengths_s]


def _one_disk(random: Random, stores: int, loss: str) -> list[Step]:
    """One node lags, another loses its disk, and brief faults then strike its admission. Nothing excuses a loss."""
    lagging, loser = random.sample(range(stores), 2)
    acts = [*_HARMLESS, "outage"]
    return [
        Step(random.choice(acts), lagging, random.uniform(4, 7), 4),
        Step(loss, loser, random.uniform(1, 3)),
        *(
            Step(random.choice(acts), random.randrange(stores), random.uniform(1, 4), random.uniform(0, 5))
            for _ in range(4)
        ),
    ]


class Faults:
    def __init__(self, cluster: Cluster, history: History) -> None:
        self._cluster, self._history = cluster, history
        self._stores = cluster.nodes("store")
        self.disks = [cluster.state / "disks" / store.name for store in self._stores]
        self._backups = [cluster.state / f"backup-{store.name}" for store in self._stores]
        self.healed_at_s = 0.0
        self._restored: set[int] = set()  # The writes that were owed at the operator's last restore.
        self._may_alarm: set[int] = set()  # The nodes whose files or clocks have been tampered with.
        self._rolling: asyncio.Task[list[str]] | None = None

    async def until_healed(self) -> list[str]:
        """Returns the complaints of a roll."""
        rolling, self._rolling = self._rolling, None
        complaints = await rolling if rolling else []
        await asyncio.sleep(self.healed_at_s - time.monotonic())
        return complaints

    def false_alarms(self) -> list[str]:
        """A whole node that takes itself for damaged loses nothing, but two at once would stop the store."""
        logs = [self._cluster.state / "logs" / f"{store.name}.nats.log" for store in self._stores]
        return [
            f"false alarm: node {node} stopped itself"
            for node, log in enumerate(logs)
            if node not in self._may_alarm and b"This store node stops" in log.read_bytes()
        ]

    def back_up(self) -> None:
        for node, backup in enumerate(self._backups):
            shutil.rmtree(backup, ignore_errors=True)
            (server,) = self._processes(node)
            server.suspend()
            time.sleep(0.1)
            shutil.copytree(self.disks[node], backup)
            server.resume()

    async def inflict(self, step: Step) -> None:
        act, node, for_s, then_wait_s = step
        self._history.faults.append((time.time(), act, node, for_s))
        if act == "learning":
            await self._until_learning(node, for_s)
            return
        if act == "operator":
            if await self._is_said_to_have_last_copy(node, for_s):
                self._restore_from_all_disks()
            return
        if act == "roll":
            self._rolling = asyncio.create_task(self._roll())
        elif act == "drain":
            self._order(act, node, for_s)
        elif act == "partition" and len(self._cluster.fleet.regions) > 1:
            one_way = round(for_s * 1000) % 3 == 0
            self._cluster.apply(Partition(regions=(self._stores[node].region,), for_s=for_s, one_way=one_way))
        elif act in ("pause", "partition"):
            self._pause(node, for_s)
        elif act in ("damage", "rot"):
            self._spoil_a_file(node, act, for_s)
        elif act == "clock":
            self._step_clock(node, for_s)
        elif act in _DESTRUCTIVE:
            self._replace_disk(node, act, for_s)
        else:
            self._kill(node, for_s)
            if act == "outage":
                _age(self.disks[node])
        self.healed_at_s = max(self.healed_at_s, time.monotonic() + for_s)
        await asyncio.sleep(then_wait_s)

    async def _roll(self) -> list[str]:
        command = [*_LANTERNFALL, "roll", "--force", f"--state={self._cluster.state}"]
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        self.healed_at_s = max(self.healed_at_s, time.monotonic())
        return [f"stuck: {done.stderr.strip()}"] if done.returncode else []

    async def _until_learning(self, node: int, within_s: float) -> None:
        give_up_at_s = time.monotonic() + within_s
        while not self._history.held_in(self.disks[node] / "jetstream") and time.monotonic() < give_up_at_s:
            await asyncio.sleep(0.02)

    async def _is_said_to_have_last_copy(self, node: int, within_s: float) -> bool:
        """False once every node is open, as they soon are if that one had finished its copy."""
        await asyncio.sleep(self.healed_at_s - time.monotonic())
        give_up_at_s, addresses = time.monotonic() + within_s, read_manifest(self._cluster.path).stores
        while time.monotonic() < give_up_at_s:
            statuses = await asyncio.gather(*map(ask_status, addresses))
            if all(each and each.server_name for each in statuses):
                break
            plea = f"{self._stores[node].name} may have the last copy of a write"
            if any(each and plea in each.explanation for each in statuses):
                return True
            await asyncio.sleep(0.2)
        return False

    def _restore_from_all_disks(self) -> None:
        """It excuses no write, so the new store owes all that any of the disks had."""
        self._history.faults.append((time.time(), "store restore", 0, _RESTORE_S))
        self._restored = self._history.owed()
        print("the operator restores the store from its disks", flush=True)
        sources = self._cluster.state / "moved-away"
        shutil.rmtree(sources, ignore_errors=True)
        sources.mkdir()
        for node, disk in enumerate(self.disks):
            self._kill(node, _RESTORE_S)
            disk.rename(sources / disk.name)
            disk.mkdir()
        self.healed_at_s = time.monotonic() + _RESTORE_S
        folders = [each for disk in sources.iterdir() for each in (*data_folders(disk), *disk.glob(FOLDER))]
        command = [*_LANTERNFALL, "store", "restore", f"--state={self.disks[0]}", "--from"]
        done = subprocess.run([*command, *folders], capture_output=True, text=True)
        # If every disk is blank or half made, no source may have some keys. The verdict then judges the new store.
        is_excused = _LACKS_KEYS in done.stderr and not any(map(is_sealed, sources.iterdir()))
        if done.returncode and not is_excused:
            raise RuntimeError(done.stderr)

    def _spoil_a_file(self, node: int, act: str, for_s: float) -> None:
        random, data = Random(f"{for_s} {len(self._history.faults)}"), self.disks[node] / "jetstream"
        self._may_alarm.add(node)
        if act == "damage":
            # After a kill NATS writes the latest messages again, which would mend most files.
            self._kill(node, for_s + 1, random.choice(["kill", "drain", "drain"]))
        pattern = (
            "$G/streams/*/msgs/*.blk"
            if act == "rot"
            else random.choice(["$G/**/*.blk", "$G/**/*", "$SYS/**/*"])
        )
        if files := sorted(path for path in data.glob(pattern) if path.is_file() and path.stat().st_size):
            path, harm = random.choice(files), random.choice(list(HARMS))
            HARMS[harm](path, random.randrange(path.stat().st_size))
            self._history.faults.append((time.time(), f"{harm}: {path.relative_to(data)}", node, 0))

    def _step_clock(self, node: int, for_s: float) -> None:
        self._may_alarm.add(node)  # Keys that it lets expire early are lost to it.
        for process in self._processes(node)[:1]:
            for each in (process, *process.children()):
                step_clock(each, 3 * _DAY_S * (-1) ** round(for_s * 1000))
                asyncio.get_running_loop().call_later(for_s, step_clock, each, 0)

    def _pause(self, node: int, for_s: float) -> None:
        def resume(process: psutil.Process) -> None:
            with suppress(psutil.Error):
                process.resume()

        self._order("pause", node, for_s)
        for apprentice in self._processes(node)[1:]:
            with suppress(psutil.Error):
                apprentice.suspend()
            asyncio.get_running_loop().call_later(for_s, resume, apprentice)

    def _kill(self, node: int, for_s: float, how: str = "kill") -> None:
        processes = self._processes(node)
        self._order(how, node, for_s)
        for process in processes * (how == "drain"):
            with suppress(psutil.Error):
                process.resume()
        for process in processes:
            with suppress(psutil.Error):
                while process.status() != psutil.STATUS_ZOMBIE:
                    time.sleep(0.005)

    def _replace_disk(self, node: int, act: str, for_s: float) -> None:
        disk, spare, history = self.disks[node], self._cluster.state / "spare", self._history
        spare.mkdir()
        if act != "wipe":
            shutil.copytree(self._backups[node], spare, dirs_exist_ok=True)
            _age(spare)
        self._kill(node, for_s)
        discarded = disk.rename(self._cluster.state / "discarded")
        spare.rename(disk)
        history.destroyed |= self._held_on(discarded) - self._held_on(*self.disks)
        shutil.rmtree(discarded)

    def _held_on(self, *disks: Path) -> set[int]:
        """The records that a restore has brought back are only in archives."""
        found = self._history.held_in(*(disk / "jetstream" for disk in disks))
        for disk in disks if self._restored else ():
            for path in disk.glob(f"{FOLDER}/*/records-*/*.parquet"):
                marks = (marks_in(each.subject.encode()) for each in read_messages(path))
                found |= self._restored & set().union(*marks)
        return found

    def _processes(self, node: int) -> list[psutil.Process]:
        entry = self._cluster.nodes("store")[node]
        with suppress(psutil.Error):
            if entry.running:
                process = psutil.Process(entry.pid)
                # An apprentice is a child, and so are the watchdog and the keeper, which touch no data.
                return [process, *(child for child in process.children() if child.name() == "nats-server")]
        return []

    def _order(self, act: str, node: int, for_s: float) -> None:
        fault = {"act": act, "names": [self._stores[node].name], "for_s": for_s}
        self._cluster._call(read_manifest(self._cluster.path).supervisors[0], "fault", fault)


def _age(disk: Path) -> None:
    """Moves today's writes back by a day."""
    for path in disk.rglob("*"):
        if time.time() - (written_s := path.stat().st_mtime) < _DAY_S:
            os.utime(path, (written_s - _DAY_S, written_s - _DAY_S))
