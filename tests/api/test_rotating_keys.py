"""A tenant's streams outlive the key with which they began."""

import pytest
from msgspec.structs import replace

from tests.api.rig import FLEET, completion, eventually, tenant

pytestmark = pytest.mark.virtual_time


async def test_a_stream_resumes_with_its_tenants_new_key(rig):
    site = await rig.start(stepping=True)
    first = await site.open(completion(20))
    site.core.emit(5)
    event_id = (await first.until(lambda heard: len(heard.tokens) == 5)).marks[-1][0]
    await first.response.aclose()
    await eventually(lambda: not site.core.jobs)
    site.core.stepping = False
    site.core.reconfigure(replace(FLEET, tenants=(replace(tenant("new"), name="ada"),)))
    assert (await site.open(completion(20), Last_Event_ID=event_id)).response.status_code == 401
    assert len((await site.run(completion(20), "new", Last_Event_ID=event_id)).tokens) == 15
