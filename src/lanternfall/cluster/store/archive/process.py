"""Runs a store node's archiver beside its server, and starts it again if it dies."""

import asyncio
import gc
import logging
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

import psutil

from lanternfall.cluster.local.supervisor import die_with
from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import parquet, shelf
from lanternfall.cluster.store.archive.archiver import Archiver, Timings
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.mirror import Mirror
from lanternfall.cluster.store.archive.service import Library, Service
from lanternfall.cluster.store.monitor import UPLOADED_MARK, WHOLE_MARK
from lanternfall.cluster.store.peers import ask_status
from lanternfall.cluster.store.server import StoreSite, lifelines
from lanternfall.runtime.process import log_to, rest

log = logging.getLogger(__name__)

_POLL_S = 0.2
_RESTART_S = 2.0


def start(site: StoreSite) -> None:
    """Call just before this process becomes the server. It forks, so nothing need be imported again.

    The archiver is a grandchild, so that its crash does not end the server. Only its parent's death does.
    """
    (site.disk / WHOLE_MARK).unlink(missing_ok=True)
    if not site.archive.url:
        (site.disk / UPLOADED_MARK).unlink(missing_ok=True)
    elif not (site.disk / UPLOADED_MARK).exists():
        (site.disk / UPLOADED_MARK).touch()
    with lifelines():
        _fork(partial(_keep_restarting, site, os.getpid()))


def _fork(run: Callable[[], None]) -> int:
    parent = os.getpid()
    return os.fork() or _become_child(parent, run)


def _become_child(parent: int, run: Callable[[], None]) -> NoReturn:
    try:
        die_with(parent)
        run()
    except BaseException:
        log.exception("the archiver failed")
    finally:
        os._exit(1)


def _keep_restarting(site: StoreSite, server_pid: int) -> None:
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # It ends with the server.
        signal.signal(number, signal.SIG_IGN)
    gc.freeze()
    logging.root.handlers = []  # The threads that write them were not forked.
    log_to(
        site.log_file.with_name(f"{site.name}.archive.log") if site.log_file else site.disk / "archive.log",
        site.name,
    )
    while os.getppid() == server_pid:
        _, status = os.waitpid(_fork(lambda: asyncio.run(_run_beside(site, server_pid))), 0)
        with suppress(OSError):
            (site.disk / WHOLE_MARK).unlink()
        log.error(
            "the archiver ended, and is started again", extra={"status": os.waitstatus_to_exitcode(status)}
        )
        time.sleep(_RESTART_S)


async def _run_beside(site: StoreSite, server_pid: int) -> None:
    """Ends with the server, which only Linux's kernel sees to."""
    async with asyncio.TaskGroup() as group:
        running = group.create_task(_run(site))
        while psutil.pid_exists(server_pid):
            await rest(_RESTART_S)
        running.cancel()


async def _run(site: StoreSite) -> None:
    while not ((store_id := disk.store_id(site.disk)) and await ask_status(site.own_address)):
        await rest(_POLL_S)  # A client that is refused waits two seconds.
    while why := disk.why_unwritable(site.disk):
        log.error("the archiver waits, since %s", why)
        await rest(10 * _RESTART_S)
    parquet.load()
    shelf.rename_if_present(site.disk, shelf.RESTORED, store_id)
    archive = Archive(site.disk / shelf.FOLDER / store_id)
    options, connection = site.archive, site.local_connection(site.own_address)
    archiver = Archiver(
        connection,
        archive,
        [rank for rank in range(len(site.client_addresses)) if rank != site.rank],
        options.max_bytes_on(site.disk),
        Timings(),
        Mirror(archive, options.url) if options.url else None,
    )
    service = Service(connection, site.rank, Library(archive), archiver.flush)
    async with connection.kept(), asyncio.TaskGroup() as group:
        for job in (
            service.keep_answering,
            archiver.keep_archiving,
            archiver.keep_making_room,
            archiver.keep_scrubbing,
            archiver.keep_auditing,
        ):
            group.create_task(job())
