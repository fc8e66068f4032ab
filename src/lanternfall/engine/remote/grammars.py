"""Keeps one tenant's grammars from taking all the threads of a compiler that tenants share."""

import asyncio
from functools import partial

from lanternfall.engine.remote.client import EngineClient
from lanternfall.protocol.sampling import Passthrough


class GrammarQueue:
    """Compiles one grammar at a time for each tenant. Requests with the same fields share a compilation.

    An engine goes on compiling after its caller has hung up, so a compilation counts until the engine answers.
    """

    def __init__(self, client: EngineClient) -> None:
        self._client = client
        self._running: dict[str, tuple[bytes, asyncio.Task[None]]] = {}  # By tenant, with its fields.

    async def compile(self, tenant: str, passthrough: Passthrough) -> None:
        """`tenant` is empty in a fleet that has only one."""
        if not tenant:
            return await self._client.compile_grammar(passthrough)
        while (running := self._running.get(tenant)) and running[0] != passthrough.fields:
            await asyncio.wait([running[1]])
        if not running:
            task = asyncio.create_task(self._client.compile_grammar(passthrough))
            task.add_done_callback(partial(self._on_answered, tenant))
            running = self._running[tenant] = passthrough.fields, task
        return await asyncio.shield(running[1])

    def _on_answered(self, tenant: str, task: asyncio.Task[None]) -> None:
        del self._running[tenant]
        if not task.cancelled():
            task.exception()  # Nobody may be left to hear of it.
