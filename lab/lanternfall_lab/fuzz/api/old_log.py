"""A stand-in for the store, as the request log uses it."""

import asyncio
import json
from base64 import b64encode
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from types import SimpleNamespace
from typing import Any

from lanternfall.runtime.store import NO_MESSAGE, StoreAway


class StoreStandIn:
    """One process's connection to as much of JetStream as the request log uses."""

    count = 1

    def __init__(self, world: Any, io: Any) -> None:
        self._world, self._io, self._messages = world, io, world.stored

    @property
    def is_up(self) -> bool:
        return bool(self._world.reaches_store(self._io))

    async def confirm_leader(self, _: str = "") -> None:
        await asyncio.sleep(self._world.store_trip_s)
        if not self.is_up:
            raise StoreAway

    async def ask_copies(self) -> int:
        return 1

    async def ask(self, subject: str, body: bytes, headers: dict[str, str] | None = None) -> dict[str, Any]:
        await self.confirm_leader()
        reply = self._answer(subject, body, headers or {})
        await self.confirm_leader()
        return reply

    def _answer(self, subject: str, body: bytes, headers: dict[str, str]) -> dict[str, Any]:
        if ".INFO." in subject:
            subjects = [each for each in self._messages if each.startswith(subject.rpartition(".")[2])]
            config = {"num_replicas": 1, "max_age": 0, "max_bytes": 2**60}
            return {"config": config, "state": {"first_seq": 1, "subjects": subjects}}
        if ".MSG.GET." in subject:
            wanted = json.loads(body)["seq"]
            return _shown([each for kept in self._messages.values() for each in kept if each[0] == wanted])
        kept = self._messages[subject]
        expected = headers.get("Nats-Expected-Last-Subject-Sequence")
        if expected and int(expected) != (kept[-1][0] if kept else 0):
            return {"error": {"err_code": 10071, "description": ""}}
        kept.append((next(self._world.sequence), body))
        return {"seq": kept[-1][0]}

    async def ask_for_last(self, _: str, subject: str) -> dict[str, Any]:
        await self.confirm_leader()
        return _shown(self._messages.get(subject, []))

    @asynccontextmanager
    async def ask_for_batch(self, _: str, query: dict[str, Any], within_s: float) -> AsyncIterator[Any]:
        await self.confirm_leader()
        replies = [
            SimpleNamespace(headers={"Nats-Sequence": sequence}, data=body)
            for sequence, body in self._messages.get(query["next_by_subj"], [])
            if sequence >= query["seq"]
        ]

        async def next_reply() -> SimpleNamespace:
            return replies.pop(0) if replies else SimpleNamespace(headers={"Status": "204"})

        yield next_reply


def _shown(messages: list[tuple[int, bytes]]) -> dict[str, Any]:
    if not messages:
        return {"error": {"err_code": NO_MESSAGE}}
    return {"message": {"seq": messages[-1][0], "data": b64encode(messages[-1][1]).decode()}}
