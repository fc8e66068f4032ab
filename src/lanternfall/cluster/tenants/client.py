"""The operator's side of `lanternfall tenants`: one scheduler makes each edit, and all of them confirm it."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from lanternfall.cluster.admin import AdminClient, Unreachable
from lanternfall.cluster.handover import port_owner
from lanternfall.cluster.key_checkers import expected_schedulers
from lanternfall.cluster.manifest import Discovery, StoreAccess, read_users_manifest
from lanternfall.cluster.tenants.edits import Action, Edit
from lanternfall.cluster.tenants.peers import AWAIT_RECEIPTS_S
from lanternfall.cluster.tenants.service import PAGE_TENANTS, Edited, Listed, ListQuery
from lanternfall.config.directory import ABSENT
from lanternfall.config.errors import InputError, NotDone
from lanternfall.config.tenant_records import TenantRecord
from lanternfall.protocol.node import POD_ROLES
from lanternfall.runtime.process import rest

_PATIENCE_S = 15.0  # Longer than an election in the store usually takes.
_EDIT_S = 10.0
_OVERTAKEN = "other commands keep changing that tenant; run this one again"
_NO_MAJORITY = (
    "the store has no majority, so only `revoke` and `remove` work. A write that it did not answer may still land: "
    "check with `lanternfall tenants list`"
)

T = TypeVar("T")


@dataclass
class Confirmation:
    """What is known of the edits that have been made so far."""

    is_stored: bool = True
    unconfirmed: set[str] = field(default_factory=set)  # Nodes that do not answer, and may take the old keys.
    unsaved: set[str] = field(default_factory=set)  # They have the edits in force, but not on their disks.


class TenantClient:
    def __init__(self, client: AdminClient, urls: Mapping[str, str], patience_s: float = _PATIENCE_S) -> None:
        """`urls` has each scheduler's by its name, or an empty one if that is not known."""
        self._client = client
        self.urls = dict(urls)
        self.kind_of_nodes = "schedulers"
        self._patience_s = patience_s
        self._has_looked = False  # For other schedulers.
        self._in_turn = [url for url in urls.values() if url]  # Whichever answered last is first.
        self.confirmation = Confirmation(unconfirmed={name for name, url in urls.items() if not url})

    def expect(self, urls: Mapping[str, str]) -> None:
        """Adds nodes that must confirm each edit."""
        for name, url in urls.items():
            if not self.urls.get(name):
                self.urls[name] = url
                (self.confirmation.unconfirmed.discard if url else self.confirmation.unconfirmed.add)(name)

    async def _find_others(self) -> None:
        """Asks the schedulers for those that were started by hand, or that the store no longer hears."""
        if self._has_looked:
            return
        self._has_looked = True
        for urls in (await self._ask_all("schedulers", None, dict[str, str])).values():
            self._in_turn += [
                url
                for name, url in urls.items()
                if url and url not in self._in_turn and not self.urls.get(name)
            ]
            self.expect(urls)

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
        for first in range(0, len(edits), PAGE_TENANTS):
            page = edits[first : first + PAGE_TENANTS]
            async for name in self._make(page):
                yield name
            await self._revoke_the_rest([edit.name for edit in page if _revokes_all(edit)])

    async def _make(self, edits: Sequence[Edit]) -> AsyncIterator[str]:
        now_s = asyncio.get_running_loop().time
        give_up_s = now_s() + self._patience_s
        refusers: set[str] = set()
        while edits:
            done = await self._edit_at_any(edits)
            if done.records:
                self.confirmation.is_stored &= done.is_stored
                await self._confirm_everywhere(done.records)
            made = {record.name for record in done.records}
            for edit in edits:
                if edit.name in made:
                    yield edit.name
            edits = [edit for edit in edits if edit.name not in made]
            if done.refusal:
                refusers.add(self._in_turn[0])
                await self._find_second_opinion(edits, done, refusers)
            elif edits and now_s() > give_up_s:
                raise NotDone(_OVERTAKEN if done.is_stored else _NO_MAJORITY)
            elif edits and not done.is_stored:
                self._in_turn.append(self._in_turn.pop(0))  # That one may be cut off from the store.
                await rest(self._patience_s / 30)

    async def _edit_at_any(self, edits: Sequence[Edit]) -> Edited:
        """A silent scheduler may make the edits much later, so those that could then do harm name a revision."""

        async def edit_at(url: str) -> Edited:
            names = [edit.name for edit in edits if _can_undo_later_edits(edit)]
            rows = await self._call(url, "list", ListQuery(names), list[Listed]) if names else []
            revisions = dict.fromkeys(names, ABSENT) | {row.tenant.name: row.revision for row in rows}
            guarded = [replace(edit, if_revision=revisions.get(edit.name, "")) for edit in edits]
            done: Edited = await self._call(url, "edit", guarded, Edited)
            return done

        return await self._at_any(edit_at)

    async def _find_second_opinion(self, edits: Sequence[Edit], done: Edited, refusers: set[str]) -> None:
        """Puts first a scheduler that knows those tenants otherwise than the refusers do, or raises the refusal."""
        if not done.is_stored:
            await self._find_others()
            views = await self._ask_all("list", ListQuery([edit.name for edit in edits]), list[Listed])
            refused = [views.get(url) for url in refusers]
            if others := [url for url, view in views.items() if view not in refused]:
                self._in_turn.sort(key=others[0].__ne__)
                return
            if len(views) < len(self._in_turn) or self.confirmation.unconfirmed:
                raise NotDone(
                    f"{done.refusal}, as far as is known while the store and some schedulers are away"
                )
        raise InputError(done.refusal)

    async def _revoke_the_rest(self, names: list[str]) -> None:
        """The scheduler that revoked all of a tenant's keys may not have heard of some."""
        revoked: set[str] = set()
        views = await self._ask_all("list", ListQuery(names), list[Listed]) if names else {}
        for url, rows in views.items():
            for row in rows:
                if keys := frozenset(row.tenant.key_sha256) - revoked:
                    self._in_turn.sort(key=url.__ne__)
                    async for _ in self._make([Edit(Action.REVOKE, row.tenant.name, keys)]):
                        revoked |= keys
        if names:
            silent = set(self._in_turn) - views.keys()
            self.confirmation.unconfirmed |= {name for name, url in self.urls.items() if url in silent}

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

    async def _call(
        self, url: str, operation: str, body: object, reply_type: Any, takes_s: float = _EDIT_S
    ) -> Any:
        return await self._client.call(url, f"tenants/{operation}", body, reply_type, takes_s=takes_s)

    async def _ask_any(self, operation: str, body: object, reply_type: Any) -> Any:
        return await self._at_any(lambda url: self._call(url, operation, body, reply_type))

    async def _at_any(self, act: Callable[[str], Awaitable[T]]) -> T:
        for _ in range(len(self._in_turn)):
            with suppress(Unreachable):
                return await act(self._in_turn[0])
            self._in_turn.append(self._in_turn.pop(0))
        raise NotDone("no scheduler answers")

    async def _ask_all(self, operation: str, body: object, reply_type: Any) -> dict[str, Any]:
        """Returns the answers by URL. It does not wait again for a scheduler that has failed to confirm."""
        answers, silent = {}, {self.urls[name] for name in self.confirmation.unconfirmed}

        async def ask(url: str) -> None:
            with suppress(Unreachable):
                answers[url] = await self._call(url, operation, body, reply_type, AWAIT_RECEIPTS_S)

        await asyncio.gather(*(ask(url) for url in self._in_turn if url not in silent))
        return answers

    async def _confirm_everywhere(self, records: list[TenantRecord]) -> None:
        """The nodes that are known already do not wait while the others are looked for."""

        async def confirm(name: str) -> None:
            is_saved = None
            if name not in self.confirmation.unconfirmed:
                with suppress(Unreachable):
                    is_saved = await self._call(
                        self.urls[name], "take", records, bool | None, AWAIT_RECEIPTS_S
                    )
            if not is_saved:
                (self.confirmation.unconfirmed if is_saved is None else self.confirmation.unsaved).add(name)

        known = [name for name, url in self.urls.items() if url]
        await asyncio.gather(self._find_others(), *map(confirm, known))
        await asyncio.gather(*(confirm(name) for name in self.urls if name not in known))
        known = list(self.urls)
        # A pod that registers after this catches up from its scheduler before it takes a key.
        for doors in (await self._ask_all("doors", None, dict[str, str])).values():
            self.kind_of_nodes = "schedulers and pods"
            self.expect(doors)
        await asyncio.gather(*(confirm(name) for name in self.urls if name not in known))


def _revokes_all(edit: Edit) -> bool:
    return edit.action is Action.REVOKE and not edit.key_sha256


def _can_undo_later_edits(edit: Edit) -> bool:
    return _revokes_all(edit) or (bool(edit.settings) and edit.action is not Action.ADD)


@asynccontextmanager
async def open_tenants(where: Path | StoreAccess, scheduler_url: str = "") -> AsyncIterator[TenantClient]:
    """Finds the schedulers through a `cluster.json`, through the store, or through one of them."""
    if scheduler_url and isinstance(where, StoreAccess):
        async with aclosing(AdminClient(where)) as admin:
            try:
                urls = await admin.call(
                    scheduler_url, "tenants/schedulers", None, dict[str, str], takes_s=_EDIT_S
                )
            except Unreachable:
                raise NotDone(f"no scheduler at {scheduler_url} answers to this secret") from None
            await (client := TenantClient(admin, urls)).find_quickest()
            yield client
        return
    expected: dict[str, str]
    if isinstance(where, Path):
        manifest, expected = read_users_manifest(where), {}
    else:
        async with (connection := where.connection()).kept():
            manifest = await (discovery := Discovery(where, connection)).first_manifest(
                "; if the store is down, give `revoke` or `remove` a --scheduler"
            )
        expected = expected_schedulers(manifest.fleet, discovery.records)
    async with aclosing(AdminClient(manifest)) as admin:
        nodes = [node for node in manifest.nodes if node.running or manifest.is_supervised]
        client = TenantClient(
            admin, {port_owner(node.name): node.url for node in nodes if node.role == "scheduler"}
        )
        client.expect(expected)
        if manifest.fleet.pod_doors:  # No scheduler that answers may know of such a pod.
            client.kind_of_nodes = "schedulers and pods"
            client.expect({node.name: node.url for node in nodes if node.role in POD_ROLES and node.running})
        await client.find_quickest()
        yield client
