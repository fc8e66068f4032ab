"""Live prices: which source is believed, and what an operator is told."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import psutil
import pytest

from lanternfall.controller.provider import list_prices
from lanternfall.protocol.node import StoreEntry
from lanternfall.protocol.sizing import Listing
from lanternfall.providers import prices
from lanternfall.providers.prices import PricedProvider, PriceFeed, SetPrice
from tests.api.rig import eventually
from tests.cluster.live import small_fleet

FLEET = small_fleet(2)
USUAL = list_prices(FLEET)["us-east"]


class Market:
    def __init__(self, folder):
        self.folder, self.now_s, self.stored = folder, 0.0, b""
        listing = Listing(1, 1, [], {}, list_prices(FLEET))
        store = SimpleNamespace(
            read=lambda key, then: then(None if self.stored is None else StoreEntry(self.stored, 1))
        )
        node = SimpleNamespace(
            config=SimpleNamespace(fleet=FLEET), io=SimpleNamespace(now_s=lambda: self.now_s, store=store)
        )
        (folder / "us-east-spot").write_text("echo 500")
        feed = PriceFeed(". ./$LANTERNFALL_REGION-$LANTERNFALL_POOL", 60, folder, {})
        inner = SimpleNamespace(ask_listing=lambda term, then: then(listing))
        self.provider = PricedProvider(lambda _: inner, {"us-east": feed}, node)
        self.feed = self.provider._feeds["us-east", "spot"]

    def listing(self, after_s=2.0):
        self.now_s += after_s
        self.provider.ask_listing(1, (listings := []).append)
        return listings[0]

    def spot(self, after_s=2.0):
        listing = self.listing(after_s)
        return listing.quotes["us-east"].spot_usd_per_hour, " ".join(listing.troubles)

    async def run(self, command):
        (self.folder / "us-east-spot").write_text(command)
        await self.feed.read(
            "us-east", FLEET.regions[0].pool_named["spot"], USUAL.spot_usd_per_hour, lambda: self.now_s
        )

    def set(self, usd, for_s=3600, pool="spot"):
        self.stored = msgspec.json.encode({"us-east": {pool: SetPrice(usd, time.time() + for_s)}})


@pytest.fixture
async def market(tmp_path):
    made = Market(tmp_path)
    assert made.listing().quotes.keys() == {"eu-west"}  # Until the command has run, its price is unknown.
    await eventually(lambda: made.feed.usd_per_hour)
    yield made
    for task in made.provider._tasks:
        task.cancel()
    await asyncio.wait(made.provider._tasks)


@pytest.mark.parametrize(
    ("command", "why"),
    [
        *((f"echo {usd}", "not within 50 times") for usd in ("0", "-400", "nan", "inf", "1e9", "0.01")),
        *((f"printf '{text}'", "one number") for text in ("", "None", "$400", "400\\n500", "4,5", "\\377")),
        ("echo 400; exit 3", "exited with 3"),
        ("echo 400; sleep 60", "did not finish"),
    ],
)
async def test_a_bad_price_leaves_the_last_good_one_until_that_is_stale(market, command, why, monkeypatch):
    assert market.spot() == (500, "")
    with monkeypatch.context() as patch:
        patch.setattr(prices, "_COMMAND_S", 0.1 if "sleep" in command else 30)
        await market.run(command)
    usd, told = market.spot()
    assert usd == 500 and why in told and "us-east" in told
    usd, told = market.spot(after_s=700)
    assert usd == USUAL.spot_usd_per_hour and "stale" in told and "the fleet file's" in told
    await market.run("echo a warning >&2; printf ' 600.5\\r\\n'")
    assert market.spot() == (600.5, "")


async def test_a_set_price_goes_first_unless_it_is_stale_or_absurd(market):
    market.set(900)
    assert market.spot() == (900, "")
    market.stored = None  # The store is away.
    assert market.spot() == (900, "")
    for usd, for_s, why in (900, -1, "stale"), (1e9, 3600, "absurd"):
        market.set(usd, for_s)
        usd, told = market.spot()
        assert usd == 500 and why in told
    market.set(2000, pool="on-demand")
    quotes = market.listing().quotes
    assert (quotes["us-east"].on_demand_usd_per_hour, quotes["eu-west"]) == (
        2000,
        list_prices(FLEET)["eu-west"],
    )


async def test_a_replica_that_leads_again_does_not_quote_what_was_set_when_it_last_led(market):
    market.set(900)
    market.listing()
    market.stored = None
    assert not market.listing(after_s=60).quotes


async def test_a_price_from_a_file_with_a_byte_order_mark_is_read(market):
    await market.run(r"printf '\357\273\277600\r\n'")
    assert market.spot() == (600, "")


async def test_a_command_that_hangs_does_not_outlive_its_controller(market):
    noted = market.folder / "pid"
    running = asyncio.create_task(market.run("sleep 45 & echo $! > pid; wait"))
    await eventually(lambda: noted.exists() and noted.read_text())
    child = psutil.Process(int(noted.read_text()))
    running.cancel()
    await asyncio.wait([running])

    def has_ended():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    await eventually(has_ended)
