"""A setting that an older release would ignore is refused while a node of that release is listed."""

from contextlib import nullcontext
from itertools import count

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.local.layout import PortsInUse, lay_out
from lanternfall.cluster.local.reload import Inheritance, take_inheritance
from lanternfall.config.errors import InputError
from lanternfall.config.models import Model
from lanternfall.config.settings import startup_digest
from lanternfall.config.tenant_records import SETTINGS
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import Member
from lanternfall.runtime.members import require_no_older_release
from tests.cluster.tenants.rig import FLEET, TenantWorld, edit

OLD = Member("old-pod", "decode", "here", 1, fleet_digest="0123456789abcdef")
# What release 0.4.0 obeys. It may take over at any moment of a roll, so any other must wait for a switch.
TENANT_KEYS = """name key_sha256 has_cluster_key weight cache_domain max_requests_per_s max_streams
    max_tokens_per_min model_tokens_per_min on_engine_loss objectives geos models may_act_for generation"""
MODEL_KEYS = """name revision config_sha256 weights_sha256 tokenizer chat_template adapters
    engines_parse_reasoning inputs profile_name max_context_tokens share min_pods regions"""


@pytest.mark.parametrize("settings", [{"geos": "eu"}, {"models": "lanternfall"}, {"may_act_for": "true"}])
def test_a_command_is_refused_but_a_limit_may_be_set(tmp_path, settings):
    async def story(world):
        for name in world.schedulers:
            node = world.nodes[name]
            node.members = {**node.members, OLD.name: OLD}
        with pytest.raises(InputError, match="old-pod runs a release before"):
            await world.make(edit("set", "ada", **settings))
        await world.make(edit("set", "ada", max_streams="1"))

    TenantWorld(tmp_path).run(story)


def test_nothing_is_published():
    require_no_older_release([replace(OLD, fleet_digest=startup_digest(FLEET))])
    with pytest.raises(InputError, match="old-pod runs a release before"):
        require_no_older_release([OLD])


def test_the_release_to_go_back_to_has_every_setting_that_a_running_cluster_takes():
    assert {path.partition(".")[0] for path in SETTINGS} <= set(TENANT_KEYS.split())
    assert set(Model.__struct_fields__) == set(MODEL_KEYS.split())
    # No user sets this one. It narrows `may_act_for`, which 0.4.0 obeys by name.
    assert set(Tenant.__struct_fields__) - set(TENANT_KEYS.split()) == {"later_holders"}


@pytest.mark.parametrize("is_older", [False, True])
def test_no_cluster_is_taken_over_from_a_release_before_geographies(tmp_path, monkeypatch, is_older):
    inheritance = Inheritance(
        layout=lay_out(FLEET, ["127.0.0.1"], count(10_000).__next__),
        **dict.fromkeys(["model_digest", "operator_key"], ""),
        **dict.fromkeys(["launched_ms", "started_s", "reloads"], 0),
        published=b"",
        ports=PortsInUse(),
        children=[],
        spent_cpu_s={},
    )
    content = msgspec.msgpack.decode(msgspec.msgpack.encode(inheritance))
    if is_older:
        del content["layout"]["fleet"]["kv_crosses_regions"]
    (path := tmp_path / "inheritance").write_bytes(msgspec.msgpack.encode(content))
    monkeypatch.setenv("LANTERNFALL_INHERITANCE", str(path))
    with pytest.raises(InputError, match="older than") if is_older else nullcontext():
        assert take_inheritance().layout == inheritance.layout
