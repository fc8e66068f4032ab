"""The query of `GET /v1/usage`."""

import pytest

from lanternfall.api.errors import ApiError
from lanternfall.api.usage import read_query
from lanternfall.records.usage import Query


def test_a_tenant_gets_its_own_totals_and_the_operator_anyones():
    assert read_query(b"", "acme") == read_query(b"tenant=acme", "acme") == Query("acme")
    assert read_query(b"", None) == Query()
    assert read_query(b"tenant=b&from=0&to=1970-01-01T03:00%2B01:00", None) == Query("b", 0, 7200)


@pytest.mark.parametrize(
    ("query", "status", "param"),
    [
        (b"tenant=other", 403, "tenant"),
        (b"tenant=", 403, "tenant"),
        (b"tenant=acme&tenant=other", 400, "tenant"),
        (b"start=5", 400, "start"),
        (b"from=%ff", 400, "from"),
        (b"to=", 400, "to"),
        (b"from=2027-01-09&to=2027-01-08", 400, "to"),
    ],
)
def test_refusals_name_the_parameter(query, status, param):
    with pytest.raises(ApiError) as caught:
        read_query(query, "acme")
    assert (caught.value.status, caught.value.param) == (status, param)
