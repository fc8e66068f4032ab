"""`publish --allow-silent` excuses no scheduler that may be ignoring a new restriction."""

import pytest
from msgspec.structs import replace

from lanternfall.cluster.settings.order import withdrawn_rights
from lanternfall.config.loader import load_fleet
from lanternfall.config.models import Model
from lanternfall.config.tenants import Tenant

FLEET = load_fleet("laptop")
WIDER_AND_NARROWER = [
    ("geos", None, ("eu",)),
    ("geos", ("eu", "us"), ("eu",)),
    ("models", None, ("lanternfall",)),
    ("may_act_for", True, ("bob",)),
    ("may_act_for", ("bob",), None),
    ("may_act_for", True, False),
]


@pytest.mark.parametrize(("key", "wider", "narrower"), WIDER_AND_NARROWER)
def test_only_narrowing_a_tenants_rights_withdraws_any(key, wider, narrower):
    wide, narrow = (
        replace(FLEET, tenants=(Tenant(name="ada", **{key: each}),)) for each in (wider, narrower)
    )
    assert withdrawn_rights(wide, narrow) == {"tenant ada"}
    assert withdrawn_rights(narrow, wide) == withdrawn_rights(narrow, narrow) == set()
    assert withdrawn_rights(FLEET, narrow) == set()


@pytest.mark.parametrize(("geos", "withdrawn"), [(("eu",), {"tenant bob"}), (None, set())])
def test_so_does_moving_a_key_to_a_tenant_with_fewer(geos, withdrawn):
    keys = ("a" * 64,)
    old = replace(FLEET, tenants=(Tenant(name="ada", key_sha256=keys), Tenant(name="bob", geos=geos)))
    new = replace(FLEET, tenants=(Tenant(name="ada"), Tenant(name="bob", geos=geos, key_sha256=keys)))
    assert withdrawn_rights(old, new) == withdrawn


@pytest.mark.parametrize(("may_act_for", "withdrawn"), [(True, {"tenant bob"}), (None, set())])
def test_so_does_removing_a_tenant_that_a_gateway_reaches(may_act_for, withdrawn):
    gateway = Tenant(name="ada", may_act_for=may_act_for)
    old, new = replace(FLEET, tenants=(gateway, Tenant(name="bob"))), replace(FLEET, tenants=(gateway,))
    assert withdrawn_rights(old, new) == withdrawn


def test_so_does_narrowing_a_models_regions():
    wide, narrow = (replace(FLEET, models=(Model(name="m", regions=each),)) for each in ((), ("eu-west",)))
    assert (withdrawn_rights(wide, narrow), withdrawn_rights(narrow, wide)) == ({"model m"}, set())
