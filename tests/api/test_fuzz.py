from tests.api.fuzz import fuzz


async def test_mutated_requests_cause_no_crash_hang_or_500(site):
    statuses = await fuzz(site, requests=8000, seed=0)
    # Or else the mutations have become too wild, or too tame.
    assert statuses[200] > 1000 and statuses[400] > 1000
