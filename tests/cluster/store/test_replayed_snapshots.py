"""A server that has replayed a snapshot may answer no purge of that stream, so it must not go on leading it."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from unittest.mock import AsyncMock, Mock

import pytest

from lanternfall.cluster.store import disk, keeper
from lanternfall.cluster.store.keeper import Keeper
from lanternfall.cluster.store.peers import DiskStatus, PeerStatus
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.server import StoreSite
from lanternfall.runtime.store import StoreAway
from tests.cluster.store.test_replicas import ROOMY, span, write, write_log

OPEN, WAITING = PeerStatus(DiskStatus.RUNNING, server_name="b"), PeerStatus(DiskStatus.OLD)
LOOKS = 5

NODE = """
import os
from lanternfall.cluster.store.watchdog import watch_this_process

replays, me = watch_this_process(None, None), os.getpid()
line = b"[%d] 2027/01/06 11:29:01.211486 %b RAFT [1r2PuqK2 - %b] Draining and replaying snapshot\\n"
os.write(2, line % (me + 1, b"[WRN]", b"of-a-restricted-server"))
os.write(2, line % (me, b'[ERR] 127.0.0.1:34194 - cid:39 - "[WRN]', b"quoted"))
os.write(2, line % (me, b"[WRN]", b"S-R3F-hI6VKXOm") * 2)
os.close(2)
os.set_blocking(replays, True)
print(open(replays).read(), end="")
"""


def test_the_watchdog_tells_of_the_replays_of_the_open_server_alone():
    node = subprocess.run([sys.executable, "-c", NODE], capture_output=True, timeout=60, check=True)
    assert node.stdout == b"S-R3F-hI6VKXOm\n"


LEADER = """
import os, sys
from lanternfall.cluster.store.watchdog import watch_this_process

replays, start = watch_this_process(None, None), "[%d] 2027/01/06 11:29:01.211303 "
gave_up, leads = (start % (os.getpid() + int(each)) for each in sys.argv[1:3])
os.write(2, f"{gave_up}[ERR] Error applying stream entries to '$G > log': catchup aborted, no leader\\n".encode())
os.write(2, f"{leads}[INF] JetStream cluster new stream leader for '$G > {sys.argv[3]}'\\n".encode())
os.close(2)
os.set_blocking(replays, True)
os.read(replays, 1)
"""
# Which server replayed `log` (0 is the open one), which then leads, what it leads, and how the node ends.
LEADS = {
    "a restricted server leads what it replayed": ("1", "1", "log", -signal.SIGKILL),
    "it leads another stream": ("1", "1", "control", 0),
    "a later server leads": ("1", "2", "log", 0),
    "the open server is left to its keeper": ("0", "0", "log", 0),
}


@pytest.mark.parametrize("case", LEADS.values(), ids=LEADS)
def test_a_node_that_would_wait_for_its_own_answer_is_killed(case):
    *arguments, status = case
    assert subprocess.run([sys.executable, "-c", LEADER, *arguments], timeout=60).returncode == status


class Node:
    """Its files have 5 of the 9 messages in its snapshot."""

    def __init__(self, site: StoreSite, replays: int, telling: int) -> None:
        self.site, self.replays, self.telling = site, replays, telling
        self.peers: list[PeerStatus | None] = [OPEN, WAITING]
        self.leader, self.answers_purges, self.has_stepped_down = "a", False, False
        write(site.disk, span(1, 5), ROOMY)
        write_log(site.disk, [])

    def catch_up(self) -> None:
        write(self.site.disk, span(6, 9), ROOMY)

    def replay(self) -> None:
        os.write(self.telling, b"group\n")

    async def ask(self, subject: str, _: bytes) -> dict:
        if subject == "$JS.API.STREAM.PURGE.log" and not self.answers_purges:
            raise StoreAway
        self.has_stepped_down |= subject == "$JS.API.STREAM.LEADER.STEPDOWN.log"
        return {"cluster": {"leader": self.leader}}

    async def restarts(self, *between_looks) -> bool:
        """Whether its keeper ends the server in the few looks after these steps. It must not do so sooner."""
        steps = [*between_looks, *[lambda: None] * LOOKS]

        async def rest(_: float) -> None:
            if not steps:
                raise asyncio.CancelledError
            steps.pop(0)()

        its_keeper = Keeper(self.site, Reader(self.site.disk), 0, replays=self.replays)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(keeper, "rest", rest)
            patch.setattr(its_keeper, "_connection", self)
            patch.setattr(its_keeper, "_ask_peers", AsyncMock(side_effect=lambda: self.peers))
            patch.setattr(its_keeper, "_end_server", end := Mock())
            await asyncio.wait([job := asyncio.create_task(its_keeper._restart_if_replayed())])
        assert job.cancelled() or (job.result() is None and len(steps) <= LOOKS)
        return end.called


@pytest.fixture
def node(tmp_path, monkeypatch) -> Iterator[Node]:
    monkeypatch.setattr(disk, "snapshot_seq", lambda _: 9)
    replays, telling = os.pipe()
    os.set_blocking(replays, False)
    yield Node(StoreSite("a", 0, "abc", "abc", "", 0, 0, tmp_path, b"secret"), replays, telling)
    os.close(replays)
    os.close(telling)


async def test_it_starts_again_once_it_has_the_messages_of_the_snapshot(node):
    assert await node.restarts(node.replay, node.catch_up)


async def test_one_that_caught_up_with_no_replay_runs_on(node):
    assert not await node.restarts(node.catch_up)


async def test_it_waits_for_a_silent_peer_since_it_could_not_come_back(node):
    node.peers = [OPEN, None]
    assert await node.restarts(node.replay, node.catch_up, lambda: setattr(node, "peers", [OPEN, OPEN]))


@pytest.mark.parametrize(
    ("leader", "answers_purges", "steps_down"), [("a", False, True), ("a", True, False), ("b", False, False)]
)
async def test_meanwhile_it_gives_up_the_lead_if_it_answers_no_purge(
    node, leader, answers_purges, steps_down
):
    node.peers, node.leader, node.answers_purges = [OPEN, None], leader, answers_purges
    assert not await node.restarts(node.replay, node.catch_up)
    assert node.has_stepped_down == steps_down
