import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import problems
from lanternfall.engine.kv_events import Announcer
from lanternfall.engine.vllm.kv_cache_mirror import Mirror
from lanternfall.protocol.request_blocks import PrefixHasher
from tests.engine.vllm.rig import wrapping

BLOCK_BYTES = 512


def blocks(*fillers: bytes) -> tuple[bytes, bytes]:
    tokens = b"".join(filler * BLOCK_BYTES for filler in fillers)
    return PrefixHasher(b"secret").chain(b"root", tokens), tokens


def test_a_full_mirror_forgets_a_prompts_end_first_and_tells_those_who_had_heard():
    fleet = wrapping(["http://engine:8000"], Profile())
    regions = tuple(replace(fleet.regions[0], name=name) for name in ("home", "far"))
    announcer = Announcer("pod", "home", replace(fleet, regions=regions))
    mirror, (hashes, tokens) = Mirror(announcer, capacity_blocks=3), blocks(b"a", b"b")
    mirror.add(hashes, tokens, announcer.audience_for("far"))
    assert {change.audience for change in announcer.take_changes()} == {"home", "far"}
    mirror.add(*blocks(b"c", b"d"), announcer.home_bit)
    assert mirror.prefix(hashes) == tokens[:BLOCK_BYTES]
    changes = {change.audience: (len(change.added), change.removed) for change in announcer.take_changes()}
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
