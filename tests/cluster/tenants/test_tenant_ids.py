"""Two tenants that have had one name share nothing."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.settings.order import marked_as_restored, with_common_keys, with_tenant_ids
from lanternfall.config.errors import InputError
from lanternfall.config.settings import Settings
from lanternfall.config.tenants import Tenant, identified, key_digest
from tests.api.rig import tenant
from tests.cluster.tenants.rig import FLEET, TenantWorld, edit
from tests.cluster.tenants.test_edits import after, owners, publish


def bob(*keys):
    return Tenant(name="bob", key_sha256=tuple(key_digest(key.encode()) for key in keys))


PUBLICATIONS = {  # The keys of each, or `None` if it leaves the name out; and the id in the last.
    "new keys for a tenant that stays": (["a", "b"], "bob"),
    "a return with an old key": (["ab", None, "bc"], "bob"),
    "a return with a key from before a rotation": (["a", "b", "c", None, "a"], "bob"),
    "a return with other keys": (["a", None, "b"], "bob.2"),
    "new keys for the second holder": (["a", None, "b", "c"], "bob.2"),
    "a rollback to the first holder": (["a", None, "b", "a"], "bob"),
    "a third holder after that": (["a", None, "b", "a", None, "c"], "bob.3"),
}


@pytest.mark.parametrize(("publications", "last_id"), PUBLICATIONS.values(), ids=PUBLICATIONS)
def test_keys_tell_the_holders_of_a_name_apart(publications, last_id):
    listed = former = ()
    for keys in publications:
        listed, former = identified([bob(*keys)] if keys else [], listed, former)
    assert listed[0].id == last_id


def test_the_next_holder_of_a_name_gets_none_of_the_last_ones_records_usage_or_cache(tmp_path):
    async def story(world):
        async def get(path, key):
            exchange = world.call(world.schedulers[0], f"GET {path}", {}, key=key)
            return await exchange.json(), exchange.status

        async def complete(key):
            body = {"model": "lanternfall", "prompt": list(range(1000, 4000)), "max_tokens": 2}
            return await world.call(world.schedulers[0], "POST /v1/completions", {}, body, key).json()

        async def seen_with(key):
            world.publish_tenants(tenant("ada"))
            world.publish_tenants(tenant("ada"), bob(key))
            await asyncio.sleep(3)
            (usage, _), (_, status) = await get("/v1/usage?tenant=bob", key), await get(record, key)
            hit = (await complete(key))["usage"]["prompt_tokens_details"]["cached_tokens"]
            return bool(usage["data"]), status, bool(hit)

        record = f"/v1/requests/{(await complete('bob'))['id']}"
        await asyncio.sleep(60)
        assert await seen_with("new") == (False, 404, False)
        assert await seen_with("bob") == (True, 200, True)

    TenantWorld(tmp_path).run(story)


def test_a_name_that_the_file_dropped_is_added_only_with_one_of_its_old_keys(tmp_path):
    async def story(world):
        await world.make(edit("set", "bob", weight="2"))
        world.publish_tenants(tenant("ada"))
        with pytest.raises(InputError, match="another tenant's name"):
            await world.make(edit("add", "bob", "new"))
        await world.make(edit("add", "bob", "bob"))
        assert await world.takers("bob") == [True] * 3

    TenantWorld(tmp_path).run(story)


def test_each_holder_keeps_its_own_settings():
    directory = after(edit("set", "bob", cache_domain="partners"))
    publish(directory, replace(bob("new"), generation=2))
    holder = after(edit("set", "bob", weight="2"), directory=directory).in_force["bob"]
    assert (holder.cache_domain, directory.weight_of(holder.id)) == (None, 2)
    publish(directory, bob("bob"))
    assert directory.in_force["bob"] == replace(bob("bob"), cache_domain="partners")


@pytest.mark.parametrize(("keys", "owner"), [(["listed"], None), (["listed", "added"], "x")])
def test_the_file_gives_an_added_tenant_a_key_only_beside_one_of_its_own(keys, owner):
    directory = after(edit("add", "x", "added"))
    publish(directory, replace(bob(*keys), name="x"))
    assert owners(directory, "added", "listed") == ["x", owner]


@pytest.mark.parametrize(("keys", "its_id"), [(["new"], "bob.2"), (["old", "new"], "bob")])
def test_after_a_restore_only_a_key_shows_that_a_name_has_the_same_holder(keys, its_id):
    backup = msgspec.msgpack.encode(Settings(1, "", (tenant("ada"), bob("old")), FLEET.objectives))
    restored = msgspec.msgpack.decode(marked_as_restored(backup), type=Settings)
    fleet, _ = with_tenant_ids(replace(FLEET, tenants=(tenant("ada"), bob(*keys))), restored, b"secret")
    assert [each.id for each in fleet.tenants] == ["ada", its_id]


def test_a_gateway_of_the_file_acts_for_the_holder_that_it_was_given():
    listed, former, gateway = (), (), tenant("gateway", may_act_for=("bob",))
    for tenants, acts in [
        ((gateway, bob("a")), True),
        ((gateway,), None),
        ((gateway, bob("b")), False),
        ((replace(gateway, may_act_for=("ada", "bob")), bob("b")), False),
        ((tenant("gateway"), bob("b")), False),
        ((gateway, bob("b")), True),
        ((gateway, bob("c")), True),
        ((gateway, bob("a")), False),
    ]:
        listed, former = identified(tenants, listed, former)
        assert acts is None or listed[0].acts_for(listed[1]) == acts


def test_a_gateway_of_a_command_acts_for_the_holder_that_it_was_given():
    directory = after(edit("add", "gateway", "key", may_act_for="bob"))
    for generation, names, acts in [
        (1, "bob", True),
        (2, "bob", False),
        (2, "ada,bob", False),
        (2, "none", False),
        (2, "bob", True),
        (3, "bob", False),
    ]:
        publish(directory, replace(bob("a"), generation=generation))
        after(edit("set", "gateway", may_act_for=names), directory=directory)
        assert directory.in_force["gateway"].acts_for(directory.in_force["bob"]) == acts
        assert not directory.record_of("gateway").bad_settings()


RIVALS = {  # One's settings, the other's, and what holds while their order is in doubt.
    "a binding of one": ({}, {"geos": ("eu",)}, {"geos": ("eu",)}),
    "two bindings": ({"geos": ("eu", "us")}, {"geos": ("eu", "uk")}, {"geos": ("eu",)}),
    "models of one": ({}, {"models": ("a",)}, {"models": ("a",)}),
    "a gateway of one": ({}, {"may_act_for": True}, {"may_act_for": None}),
    "a narrower gateway": ({"may_act_for": True}, {"may_act_for": ("bob",)}, {"may_act_for": ("bob",)}),
    "no common geo": ({"geos": ("us",)}, {"geos": ("eu",)}, {"key_sha256": ()}),
}


@pytest.mark.parametrize(("one", "other", "both"), RIVALS.values(), ids=RIVALS)
def test_rival_publications_allow_a_tenant_only_what_both_do(one, other, both):
    for pair in (one, other), (other, one):
        rivals = [Settings(1, "", (tenant("ada", **each),), FLEET.objectives, history=(1,)) for each in pair]
        (merged,) = with_common_keys(*rivals).tenants
        assert {key: getattr(merged, key) for key in both} == both
