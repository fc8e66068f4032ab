"""Geographies in the fleet file and in a tenant's settings."""

import pytest
from msgspec.structs import replace

from lanternfall.cluster.tenants.edits import Action, Edit, edited
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.loader import BUILT_IN, DERIVED, checked, load_fleet
from lanternfall.config.models import Model
from lanternfall.config.settings import incompatibilities
from lanternfall.config.tenant_records import with_setting
from lanternfall.config.tenants import Tenant

FLEET = load_fleet("laptop")


def with_first_region(**changes):
    return replace(FLEET, regions=(replace(FLEET.regions[0], **changes), *FLEET.regions[1:]))


@pytest.mark.parametrize("name", [*BUILT_IN, *DERIVED])
def test_a_built_in_region_has_the_geo_that_its_name_begins_with(name):
    assert all(region.geo == region.name.partition("-")[0] for region in load_fleet(name).regions)


MISTAKES = {
    "names asia": replace(FLEET, tenants=(Tenant(name="a", geos=("eu", "asia")),)),
    "length >= 1": replace(FLEET, tenants=(Tenant(name="a", geos=()),)),
    "needs a region with `schedulers`": replace(
        with_first_region(geo="ca", schedulers=0), tenants=(Tenant(name="a", geos=("ca",)),)
    ),
    "names llama": replace(FLEET, tenants=(Tenant(name="a", models=("llama",)),)),
    "cannot be global": with_first_region(geo="global"),
    "names mars": replace(FLEET, models=(Model(name="a"), Model(name="b", regions=("mars",)))),
    "in no model's `regions`": replace(FLEET, models=(Model(name="a", regions=("eu-west",)),)),
}


@pytest.mark.parametrize(("words", "fleet"), MISTAKES.items())
def test_a_mistake_is_refused(words, fleet):
    with pytest.raises(InputError, match=words):
        checked(fleet, "fleet")


def test_a_running_region_can_be_given_a_geo_but_not_another():
    assert not list(incompatibilities(with_first_region(geo=None), FLEET))
    for geo in ("eu", None):
        assert list(incompatibilities(FLEET, with_first_region(geo=geo))) == ["the `geo` of us-east"]


def test_pods_start_with_a_model_that_may_run_in_their_region():
    fleet = replace(
        FLEET, models=(Model(name="a", regions=("eu-west",)), Model(name="b", regions=("us-east", "us-west")))
    )
    assert all((model.name == "a") == pod.startswith("eu") for pod, model in fleet.starting_models.items())


def test_a_command_sets_geos_with_commas_and_lifts_them():
    directory = TenantDirectory(FLEET)

    def set_geos(text):
        directory.merge([edited(Edit(Action.SET, "default", settings={"geos": text}), directory, FLEET, 1)])
        return directory.in_force["default"].geos

    assert [set_geos(text) for text in ("eu,us", "eu", "none")] == [("eu", "us"), ("eu",), None]
    for text in ("asia", "eu,", "EU", '["eu"]'):
        with pytest.raises(InputError, match="geos"):
            set_geos(text)


@pytest.mark.parametrize(
    ("text", "value"), [("true", True), ("false", False), ("none", None), ("acme,1", ("acme", "1"))]
)
def test_may_act_for_is_typed_as_a_switch_or_a_list(text, value):
    assert with_setting(Tenant(name="a"), "may_act_for", text).may_act_for == value
