"""Turns a resumable stream, over however many connections, into the plain one that a stock client expects."""

import re

from lanternfall.api.reply.writer import END_OF_COMMENT, KEEP_ALIVE
from lanternfall.client.events import EventSieve, text_of

_MAX_EVENTS_KEPT = 1024  # The text of more would not fit in a header.
_OWN_LINES = re.compile(rb"^(?:id|status|): ?.*\n", re.MULTILINE)
# One whole event, whose id says that the reply goes on. Nearly every read is one.
_ORDINARY = re.compile(rb'id: ([^\n]*\.0\.[0-9a-f]+)\n((?:event: .*\n)?data: \{(?!"error").*\n\n)').fullmatch


class PlainEvents(EventSieve):
    def __init__(self) -> None:
        super().__init__()
        self.next_number = 0  # Of the events that the client has, for a dialect that counts them.
        self._held = b""  # Written together with the next event, as `EventWriter` does.
        self._delivered: list[bytes] = []

    def plain(self, data: bytes) -> bytes:
        """Returns what to send the client."""
        if self.is_between_events and (ordinary := _ORDINARY(data)):
            self.event_id, events = ordinary.groups()
            self.next_number += 1
        elif data == KEEP_ALIVE and not self.has_part_of_a_line:
            if not self._held.startswith(END_OF_COMMENT):
                self._held = END_OF_COMMENT + self._held
            return data
        elif events := _OWN_LINES.sub(b"", self.sift(data)):
            self.next_number += events.count(b"\n\n")
        else:
            return b""
        if self.next_number <= _MAX_EVENTS_KEPT:
            self._delivered.append(events)
        if self.next_number == 1 and not self.is_over:  # Benchmarks would take the opening for a token.
            self._held += events
            return b""
        return self.after_held(events) if self._held else events

    def after_held(self, events: bytes) -> bytes:
        held, self._held = self._held, b""
        return held + events

    def delivered_text(self) -> str:
        """Returns nothing for a long reply. The text only saves time, if the reply's pod is lost too."""
        return text_of(self._delivered) if self.next_number <= _MAX_EVENTS_KEPT else ""
