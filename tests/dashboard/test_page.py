"""The page in a real browser, shown clusters that are made up. No process runs but the browser."""

import asyncio
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lanternfall.api.observe.stats import RequestStats
from lanternfall.config.loader import load_fleet
from lanternfall.dashboard.server import PAGE
from lanternfall.dashboard.snapshot import SnapshotBuilder
from lanternfall.protocol.links import LinkState, Reading
from lanternfall_lab.emulation.dashboard import EmulationView
from tests.dashboard.rig import answers_of, serve_view, usage_pages, with_busy_tenants

pytestmark = pytest.mark.live

LAPTOP = load_fleet("laptop")
URL = "http://127.0.0.1:20000/"  # Nothing is sent there, since every request is answered in the browser.


class Scene:
    def __init__(self, page, state, fleet=LAPTOP):
        self.page, self.view, self._builder = page, EmulationView(state), SnapshotBuilder(fleet)

    def poll(self, answers):
        self.view.note(self._builder.build(answers), answers.nodes)

    def count_usage(self, requests):
        with ThreadPoolExecutor() as pool:  # The browser's driver has this thread's event loop.
            pool.submit(asyncio.run, self.view.usage.read(usage_pages({0: requests}), 1)).result()

    def open(self, unlocked=True, fragment=""):
        page = self.page
        page.route("**", lambda route: route.fulfill(status=404))
        page.route(URL, lambda route: route.fulfill(path=PAGE / "index.html"))
        page.route("**/page/*", lambda route: route.fulfill(path=PAGE / route.request.url.rpartition("/")[2]))
        serve_view(page, self.view, unlocked=unlocked)
        page.goto(URL + fragment)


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


def test_a_link_shows_what_crosses_it_and_what_crossed_it_most_of_an_hour_ago(scene, page):
    for at_s in range(0, 3500, 5):
        burst_bytes = 250_000_000 * min(max(at_s - 100, 0), 200)  # At 2 Gb/s, three quarters of it KV cache.
        answers = with_link(answers_of(LAPTOP, at_s), carried_bytes=burst_bytes + 1_000_000 * at_s)
        answers.granted_bytes["gate", "us-east", "eu-west"] = 3 * burst_bytes // 4 + 500_000 * at_s
        scene.poll(answers)
    scene.open()
    link, history = page.locator("#matrix [data-link='us-east → eu-west']"), page.locator("#link-history")
    expect(link.locator("b")).to_have_text("8 Mb/s")
    expect(link).to_contain_text(re.compile(r"of 4 Gb/s\s+KV 4 Mb/s"))
    expect(link.locator(".gauge .cache")).to_be_visible()
    expect(history).to_contain_text("53.5 GB in this time, with 39.2 GB of KV cache")
    expect(history.locator(".levels").first.locator("span")).to_have_text(["3 Gb/s", "1.5 Gb/s", "0"])
    expect(page.locator("#figures .levels").first.locator("span")).to_have_text(["60", "0"])
    expect(page.locator("#figures .times").first).to_have_text(re.compile(r"^(\d\d:\d\d){2}$"))
    page.get_by_label("Span of the charts").select_option("minutes")
    expect(history.locator(".levels").first.locator("span")).to_have_text(["8 Mb/s", "4 Mb/s", "0"])
    page.locator("#matrix [data-link='eu-west → us-west']").click()
    expect(history).to_contain_text("eu-west → us-west carried \N{EN DASH}")


def test_a_tab_keeps_its_chats_through_a_reload(scene, page):
    scene.poll(answers_of(LAPTOP))
    scene.open()
    page.route("**/api/chat", lambda route: route.fulfill(body='{"type": "began", "id": "req-7"}\n'))
    page.get_by_role("button", name="Send").click()
    expect(page.locator("#chats button")).to_have_count(1)
    page.reload()
    page.locator("#chats button").click()
    expect(page.get_by_label("Request id")).to_have_value("req-7")


def test_a_timeline_is_in_order_though_one_connection_ended_after_the_next_began(scene, page):
    scene.poll(answers_of(LAPTOP))
    scene.open()
    times = {"arrived": 1, "accepted": 0.9, "cancelled": 9, "resumed": 4, "completed": 12}
    look_up(page, timeline=[{"event": event, "at": at} for event, at in times.items()])
    expect(page.locator(".timeline b")).to_have_text(
        ["arrived", "accepted", "resumed", "cancelled", "completed"]
    )


def test_a_wrong_key_in_the_link_is_told_apart_from_none(scene, page):
    scene.poll(answers_of(LAPTOP))
    scene.open(unlocked=False)
    expect(page.locator("#unlock")).to_be_visible()
    expect(page.get_by_text("That key is not this cluster's")).to_be_hidden()
    page.goto(f"{URL}#key=lf-dashboard-wrong")
    expect(page.get_by_text("That key is not this cluster's")).to_be_visible()


def test_a_double_click_preempts_once(scene, page):
    orders = []
    scene.poll(answers_of(LAPTOP))
    scene.open()
    page.route(
        "**/api/preempt", lambda route: (orders.append(route.request.post_data_json), route.fulfill(json={}))
    )
    for pod, click in ("us-east-pod-0", "dblclick"), ("us-east-pod-1", "click"):
        page.locator(f"#pools [data-pod='{pod}']").click()
        getattr(page.get_by_role("button", name="Preempt now"), click)(delay=100)
        expect(page.locator("#toast")).to_have_text(f"{pod} preempted")
    assert [order["pod"] for order in orders] == ["us-east-pod-0", "us-east-pod-1"]


@pytest.mark.parametrize("width", [1280, 800, 360])
def test_no_column_is_clipped(page, tmp_path, width):
    fleet = load_fleet("servers-tiered", 0.025)
    scene, names = (
        Scene(page, tmp_path, fleet),
        [f"a-customer-with-a-rather-long-name-{n}" for n in range(20)],
    )
    for at_s in 0, 1:
        answers = with_busy_tenants(answers_of(fleet, at_s), names)
        request = RequestStats(
            "req-1", 0, "us-central-scheduler-0", "completed", 120_000, None, "ship", True, names[0]
        )
        answers.snapshots["us-east-scheduler-0"].requests.append(request)
        scene.poll(answers)
    scene.count_usage(dict.fromkeys(names, 123_456_789))
    page.set_viewport_size({"width": width, "height": 800})
    scene.open()
    look_up(page)
    expect(page.locator("#tenants .name")).to_have_count(20)
    expect(page.locator(".plans")).to_be_visible()
    clipped = """[...document.querySelectorAll("html, section, .scrolls, #changes")]
        .filter((each) => each.scrollWidth > each.clientWidth)
        .map((each) => each.id || each.outerHTML.slice(0, 80))"""
    assert page.evaluate(clipped) == []
