"""A call that is sent again, because its answer was lost, is a new request. Its tenant is billed for one."""

import pytest

from lanternfall.records.usage import Query, export_usage
from tests.api.rig import FAR, completion, eventually
from tests.api.test_one_call import ASK, REPLY, Proxy, both_clients, swallow, text_of

pytestmark = pytest.mark.filterwarnings("ignore:deprecated")  # The SDK's `completions`.


async def billed(rig, site, request_ids, key="ada"):
    """The tenant's requests and completion tokens, once those requests are all in its totals."""
    answers = [await rig.final(site, request_id, key) for request_id in request_ids]
    while True:
        rows = (await export_usage(site.records.usage_table, Query(key))).data
        if sum(row.requests + row.waived_requests for row in rows) >= len(answers):
            return sum(row.requests for row in rows), sum(row.completion_tokens for row in rows)


@both_clients
@pytest.mark.parametrize("stream", [True, False])
@pytest.mark.parametrize(
    "lost", ["", "a", "ab"], ids=["only the answer", "its scheduler", "its neighbour too"]
)
async def test_the_shipped_client_is_billed_once_for_a_call_whose_answer_was_lost(rig, call, stream, lost):
    first, neighbour, far = await rig.start_in_two_regions()
    proxy = await Proxy(first).start()

    async def swallow_and_kill(head, upstream, client):
        await swallow(head, upstream, client)
        await eventually(lambda: not (first.api_server.streams.open or first.records.writer.unsaved_facts))
        for site in [first, neighbour][: len(lost)]:
            rig.kill(site)
        proxy.server.close()

    proxy.answer = swallow_and_kill
    chunks = await call([proxy.url, far.url], ASK | {"stream": stream})
    request_ids = {chunks[-1].id, *(each.decode() for each in proxy.request_ids)}
    assert (text_of(chunks), len(request_ids)) == (REPLY, 2)
    assert await billed(rig, far, request_ids) == (1, 20)


@pytest.mark.parametrize("later_first", [False, True])
async def test_two_tries_on_both_sides_of_a_partition_are_billed_once_in_either_order(rig, later_first):
    near, far = await rig.start("a"), await rig.start("b", region=FAR)
    rig.cut_off = {FAR}
    tries = [(near, {}), (far, {"x_sent_before": "1"})][:: -1 if later_first else 1]
    heard = [await site.run(completion(), x_call_key="same", **count) for site, count in tries]
    rig.cut_off = set()
    assert await billed(rig, near, [each.id for each in heard]) == (1, 20)


async def test_a_try_is_waived_though_the_first_was_long_ago(rig, site):
    """A gateway may hold a whole answer back, and lose it much later."""
    first = await site.run(completion(), x_call_key="long", x_deadline_ms="3600000")
    await rig.final(site, first.id)
    rig.clock.ahead_s += 3000
    again = await site.run(completion(), x_call_key="long", x_sent_before="1")
    assert await billed(rig, site, [first.id, again.id]) == (1, 20)


async def test_a_key_waives_nothing_for_another_tenant_or_another_body(rig, site):
    ours = [await site.run(completion(tokens), x_call_key="same") for tokens in (20, 21)]
    theirs = await site.run(completion(), "bob", x_call_key="same", x_sent_before="1")
    assert await billed(rig, site, [each.id for each in ours]) == (2, 41)
    assert await billed(rig, site, [theirs.id], "bob") == (1, 20)
