"""Answers schedulers that ask for the prompt which the engine makes of a request's text."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, field

from lanternfall.engine.remote.backend import Backend
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.failures import FailureWatch
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.serving import Render, Rendered

log = logging.getLogger(__name__)

_TIMEOUT_S = 30.0  # By then the scheduler has asked another pod.
# A tokenizer may be quicker on words that another tenant has sent. So among tenants, an answer takes as long as
# the costliest text of its size would.
_LEAST_S, _S_PER_BYTE = 0.01, 2.5e-6


@dataclass(eq=False)
class RenderRequests:
    _backend: Backend
    _io: NodeIO
    _failures: FailureWatch
    _model: str
    _check_served_names: Callable[[tuple[str, ...]], None]
    _tasks: set[asyncio.Task[None]] = field(default_factory=set)
    # An engine decodes the images of all its calls at once, and those of a 40 KB chat may take it 3 GB.
    _images_turn: asyncio.Lock = field(default_factory=asyncio.Lock)

    def on_render(self, sender: str, ask: Render) -> None:
        is_repeated = ask.image_chat and any(task.get_name() == str(ask.id) for task in self._tasks)
        if ask.model != self._model or is_repeated:
            return
        task = asyncio.create_task(self._answer(sender, ask), name=str(ask.id))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _render(self, ask: Render) -> Rendered:
        habits = ask.habits and await self._backend.template_habits()
        if habits in (None, ask.habits):
            return Rendered(ask.id, await self._backend.render(ask), None)
        return Rendered(ask.id, None, None, habits)

    async def _answer(self, sender: str, ask: Render) -> None:
        due_s = time.monotonic() + _LEAST_S + len(ask.body) * _S_PER_BYTE
        try:
            async with asyncio.timeout(_TIMEOUT_S), self._images_turn if ask.image_chat else nullcontext():
                with self._failures.noting(
                    "renderings of chats" if ask.is_for_chat_route else "calls to tokenise"
                ):
                    answer = await self._render(ask)
            self._check_served_names(self._backend.client.names)
        except TimeoutError:
            return
        except EngineError as error:
            if not error.failure.is_permanent:
                log.warning("the engine did not render a prompt: %s", error)
            answer = Rendered(ask.id, None, error.failure)
        if ask.is_shared:
            await asyncio.sleep(due_s - time.monotonic())
        self._io.send(sender, answer)
