"""OpenAI's Chat Completions API."""

from typing import Any, ClassVar

from lanternfall.api.dialects.base import Dialect, Frame, to_json
from lanternfall.api.dialects.completions import CompletionsEncoder
from lanternfall.native.events import HOLE
from lanternfall.protocol.reply import Usage


class ChatEncoder(CompletionsEncoder):
    _BLANK_CHOICE: ClassVar[dict[str, Any]] = {"delta": {}}
    _NO_CONTENT = b'"delta":{}'

    def opening(self, usage: Usage, *, is_first: bool) -> Frame | None:
        if not is_first:  # SDKs add up the deltas, so a second role would be appended to the first.
            return None
        pattern = self._pattern_of(b'"delta":{%b,"content":"%b"}' % (self._role(), HOLE))
        return Frame(self._with_running_usage(pattern, usage), self._options.echo)

    def _object_name(self) -> str:
        return "chat.completion.chunk" if self._options.streamed else "chat.completion"

    def _streamed_content(self) -> bytes:
        return b'"delta":{"content":"%b"}' % HOLE

    def _whole_content(self, text_json: bytes) -> bytes:
        return b'"message":{%b,"content":%b}' % (self._role(), text_json)

    def _role(self) -> bytes:
        return b'"role":%b' % to_json(self._options.role or "assistant")


CHAT = Dialect(b"/v1/chat/completions", "chat", True, ChatEncoder)
