"""`node scheduler --replace`: runs an interim scheduler until the running one has given up its name."""

import dataclasses
import os
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count

from msgspec.structs import replace

from lanternfall.cluster.handover import interim_name, port_of
from lanternfall.cluster.local.layout import FreePorts, Setup, Spec, lock, try_lock
from lanternfall.cluster.local.supervisor import deny_successor, fork, read_reports
from lanternfall.cluster.roles import run_node
from lanternfall.config.errors import InputError

_POLL_S = 0.05


@contextmanager
def relieving(setup: Setup, spec: Spec, ports: FreePorts) -> Iterator[None]:
    """Is entered once this process holds the name's lock. As it is left, it waits for the interim's streams."""
    fleet, state = setup.layout.fleet, setup.state
    turn = lock(state / f"{spec.name}.next.lock", f"another process is waiting to replace {spec.name}")
    if not port_of(setup, spec).is_offered():
        raise InputError(
            f"{spec.name} offers no port to --replace. It must be serving, on Linux, "
            "under this user and with this --host and --http-port"
        )
    if fleet.links and not fleet.region_named[spec.region].guests:
        raise InputError(f"--replace needs a quota on the links: give {spec.region} some `guests`")
    names = (interim_name(spec.name, number) for number in count(1))
    name = next(each for each in names if try_lock(state / f"{each}.lock") is not None)
    interim = replace(spec, name=name, port=ports.take(), relieves=spec.name)
    run = partial(run_node, dataclasses.replace(setup, is_dynamic=bool(fleet.links)), interim)
    pid, pipe = fork(run, setup.directory("logs") / f"{name}.stderr")
    deny_successor(pipe)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    said = b""
    has_name = False
    try:
        while not has_name:
            time.sleep(_POLL_S)
            has_name = try_lock(state / f"{spec.name}.lock") is not None
            with suppress(BlockingIOError):
                said += (reports := read_reports(pipe))
                if not (reports or has_name or b"listening" in said):
                    raise InputError(f"{name} failed, so {spec.name} serves on (see {state / 'logs'})")
        os.close(turn)
        if b"listening" not in said:  # The old process died before it was relieved.
            os.kill(pid, signal.SIGTERM)
        yield
    finally:
        os.kill(pid, signal.SIGTERM)
        os.waitpid(pid, 0)
