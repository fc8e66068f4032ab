"""The engines of one machine have their shelves in one folder."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from lanternfall.engine.remote.shelf import RemoteShelf
from lanternfall.engine.remote.shelf_files import ShelfSpec
from lanternfall.protocol.tokens import BLOCK_TOKENS


@pytest.mark.parametrize("pods", [1, 2])
async def test_the_transfers_that_pods_take_fit_in_their_file_system_together(tmp_path, pods):
    spec = ShelfSpec(str(tmp_path), 10**6, "a layout", BLOCK_TOKENS, layers=1, record_bytes=300_000)
    client = SimpleNamespace(trial=SimpleNamespace(shelf=spec))
    offer, taken_bytes = SimpleNamespace(context_tokens=BLOCK_TOKENS, root=b"ada", first_block=0), 0
    with ExitStack() as files:
        for shelf in [RemoteShelf(client, lambda *_: True) for _ in range(pods)] * 4:
            if file := shelf.open_outgoing(SimpleNamespace(offer=offer), 0, 1):
                files.callback(file.close)
                taken_bytes += file.size_bytes
    assert 0 < taken_bytes <= spec.capacity_bytes


async def test_the_room_of_a_pod_that_died_is_taken_back(tmp_path):
    spec = ShelfSpec(str(tmp_path), 10**6, "a layout", BLOCK_TOKENS, layers=1, record_bytes=900_000)
    dead, shelf = [
        RemoteShelf(SimpleNamespace(trial=SimpleNamespace(shelf=spec)), lambda *_: True) for _ in "ab"
    ]
    offer = SimpleNamespace(context_tokens=BLOCK_TOKENS, root=b"ada", first_block=0)
    lost = dead.open_outgoing(SimpleNamespace(offer=offer), 0, 1)
    assert not shelf.open_outgoing(SimpleNamespace(offer=offer), 0, 1)
    lost._file.close()  # Its lock goes, and its name stays.
    shelf.open_outgoing(SimpleNamespace(offer=offer), 0, 1).close()
    assert not list(tmp_path.iterdir())
