"""The shelf's part in vLLM's worker: it copies pages out of the KV cache, and into it.

The copies are plain indexing on the engine's own thread and stream, as in vLLM's host buffers for NIXL, so they are
in order with the model's work on any device. Checksums and writes are left to another thread, and a load is
spread over steps, so that the streams in the batch go on.
"""

import logging
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from hashlib import sha256
from typing import Any

import torch
import vllm
from vllm.platforms import current_platform
from vllm.v1.kv_cache_interface import FullAttentionSpec, MLAAttentionSpec, group_kernel_blocks

from lanternfall_vllm.shelf.folder import capacity_bytes, private_folder
from lanternfall_vllm.shelf.orders import Order
from lanternfall_vllm.shelf.pages import BlockRun, Layout, Pages

log = logging.getLogger("vllm.lanternfall")

_LOAD_S = 0.02  # Of each step.


@dataclass(frozen=True)
class Copy:
    request_id: str
    order: Order
    blocks: range  # Of the prompt.
    block_ids: list[int]  # Where the engine has those.


def _known_caches(config: Any, cache_config: Any, caches: dict[str, Any]) -> dict[str, Any]:
    """Returns each layer's cache with a row for each block. Raises `ValueError` for a layout that is not known."""
    if config.parallel_config.world_size > 1:
        raise ValueError("its KV cache is divided among several workers")
    if config.speculative_config and config.speculative_config.use_eagle():
        raise ValueError("its draft model's KV cache depends on later tokens")
    specs = [group.kv_cache_spec for group in cache_config.kv_cache_groups]
    if len(specs) != 1 or type(specs[0]) not in (FullAttentionSpec, MLAAttentionSpec):
        raise ValueError("not all of its layers have the same full attention")
    names, blocks = cache_config.kv_cache_groups[0].layer_names, cache_config.num_blocks
    if any(
        caches[name].nbytes != blocks * specs[0].page_size_bytes or len(caches[name]) % blocks
        for name in names
    ):
        raise ValueError("its KV cache is not a whole page for each block")
    return {name: group_kernel_blocks(caches[name], blocks) for name in names}


class ShelfWorker:
    def __init__(self, config: Any, cache_config: Any, caches: dict[str, Any]) -> None:
        self._caches = _known_caches(config, cache_config, caches)
        self._numbers = {name: number for number, name in enumerate(self._caches)}
        self._folder = private_folder()
        spec, layers = (
            cache_config.kv_cache_groups[0].kv_cache_spec,
            config.compilation_config.static_forward_context,
        )
        # A CPU's kernel packs a page in its own way with AMX, in a tensor of the same shape.
        has_amx = current_platform.is_cpu() and torch.cpu._is_amx_tile_supported()
        traits = [vllm.__version__, current_platform.device_type, spec, has_amx]
        for name, cache in self._caches.items():
            traits += [name, layers[name].get_attn_backend().get_name(), cache.shape[1:], cache.dtype]
        digest = sha256(repr(traits).encode()).hexdigest()
        self._layout = Layout(digest, len(self._caches), spec.block_size, spec.page_size_bytes)
        self._writer = ThreadPoolExecutor(1, "shelf")
        self._saves: list[tuple[BlockRun, Any]] = []
        self._unsaved_layers: dict[str, Any] = {}
        self._loads: dict[str, Iterator[None]] = {}

    def description(self) -> dict[str, object]:
        layout = self._layout
        return {
            "folder": str(self._folder),
            "capacity_bytes": min(capacity_bytes(), shutil.disk_usage(self._folder).total),
            "layout": layout.digest,
            "block_tokens": layout.block_tokens,
            "layers": layout.layers,
            "record_bytes": layout.record.itemsize,
        }

    def begin_step(self, copies: list[Copy]) -> None:
        self._saves = []
        for copy in copies:
            run = BlockRun(self._layout, self._folder, copy.order, copy.blocks)
            block_ids = torch.tensor(copy.block_ids, device=next(iter(self._caches.values())).device)
            if copy.order.saves:
                self._saves.append((run, block_ids))
            else:
                self._loads[copy.request_id] = self._load(run, block_ids)
        self._unsaved_layers = dict(self._caches) if self._saves else {}

    def save_layer(self, name: str) -> None:
        if (cache := self._unsaved_layers.pop(name, None)) is None:
            return
        try:
            for run, block_ids in self._saves:
                pages = cache.index_select(0, block_ids).cpu().contiguous().view(torch.uint8).flatten(1)
                self._writer.submit(_append, run, self._numbers[name], pages.numpy())
        except RuntimeError as error:  # As when a GPU has no room for the copy. It must not end the engine.
            log.warning("a layer was not saved to the shelf: %s", error)

    def save_other_layers(self) -> None:
        """A whole CUDA graph calls no layer's hook."""
        for name in list(self._unsaved_layers):
            self.save_layer(name)

    def _load(self, run: BlockRun, block_ids: Any) -> Iterator[None]:
        for layer, cache in enumerate(self._caches.values()):
            for place, pages in run.read(layer):
                shaped = torch.from_numpy(pages).view(cache.dtype).unflatten(1, cache.shape[1:])
                cache.index_copy_(0, block_ids[place], shaped.to(cache.device))
            yield

    def advance_loads(self) -> dict[str, bool]:
        """Returns the requests whose loads have ended, each with whether it succeeded."""
        ended, until_s = {}, time.monotonic() + _LOAD_S
        while self._loads and time.monotonic() < until_s:
            request_id, load = next(iter(self._loads.items()))
            try:
                next(load)
            except (StopIteration, OSError, ValueError, RuntimeError) as ending:
                ended[request_id] = isinstance(ending, StopIteration)
                del self._loads[request_id]
                if not ended[request_id]:
                    log.warning("nothing was loaded from the shelf: %s", ending)
        return ended


def _append(run: BlockRun, layer: int, pages: Pages) -> None:
    try:
        run.append(layer, pages)
    except FileNotFoundError:
        pass  # Its pod has given the transfer up.
    except OSError as error:
        log.warning("a layer was not saved to the shelf: %s", error)
