"""A scheduler takes up other tenants while it serves."""

from msgspec.structs import replace

from tests.api.rig import FLEET, TENANTS, completion, eventually, expected, tenant


def with_tenants(*changed, without=()):
    kept = {each.name: each for each in (*TENANTS, *changed) if each.name not in without}
    return replace(FLEET, tenants=tuple(kept.values()))


async def test_a_removed_tenants_stream_ends_well_but_it_can_start_no_other(rig):
    site = await rig.start(stepping=True)
    running = await site.open(completion(5), "bob")
    await site.door.reconfigure(with_tenants(without=["bob"]))
    assert (await site.open(completion(5), "bob")).response.status_code == 401
    site.core.emit(7)
    assert (await running.until()).tokens == expected([1, 2, 3], 5)
    assert not site.door.quotas.prompt_bytes.used


async def test_a_new_tenant_gets_a_cache_domain_and_a_tokenizer_of_its_own(rig):
    site = await rig.start()
    await site.door.reconfigure(with_tenants(tenant("new")))
    roots = set()
    for key in ("ada", "new"):
        heard = await site.run({"messages": [{"role": "user", "content": "Hello"}], "stream": True}, key)
        assert heard.ending in ("stop", "length")
        roots.add(site.core.last.root)
    encoders = site.door._intake._encoders
    assert len(roots) == 2 and len({id(each.engine) for each in encoders.values()}) == len(encoders)


async def test_limits_count_the_streams_that_were_open_and_a_lifted_one_lets_waiting_resumes_go(rig):
    site = await rig.start(stepping=True)
    first = await site.open(completion(), "bob")
    site.core.emit(3)
    event_id = (await first.until(lambda heard: heard.tokens)).marks[-1][0]
    await first.response.aclose()
    await eventually(lambda: not site.core.jobs)
    other = await site.open(completion(), "bob")
    await site.door.reconfigure(with_tenants(tenant("bob", max_streams=1)))
    assert (await site.open(completion(), "bob")).response.status_code == 429
    resumed = await site.open(completion(), "bob", Last_Event_ID=event_id)
    assert resumed.response.status_code == other.response.status_code == 200 and len(site.core.jobs) == 1
    await site.door.reconfigure(with_tenants(tenant("bob")))
    assert len(site.core.jobs) == 2
