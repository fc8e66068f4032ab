"""Regroups an engine's deltas into the events that a client is sent."""

from typing import Any

import msgspec

from lanternfall.api.errors import ApiError

Choice = dict[str, Any]  # One of `choices`, in OpenAI's JSON.


class BlockOrder:
    """Parts one attempt's deltas for a dialect in which reasoning, text and each call come one after another.

    Each part adds to one block, so each gets an event id of its own. Text that comes during a call is kept until
    its arguments are whole, or the next call begins. A call begins only once it has a name.

    A delta does not say whether its text came before its calls or after them. So a later attempt gives no text
    until it is past the calls that the client has begun, of which the last may still be open.
    """

    def __init__(self, delivered_name_characters: int = 0) -> None:
        self._names_to_repeat = delivered_name_characters  # In characters.
        self._open_call = -1
        self._arguments: str | None = None  # Of the open call so far, unless text has followed it.
        self._unnamed: dict[int, dict[str, Any]] = {}
        self._kept: list[dict[str, Any]] = []

    def parts_of(self, choice: Choice) -> list[Choice]:
        """Returns at least one part. The last has the finish, if there is one."""
        delta, parts = choice.get("delta") or {}, list[dict[str, Any]]()
        self._kept += [{name: delta[name]} for name in ("reasoning", "content") if delta.get(name)]
        for call in filter(None, map(self._named, delta.get("tool_calls") or ())):
            if call["index"] > self._open_call:
                self._open_call, self._arguments = call["index"], ""
                parts += [] if self._names_to_repeat > 0 else self._release()
                self._names_to_repeat -= len(call["function"]["name"])
            self._arguments = (self._arguments or "") + call["function"]["arguments"]
            parts.append({"tool_calls": [call]})
        if self._kept and (choice.get("finish_reason") or self._is_between_calls()):
            self._arguments = None
            parts += self._release()
        *earlier, last = parts or [{}]
        return [*[{"index": 0, "delta": each} for each in earlier], choice | {"delta": last}]

    def _is_between_calls(self) -> bool:
        return self._names_to_repeat <= 0 and (self._arguments is None or _is_an_object(self._arguments))

    def _named(self, call: dict[str, Any]) -> dict[str, Any] | None:
        index, function = call["index"], call.get("function") or {}
        if index <= self._open_call and not (function.get("name") or function.get("arguments")):
            return None
        is_open = index == self._open_call and self._arguments is not None
        if index <= self._open_call and (function.get("name") or not is_open):
            problem = (
                "The engine went back to an earlier part of a tool call, which only a chat's stream can show."
            )
            raise ApiError(502, "engine_error", problem)
        if is_open:
            return call
        start = self._unnamed.setdefault(index, {"index": index, "id": None, "function": {"arguments": ""}})
        start["id"] = start["id"] or call.get("id")
        start["function"]["arguments"] += function.get("arguments") or ""
        start["function"]["name"] = function.get("name")
        return self._unnamed.pop(index) if function.get("name") else None

    def _release(self) -> list[dict[str, Any]]:
        kept, self._kept = self._kept, []
        return kept


def _is_an_object(text: str) -> bool:
    try:
        return text.rstrip().endswith("}") and bool(msgspec.json.decode(text, type=msgspec.Raw))
    except (msgspec.DecodeError, RecursionError):
        return False
