"""Ages a store by years of usage totals, then exports from it, restarts, rolls, backs up and restores it.

Each hour has all of its 64 keys. The last has the rows of every tenant and model, and each earlier one has a row
for each group of tenants, since five years of full hours would take 100 GB. Each step prints its time.
"""

import argparse
import asyncio
import json
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from lanternfall.cluster.manifest import read_manifest
from lanternfall.cluster.store.peers import ask_status
from lanternfall.cluster.store.seed import Seed
from lanternfall.records.facts import pack
from lanternfall.records.jetstream import USAGE_TABLE
from lanternfall.records.log import PARTITIONS
from lanternfall.runtime.archive import Message
from lanternfall_lab.emulation.live_cluster import Cluster
from tools.audit.store.__main__ import small_fleet

_GROUPS = 16
_ONE_REQUEST = [1, 10, 0, 5, 0, 0, 0]
_RETURN_S = 3600.0


def totals_of(hours: range, tenants: int, models: int) -> Iterator[Message]:
    """Gives them as settlers write them: a partition's together, and then a key that is written again."""
    groups: list[list[str]] = [[] for _ in range(_GROUPS)]
    for name in (f"tenant-{n}" for n in range(tenants)):
        groups[zlib.crc32(name.encode()) % _GROUPS].append(name)
    by_model = {f"model-{n}": _ONE_REQUEST for n in range(models)}
    few = [zlib.compress(pack([1, 0, {names[0]: {"model-0": _ONE_REQUEST}}])) for names in groups]
    full = [zlib.compress(pack([1, 0, dict.fromkeys(names, by_model)])) for names in groups]
    for at in hours:
        day, hour = divmod(at, 24)
        for partition in range(PARTITIONS):
            for group, value in enumerate(full if at == hours[-1] else few):
                yield Message(0, 0, f"{USAGE_TABLE}.totals.{day}.{group}.{hour}.{partition}", b"", value)
            yield Message(0, 0, f"{USAGE_TABLE}.days.{day}", b"", b"1")


def audit(folder: Path, days: int, tenants: int = 10_000, models: int = 12) -> None:
    state, today = folder / "state", int(time.time() // 86_400)
    hours, seed = range(24 * (today - days), 24 * today), state / "disks/store-0/seed"

    def run(*words: str) -> str:
        done = subprocess.run([sys.executable, "-m", "lanternfall", *words], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def restore(backup: str) -> None:
        shutil.rmtree(state / "disks")
        run("store", "restore", f"--from={folder / backup}", f"--state={seed.parent}")

    def export() -> None:
        for hour in (hours[0], hours[len(hours) // 2], hours[-1]):
            span = f"--from={3600 * hour}", f"--to={3600 * hour + 3600}"
            rows = json.loads(run("usage", "--json", f"--state={state}", *span))
            count = tenants * models if hour == hours[-1] else _GROUPS
            assert [row["requests"] for row in rows] == [PARTITIONS] * count, (hour, len(rows))

    with ExitStack() as running:

        def start() -> Cluster:
            cluster = running.enter_context(
                Cluster.start(small_fleet(regions=1, stores=3), state, within_s=_RETURN_S)
            )
            _until_open(cluster, set())
            return cluster

        start()
        run("store", "backup", str(folder / "young"), f"--state={state}")
        running.close()
        restore("young")
        planned = msgspec.msgpack.decode(seed.read_bytes(), type=Seed)
        planned.keys += totals_of(hours, tenants, models)
        seed.write_bytes(msgspec.msgpack.encode(planned))
        del planned
        with _timed("age"):
            cluster = start()
        with _timed("export"):
            export()
        with _timed("restart one node"):
            _until_open(cluster, {cluster.drain("store-1").pid})
        with _timed("roll"):
            run("roll", "--force", f"--state={state}")
        with _timed("restart all"):
            running.close()
            start()
        with _timed("back up"):
            run("store", "backup", str(folder / "old"), f"--state={state}")
        running.close()
        for log in state.glob("logs/store-*.nats.log"):
            assert b"This store node stops" not in log.read_bytes(), log
        with _timed("restore"):
            restore("old")
        with _timed("start on what was restored"):
            start()
        with _timed("export"):
            export()


def _until_open(cluster: Cluster, old_pids: set[int]) -> None:
    give_up_at_s = time.monotonic() + _RETURN_S
    while True:
        has_old = not old_pids.isdisjoint(node.pid for node in cluster.nodes("store"))
        statuses = [asyncio.run(ask_status(each)) for each in read_manifest(cluster.path).stores]
        if not has_old and all(each and each.server_name for each in statuses):
            return
        assert time.monotonic() < give_up_at_s, statuses
        time.sleep(0.2)


@contextmanager
def _timed(step: str) -> Iterator[None]:
    began_s = time.monotonic()
    yield
    print(f"{step}: {time.monotonic() - began_s:.0f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=5 * 365)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="aged-store-"))
    print(f"a store that fails is kept in {folder}", flush=True)
    audit(folder, options.days)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
