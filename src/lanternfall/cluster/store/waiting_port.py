"""Answers on a store node's client port until its server opens. Anyone hears its status, and peers may ask more."""

import asyncio
import hmac
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from lanternfall.cluster.store import eras
from lanternfall.cluster.store.comparison import Comparison
from lanternfall.cluster.store.monitor import hang_up
from lanternfall.cluster.store.peers import PeerStatus
from lanternfall.cluster.store.replicas import Reader
from lanternfall.cluster.store.reports import (
    ANSWER_S,
    Report,
    abridged_request,
    add_logs,
    replicas_request,
    report_request,
)
from lanternfall.cluster.store.server import StoreSite
from lanternfall.cluster.store.summaries import Summary, abridged
from lanternfall.runtime.store import TIMEOUT_S

MAX_CALLERS = 64


class WaitingPort:
    def __init__(self, site: StoreSite, me: PeerStatus, reader: Reader, comparison: Comparison) -> None:
        self._site = site
        self._me = me
        self._reader = reader
        self._comparison = comparison
        self._callers: list[asyncio.StreamWriter] = []  # Oldest first.
        self._answering: dict[asyncio.Task[None], asyncio.StreamWriter] = {}
        self._replicas_request = replicas_request(site)
        self._abridged_request = abridged_request(site)
        self._report_request = report_request(site)  # All requests have the same length.

    def greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Anyone may call, so only a few may stay, and not for long. The oldest makes way.

        The task is ours, since Python 3.11 logs an exception if a server's own is cancelled, as on admission.
        """
        if len(self._callers) >= MAX_CALLERS:
            hang_up(self._callers.pop(0))
        self._callers.append(writer)
        self._answering[task := asyncio.create_task(self._answer(reader, writer))] = writer
        task.add_done_callback(self._see_off)

    def _see_off(self, task: asyncio.Task[None]) -> None:
        hang_up(writer := self._answering.pop(task))
        self._callers = [each for each in self._callers if each is not writer]

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, msgspec.DecodeError):
            writer.write(bytes(self._me))
            async with asyncio.timeout(TIMEOUT_S):
                request = await reader.read(len(self._report_request))
                if hmac.compare_digest(request, self._report_request):
                    seqs = msgspec.json.decode(await reader.readline() or b"{}", type=dict[str, int])
                    writer.write(msgspec.json.encode(await self._report(seqs)))
            if hmac.compare_digest(request, self._abridged_request):
                line = await asyncio.wait_for(reader.readline(), ANSWER_S)
                summary, replicas = (
                    msgspec.json.decode(line or b"{}", type=Summary),
                    self._comparison.replicas,
                )
                writer.write(
                    msgspec.json.encode(replicas and await asyncio.to_thread(abridged, replicas, summary))
                )
            elif hmac.compare_digest(request, self._replicas_request):
                writer.write(msgspec.json.encode(self._comparison.replicas))
            writer.close()
            async with asyncio.timeout(ANSWER_S):
                await writer.wait_closed()

    async def _report(self, seqs: dict[str, int]) -> Report:
        """Once the node votes, its logs grow, so it says what a keeper would. Only then does it give its name."""
        root = self._site.disk
        if not self._me.runs:
            return Report(logs=self._me.logs, dates=self._reader.dates_up_to(seqs), notes=eras.read(root))
        report = Report(self._site.name, await asyncio.to_thread(self._reader.read))
        add_logs(report, root, self._reader, seqs)
        return replace(report, replicas={})
