"""Two nodes prove to each other that they hold the cluster's secret, without sending it.

    caller ─ hello ─▶ listener        each greeting: version, who I am, whom I mean, a fresh nonce
    caller ◀─ hello, proof ─ listener
    caller ─ proof, messages... ─▶ listener

A proof is a keyed hash of both greetings and its maker's side, so it cannot be replayed, reflected or passed
on to a third node. It does not protect the bytes that follow from someone on the path: TLS does.
"""

import hmac
import os

import msgspec
from msgspec import Struct

from lanternfall.protocol.node import Member
from lanternfall.runtime.connection_frames import ProtocolError, frame

# Adding a kind of message, or a field with a default at the end of one, leaves both of these alone. Any other
# change raises VERSION, and OLDEST_VERSION follows a release later, so that neighbours can always be mixed.
# Version 2 was an exception: it cannot read version 1's prices or tenants' usage.
VERSION, OLDEST_VERSION = 2, 2
MAX_GREETING_BYTES = 1024


class _Hello(Struct):
    version: int
    sender: Member
    to: str
    nonce: bytes
    oldest_version: int = 1


class Handshake:
    """One side of one connection. The caller knows whom it wants; the listener does not."""

    def __init__(self, key: bytes, me: Member, calling: str | None = None) -> None:
        self._key, self._me, self._calling = key, me, calling
        self._mine = self._theirs = b""
        self._claimed: Member | None = None
        self.peer: Member | None = None  # Set once it is proven.

    def opening(self) -> bytes:
        return self._greet(self._calling) if self._calling else b""

    def receive(self, body: bytes) -> bytes:
        """Takes the peer's next frame, and returns what to send back."""
        calling = self._calling is not None
        if self._claimed is None:
            self._theirs, self._claimed = body, self._check(body)
            return b"" if calling else self._greet(self._claimed.name) + frame(self._proof(of_caller=False))
        if not hmac.compare_digest(body, self._proof(of_caller=not calling)):
            raise ProtocolError("the peer does not hold this cluster's secret")
        self.peer = self._claimed
        return frame(self._proof(of_caller=True)) if calling else b""

    def _greet(self, to: str) -> bytes:
        self._mine = msgspec.msgpack.encode(_Hello(VERSION, self._me, to, os.urandom(16), OLDEST_VERSION))
        return frame(self._mine)

    def _check(self, body: bytes) -> Member:
        try:
            hello = msgspec.msgpack.decode(body, type=_Hello)
        except (ValueError, RecursionError):
            raise ProtocolError("not a greeting") from None
        if hello.version < OLDEST_VERSION or hello.oldest_version > VERSION:
            raise ProtocolError(f"the peer speaks version {hello.version}, and this node {VERSION}")
        if hello.to != self._me.name or self._calling not in (None, hello.sender.name):
            raise ProtocolError("another node has that address now")
        return hello.sender

    def _proof(self, *, of_caller: bool) -> bytes:
        greetings = (self._mine, self._theirs) if self._calling else (self._theirs, self._mine)
        return hmac.digest(self._key, msgspec.msgpack.encode((of_caller, *greetings)), "sha256")
