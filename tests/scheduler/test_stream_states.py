"""The table of a request's states is what the scheduler really does."""

import ast
from pathlib import Path

from lanternfall import scheduler
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.streams.stream import TRANSITIONS
from lanternfall_lab.fuzz.run import run_seed
from lanternfall_lab.sim.host import Host


def test_under_random_faults_every_change_of_state_is_in_the_table(monkeypatch):
    last, seen = {}, set()

    def look_after(kind, method, node_of):
        act = getattr(kind, method)

        def act_and_look(self, *args):
            act(self, *args)
            if isinstance(node := node_of(self), Scheduler):
                for stream in node.sequencer.by_request.values():
                    seen.add((last.get(stream, stream.state), stream.state))
                    last[stream] = stream.state

        monkeypatch.setattr(kind, method, act_and_look)

    look_after(Host, "run", lambda host: getattr(host, "node", None))
    look_after(Scheduler, "on_message", lambda node: node)
    for seed in (*range(25), 64):  # The last loses a hedged attempt, which few seeds do.
        run_seed(seed)
    changes = {(before, after) for before, after in seen if before is not after}
    assert [(before, after) for before, after in changes if after not in TRANSITIONS[before]] == []
    assert len(changes) >= 10


def test_only_the_lifecycle_changes_a_streams_phase_or_attempts():
    fields = {"phase", "pending", "live", "pods", "hedge", "replaced", "context_made"}
    writers = {
        path.name
        for path in Path(scheduler.__file__).parent.rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
        if node.attr in fields and ast.unparse(node.value).endswith("stream")
    }
    assert writers == {"lifecycle.py"}
