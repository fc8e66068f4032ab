"""The plugin's records pass through the pods' files, and back into the plugin."""

import json
import os
from array import array
from contextlib import closing
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from lanternfall.engine.remote import shelf_files
from lanternfall.engine.remote.errors import EngineFailed
from lanternfall.engine.remote.leases import Export
from lanternfall.engine.remote.shelf_files import FIELD, IncomingFile, OutgoingFile, ShelfSpec, sweep
from lanternfall_vllm.shelf import folder, orders
from lanternfall_vllm.shelf.pages import BlockRun, Layout

LAYOUT, PROMPT, ADA = Layout("a layout", layers=2, block_tokens=4, page_bytes=24), list(range(14)), b"ada"
PAGES = np.random.default_rng(0).integers(256, size=(2, 3, 24), dtype=np.uint8)  # By layer and block.
OMITTED = array("I", PROMPT[:4]).tobytes()


@pytest.fixture
def spec(tmp_path):
    return ShelfSpec(str(tmp_path), 10**6, LAYOUT.digest, 4, LAYOUT.layers, LAYOUT.record.itemsize)


def order_in(params, prompt=PROMPT, salt=ADA + b"one pod's era", adapter=None):
    request = SimpleNamespace(kv_transfer_params=params, prompt_token_ids=prompt, cache_salt=salt.hex())
    vars(request).update(mm_features=[], prompt_embeds=None, lora_request=adapter)
    return orders.order_of(request)


@pytest.fixture
async def sent(spec, tmp_path):
    with closing(OutgoingFile(spec, ADA, range(len(PROMPT)), len(OMITTED))) as file:
        file.on_ready = lambda _: None
        for end_token, blocks in ((9, range(2)), (14, range(2, 3))):
            async with file.saving(end_token, is_layered=True) as params:
                order = order_in(json.loads(params))
                assert order.first_token // 4 == blocks.start
                for layer in range(2):
                    BlockRun(LAYOUT, tmp_path, order, blocks).append(layer, PAGES[layer, blocks])
        await file.finish(Export(b"", len(PROMPT), OMITTED, 0))
        return b"".join(file.read(at, min(at + 50, file.size_bytes)) for at in range(0, file.size_bytes, 50))


@pytest.fixture
def incoming(spec):
    with closing(IncomingFile(spec, ADA, range(len(PROMPT)), len(OMITTED))) as file:
        yield file


def test_pages_arrive_whole_in_any_order_of_pieces_and_with_repeats(sent, incoming, tmp_path):
    starts = list(range(0, len(sent), 37)) * 2
    Random(1).shuffle(starts)
    (export,) = filter(None, [incoming.add(start, sent[start : start + 37]) for start in starts])
    assert export.omitted == OMITTED
    order = order_in(json.loads(export.transfer_params), salt=ADA + b"another pod's")
    for layer in range(2):
        places, runs = zip(*BlockRun(LAYOUT, tmp_path, order, range(3)).read(layer), strict=True)
        assert places == (slice(0, 2), slice(2, 3))
        assert np.array_equal(np.concatenate(runs), PAGES[layer])


def test_every_flipped_bit_is_noticed_by_the_last_byte(sent, spec):
    for bit in range(8 * len(sent)):
        spoiled = bytearray(sent)
        spoiled[bit // 8] ^= 1 << bit % 8
        with (
            closing(IncomingFile(spec, ADA, range(len(PROMPT)), len(OMITTED))) as file,
            pytest.raises(ValueError),
        ):
            file.add(0, bytes(spoiled))


STRANGERS = {
    "another tenant": lambda params: (
        LAYOUT,
        order_in({FIELD: params | {"domain": "b0b0"}}, salt=b"\xb0\xb0"),
    ),
    "another first token": lambda params: (LAYOUT, order_in({FIELD: params}, [99, *PROMPT[1:]])),
    "an adapter": lambda params: (
        LAYOUT,
        order_in({FIELD: params}, adapter=SimpleNamespace(lora_name="sql")),
    ),
    "another layout": lambda params: (Layout("packed", 2, 4, 24), order_in({FIELD: params})),
}


@pytest.mark.parametrize("stranger", STRANGERS.values(), ids=STRANGERS)
def test_a_file_loads_only_for_the_request_that_it_was_made_for(sent, incoming, tmp_path, stranger):
    layout, order = stranger(json.loads(incoming.add(0, sent).transfer_params)[FIELD])
    with pytest.raises(ValueError, match="another prompt, tenant or layout"):
        next(BlockRun(layout, tmp_path, order, range(2, 3)).read(0))


GOOD = {"save": "0" * 32 + ".kv", "domain": ADA.hex(), "first_token": 0}
MISTAKES = [{"save": "../other.kv"}, {"save": 1}, {"domain": ""}, {"domain": "b0b0"}, {"first_token": -1}]


@pytest.mark.parametrize("params", [None, [], {FIELD: 1}, *({FIELD: GOOD | each} for each in MISTAKES)])
def test_a_malformed_order_or_one_for_another_salt_is_ignored(params):
    assert order_in({FIELD: GOOD})
    assert order_in(params) is None


async def test_an_engine_that_saves_nothing_fails_the_export(spec, monkeypatch):
    monkeypatch.setattr(shelf_files, "_STALL_S", 0.01)
    with closing(OutgoingFile(spec, ADA, range(8), 0)) as file, pytest.raises(EngineFailed):
        file.on_ready = lambda _: None
        await file.finish(Export(b"", 8, b"", 0))


def test_a_sweep_takes_only_what_a_dead_pod_left(spec, incoming, tmp_path):
    (tmp_path / "notes.txt").touch()
    in_use = set(tmp_path.iterdir())
    (tmp_path / GOOD["save"]).touch()
    sweep(spec)
    assert set(tmp_path.iterdir()) == in_use


@pytest.mark.parametrize("mode", [0o705, 0o750, 0o770], ids=oct)
def test_a_folder_that_others_can_open_is_refused(tmp_path, monkeypatch, mode):
    monkeypatch.setenv(folder.FOLDER_VARIABLE, str(tmp_path / "shelf"))
    os.chmod(folder.private_folder(), mode)
    with pytest.raises(ValueError, match="closed to others"):
        folder.private_folder()


def test_a_size_that_is_no_number_is_refused_by_name(monkeypatch):
    monkeypatch.setenv(folder.SIZE_VARIABLE, "16GB")
    with pytest.raises(ValueError, match="LANTERNFALL_SHELF_GB must be a number"):
        folder.capacity_bytes()
