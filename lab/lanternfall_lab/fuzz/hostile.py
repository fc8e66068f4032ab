"""Forges messages that would pass the decoder.

Random messages name no live attempt, and are dropped at the first line of their handler. So each forgery is
a real message with a field or two changed, delivered just before or after the original: it gets as deep into
a core as the original does.
"""

import re
from contextlib import suppress
from enum import IntEnum
from random import Random
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.message import Message
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage, off_the_wire
from lanternfall_lab.sim.host import Host

_INTEGERS = (0, 1, -1, -2, 127, 128, 1000, 128_000, 2**31, 2**32, 2**60, 2**63 - 1, 2**64 - 1)
_FLOATS = (0.0, 1e-300, 1e-6, -1.0, 5.0, 1e9, -1e9, 1e18, float("inf"), float("nan"))
_OUT_OF_RANGE = re.compile(r"Expected `(int|float)` [<>]")
_FORGERIES_OF_A_KIND = 150  # After about this many, a kind is forged less and less, so rare kinds get a turn.


class HostileStage(Stage):
    def __init__(self, fleet: Fleet, cores: Cores, seed: int = 0, host_kind: type[Host] = Host) -> None:
        self._rng = Random(f"hostile {seed}")
        self._names = ["", "stranger", *fleet.region_named]
        self._recent_integers = [0] * 16
        super().__init__(fleet, cores, seed, host_kind)
        self._names += self.cluster.hosts

    def send(self, sender: Host, to: str, message: Message) -> None:
        try:
            super().send(sender, to, message)
        except msgspec.ValidationError as error:
            if not _OUT_OF_RANGE.match(str(error)):
                raise
            # An absurd figure was passed on. The next node refuses it, and drops the sender's connection.
            if receiver := self.cluster.hosts.get(to):
                self.network.reset(receiver, sender)
        rng, hosts = self._rng, self.cluster.hosts
        for _ in range(3):
            if rng.random() * self.sent[type(message).__name__] < _FORGERIES_OF_A_KIND:
                receiver = hosts.get(to if rng.random() < 0.85 else rng.choice(self._names))
                name = sender.me.name if rng.random() < 0.9 else rng.choice(self._names)
                with suppress(msgspec.ValidationError, OverflowError):  # The runtime refuses these.
                    forged = off_the_wire(self._change(message))
                    at_s = self.clock.now_s + rng.choice((0, 0, 0.001, 0.1, 1.0))
                    if receiver and receiver.node.members:
                        self.sent["forgeries"] += 1
                        self.clock.call_at(at_s, receiver.run, receiver.node.on_message, (name, forged))

    def _change(self, value: Any) -> Any:
        rng = self._rng
        match value:
            case Struct() if value.__struct_fields__:
                names = rng.choices(value.__struct_fields__, k=rng.choice((1, 1, 2, 3)))
                return replace(value, **{name: self._change(getattr(value, name)) for name in names})
            case bool():
                return not value
            case IntEnum():
                return rng.choice(list(type(value)))
            case int():
                self._recent_integers[rng.randrange(16)] = value  # Such as another live attempt.
                return rng.choice(
                    (value - 1, value + 1, rng.choice(_INTEGERS), rng.choice(self._recent_integers))
                )
            case float():
                return rng.choice(_FLOATS)
            case str():
                return rng.choice(self._names)
            case bytes():
                return self._change_bytes(value)
            case list() | tuple() if value:
                at, items = rng.randrange(len(value)), list(value)
                changed = [*items[:at], self._change(items[at]), *items[at + 1 :]]
                return rng.choice((changed, changed, items[:at], items[at:], items + items[at:], items[::-1]))
            case dict():
                return {self._change(key): self._change(each) for key, each in value.items()}
        return value

    def _change_bytes(self, value: bytes) -> bytes:
        rng = self._rng
        unit = rng.choice((1, 4, 8, 40, 64))
        at = rng.randrange(0, len(value) + 1, unit)
        patch = rng.choice((bytes(unit), b"\xff" * unit, rng.randbytes(unit)))
        patched = value[:at] + patch + value[at + unit :]
        return rng.choice((b"", value[:at], value[at:], value * 2, value + patch, patched, patched))
