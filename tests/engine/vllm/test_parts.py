import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import problems
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.remote.cache_index import CacheIndex
from lanternfall.protocol.tokens import PrefixHasher
from tests.engine.vllm.rig import wrapping

BLOCK_BYTES = 512


def blocks(*fillers: bytes) -> tuple[bytes, bytes]:
    tokens = b"".join(filler * BLOCK_BYTES for filler in fillers)
    return PrefixHasher(b"secret").chain(b"root", tokens), tokens


def test_a_full_mirror_forgets_a_prompts_end_first_and_tells_those_who_had_heard():
    fleet = wrapping(["http://engine:8000"], Profile())
    regions = tuple(replace(fleet.regions[0], name=name) for name in ("home", "far"))
    kv_publisher = KvEventPublisher("pod", "home", replace(fleet, regions=regions))
    cache_index, (hashes, tokens) = CacheIndex(kv_publisher, capacity_blocks=3), blocks(b"a", b"b")
    cache_index.add(hashes, tokens, kv_publisher.subscribers_for("far"))
    assert {change.subscribers for change in kv_publisher.take_changes()} == {"home", "far"}
    cache_index.add(*blocks(b"c", b"d"), kv_publisher.local_bit)
    assert cache_index.prefix(hashes) == tokens[:BLOCK_BYTES]
    changes = {
        change.subscribers: (len(change.added), change.removed) for change in kv_publisher.take_changes()
    }
    assert changes == {"home": (16, hashes[8:]), "far": (0, hashes[8:])}


@pytest.mark.parametrize(
    ("region", "fleet", "complaint"),
    [
        ({"decode_pods": 2}, {}, "a server for each"),
        ({}, {"controllers": 1}, "`controllers` must be 0"),
        ({"engines": ("http://engine?kv_event=5557",)}, {}, "may have only `kv_events`"),
        ({"engines": ("http://engine?device=cuda",)}, {}, "must be `cpu` or `gpu`"),
    ],
)
def test_no_simulated_pod_may_join_real_ones(region, fleet, complaint):
    sound = wrapping(["http://engine:8000"], Profile())
    assert not list(problems(sound))
    unsound = replace(sound, regions=(replace(sound.regions[0], **region),), **fleet)
    assert complaint in next(problems(unsound))
