"""What the shipped client and the front remember of each key's geographies."""

from time import monotonic

import pytest

from lanternfall.client.geos import Bindings, callers_in

FIRST, SECOND = {b"authorization": b"Bearer one"}, {b"x-api-key": b"two"}


def tell(bindings, request, geos, revision, **more):
    headers = {b"x-geos": geos, b"x-geos-revision": revision}
    headers |= {name.replace("_", "-").encode(): value for name, value in more.items()}
    bindings.note(callers_in(request), headers, monotonic())
    return bindings.of(callers_in(request))


@pytest.mark.parametrize(("geos", "known"), [(b"us", {"us"}), (b"", None)])
@pytest.mark.parametrize("serial", [b"3", b"4"])
def test_a_key_that_moves_to_another_tenant_takes_that_tenants_binding(geos, known, serial):
    bindings = Bindings()
    tell(bindings, FIRST, b"eu", b"900.3.11")
    assert tell(bindings, FIRST, geos, b"0.%b.22" % serial) == known


def test_a_scheduler_that_lags_moves_no_key_back_and_undoes_no_edit():
    bindings = Bindings()
    tell(bindings, FIRST, b"us", b"500.4.22")
    assert tell(bindings, FIRST, b"eu", b"900.3.11") == {"us"}
    assert tell(bindings, FIRST, b"", b"0.5.22") == {"us"}


def test_of_two_keys_with_no_geo_in_common_the_one_that_schedulers_take_decides():
    bindings = Bindings()
    tell(bindings, FIRST, b"eu", b"0.1.11")
    tell(bindings, SECOND, b"us", b"0.1.22")
    assert bindings.of(callers_in(FIRST | SECOND)) == {"eu"}
    assert tell(bindings, FIRST | SECOND, b"us", b"0.1.22", x_passed_over=b"Authorization") == {"us"}
    assert bindings.of(callers_in(FIRST)) == {"eu"}
    assert tell(bindings, FIRST | SECOND, b"eu", b"0.1.11") == {"eu"}


def test_a_gateways_geos_bind_its_tenants_until_it_is_served_for_one_outside_them():
    bindings, named, other = Bindings(), FIRST | {b"x-tenant": b"a"}, FIRST | {b"x-tenant": b"b"}
    tell(bindings, FIRST, b"eu", b"0.1.11")
    assert tell(bindings, named, b"eu", b"0.1.22") == bindings.of(callers_in(other)) == {"eu"}
    assert tell(bindings, named, b"", b"0.2.22") is bindings.of(callers_in(other)) is None
    assert bindings.of(callers_in(FIRST)) == {"eu"}  # That scheduler may only have lagged.
    tell(bindings, FIRST, b"eu", b"0.1.11")
    assert bindings.of(callers_in(other)) == {"eu"}


def test_no_place_is_inside_if_a_gateway_and_its_tenant_have_no_geo_in_common():
    bindings, named = Bindings(), FIRST | {b"x-tenant": b"a"}
    tell(bindings, named, b"eu", b"0.1.22")
    tell(bindings, FIRST, b"us", b"0.2.11")
    assert bindings.of(callers_in(named)) == frozenset()
    assert tell(bindings, named, b"us", b"0.3.22") == {"us"}
