"""Digests the files of a model or an adapter.

A digest is the SHA-256 of what `sha256sum` prints for the files in the order of their names, so an operator can
work it out: `LC_ALL=C sh -c 'sha256sum *.safetensors | sha256sum'`.
"""

import asyncio
import time
from hashlib import sha256
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from lanternfall.engine.remote.evidence import listing

_CONFIG_FILES = ("adapter_config.json", "config.json", "generation_config.json")
_MISTRAL_CONFIG = "params.json"  # vLLM reads it in place of `config.json`.
# Each of these has a digest of its own. Stored identities depend on that.
_OTHER_FILES = (
    _MISTRAL_CONFIG,
    "*quant*.json",
    "configuration_*.py",
    "modeling_*.py",
    "tokenization_*.py",
    "chat_template.*",
    "tokenizer.*",
    "tokenizer_config.json",
    "tekken.json",
)
# These are digested together. An engine opens files by fixed names, so any other in its folder is not read.
REST = "its remaining files"
_REMAINING_FILES = (
    "*processor_config.json",
    "*tokenizer*.json",
    "*.jinja",
    "*.model",
    "*.model.v*",
    "*.safetensors.index.json",
    "*.spm",
    "*.tiktoken",
    "added_tokens.json",
    "additional_chat_templates/*",
    "bpe.codes",
    "config_sentence_transformers.json",
    "merges.txt",
    "modules.json",
    "normalizer.json",
    "sentence_*_config.json",
    "special_tokens_map.json",
    "vocab.*",
)
# A model whose files name code of its own may import any module beside them.
_NAMERS_OF_CODE, _NAMES_CODE = (
    ("config.json", "tokenizer_config.json", "*processor_config.json"),
    b'"auto_map"',
)
_WEIGHT_SUFFIXES = (".safetensors", ".bin", ".pt", ".gguf")  # The first that a folder has counts.
_READ_BYTES = 2**24
_FILES_AT_ONCE = 4


class Digests(NamedTuple):
    """Each is empty if its files are not there, or cannot be read."""

    config_sha256: str = ""
    weights_sha256: str = ""
    mistral_config_sha256: str = ""  # Of the configuration together with `params.json`.
    others: tuple[tuple[str, str], ...] = ()  # By each pattern of `_OTHER_FILES`, and by `REST`.


class _File(NamedTuple):
    """One version of a file. Unlike the time of modification, no tool can set `changed_ns` back."""

    path: Path
    inode: int
    changed_ns: int


class ModelFiles:
    """Reads each version of a file once, off the event loop."""

    def __init__(self) -> None:
        self._digests: dict[_File, str] = {}
        self._readers = asyncio.Semaphore(_FILES_AT_ONCE)

    async def digests(self, folder: Path) -> tuple[Digests, float]:
        """Returns the digests of the files in a folder, and when they last changed, in Unix time."""
        try:
            listed, _ = await asyncio.to_thread(_listed, folder)
            config, weights, others, rest = listed
            parts = [(each, await self._digest_all(others, each)) for each in _OTHER_FILES if weights]
            if weights and not await asyncio.to_thread(_is_adapter, folder):
                parts.append((REST, listing({each.path.name: await self._digest(each) for each in rest})))
            mistral = [file for file in others if file.path.name == _MISTRAL_CONFIG]
            digests = Digests(
                await self._digest_all(config),
                await self._digest_all(weights),
                await self._digest_all(config + mistral),
                tuple(parts),
            )
            again, changed_s = await asyncio.to_thread(_listed, folder)
        except OSError:
            return Digests(), 0.0
        return digests, changed_s if again == listed else time.time()

    async def _digest_all(self, files: list[_File], pattern: str = "*") -> str:
        files = [file for file in files if file.path.match(pattern)]
        digests = await asyncio.gather(*map(self._digest, files))
        lines = "".join(f"{digest}  {file.path.name}\n" for digest, file in zip(digests, files, strict=True))
        return sha256(lines.encode(errors="surrogateescape")).hexdigest() if files else ""

    async def _digest(self, file: _File) -> str:
        """Reads a piece at a time, so that a pod which is told to stop need not wait for the whole file."""

        def read_piece() -> bool:
            digest.update(piece := opened.read(_READ_BYTES))
            return bool(piece)

        if file not in self._digests:
            digest = sha256()
            async with self._readers:
                with await asyncio.to_thread(file.path.open, "rb") as opened:
                    while await asyncio.to_thread(read_piece):
                        pass
            self._digests[file] = digest.hexdigest()
        return self._digests[file]


def _is_adapter(folder: Path) -> bool:
    """An engine reads only an adapter's configuration and weights."""
    return (folder / "adapter_config.json").exists() and not (folder / "config.json").exists()


def _listed(folder: Path) -> tuple[list[list[_File]], float]:
    """Returns four groups of files, as `digests` names them, and when they or the way to them last changed."""
    paths = sorted(folder.iterdir())
    config = [path for path in paths if path.name in _CONFIG_FILES]
    kinds = ([path for path in paths if path.suffix == suffix] for suffix in _WEIGHT_SUFFIXES)
    weights = next(filter(None, kinds), [])
    others = [path for path in paths if any(map(path.match, _OTHER_FILES)) and path.is_file()]
    settings = [path for path in paths if any(map(path.match, _NAMERS_OF_CODE)) and path.is_file()]
    code = ("*.py",) if any(_NAMES_CODE in path.read_bytes() for path in settings) else ()
    remaining = {path for pattern in (*_REMAINING_FILES, *code) for path in folder.glob(pattern)}
    rest = [path for path in sorted(remaining.difference(config, weights, others)) if path.is_file()]
    groups = (config, weights, others, rest if weights and not _is_adapter(folder) else [])
    files = {path: _File(path, (stat := path.stat()).st_ino, stat.st_ctime_ns) for path in chain(*groups)}
    links = [path for path in (*files, folder, *folder.parents) if path.is_symlink()]
    changed_ns = [file.changed_ns for file in files.values()] + [link.lstat().st_ctime_ns for link in links]
    # It was moved here. A new entry would set both.
    if (own := folder.stat()).st_ctime_ns != own.st_mtime_ns:
        changed_ns.append(own.st_ctime_ns)
    return [[files[path] for path in group] for group in groups], max(changed_ns, default=0) / 1e9
