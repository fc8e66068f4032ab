"""Writes chat requests whose token ids are known without tokenising them.

Prompts are made of the alphabet's three-letter words. Each is one token of four bytes, which is what
English averages, so text can be cut from a corpus exactly as ids are.
"""

import json
import time
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from lanternfall.api.options.conversation import ChatMessage
from lanternfall.api.prompt.template import template_for
from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.cost_model import Profile
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall_lab.workloads.compose import Call, Composer, Dialect, cut

_WORD_BYTES = 4
_MIN_WORDS = 64


def template_frames(fleet: Fleet) -> list[bytes]:
    """What the fleet's chat template puts around messages, in the order of `Dialect`'s fields."""
    if len({(model.tokenizer, model.chat_template) for model in fleet.served_models}) > 1:
        raise InputError("bench needs models that all have one tokenizer and one chat template")
    fleet = fleet.for_model(fleet.default_model)
    tokenizer = load_tokenizer(fleet.tokenizer)
    template = template_for(fleet, tokenizer.encoder)
    word = tokenizer.decode([int(tokenizer.alphabet[0])]) * 3

    def frames(*roles: Any) -> list[bytes]:
        messages = [ChatMessage(role, word) for role in roles]
        return template.encode_chat(messages, True, False, time.time()).split(tokenizer.encoder.encode(word))

    long, short = frames("system", "user", "assistant", "user"), frames("user")
    if len(long) != 5 or len(short) != 2 or not long[2] == long[4] == short[1]:
        raise InputError(
            "bench needs a chat template that changes no message, and only adds to a conversation with each turn"
        )
    if sum(len(tokenizer.texts[token]) == _WORD_BYTES for token in tokenizer.alphabet) < _MIN_WORDS:
        raise InputError(f"bench needs a tokenizer with at least {_MIN_WORDS} three-letter words")
    return [long[0], long[1], short[0], long[2], long[3]]


class Speech:
    def __init__(self, fleet: Fleet, frames: list[bytes], *, exact: bool) -> None:
        tokenizer = load_tokenizer(fleet.default_model.tokenizer)
        alphabet = tokenizer.alphabet
        texts = np.array([tokenizer.texts[token].encode() for token in alphabet.tolist()])
        self._texts = np.zeros(int(alphabet[-1]) + 2, texts.dtype)  # By id, padded with zero bytes.
        self._texts[alphabet] = texts
        words = alphabet[np.strings.str_len(texts) == _WORD_BYTES]
        self.composer = Composer(Dialect(alphabet, words, *frames), fleet, exact=exact)
        spelling = self._texts.astype(f"S{_WORD_BYTES}").view(np.uint32)
        self._corpus = spelling[self.composer.corpus].data
        self.fleet = fleet
        self._default_model = fleet.default_model.name
        self._models = fleet.model_named

    def profile_of(self, call: Call) -> Profile:
        return self._models[self.model_of(call)].profile

    def model_of(self, call: Call) -> str:
        return call.arrival.model or self._default_model

    def text_of(self, tokens: ArrayLike) -> bytes:
        """Of ids in the alphabet. Any other has none."""
        return self._texts.take(np.asarray(tokens, np.intp), mode="clip").tobytes().translate(None, b"\0")

    def body(self, call: Call) -> bytes:
        """JSON, in which no message needs escaping."""
        parts: list[bytes | memoryview] = [
            b'{"model":%s,' % json.dumps(self.model_of(call)).encode(),
            b'"stream":true,"stream_options":{"include_usage":true},"return_token_ids":true,',
            b'"service_tier":"flex",' if call.arrival.flex else b"",
            b'"max_tokens":%d,"sim_output_tokens":%d,"messages":[' % (call.max_tokens, len(call.reply)),
        ]
        if call.arrival.context:
            parts += [b'{"role":"system","content":"', *cut(self._corpus, call.arrival.context), b'"},']
        for message, reply in call.history:
            parts += [b'{"role":"user","content":"', *cut(self._corpus, message), b'"},']
            parts += [b'{"role":"assistant","content":"', self.text_of(reply), b'"},']
        parts += [b'{"role":"user","content":"', *cut(self._corpus, call.message), b'"}]}']
        return b"".join(parts)
