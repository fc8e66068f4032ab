"""Text to token ids, by engines that share no memory of what they have read.

Both libraries remember the words that they have met, read those several times faster, and cannot be told not
to. Whoever shares an engine can therefore time what the others have sent, so each cache domain has its own.

fastokens is the faster, but each of its engines takes 100 MB, and a thread that takes turns with five of them
spends 3 ms on every turn. So only the first engine is of that kind, and the rest are Hugging Face's.

Ids stay packed as little-endian uint32 from here to the pod: a list of 6,000 Python ints costs as much as
the tokenising does.
"""

import os
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from itertools import pairwise
from threading import Lock
from typing import Any

import numpy as np

from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.runtime.process_memory import return_free_memory

# A scheduler is one core's worth of work. Thread pools only add spinning.
_ONE_THREAD = {"RAYON_NUM_THREADS": "1", "FASTOKENS_BPE_THREADS": "1"}
_BUILDERS = 4


class Encoder(ABC):
    engine: Any

    def encode(self, text: str, *, add_special_tokens: bool = False) -> bytes:
        """Packed ids. Control tokens spelled out in the text become control tokens.

        `add_special_tokens` adds those that the tokenizer's file puts around any text, such as BOS.
        """
        return self._encode([text], False, add_special_tokens)[0]

    def encode_untrusted(self, texts: list[str]) -> list[bytes]:
        """Packed ids for each text alone. Nothing in them can become a control token."""
        return self._encode(texts, True, False)

    @abstractmethod
    def _encode(self, texts: list[str], untrusted: bool, add_special_tokens: bool) -> list[bytes]: ...


class Fastokens(Encoder):
    def __init__(self, source: str) -> None:
        import fastokens

        self.engine = fastokens.Tokenizer.from_json_str(source)

    def _encode(self, texts: list[str], untrusted: bool, add_special_tokens: bool) -> list[bytes]:
        ids, offsets = self.engine.encode_batch_flat(texts, add_special_tokens, untrusted)
        return [ids[a * TOKEN_BYTES : b * TOKEN_BYTES] for a, b in pairwise(memoryview(offsets).cast("Q"))]


class HuggingFace(Encoder):
    def __init__(self, parsed: Any) -> None:
        self.engine = parsed.compile()  # Those from one parse share 45 MB of vocabulary, and add 10 each.

    def _encode(self, texts: list[str], untrusted: bool, add_special_tokens: bool) -> list[bytes]:
        encode = self.engine.encode
        coded = (
            encode(text, add_special_tokens=add_special_tokens, encode_special_tokens=untrusted)
            for text in texts
        )
        return [np.from_dlpack(encoding.ids_dlpack).astype(np.uint32).tobytes() for encoding in coded]


def build_encoders(source: str, numbers: range) -> list[Encoder]:
    """From the text of a `tokenizer.json`. Raises `ValueError` if neither library takes it."""
    for name, value in _ONE_THREAD.items():
        os.environ.setdefault(name, value)
    fast = partial(Fastokens, source)
    # Hugging Face builds without the GIL. The pool's threads are gone before anything is forked.
    with ThreadPoolExecutor(_BUILDERS) as builders:
        small = _hugging_face_builder(source)
        later = [builders.submit(_either, small, fast) for number in numbers if number]
        encoders = [_either(fast, small)] if 0 in numbers else []
        encoders += [built.result() for built in later]
    for encoder in encoders:
        encoder.encode("A first few words.")  # fastokens does 0.1 s of its own building at its first word.
    return_free_memory()  # Each thread used 60 MB for building.
    return encoders


def _hugging_face_builder(source: str) -> Callable[[], Encoder]:
    """Parses the file once, and only if asked to build."""
    parse, lock = cache(_parse), Lock()

    def build() -> Encoder:
        with lock:
            parsed = parse(source)
        return HuggingFace(parsed)

    return build


def _parse(source: str) -> Any:
    import tokenizers

    tokenizers.set_max_threads(1)
    return tokenizers.Tokenizer.from_str(source)


def _either(preferred: Callable[[], Encoder], other: Callable[[], Encoder]) -> Encoder:
    try:
        return preferred()
    except ValueError:
        return other()
