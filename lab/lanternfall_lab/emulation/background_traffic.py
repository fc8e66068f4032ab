"""A little traffic from the dashboard, so that an emulated cluster that has just started has something to show.

People in every region ask about the same few documents, so there are hits, misses and forwarded requests. It is
no benchmark: it checks nothing, and switches itself off, in case somebody forgets.
"""

import asyncio
import time
from collections import deque
from contextlib import suppress
from random import Random

import aiohttp
import msgspec

from lanternfall.dashboard.poller import Poller
from lanternfall.protocol.reference import Tokens

REQUESTS_PER_S = 24.0
LASTS_S = 900.0
_MAX_OPEN = 600
_DOCUMENTS = 60
_NEW_DOCUMENT_CHANCE = 0.3
_DEADLINE_S = 60


class BackgroundTraffic:
    def __init__(self, poller: Poller, alphabet: Tokens) -> None:
        self._poller, self._alphabet, self._rng = poller, alphabet.tolist(), Random()
        self._documents: deque[list[int]] = deque(maxlen=_DOCUMENTS)
        self._open: set[asyncio.Task[None]] = set()
        # Gain: an idle cluster has something to show; not measured. Why off: it is made-up load, and takes this
        # process from 0.7% of a core to 6.5% (live, on `laptop`). Turn on: from the page, for a demonstration.
        # See journal/the-dashboard.md.
        self._until_s = 0.0

    @property
    def on(self) -> bool:
        return time.monotonic() < self._until_s

    def switch(self, on: bool) -> None:
        self._until_s = time.monotonic() + LASTS_S if on else 0.0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(self._rng.expovariate(REQUESTS_PER_S) if self.on else 0.5)
            if self.on and len(self._open) < _MAX_OPEN:
                task = asyncio.create_task(self._ask())
                self._open.add(task)
                task.add_done_callback(self._open.discard)

    async def _ask(self) -> None:
        rng, manifest = self._rng, self._poller.manifest
        if not self._documents or rng.random() < _NEW_DOCUMENT_CHANCE:
            self._documents.append(
                rng.choices(self._alphabet, k=rng.choice((1000, 3000, 6000, 12_000, 20_000)))
            )
        prompt = rng.choice(self._documents) + rng.choices(self._alphabet, k=rng.randint(50, 3000))
        headers = {"Authorization": f"Bearer {manifest.api_key}", "X-Deadline-Ms": str(1000 * _DEADLINE_S)}
        with suppress(aiohttp.ClientError, OSError):
            async with self._poller.session.post(
                f"{rng.choice(self._poller.schedulers()).url}/v1/completions",
                data=msgspec.json.encode({"prompt": prompt, "max_tokens": 300}),
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=_DEADLINE_S),
            ) as response:
                await response.read()
