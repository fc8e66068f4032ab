"""The shelf of the stand-in for vLLM. It has the plugin's orders and records, and shares no code with it.

A page holds a digest of the tokens and weights that made it, so a load of any other bytes is noticed.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256, shake_128
from pathlib import Path
from typing import Any
from zlib import crc32

from lanternfall.engine.remote.shelf_files import FIELD

LAYERS = 4
_HEADER = struct.Struct("<IIII16s")


def order_in(body: dict[str, Any]) -> Any:
    return body.get("kv_transfer_params", {}).get(FIELD)


class FakeShelf:
    def __init__(self, folder: Path, block_tokens: int = 128, page_bytes: int = 2048) -> None:
        self.folder, self.block_tokens, self.page_bytes = folder, block_tokens, page_bytes
        self.capacity_bytes, self.layout = 2**30, "fake"
        self.loaded_tokens = 0
        self.wrong_loads = 0  # Those that passed their stamps, with other bytes than the model would make.

    def description(self) -> dict[str, object]:
        fields = {name: getattr(self, name) for name in ("capacity_bytes", "layout", "block_tokens")}
        sizes = {"layers": LAYERS, "record_bytes": _HEADER.size + self.page_bytes}
        return {FIELD: {"folder": str(self.folder), **fields, **sizes}}

    def answer_to_trial(self, body: dict[str, Any]) -> dict[str, Any]:
        if not (order := order_in(body)):
            return {"choices": [{}], "kv_transfer_params": self.description()}
        for layer in range(LAYERS if "save" in order else 0):
            self.save(body, layer)
        is_right = "save" in order or (self._pages_in(body, 0) == dict(self._pages_for(body, 0)))
        return {"choices": [{"logprobs": {"token_logprobs": [-1.0 if is_right else -5.0]}}]}

    def save(self, body: dict[str, Any], layer: int) -> None:
        order, size_bytes = order_in(body), _HEADER.size + self.page_bytes
        with suppress(FileNotFoundError), (self.folder / order["save"]).open("r+b") as file:
            file.seek(0, os.SEEK_END)
            for (block, own_layer, stamp), page in self._pages_for(body, order["first_token"]):
                if own_layer == layer:
                    rest = _HEADER.pack(0, 0, block, layer, stamp)[8:] + page
                    file.write(struct.pack("<II", size_bytes, crc32(rest)) + rest)

    def load(self, body: dict[str, Any], cached_tokens: int) -> int | None:
        """Returns how many of the prompt's tokens the engine then has, or `None` if the load fails."""
        found, wanted = self._pages_in(body, cached_tokens), dict(self._pages_for(body, cached_tokens))
        if found.keys() != wanted.keys():
            return None
        self.wrong_loads += found != wanted
        self.loaded_tokens += len(found) // LAYERS * self.block_tokens
        whole_tokens = len(body["prompt"]) // self.block_tokens * self.block_tokens
        return min(max(whole_tokens, cached_tokens), len(body["prompt"]) - 1)

    def _pages_in(self, body: dict[str, Any], first_token: int) -> dict[object, bytes]:
        path, pages = self.folder / order_in(body)["load"], dict[object, bytes]()
        data = path.read_bytes() if path.exists() else b""
        for at in range(0, len(data), _HEADER.size + self.page_bytes):
            _, _, block, layer, stamp = _HEADER.unpack_from(data, at)
            if block >= first_token // self.block_tokens:
                pages[block, layer, stamp] = data[at + _HEADER.size : at + _HEADER.size + self.page_bytes]
        return pages

    def _pages_for(
        self, body: dict[str, Any], first_token: int
    ) -> Iterator[tuple[tuple[int, int, bytes], bytes]]:
        domain, size = order_in(body)["domain"], self.block_tokens
        assert body["cache_salt"].startswith(domain)
        for block in range(first_token // size, len(body["prompt"]) // size):
            stamp = sha256(
                repr((self.layout, domain, body["prompt"][: (block + 1) * size])).encode()
            ).digest()[:16]
            for layer in range(LAYERS):
                made_by = repr((stamp, layer, body["model"], body.get("weights"))).encode()
                yield (block, layer, stamp), shake_128(made_by).digest(self.page_bytes)
