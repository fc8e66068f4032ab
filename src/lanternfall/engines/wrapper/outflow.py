"""Takes a wrapped engine's tokens to their schedulers, and keeps them a while for clients that resume.

A real engine may not make the same reply twice, so a resume that finds its tokens here is the only kind
that is sure to succeed.
"""

from collections import defaultdict

from lanternfall.engines.wrapper.work import Job, Work
from lanternfall.model.blocks import TOKEN_BYTES
from lanternfall.model.messages.serving import Attach
from lanternfall.model.node import Node
from lanternfall.model.token_rows import GOES_ON, ROW_TOKENS, pack_row
from lanternfall.pod.lingering import Lingering, replay_of
from lanternfall.pod.owners import Owners

FLUSH_INTERVAL_S = 0.05
_RUN_BYTES = ROW_TOKENS * TOKEN_BYTES


class Outflow:
    def __init__(self, pod: Node, work: Work) -> None:
        self.owners, self.lingering = Owners(pod), Lingering()
        self._port, self._work = pod.port, work
        pod.handlers[Attach] = self._on_attach

    def flush(self, *jobs: Job) -> None:
        """Sends whatever tokens these have that were not sent before."""
        rows = defaultdict[str, list[bytes]](list)
        for job in jobs:
            reply, first = job.reply, job.sent_bytes
            # An ending that comes after its last token was sent gets a row of its own.
            for start in range(first, len(reply), _RUN_BYTES) or [first] * bool(job.end):
                end = job.end if start + _RUN_BYTES >= len(reply) else GOES_ON
                run = reply[start : start + _RUN_BYTES]
                rows[job.asker].append(pack_row(job.attempt, start // TOKEN_BYTES, run, end))
            job.sent_bytes = len(reply)
        for scheduler, own in rows.items():
            self.owners.send_rows(scheduler, b"".join(own))

    def _on_attach(self, scheduler: str, attach: Attach) -> None:
        jobs = self._work.by_attempt
        job = jobs.get(attach.attempt) or self._decoding(attach.request_id)
        if job is None:
            self._port.send(scheduler, self.lingering.replay(attach))
            return
        if attach.claim:
            jobs[attach.attempt] = jobs.pop(job.attempt)
            job.attempt, job.asker = attach.attempt, scheduler
        self._port.send(
            scheduler, replay_of(attach, job.reply, job.end, running=job.attempt == attach.attempt)
        )

    def _decoding(self, request_id: str) -> Job | None:
        for job in self._work.by_attempt.values():
            if job.offer.reply and job.offer.reply.request_id == request_id and not job.supplier:
                return job
        return None
