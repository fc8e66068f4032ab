"""A burst at schedulers that reach each other, but neither of the two that arbitrate its tenant's limit."""

import pytest

from tests.api.test_token_claims import LIMIT, burst
from tests.api.test_token_claims import sites as sites
from tests.known_issues import failing

pytestmark = pytest.mark.virtual_time


@pytest.mark.parametrize("lost", [1, failing(2)])
async def test_a_burst_takes_only_one_bucket_though_its_arbiters_are_lost(rig, sites, lost):
    for _ in range(lost):
        rig.kill(sites.pop())
    assert 1000 * sum(each.is_success for each in await burst(sites, 1000)) <= 1.25 * LIMIT
