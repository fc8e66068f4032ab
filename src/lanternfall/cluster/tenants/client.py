"""The operator's side of `lanternfall tenants`: one scheduler makes each edit, and all of them confirm it."""

import asyncio
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.manifest import Discovery, StoreAccess, read_users_manifest
from lanternfall.cluster.tenants.edits import Edit
from lanternfall.cluster.tenants.service import PAGE_TENANTS, Edited, Listed, ListQuery
from lanternfall.config.errors import InputError
from lanternfall.config.tenant_records import TenantRecord
from lanternfall.runtime.process import rest

_PATIENCE_S = 15.0  # Longer than an election in the store usually takes.
_EDIT_S = 10.0


class NotDone(Exception):
    """The cluster could not finish an operation that was not wrong in itself."""


@dataclass
class Confirmation:
    """What is known of the edits that have been made so far."""

    is_stored: bool = True
    unconfirmed: set[str] = field(default_factory=set)  # Schedulers that do not answer.
    unsaved: set[str] = field(default_factory=set)  # They have the edits in force, but not on their disks.


class TenantClient:
    def __init__(self, client: AdminClient, urls: Mapping[str, str], patience_s: float = _PATIENCE_S) -> None:
        """`urls` has each scheduler's by its name, or an empty one if that is not known."""
        self._client = client
        self.urls = urls
        self._patience_s = patience_s
        self._in_turn = [url for url in urls.values() if url]  # Whichever answered last is first.
        self.confirmation = Confirmation(unconfirmed={name for name, url in urls.items() if not url})

    async def find_quickest(self) -> None:
        """Puts first the scheduler that answers first, so that a frozen one does not delay a revocation."""

        async def greet(url: str) -> str:
            await self._client.call(url, "tenants/list", ListQuery([""]))
            return url

        greetings = [asyncio.create_task(greet(url)) for url in self._in_turn]
        for greeting in asyncio.as_completed(greetings):
            with suppress(Unreachable):
                quickest = await greeting
                self._in_turn.sort(key=quickest.__ne__)
                break
        for task in greetings:
            task.cancel()
        await asyncio.gather(*greetings, return_exceptions=True)

    async def edit(self, edits: Sequence[Edit]) -> AsyncIterator[str]:
        """Yields each tenant's name once its edit is in force. Raises `InputError` or `NotDone` for the rest."""
        now_s = asyncio.get_running_loop().time
        for first in range(0, len(edits), PAGE_TENANTS):
            left = dict(enumerate(edits[first : first + PAGE_TENANTS]))
            give_up_s = now_s() + self._patience_s
            while left:
                done: Edited = await self._ask_any("edit", list(left.values()), Edited)
                if done.records:
                    self.confirmation.is_stored &= done.is_stored
                    await asyncio.gather(*(self._confirm(name, done.records) for name in self.urls))
                made = {record.name for record in done.records}
                for number in [number for number, edit in left.items() if edit.name in made]:
                    yield left.pop(number).name
                if done.refusal:
                    raise InputError(done.refusal)
                if left and now_s() > give_up_s:
                    raise NotDone(
                        "the store has no majority, so only `revoke` and `remove` work. A write that it did not "
                        "answer may still land: check with `lanternfall tenants list`"
                    )
                if left:
                    self._in_turn.append(self._in_turn.pop(0))  # That one may be cut off from the store.
                    await rest(self._patience_s / 30)

    async def tenants(self, names: Sequence[str] = ()) -> list[Listed]:
        """Returns those of the named tenants that exist, or else all of them."""
        found: list[Listed] = []
        for first in range(0, len(names), PAGE_TENANTS):
            found += await self._ask_any(
                "list", ListQuery(list(names[first : first + PAGE_TENANTS])), list[Listed]
            )
        while not names:
            query = ListQuery(after=found[-1].tenant.name if found else "")
            if not (page := await self._ask_any("list", query, list[Listed])):
                break
            found += page
        return found

    async def overridden(self) -> list[str]:
        names: list[str] = await self._ask_any("overridden", None, list[str])
        return names

    async def _ask_any(self, operation: str, body: object, reply_type: Any) -> Any:
        for _ in range(len(self._in_turn)):
            with suppress(Unreachable):
                url = self._in_turn[0]
                return await self._client.call(url, f"tenants/{operation}", body, reply_type, takes_s=_EDIT_S)
            self._in_turn.append(self._in_turn.pop(0))
        raise NotDone("no scheduler answers")

    async def _confirm(self, name: str, records: list[TenantRecord]) -> None:
        if name in self.confirmation.unconfirmed:
            return
        try:
            if not await self._client.call(self.urls[name], "tenants/take", records, bool):
                self.confirmation.unsaved.add(name)
        except Unreachable:
            self.confirmation.unconfirmed.add(name)


@asynccontextmanager
async def open_tenants(where: Path | StoreAccess) -> AsyncIterator[TenantClient]:
    """Finds the schedulers through a `cluster.json`, or through the store."""
    if isinstance(where, Path):
        manifest = read_users_manifest(where)
    else:
        async with (connection := where.connection()).kept():
            manifest = await Discovery(where, connection).first_manifest()
    async with aclosing(AdminClient(manifest)) as admin:
        client = TenantClient(
            admin, {node.name: node.url for node in manifest.nodes if node.role == "scheduler"}
        )
        await client.find_quickest()
        yield client
