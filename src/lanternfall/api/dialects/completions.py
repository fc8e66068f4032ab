"""OpenAI's Completions API. Chat Completions differs from it only in the shape of a choice."""

from typing import Any, ClassVar

import msgspec

from lanternfall.api.dialects.base import Dialect, Frame, ReplyOptions, Said, to_json
from lanternfall.native.events import HOLE
from lanternfall.protocol.reply import Finish, ParsedDelta, ReplyEvent, Text, Usage, WholeReply

DONE = b"data: [DONE]\n\n"


def usage_json(usage: Usage) -> dict[str, Any]:
    used: dict[str, Any] = {
        "prompt_tokens": usage.prompt_tokens,
        "completion_tokens": usage.completion_tokens,
        "total_tokens": usage.prompt_tokens + usage.completion_tokens,
        "prompt_tokens_details": {"cached_tokens": usage.cached_tokens},
    }
    if usage.reasoning_tokens is not None:
        used["completion_tokens_details"] = {"reasoning_tokens": usage.reasoning_tokens}
    return used


class CompletionsEncoder:
    """Writes one reply in OpenAI's JSON.

    A stream's events differ only in their tokens, so the rest is rendered once, as a pattern with holes.
    """

    mark = ""
    tokenless_events = 0
    _BLANK_CHOICE: ClassVar[dict[str, Any]] = {"text": ""}
    _NO_CONTENT = b'"text":""'

    def __init__(self, options: ReplyOptions, said: Said) -> None:
        self._options = options
        head = {
            "id": options.batch_id or options.request_id,
            "object": self._object_name(),
            "created": options.created_s,
            "model": options.model,
        }
        if options.service_tier:
            head["service_tier"] = options.service_tier
        self._head = to_json(head)[:-1]
        self._index = to_json(self._place_of(0))[1:-1] if options.batch_id else b'"index":0'
        # `%.0b` takes the ids, and omits them.
        self._token_ids = b',"token_ids":[%b]' if options.with_token_ids else b"%.0b"
        self._pattern = self._pattern_of(self._streamed_content())
        self.text_pattern = None if options.with_running_usage else self._pattern

    def ping(self) -> None:
        """Benchmarks would take any chunk for a token, and vLLM sends none."""

    def opening(self, usage: Usage, *, is_first: bool) -> Frame | None:
        if not (is_first and self._options.echo):
            return None
        return Frame(self._with_running_usage(self._pattern, usage), self._options.echo)

    def event(self, event: ReplyEvent, usage: Usage) -> Frame:
        if isinstance(event, Text):
            pattern = self.text_pattern or self._with_running_usage(self._pattern, usage)
            return Frame(pattern, to_json(event.text)[1:-1])
        chunk = self._with_running_usage(b"data: %b\n\n" % self._chunk([self._choice_of(event)]), usage)
        return Frame(HOLE, chunk)

    def ending(self, finish: Finish, usage: Usage) -> bytes:
        if finish.is_told:
            last = b""
        elif self._options.is_passthrough:
            choice = self._blank_choice(finish.choice) | {"finish_reason": finish.reason}
            if finish.stop_reason is not None:
                choice["stop_reason"] = finish.stop_reason
            last = b"data: %b\n\n" % self._chunk([choice])
        else:
            event = b'data: %b,"choices":[%b]}\n\n' % (
                self._head,
                self._last_choice(self._NO_CONTENT, b"", finish),
            )
            last = self._with_running_usage(event, usage)
        return last if self._options.batch_id else last + self.closing(usage)

    def closing(self, usage: Usage) -> bytes:
        """Returns what follows the last choice of a stream."""
        return b"data: %b\n\n%b" % (self.body_with(b"", usage), DONE) if self._options.with_usage else DONE

    def whole(self, reply: WholeReply, usage: Usage) -> bytes:
        return self.body_with(self.whole_choices(reply), usage)

    def whole_choices(self, reply: WholeReply) -> bytes:
        if not isinstance(reply.content, Text):
            return to_json([self._whole_choice(choice) for choice in reply.content])[1:-1]
        content = self._whole_content(b'"%b%b' % (self._options.echo, to_json(reply.content.text)[1:]))
        return self._last_choice(content, to_json(reply.content.tokens.tolist())[1:-1], reply.finish)

    def body_with(self, choices: bytes, usage: Usage) -> bytes:
        return b'%b,"choices":[%b],"usage":%b}' % (self._head, choices, to_json(usage_json(usage)))

    def _object_name(self) -> str:
        return "text_completion"

    def _streamed_content(self) -> bytes:
        return b'"text":"%b"' % HOLE

    def _whole_content(self, text_json: bytes) -> bytes:
        return b'"text":%b' % text_json

    def _pattern_of(self, content: bytes) -> bytes:
        pattern = b'data: %b,"choices":[{%b,%b%b,"finish_reason":null}]}\n\n'
        return pattern % (self._head, self._index, content, self._token_ids % HOLE)

    def _with_running_usage(self, event: bytes, usage: Usage) -> bytes:
        if not self._options.with_running_usage:
            return event
        return b'%b,"usage":%b}\n\n' % (event.removesuffix(b"}\n\n"), to_json(usage_json(usage)))

    def _chunk(self, choices: list[dict[str, Any]]) -> bytes:
        return b'%b,"choices":%b}' % (self._head, to_json(choices))

    def _last_choice(self, content: bytes, token_ids: bytes, finish: Finish) -> bytes:
        pattern = b'{%b,%b%b,"logprobs":null,"finish_reason":"%b"%b}'
        stopped_by = b"" if finish.stop_reason is None else b',"stop_reason":%b' % to_json(finish.stop_reason)
        return pattern % (
            self._index,
            content,
            self._token_ids % token_ids,
            finish.reason.encode(),
            stopped_by,
        )

    def _place_of(self, index: int) -> dict[str, Any]:
        if not self._options.batch_id:
            return {"index": index}
        return {"index": self._options.first_choice + index, "request_id": self._options.request_id}

    def _blank_choice(self, index: int) -> dict[str, Any]:
        return {**self._place_of(index), **self._BLANK_CHOICE, "logprobs": None, "finish_reason": None}

    def _choice_of(self, delta: ParsedDelta) -> dict[str, Any]:
        choice = self._blank_choice(delta.choice)
        if delta.text:
            choice["text"] = delta.text
        if delta.message:
            choice["delta"] = self._with_role(delta.message)
        choice["logprobs"] = delta.logprobs
        if delta.finish:
            choice |= {"finish_reason": delta.finish.reason, "stop_reason": delta.finish.stop_reason}
        if self._options.with_token_ids:
            choice["token_ids"] = delta.tokens.tolist()
        return choice

    def _whole_choice(self, choice: dict[str, Any]) -> dict[str, Any]:
        if not self._options.with_token_ids:
            del choice["token_ids"]
        if message := choice.get("message"):
            choice["message"] = self._with_role(message)
        if echo := self._options.echo:
            holder, name = (choice["message"], "content") if message else (choice, "text")
            holder[name] = msgspec.json.decode(b'"%b"' % echo) + (holder.get(name) or "")
        return choice | self._place_of(choice["index"])

    def _with_role(self, message: dict[str, Any]) -> dict[str, Any]:
        """The engine was sent placeholders for the messages, so it cannot know the last one's role."""
        role = self._options.role
        return message | {"role": role} if role and "role" in message else message


COMPLETIONS = Dialect(b"/v1/completions", "text_completion", False, CompletionsEncoder)
