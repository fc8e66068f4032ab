"""Turns text into token ids, with nothing kept from one tenant's text that would speed up another's.

Tokenizer libraries cache the words that they have seen, encode those 10 to 20 times as fast, and cannot be told not
to. Whoever shared one could time what the others had sent. So byte-level BPE, which most chat models use, is done
here with no cache, and any other tokenizer is given to Hugging Face's library and slowed to an even pace. Either
way, one encoder serves every tenant and every thread.

Ids stay packed as little-endian uint32 from here to the pod: a list of 6,000 Python ints costs as much as the
tokenising does.
"""

import re
import time
import unicodedata
from array import array
from functools import partial
from hashlib import sha256
from itertools import groupby
from random import Random
from string import ascii_lowercase
from threading import Semaphore
from typing import Any, Protocol

import msgspec
import numpy as np

from lanternfall.api.prompt.automata import Unsupported, always_splits, compile_patterns
from lanternfall.api.prompt.history import CUT, TokenHistory
from lanternfall.native.bpe import BytePairEncoder
from lanternfall.runtime.process import return_free_memory

Spec = dict[str, Any]  # A parsed `tokenizer.json`, or a part of one.

# Byte-level vocabularies move the unprintable bytes, in order, to the characters from U+0100 up.
_UNPRINTABLE_BYTES = dict(enumerate([*range(33), *range(127, 161), 173], start=256))
_BYTE_LEVEL_PIECE = re.compile("[!-~\xa1-\xac\xae-\u0143]*")
_MAX_SEARCHES = 8
_GPT2_WORDS = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"


class Encoder(Protocol):
    def encode(self, text: str, *, add_special_tokens: bool = False, scope: bytes = b"") -> bytes:
        """Returns packed ids. Control tokens spelled out in the text become control tokens.

        `add_special_tokens` adds those that the tokenizer's file puts around any text, such as BOS. With a
        `scope`, the text goes through the `TokenHistory`.
        """

    def encode_untrusted(self, texts: list[str], scope: bytes = b"") -> list[bytes]:
        """Returns packed ids for each text alone. Nothing in them can become a control token."""


def build_encoder(spec: Spec) -> Encoder:
    """Raises `ValueError` if the file is not a tokenizer."""
    try:
        return ByteLevelEncoder(spec)
    except (Unsupported, KeyError):
        return PacedEncoder(spec)


class ByteLevelEncoder:
    def __init__(self, spec: Spec) -> None:
        model, added = spec["model"], spec.get("added_tokens") or ()
        normalizers = {each["type"] for each in steps_of(spec.get("normalizer"), "normalizers")}
        options = ("dropout", "unk_token", "continuing_subword_prefix", "end_of_word_suffix", "byte_fallback")
        if model.get("type", "BPE") != "BPE" or any(map(model.get, options)) or normalizers - {"NFC"}:
            raise Unsupported("its model or its normalizer")
        if any(each.get(option) for each in added for option in ("single_word", "lstrip", "rstrip")):
            raise Unsupported("an added token that depends on its neighbours")
        self._composes = bool(normalizers)
        self._before, self._after = _special_tokens_around(spec)
        self._added = {each["content"]: _pack([each["id"]]) for each in added if each["content"]}
        self._raw_tokens = _AddedTokens([each["content"] for each in added if not each["normalized"]])
        self._normalized_tokens = _AddedTokens([each["content"] for each in added if each["normalized"]])
        if any(self._normalize(content) != content for content in self._added):
            raise Unsupported("an added token that the normalizer changes")
        classes, tables = compile_patterns(_patterns(spec))
        ids = model["vocab"]
        pairs = (merge.split(" ") if isinstance(merge, str) else merge for merge in model["merges"])
        merges = _pack([ids[piece] for left, right in pairs for piece in (left, right, left + right)])
        vocabulary = {
            from_byte_level(piece): ids[piece] for piece in filter(_BYTE_LEVEL_PIECE.fullmatch, ids)
        }
        ignores_merges = bool(model.get("ignore_merges"))
        encode = BytePairEncoder(classes, tables, vocabulary, merges, ignores_merges).encode
        self._encode_plain = TokenHistory(encode, may_cut=always_splits(classes, tables, CUT)).encode

    def encode(self, text: str, *, add_special_tokens: bool = False, scope: bytes = b"") -> bytes:
        parts: list[str] = []  # Plain text and added tokens alternate.
        for number, part in enumerate(self._raw_tokens.split(text)):
            parts += [part] if number % 2 else self._normalized_tokens.split(self._normalize(part))
        ids = [
            self._added[part] if n % 2 else self._encode_plain(part, scope) for n, part in enumerate(parts)
        ]
        return b"".join([self._before, *ids, self._after] if add_special_tokens else ids)

    def encode_untrusted(self, texts: list[str], scope: bytes = b"") -> list[bytes]:
        return [self._encode_plain(self._normalize(text), scope) for text in texts]

    def _normalize(self, text: str) -> str:
        return unicodedata.normalize("NFC", text) if self._composes else text


def _patterns(spec: Spec) -> list[str]:
    """Returns the regular expressions that split a text into words, in order."""
    steps = steps_of(spec.get("pre_tokenizer"), "pretokenizers")
    if not steps or steps[-1]["type"] != "ByteLevel" or steps[-1]["add_prefix_space"]:
        raise Unsupported("it is not byte-level")
    patterns = []
    for step in steps[:-1]:
        match step:
            case {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}:
                patterns.append(pattern)
            case {"type": "Digits", "individual_digits": is_individual}:
                patterns.append(r"\p{N}" if is_individual else r"\p{N}+")
            case _:
                raise Unsupported(step)
    return patterns + [_GPT2_WORDS] * bool(steps[-1].get("use_regex", True))


def _special_tokens_around(spec: Spec) -> tuple[bytes, bytes]:
    match [
        each for each in steps_of(spec.get("post_processor"), "processors") if each["type"] != "ByteLevel"
    ]:
        case []:
            return b"", b""
        case [{"type": "TemplateProcessing", "single": parts, "special_tokens": tokens}]:
            sides: list[list[int]] = [[]]
            for part in parts:
                if "Sequence" in part:
                    sides.append([])
                else:
                    sides[-1] += tokens[part["SpecialToken"]["id"]]["ids"]
            if len(sides) == 2:
                return _pack(sides[0]), _pack(sides[1])
    raise Unsupported("its post-processor")


class _AddedTokens:
    """Finds added tokens in a text. A search is ten times as quick if they all begin with one character."""

    def __init__(self, tokens: list[str]) -> None:
        tokens = sorted(filter(None, tokens))
        self._any = _any_of(tokens)
        self._by_first = {first: _any_of(list(some)) for first, some in groupby(tokens, lambda each: each[0])}

    def split(self, text: str) -> list[str]:
        """Returns plain text and added tokens, alternately."""
        if len(self._by_first) > _MAX_SEARCHES:
            return self._any.split(text)
        possible = [pattern for first, pattern in self._by_first.items() if first in text]
        return (self._any if possible[1:] else possible[0]).split(text) if possible else [text]


def _any_of(texts: list[str]) -> re.Pattern[str]:
    """Matches the longest of the texts. They form a trie, so a thousand cost about as much as one."""

    def trie(rests: list[str]) -> str:
        branches = [
            re.escape(first) + trie([rest[1:] for rest in group]) if first else ""
            for first, group in groupby(rests, lambda rest: rest[:1])
        ]
        return branches[0] if len(branches) == 1 else f"(?:{'|'.join(branches)})"

    longest_first = sorted(filter(None, texts), reverse=True)
    return re.compile(f"({trie(longest_first)})" if longest_first else r"\A(?!)")


def _pack(ids: list[int]) -> bytes:
    return array("I", ids).tobytes()


# An instance of the library keeps the working memory of its longest word for good: 40 bytes for each byte. So a
# long text goes to an instance that is then thrown away, which takes half a second.
_LONG_TEXT_BYTES = 1024 * 1024
_THROWAWAYS = Semaphore(2)  # Each may take 200 MB.
_PACE_MARGIN = 2.0
_IDLE_WORK = bytes(8192)  # Hashing this much releases the GIL.


class PacedEncoder:
    """Hugging Face's tokenizer, made to take twice the CPU time for each byte that unseen words do."""

    def __init__(self, spec: Spec) -> None:
        import tokenizers

        tokenizers.set_max_threads(1)  # A scheduler is one core's worth of work.
        # Vocabularies often leave even their role markers unflagged.
        added = [each | {"special": True} for each in spec.get("added_tokens") or ()]
        source = msgspec.json.encode(spec | {"truncation": None, "padding": None, "added_tokens": added})
        self._compile = tokenizers.Tokenizer.from_str(source.decode()).compile
        self._library = self._compile()
        self._s_per_byte = _PACE_MARGIN * sorted(map(self._time_unseen_words, range(5)))[2]
        untrusted = partial(self._encode, add_special_tokens=False, is_untrusted=True)
        self._history = TokenHistory(untrusted, may_cut=False)

    def encode(self, text: str, *, add_special_tokens: bool = False, scope: bytes = b"") -> bytes:
        return self._encode(text, add_special_tokens, is_untrusted=False)

    def encode_untrusted(self, texts: list[str], scope: bytes = b"") -> list[bytes]:
        return [self._history.encode(text, scope) for text in texts]

    def decode(self, tokens: list[int]) -> str:
        return str(self._library.decode(tokens, skip_special_tokens=False))

    def _encode(self, text: str, add_special_tokens: bool, is_untrusted: bool) -> bytes:
        def encode_with(library: Any) -> bytes:
            ids = library.encode(
                text, add_special_tokens=add_special_tokens, encode_special_tokens=is_untrusted
            )
            return np.from_dlpack(ids.ids_dlpack).astype(np.uint32).tobytes()

        if (size_bytes := len(text.encode())) > _LONG_TEXT_BYTES:
            with _THROWAWAYS:
                packed = encode_with(self._compile())
                return_free_memory()
            return packed
        until_s = time.thread_time() + size_bytes * self._s_per_byte
        packed = encode_with(self._library)
        while time.thread_time() < until_s:
            sha256(_IDLE_WORK)
        return packed

    def _time_unseen_words(self, seed: int) -> float:
        text = "".join(Random(seed).choices(ascii_lowercase + "  ", k=8192))
        started_s = time.thread_time()
        self._library.encode(text)
        return (time.thread_time() - started_s) / len(text)


def steps_of(part: Spec | None, key: str) -> list[Spec]:
    """Flattens a part of a tokenizer, such as its normalizer, which may be a sequence of others under `key`."""
    if part and key in part:
        return [step for each in part[key] for step in steps_of(each, key)]
    return [part] if part else []


def from_byte_level(piece: str) -> bytes:
    """As in Hugging Face's decoder, a piece with any other character stands for itself."""
    if not _BYTE_LEVEL_PIECE.fullmatch(piece):
        return piece.encode()
    return piece.translate(_UNPRINTABLE_BYTES).encode("latin-1")
