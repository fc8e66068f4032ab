"""KV cache that may have been fetched after its lease ended is never used, by its own request or a later one."""

import asyncio

import pytest

from lanternfall.engine.remote import client, lease_meter, leases
from lanternfall.engine.remote.lease_meter import LeaseMeter
from lanternfall.protocol.serving import Blocks
from lanternfall_lab.emulation.fake_vllm import reply_to
from tests.api.rig import Site, completion, eventually
from tests.engine.vllm.test_real_engine_paths import LoopIO, Rig, hand_everything_off
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

BODY = completion(prompt=list(range(250)), temperature=0)
LEASE_S = 1.0
TIME_AN_EXPORT = LeaseMeter._time_an_export


async def start(rig: Rig, monkeypatch, lease_s: float = LEASE_S) -> Site:
    monkeypatch.setattr(leases, "LEASE_S", 0.9 * lease_s)
    monkeypatch.setattr(client, "_ABORT_S", 0.01)
    rig.set_all(has_connector=True, lease_s=lease_s)
    site = await rig.start(prefill_pods=1)
    await hand_everything_off(site, monkeypatch)
    return site


@pytest.mark.parametrize("more", [{}, {"logprobs": 1, "stream": False}], ids=["streamed", "whole"])
async def test_a_reply_is_exact_though_its_engine_stalled_before_the_fetch(rig, monkeypatch, more):
    site, decoder = await start(rig, monkeypatch), rig.engines[1]
    decoder.fetch_s = 1.2 * LEASE_S
    running = asyncio.create_task((site.open if more else site.run)(BODY | more))
    await eventually(lambda: decoder.calls)
    decoder.fetch_s = 0.0
    assert outcome(await running) == reply_to(BODY)


async def test_a_late_fetch_for_a_request_that_was_cancelled_spoils_no_later_one(rig, monkeypatch):
    site, decoder = await start(rig, monkeypatch), rig.engines[1]
    decoder.fetch_s, decoder.is_paused = 1.2 * LEASE_S, True
    heard = await site.open(BODY)
    await eventually(lambda: decoder.calls)
    await heard.response.aclose()
    await eventually(lambda: decoder._spoiled)
    decoder.fetch_s, decoder.is_paused = 0.0, False
    assert outcome(await site.run(BODY)) == reply_to(BODY)


async def test_an_export_that_is_held_up_between_pods_is_not_fetched(rig, monkeypatch):
    site, send, loop = await start(rig, monkeypatch), LoopIO.send, asyncio.get_running_loop()
    delays_s = [1.1 * LEASE_S]

    def send_late(io: LoopIO, to: str, sent: object) -> None:
        loop.call_later(delays_s.pop() if isinstance(sent, Blocks) and delays_s else 0, send, io, to, sent)

    monkeypatch.setattr(LoopIO, "send", send_late)
    assert outcome(await site.run(BODY)) == reply_to(BODY)
    assert not rig.engines[1]._spoiled


async def test_a_cancelled_fetch_costs_a_running_engine_none_of_its_cache(rig, monkeypatch):
    site, decoder = await start(rig, monkeypatch, lease_s=20), rig.engines[1]
    decoder.fetch_s, own = 10, rig.pods[1].engine._client.leases
    heard, era = await site.open(BODY), own.era()
    await eventually(lambda: decoder.calls)
    await heard.response.aclose()
    await eventually(lambda: not own._unfinished)
    assert own.era() == era


async def start_timing(rig: Rig, monkeypatch, **habits: object) -> Site:
    monkeypatch.setattr(LeaseMeter, "_time_an_export", TIME_AN_EXPORT)
    monkeypatch.setattr(lease_meter, "SHORTEST_S", 0.2)
    rig.set_all(has_connector=True, **habits)
    return await rig.start(prefill_pods=1)


async def test_a_reply_is_exact_where_the_operator_has_shortened_the_lease(rig, monkeypatch):
    site, decoder = await start_timing(rig, monkeypatch, lease_s=1.5), rig.engines[1]
    await hand_everything_off(site, monkeypatch)
    meter = rig.pods[0].engine._health.lease
    await eventually(lambda: meter.seen_s > 0.8)
    decoder.fetch_s = 1.6
    running = asyncio.create_task(site.run(BODY))
    await eventually(lambda: decoder.calls)
    decoder.fetch_s = 0.0
    assert outcome(await running) == reply_to(BODY)
    assert meter.seen_s < 1.5


@pytest.mark.parametrize("habits", [{"lease_s": 0.05, "fetch_s": 0.1}, {"counts_expiries": False}], ids=str)
async def test_an_engine_whose_lease_is_too_short_or_unknown_hands_nothing_off(rig, monkeypatch, habits):
    site = await start_timing(rig, monkeypatch, **habits)
    await eventually(lambda: "kv_lease_duration" in rig.pods[0].engine.fault)
    assert outcome(await site.run(BODY)) == reply_to(BODY)
    assert not any("kv_transfer_params" in call for call in rig.calls)


async def test_the_lease_is_timed_again_when_the_engine_restarts(rig, monkeypatch):
    await start_timing(rig, monkeypatch)
    await eventually(lambda: not rig.pods[0].engine.fault)
    rig.set_all(lease_s=0.05, started_s=2e9)
    await eventually(lambda: "kv_lease_duration" in rig.pods[0].engine.fault)


@pytest.mark.parametrize("why", ["it cannot be fetched", "it is too old", "there is no prefix cache", ""])
async def test_a_record_says_whether_a_hand_off_was_used(rig, monkeypatch, why):
    rig.engines[1].caches_prefixes = why != "there is no prefix cache"
    site = await start(rig, monkeypatch, lease_s=30)
    body = BODY | ({} if rig.engines[1].caches_prefixes else {"logprobs": 1, "stream": False})
    rig.engines[0]._cached.add((0, *BODY["prompt"][:128]))  # On rank 0.
    rig.engines[1].can_fetch = why != "it cannot be fetched"
    monkeypatch.setattr(leases, "_NEEDED_SHARE", 1 if why == "it is too old" else 0)
    heard = await (site.run if body["stream"] else site.open)(body)
    assert outcome(heard) == reply_to(BODY)
    request_id = (heard.events[0] if heard.events else heard.response.json())["id"]
    record = (await site.look_up(request_id)).json()
    told = record["transport"], record["plan"]["moved_tokens"], record["plan"]["cached_tokens"]
    assert told == (("recompute", 0, 0) if why else ("ship", 250, 128))
