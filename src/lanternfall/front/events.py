"""Turns a resumable stream, over however many connections, into the plain one that a stock client expects."""

import re

from lanternfall.api.reply.writer import END_OF_COMMENT, KEEP_ALIVE
from lanternfall.client.events import EventSieve, place_of, text_of

_MAX_EVENTS_KEPT = 1024  # The text of more would not fit in a header.
_OWN_LINES = re.compile(rb"^(?:id|status|): ?.*\n", re.MULTILINE)
# One whole event, whose id says that the reply goes on. Nearly every read is one.
_ORDINARY = re.compile(rb'id: ([^\n]*\.0\.[0-9a-f]+)\n((?:event: .*\n)?data: \{(?!"error").*\n\n)').fullmatch


class PlainEvents(EventSieve):
    def __init__(self) -> None:
        super().__init__()
        self._count = 0
        self._held = b""  # Written together with the next event, as `EventWriter` does.
        self._delivered: list[bytes] = []

    def plain(self, data: bytes) -> bytes:
        """Returns what to send the client."""
        if self.is_between_events and (ordinary := _ORDINARY(data)):
            self.event_id, events = ordinary.groups()
            self._count += 1
        elif data == KEEP_ALIVE and not self.has_part_of_a_line:
            if not self._held.startswith(END_OF_COMMENT):
                self._held = END_OF_COMMENT + self._held
            return data
        elif events := _OWN_LINES.sub(b"", self.sift(data)):
            self._count += events.count(b"\n\n")
        else:
            return b""
        if self._count <= _MAX_EVENTS_KEPT:
            self._delivered.append(events)
        if self._count == 1 and not self.is_over:  # Benchmarks would take the opening for a token.
            self._held += events
            return b""
        return self.after_held(events) if self._held else events

    @property
    def next_number(self) -> int:
        """One above that of every event so far, for a dialect that numbers them. A resume skips some."""
        return self._count + sum(int(position, 16) for position in place_of(self.event_id)[1:])

    def after_held(self, events: bytes) -> bytes:
        held, self._held = self._held, b""
        return held + events

    def delivered_text(self) -> str:
        """Returns nothing for a long reply. The text only saves time, if the reply's pod is lost too."""
        return text_of(self._delivered) if self._count <= _MAX_EVENTS_KEPT else ""
