"""Strict readers of Messages and Responses streams. They share no code with the dialects that write them."""

from dataclasses import dataclass, field
from typing import Any

Event = dict[str, Any]

MESSAGES, RESPONSES = "/v1/messages", "/v1/responses"
LAST_EVENTS = ("message_stop", "response.completed")


class OutOfOrder(Exception):
    """An event does not fit those before it."""


def _require(condition: object, problem: str) -> None:
    if not condition:
        raise OutOfOrder(problem)


def body_for(path: str, text: str, options: Event, image_url: str = "") -> Event:
    """Returns a request with one message, and a chat's other options."""
    body = {name: value for name, value in options.items() if name not in ("prompt", "stream_options")}
    if path == MESSAGES:
        image = {"type": "image", "source": {"type": "base64", "data": image_url.partition(",")[2]}}
        content = [{"type": "text", "text": text}, image] if image_url else text
        body["messages"] = [{"role": "user", "content": content}]
    else:
        parts = [{"type": "input_text", "text": text}, {"type": "input_image", "image_url": image_url}]
        said = [{"role": "user", "content": parts}] if image_url else text
        body |= {"input": said, "max_output_tokens": body.pop("max_tokens")}
    return body


def text_of(item: Event) -> str:
    """Returns all that one of a response's items says."""
    return str(
        item.get("arguments")
        or item.get("input")
        or "".join(each["text"] for each in item.get("content", ()))
    )


@dataclass
class Reader:
    """Adds up one reply. A resume is read by a copy of the reader as it was at that event."""

    id: str = ""
    model: str = ""
    blocks: list[Event] = field(default_factory=list)  # Each as it was announced.
    texts: list[str] = field(default_factory=list)
    usage: dict[str, int] | None = None
    has_ended: bool = False
    _is_open: bool = False
    _number: int = -1

    def read(self, event: Event) -> None:
        _require(not self.has_ended, "an event follows the last")
        kind = event["type"]
        if kind.startswith("response."):
            _require(event["sequence_number"] > self._number, "an event's number has not risen")
            self._number = event["sequence_number"]
        _require(bool(self.id) != (kind in ("message_start", "response.created")), "it does not begin once")
        index = event.get("index", event.get("output_index"))
        if block := event.get("content_block") or (kind.endswith(".added") and event.get("item")):
            _require(not self._is_open and index == len(self.blocks), "a block begins out of turn")
            self.blocks.append(block)
            self.texts.append("")
            self._is_open = True
        elif index is not None:
            _require(self._is_open and index == len(self.blocks) - 1, "an event is not about the open block")
            self._read_of_block(kind, event)
        elif kind == "response.failed":
            failed = event["response"]
            _require(failed["id"] == self.id and failed["error"], "a failure lacks its id or its error")
            _require(failed["model"] == self.model, "a failure names another model")
        elif kind == "message_delta":
            self.usage = {"completion_tokens": event["usage"]["output_tokens"]}
        elif reply := event.get("message") or event.get("response"):
            self.read_whole(reply)
        if kind in LAST_EVENTS:
            _require(self.blocks and self.usage and not self._is_open, "it ends early")
            self.has_ended = True
        if kind == "response.completed":
            output = event["response"]["output"]
            _require(len(output) == len(self.blocks), "the response has other items than were streamed")
            for number, item in enumerate(output):
                self._check_item(number, item)

    def read_whole(self, reply: Event) -> None:
        _require(self.id in ("", reply["id"]), "its id has changed")
        self.id, self.model = reply["id"], reply["model"]
        if reply["usage"] and reply["usage"]["output_tokens"]:
            self.usage = {"completion_tokens": reply["usage"]["output_tokens"]}

    def _read_of_block(self, kind: str, event: Event) -> None:
        _require(event.get("item_id") in (None, self.blocks[-1].get("id")), "an item's id has changed")
        if isinstance(delta := event.get("delta"), dict):
            delta = delta.get("text") or delta.get("thinking") or delta.get("partial_json")
        self.texts[-1] += delta or ""
        whole = event.get("part", event).get("text", event.get("arguments", event.get("input")))
        _require(whole in (None, self.texts[-1]), "a whole text is not the sum of its deltas")
        if "item" in event:
            self._check_item(-1, event["item"])
        self._is_open = kind not in ("content_block_stop", "response.output_item.done")

    def _check_item(self, number: int, item: Event) -> None:
        is_same = all(
            item.get(name) == self.blocks[number].get(name) for name in ("id", "type", "call_id", "name")
        )
        _require(is_same and text_of(item) == self.texts[number], "an item is not the one that was streamed")

    def as_completion(self, event: Event) -> Event:
        """Returns as much of an event that was read as a completion's would say."""
        choice = {"token_ids": event.get("token_ids"), "finish_reason": self.usage and "any"}
        return {"id": self.id, "model": self.model, "usage": self.usage, "choices": [choice]}
