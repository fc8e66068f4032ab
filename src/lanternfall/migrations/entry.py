"""The two ways in which migrations are run: by `lanternfall migrate`, and by `up` before it starts its nodes."""

import asyncio
import fcntl
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack, suppress
from pathlib import Path

from lanternfall.migrations.request_log import leftovers
from lanternfall.migrations.request_log.fleet import NOT_KNOWN
from lanternfall.migrations.request_log.migrate import Report, migrate
from lanternfall.records.jetstream import StoreLog
from lanternfall.runtime.process import write_atomically
from lanternfall.runtime.store import StoreAway, StoreConnection

_DONE = "request-log.migrated"  # So that `up` need not wait for the store at each start.
_LOCK = "migrate.lock"
_OLD_TRACES = ("*/ledger*", "*/jetstream/$G/streams/outcomes-*", "*/archive/*/outcomes-*")
_AWAIT_OTHERS_S = 30.0


def run(
    connection: StoreConnection, secret: bytes, state: Path | None, give_up_on: Collection[str] = ()
) -> Report:
    """Raises `StoreAway` if the store stays away. It can then be run again."""

    async def connected() -> Report:
        async with connection.kept():
            disks = state / "disks" if state else None
            return await migrate(connection, StoreLog(connection), secret, disks, give_up_on=give_up_on)

    with ExitStack() as stack:
        if (
            state and state.is_dir()
        ):  # A run moves the files that it has read, so those of one machine take turns.
            fcntl.flock(stack.enter_context((state / _LOCK).open("a")), fcntl.LOCK_EX)
        return asyncio.run(connected())


def is_pending(state: Path) -> bool:
    """Whether an earlier release has used that state directory of `up` since it was last migrated."""
    disks = state / "disks"
    if any(map(leftovers.files_on, disks.glob("*"))):
        return True
    is_done = all(mark.exists() for mark in _done_marks(state))
    return not is_done and any(any(disks.glob(pattern)) for pattern in _OLD_TRACES)


def _done_marks(state: Path) -> list[Path]:
    """They lie on this machine's store disks, if it has any, since a restore replaces those."""
    return [folder / _DONE for folder in [each.parent for each in state.glob("disks/*/jetstream")] or [state]]


def run_for_up(connect: Callable[[], StoreConnection], secret: bytes, state: Path) -> bytes:
    """Waits for the store for as long as it takes, and briefly for other machines. Returns any warning, encoded."""
    for mark in _done_marks(state):
        mark.unlink(missing_ok=True)
    give_up_s = None
    while True:
        with suppress(StoreAway):
            report = run(connect(), secret, state)
            give_up_s = give_up_s or time.monotonic() + _AWAIT_OTHERS_S
            if not report.awaited:
                for mark in _done_marks(state):
                    write_atomically(mark, b"", durably=True)
                return "\n".join(caveats(report)).encode()
            if time.monotonic() > give_up_s:
                return "\n".join([*caveats(report), what_is_awaited(report)]).encode()


def summary(report: Report) -> str:
    if not (count := report.statuses.total()):
        return "No request was left to migrate."
    statuses = ", ".join(f"{number:,} {status}" for status, number in sorted(report.statuses.items()))
    return f"Migrated {count:,} requests: {statuses}."


def caveats(report: Report) -> list[str]:
    counts = {
        "were left out, since the store had dropped their first records": report.expired,
        f"are of tenants that the fleet no longer has, and count under {NOT_KNOWN}": report.without_tenant,
    }
    return [f"{count:,} old requests {what}." for what, count in counts.items() if count]


def what_is_awaited(report: Report) -> str:
    return (
        f"Old requests with no final answer wait for the disks of {', '.join(report.awaited)}, which did not stop "
        "in good order. Run `lanternfall migrate --state DIR` where each one ran, or add --without NAME for each "
        "whose disk is gone."
    )
