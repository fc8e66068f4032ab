"""The supervisor must run no threads, so it is tested in a process of its own."""

import subprocess
import sys

KILLED_TWICE = """
import asyncio, os, pathlib, signal, sys
from unittest.mock import Mock
from lanternfall.cluster.local.layout import Spec
from lanternfall.cluster.local.supervisor import Supervisor

def run_node(setup, spec, pipe):
    pipe.crash_note.traced_process += 1
    if pipe.crash_note.traced_process < 3:
        os.kill(os.getpid(), signal.SIGKILL)
    pipe.report("ready")
    signal.pause()

async def main():
    supervisor = Supervisor(Mock(directory=lambda *_: pathlib.Path(sys.argv[1])), run_node, lambda: None)
    for name in "ab":
        supervisor.start(Spec(name, "scheduler", "here", 0, 0, 0))
    while not all(child.ready for child in supervisor.children.values()):
        await asyncio.sleep(0.01)
    print([child.crash_note.traced_process for child in supervisor.children.values()])

asyncio.run(main())
"""


def test_each_nodes_crash_note_passes_from_a_process_that_is_killed_to_the_next(tmp_path):
    assert subprocess.check_output([sys.executable, "-c", KILLED_TWICE, tmp_path], timeout=60) == b"[3, 3]\n"
