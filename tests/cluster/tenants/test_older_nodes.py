"""A setting that an older release would ignore is refused while a node of that release is listed."""

import pytest
from msgspec.structs import replace

from lanternfall.cluster.settings import publish
from lanternfall.config.errors import InputError
from lanternfall.config.models import Model
from lanternfall.config.settings import startup_digest
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import Member
from tests.cluster.tenants.rig import FLEET, TenantWorld, edit

OLD = Member("old-pod", "decode", "here", 1, fleet_digest="0123456789abcdef")
SEES = ("text", "image")


@pytest.mark.parametrize("settings", [{"geos": "eu"}, {"models": "lanternfall"}, {"may_act_for": "true"}])
def test_a_command_is_refused_but_may_lift_the_setting(tmp_path, settings):
    async def story(world):
        for name in world.schedulers:
            world.nodes[name].older_member = lambda: OLD.name
        with pytest.raises(InputError, match="would be ignored by old-pod"):
            await world.make(edit("set", "ada", **settings))
        await world.make(edit("set", "ada", **dict.fromkeys(settings, "none")))

    TenantWorld(tmp_path).run(story)


@pytest.mark.parametrize("settings", [{"geos": ("eu",)}, {"models": ("lanternfall",)}, {"may_act_for": True}])
def test_a_publication_is_refused(settings):
    fleet = replace(FLEET, tenants=(Tenant(name="ada", **settings),))
    publish._require_known_restrictions(FLEET, [OLD])
    publish._require_known_restrictions(fleet, [replace(OLD, fleet_digest=startup_digest(fleet))])
    with pytest.raises(InputError, match="would be ignored by old-pod"):
        publish._require_known_restrictions(fleet, [OLD])


@pytest.mark.parametrize(
    "keys", [{"inputs": SEES}, {"models": (Model(name="a"), Model(name="b", inputs=SEES))}]
)
def test_a_model_with_images_is_not_published(keys):
    with pytest.raises(InputError, match="`inputs` would be ignored by old-pod"):
        publish._require_known_restrictions(replace(FLEET, **keys), [OLD])
