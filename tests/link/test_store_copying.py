"""A store node sends a peer that is catching up one window in each round trip."""

import asyncio
import os
import time
from dataclasses import replace
from itertools import count
from unittest.mock import Mock

import msgspec
import pytest

from lanternfall.cli import serve
from lanternfall.cluster.local.layout import Setup, lay_out
from lanternfall.cluster.store import rejoin, server
from lanternfall.config.quotas import LinkQuotas
from lanternfall.protocol.reference import STAND_IN_ALPHABET
from lanternfall.records.jetstream import StoreLog
from lanternfall.records.log import Kind
from lanternfall.runtime.cores import Cores
from tests.link.rig import two_regions

RTT_S = 0.04


def site_in(fleet, folder):
    layout = lay_out(fleet, ["127.0.0.1"], count(10_000).__next__)
    return server.store_site(
        Setup(layout, b"secret", STAND_IN_ALPHABET, Cores(), folder, 0), layout.stores[0]
    )


def bytes_per_s(site):
    return server._settings(site)["jetstream"].get("max_outstanding_catchup", 64 * 2**20) / RTT_S


@pytest.mark.parametrize("reserved_gbps", [0.15, 20])
def test_copying_keeps_to_the_stores_quota_on_the_link(tmp_path, reserved_gbps):
    fleet = two_regions(20, reserved_gbps, 1000 * RTT_S)
    quota = LinkQuotas(fleet, fleet.links[0]).sender_quota("store")
    assert 0.9 * quota.bytes_per_s < bytes_per_s(site_in(fleet, tmp_path)) <= quota.bytes_per_s


def test_a_store_node_that_is_given_the_fleet_keeps_to_its_quota_on_the_narrowest_link(tmp_path, monkeypatch):
    fleet, sites = two_regions(20, 0.15, 1000 * RTT_S), []
    (file := tmp_path / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    (secret := tmp_path / "secret").write_text("s" * 64)
    for name in ("lock_disk", "log_to", "signal"):
        monkeypatch.setattr(rejoin, name, Mock())
    monkeypatch.setattr(rejoin, "become_store", sites.append)
    serve.store("127.0.0.1:4222", "store", secret, tmp_path / "disk", fleet=str(file))
    quotas = [LinkQuotas(fleet, link).sender_quota("store").bytes_per_s for link in fleet.links]
    assert 0.9 * min(quotas) < bytes_per_s(sites[0]) <= min(quotas)


@pytest.mark.xfail(strict=True, reason="without --fleet, `lanternfall store` does not know the links")
def test_a_store_node_that_was_started_alone_keeps_to_a_narrow_links_share(tmp_path):
    fleet = two_regions(20, 0.15, 1000 * RTT_S)
    alone = replace(site_in(fleet, tmp_path), catch_up_bytes=server.StoreSite.catch_up_bytes)
    assert bytes_per_s(alone) <= fleet.links[0].reserved_bytes_per_s


async def test_records_go_to_the_store_within_their_quota():
    async def ask(subject, body, headers):
        sent_bytes.append(len(body))
        return {"seq": len(sent_bytes)}

    sent_bytes, bytes_per_s = [], 1e6
    log, started_s = StoreLog(Mock(ask=ask), bytes_per_s=bytes_per_s), time.monotonic()
    backlog = asyncio.gather(*(log.append(Kind.FACTS, page, os.urandom(20_000)) for page in range(1000)))
    await asyncio.wait([backlog], timeout=0.3)
    backlog.cancel()
    await asyncio.wait([backlog])
    assert 0 < sum(sent_bytes[:-1]) <= bytes_per_s * (time.monotonic() - started_s)
