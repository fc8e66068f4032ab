"""Turns a resumable stream, over however many connections, into the plain one that a stock client expects."""

import re
from collections.abc import Callable

import msgspec

from lanternfall.api.reply.writer import END_OF_COMMENT, KEEP_ALIVE
from lanternfall.client.batches import place_of
from lanternfall.client.events import EventSieve, fields_of

_OWN_LINES = (b"id:", b"status:", b":")
# One HTTP chunk that is one event, whose id says that the reply goes on. Nearly every read is one.
_ORDINARY = re.compile(
    rb'[0-9a-f]+\r\nid: (.*\.0\.[0-9a-f]+)\n((?:event: .*\n)?data: \{(?!"error").*\n)(:t .*\n)?\n\r\n'
).fullmatch


class PlainEvents(EventSieve):
    def __init__(self, prompts: int = 1) -> None:
        super().__init__(prompts)
        self._count = 0
        self._first = b""  # The first event.
        self._held = b""  # Written together with the next event, as `EventWriter` does.

    @property
    def allows_shortcut(self) -> bool:
        return self.is_between_events and self._count > 0 and not (self._held or self.is_over or self.batch)

    def shortcut(self, write: Callable[[bytes], None], chunk: bytes) -> bool:
        """Does all that `plain` and both connections would, for an ordinary chunk. Returns whether it was one."""
        if not (ordinary := _ORDINARY(chunk)):
            return False
        self.event_id, event, tokens = ordinary.groups(b"")
        write(b"%x\r\n%b\n\r\n" % (len(event) + 1, event))
        self._count += 1
        self._keep(event + tokens)
        return True

    def keep_alive(self) -> bytes:
        if not self._held.startswith(END_OF_COMMENT):
            self._held = END_OF_COMMENT + self._held
        return KEEP_ALIVE

    def plain(self, sifted: bytes) -> bytes:
        """Returns what to send the client."""
        lines = sifted.splitlines(keepends=True)
        if not (events := b"".join([line for line in lines if not line.startswith(_OWN_LINES)])):
            return b""
        self._first = self._first or events.partition(b"\n\n")[0]
        self._count += events.count(b"\n\n")
        if (
            self._count == 1 and self.event_id and not self.is_over
        ):  # Benchmarks would take the opening for a token.
            self._held += events
            return b""
        return self.after_held(events) if self._held else events

    @property
    def next_number(self) -> int:
        """One above that of every event so far, for a dialect that numbers them. A resume skips some."""
        return self._count + sum(int(position, 16) for position in place_of(self.event_id)[1:])

    @property
    def created_s_and_model(self) -> tuple[int, str]:
        """As the first event of a stream of Responses gave them, if there has been one."""
        data = fields_of(self._first).get(b"data", b"")
        response = msgspec.json.decode(data).get("response", {}) if data.startswith(b"{") else {}
        return response.get("created_at", 0), response.get("model", "")

    def after_held(self, events: bytes) -> bytes:
        held, self._held = self._held, b""
        return held + events
