"""The page in a real browser, shown clusters that are made up. No process runs but the browser."""

import asyncio
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lanternfall.config.loader import load_fleet
from lanternfall.dashboard.server import PAGE
from lanternfall.dashboard.snapshot import SnapshotBuilder
from lanternfall.dashboard.view import ClusterView
from lanternfall.protocol.links import LinkState, Reading
from tests.dashboard.rig import answers_of, serve_view, usage_pages

pytestmark = pytest.mark.live

LAPTOP = load_fleet("laptop")
URL = "http://127.0.0.1:20000/"  # Nothing is sent there, since every request is answered in the browser.


class Scene:
    def __init__(self, page, state, fleet=LAPTOP):
        self.page, self.view, self._builder = page, ClusterView(state), SnapshotBuilder(fleet)

    def poll(self, answers):
        self.view.note(self._builder.build(answers), answers.nodes)

    def count_usage(self, requests):
        with ThreadPoolExecutor() as pool:  # The browser's driver has this thread's event loop.
            pool.submit(asyncio.run, self.view.usage.read(usage_pages({0: requests}), 1)).result()

    def open(self):
        page = self.page
        page.route("**", lambda route: route.fulfill(status=404))
        page.route(URL, lambda route: route.fulfill(path=PAGE / "index.html"))
        page.route("**/page/*", lambda route: route.fulfill(path=PAGE / route.request.url.rpartition("/")[2]))
        serve_view(page, self.view)
        page.goto(URL)


@pytest.fixture
def scene(page, tmp_path):
    return Scene(page, tmp_path)


def with_link(answers, *, gbps=3.0, cut=False, carried_bytes=0, estimate=5e8, cache=0.0):
    """Says what the emulator and the gate know of the link from us-east to eu-west."""
    answers.readings = [Reading("us-east", "eu-west", gbps, cut, carried_bytes, 0, 0, 0, 0, 0)]
    for each in answers.snapshots.values():
        if view := each.regions.get("us-east"):
            view.links[0] = LinkState("eu-west", estimate, estimate, 0, cache)
    return answers


def look_up(page, **changes):
    plan = {"prefill_pod": "a", "decode_pod": "a", "transport": "reuse", "predicted_s": 0.1, "cost_usd": 1.0}
    losers = [plan | {"cost_usd": usd} for usd in (0.976, 1.0, 1.004, 2.5)]
    record = {
        "status": "completed",
        "usage": None,
        "unaccounted_for": [],
        "final": True,
        "timeline": [{"event": "arrived", "at": 0}],
        "earlier_plans": [],
        "plan": plan | {"reason": "the only plan that could be on time", "alternatives": losers},
    }
    page.route("**/api/requests/*", lambda route: route.fulfill(json=record | changes))
    page.get_by_label("Request id").fill("req-1")
    page.get_by_label("Request id").press("Enter")


def test_every_idle_tenant_with_usage_today_is_listed_with_the_largest_first(scene, page):
    scene.poll(answers_of(LAPTOP))
    scene.count_usage({f"tenant-{n}": n for n in range(1, 61)})
    scene.open()
    expect(page.locator("#tenants .today")).to_have_text([str(n) for n in range(60, 10, -1)])
    expect(page.locator("#tenant-pages")).to_contain_text("1 to 50 of 60 tenants")
    page.get_by_role("button", name="Next").click()
    expect(page.locator("#tenants .name")).to_have_text([f"tenant-{n}" for n in range(10, 0, -1)])
    page.get_by_label("Find a tenant").fill("Tenant-6")
    expect(page.locator("#tenants .name")).to_have_text(["tenant-60", "tenant-6"])
    page.get_by_label("Find a tenant").fill("<b>tennant")
    expect(page.locator("#tenants")).to_have_text(re.compile(r"^No tenant .* “<b>tennant” in its name"))


def test_a_link_is_called_cut_only_when_it_is_and_the_cut_is_among_the_changes(scene, page):
    link = page.locator("#matrix [data-link='us-east → eu-west']")
    scene.poll(with_link(answers_of(LAPTOP)))
    scene.poll(with_link(answers_of(LAPTOP, 1), estimate=0))
    scene.open()
    expect(page.locator("#health")).to_have_text("● Probes unanswered on 1 link")
    expect(link).to_contain_text("unanswered")
    scene.poll(with_link(answers_of(LAPTOP, 2), cut=True))
    expect(page.locator("#health")).to_have_text("● 1 link cut")
    expect(link).to_contain_text("cut")
    scene.poll(with_link(answers_of(LAPTOP, 3)))
    expect(page.locator("#changes tr")).to_have_text(
        [re.compile(rf"{became}\s+us-east → eu-west") for became in ("carrying", "cut", "unanswered")]
    )


def test_the_cost_is_todays_over_every_run(scene, page, tmp_path):
    scene.poll(answers_of(LAPTOP, 800))
    restarted, answers = Scene(page, tmp_path), answers_of(LAPTOP, 900)
    answers.pods_usd, answers.listing = 35, replace(answers.listing, account=2)
    restarted.poll(answers)
    restarted.open()
    expect(page.locator("#figures")).to_contain_text("$755 today")


def test_a_losing_plan_that_is_cheaper_says_so(scene, page):
    scene.poll(answers_of(LAPTOP))
    scene.open()
    look_up(page)
    expect(page.locator(".plans td:last-child")).to_have_text(
        ["won", "2.4% cheaper", "the same", "0.4% dearer", "150% dearer"]
    )
