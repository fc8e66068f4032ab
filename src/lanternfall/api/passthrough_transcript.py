"""What a client has been told of a passthrough reply, so that another attempt can carry on from exactly there.

An engine parts the same reply into different deltas each time, depending on its load, and gives tool calls new
ids. So deltas are never compared. Each field that a client adds up (content, reasoning, tool names, arguments,
logprobs) is a run of its own, with a length and a checksum. Every attempt is read from its start, and each field
is passed on only beyond what the client has, once that much has matched. The lengths and checksums go in every
event id, so any scheduler can do this for a resume.
"""

from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import Any, TypeVar
from zlib import crc32

import msgspec

Choice = dict[str, Any]  # One of `choices`, in OpenAI's JSON.
Run = TypeVar("Run", str, list[Any])
_Progress = dict[str, tuple[int, int]]  # By field: its length, and the checksum of that much.


class Diverged(Exception):
    """This attempt does not begin with what the client has."""


class Transcript:
    def __init__(self, mark: str = "") -> None:
        packed = urlsafe_b64decode(mark + "==")
        known = msgspec.msgpack.decode(packed, type=tuple[_Progress, str]) if mark else ({}, "")
        self._delivered, self.finish_reason = known  # The reason is that of the last choice to have ended.
        self.start_again()

    @property
    def mark(self) -> str:
        packed = msgspec.msgpack.encode((self._delivered, self.finish_reason))
        return urlsafe_b64encode(packed).decode().rstrip("=")

    def start_again(self) -> None:
        """The next delta will be the first of an attempt."""
        self._read: _Progress = {}
        self._calls: set[tuple[int, int]] = set()

    def check_complete(self) -> None:
        if self._read != self._delivered:
            raise Diverged

    def unsent(self, choice: Choice) -> Choice:
        """The fields of a delta that the client does not have yet. They count as delivered from now on."""
        new: Choice = {}
        if text := self._beyond("text", choice.get("text") or ""):
            new["text"] = text
        if delta := self._unsent_delta(choice["index"], choice.get("delta") or {}):
            new["delta"] = delta
        lists = {name: run for name, run in (choice.get("logprobs") or {}).items() if run}
        if count := len(self._beyond("logprobs", next(iter(lists.values()), []))):
            new["logprobs"] = {name: run[-count:] for name, run in lists.items()}
        if choice.get("finish_reason") and self._beyond("endings", [None]):
            self.finish_reason = choice["finish_reason"]
            new |= {"finish_reason": choice["finish_reason"], "stop_reason": choice.get("stop_reason")}
        return new

    def _unsent_delta(self, index: int, delta: dict[str, Any]) -> dict[str, Any]:
        new: dict[str, Any] = {}
        for name, value in delta.items():
            if name == "tool_calls":
                new[name] = list(filter(None, [self._unsent_call(index, call) for call in value or ()]))
            elif value and (name != "role" or index):  # The stream's opening event gave the first role.
                new[name] = self._beyond(name, value)
        return {name: value for name, value in new.items() if value}

    def _unsent_call(self, index: int, call: dict[str, Any]) -> dict[str, Any] | None:
        new: dict[str, Any] = {}
        if call.get("id") and (index, call["index"]) not in self._calls:
            self._calls.add((index, call["index"]))
            if self._beyond("calls", [None]):
                new |= {"id": call["id"], "type": call.get("type") or "function"}
        parts = (call.get("function") or {}).items()
        function = {name: text for name, part in parts if (text := self._beyond(name, part or ""))}
        return {"index": call["index"], **new, "function": function} if new or function else None

    def _beyond(self, field: str, run: Run) -> Run:
        """Lists are only counted: logprobs may differ in their last digits, and their tokens are checked anyway."""
        if not run:
            return run
        length, crc = self._read.get(field, (0, 0))
        delivered_length, delivered_crc = self._delivered.get(field, (0, 0))
        repeated = max(delivered_length - length, 0)
        if isinstance(run, str):
            if 0 < repeated <= len(run) and crc32(run[:repeated].encode(), crc) != delivered_crc:
                raise Diverged
            crc = crc32(run.encode(), crc)
        self._read[field] = length + len(run), crc
        if repeated < len(run):
            self._delivered[field] = self._read[field]
        return run[repeated:]
