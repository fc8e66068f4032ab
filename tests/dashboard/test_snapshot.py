import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.api.observe.stats import RequestStats
from lanternfall.config.loader import load_fleet
from lanternfall.dashboard.changes import Change, Changes
from lanternfall.dashboard.picture import picture_of
from lanternfall.dashboard.rates import RateWindow, figures, quantile_ms
from lanternfall.dashboard.recent import RecentRequests
from lanternfall.dashboard.snapshot import Answers, SnapshotBuilder
from lanternfall.dashboard.text import print_status
from lanternfall.protocol.links import Reading
from lanternfall.protocol.sizing import Instance, LaunchOrder
from tests.dashboard.rig import answers_of, stats, with_a_failing_pod

LAPTOP = load_fleet("laptop")

OFFERED = {
    "steady": ([stats(0, offered=0), stats(2, offered=20)], 10),
    "a missed poll is no spike": ([stats(0, offered=0), stats(1, offered=10), stats(30, offered=300)], 10),
    "a restart is no negative rate": (
        [stats(90, offered=900), stats(1, 2, offered=5), stats(2, 2, offered=9)],
        4,
    ),
    "an old burst is forgotten": ([stats(0, offered=0), *(stats(s, offered=500) for s in range(1, 13))], 0),
}


def figures_of(snapshots):
    window = RateWindow()
    for each in snapshots:
        window.add(each)
    return figures([window])


@pytest.mark.parametrize(("snapshots", "per_s"), OFFERED.values(), ids=OFFERED)
def test_rates(snapshots, per_s):
    assert figures_of(snapshots).offered_per_s == pytest.approx(per_s)


def test_late_refused_and_unfinished_requests_are_not_good():
    seen = figures_of([stats(0), stats(1, completed=80, late=10, refused=15, unfinished=5)])
    assert (seen.good_per_s, seen.good_fraction) == (70, 0.7)


def test_quantiles_come_from_within_their_bucket():
    within = {"0.1": 0, "0.5": 80, "1.0": 98, "+Inf": 100}
    assert quantile_ms(within, 0.5) == pytest.approx(350)
    assert quantile_ms(within, 0.99) == 1000
    assert quantile_ms(dict.fromkeys(within, 0), 0.5) is None


def test_dollars_are_a_rate_and_a_price_for_good_requests():
    snapshot_builder = SnapshotBuilder(LAPTOP)
    snapshot_builder.build(answers_of(LAPTOP, 100))
    snapshot = snapshot_builder.build(answers_of(LAPTOP, 102))
    assert snapshot.usd_per_hour == pytest.approx(9 * 360)
    assert snapshot.usd_per_million_good == pytest.approx(1e6 * 0.9 / 60)


def test_status_says_how_many_requests_wait_for_a_pod():
    answers = answers_of(LAPTOP, 100)
    for name in list(answers.snapshots)[:2]:
        answers.snapshots[name] = replace(answers.snapshots[name], unserved={"coder": 2})
    troubles = SnapshotBuilder(LAPTOP).build(answers).provider_troubles
    assert troubles == ["Requests that wait for a pod of coder: 4"]


def test_status_names_a_pod_that_cannot_read_its_notices():
    answers = answers_of(LAPTOP, 100)
    for name in answers.snapshots:
        answers.snapshots[name] = replace(answers.snapshots[name], missing_notices=["pod-2", "pod-1"])
    troubles = SnapshotBuilder(LAPTOP).build(answers).provider_troubles
    assert troubles == ["The cloud's notices cannot be read at pod-1 and 1 more"]


def test_a_link_shows_the_gates_belief_beside_the_truth():
    snapshot_builder = SnapshotBuilder(LAPTOP)
    for at_s in (0, 2):
        answers = answers_of(LAPTOP, at_s)
        answers.readings = [Reading("us-east", "eu-west", 3.0, False, 125_000_000 * at_s, 0, 0, 0, 0, 0)]
        link = snapshot_builder.build(answers).links[0]
    assert (link.estimated_gbps, link.true_gbps, link.used_gbps, link.cache_gbps) == (4, 3, 1, 0.8)


def test_kv_cache_is_counted_through_a_change_of_gate_and_a_restart():
    builder = SnapshotBuilder(LAPTOP)
    for at_s, (gate, total) in enumerate(
        [("a", 900), ("a", 1000), ("b", 5000), ("b", 5020), ("b", 0), ("b", 3)]
    ):
        answers = answers_of(LAPTOP, at_s)
        answers.granted_bytes[gate, "us-east", "eu-west"] = total
        link = builder.build(answers).links[0]
    assert (link.cache_bytes, link.cache_gbps) == (123, pytest.approx(8e-9 * 123 / 5))


def test_status_does_not_call_a_link_cut_for_want_of_an_estimate(capsys):
    answers = answers_of(LAPTOP)
    links = answers.snapshots["us-east-scheduler-1"].regions["us-east"].links
    links[0] = replace(links[0], capacity_bytes_per_s=0)
    print_status(SnapshotBuilder(LAPTOP).build(answers))
    said = capsys.readouterr().out
    assert "unanswered" in said and "cut" not in said and "since `up` started" in said


def test_a_pod_is_what_the_cloud_and_its_schedulers_say_together():
    answers = answers_of(LAPTOP)
    rented, heard = (
        answers.listing.instances,
        answers.snapshots["us-east-scheduler-1"].regions["us-east"].pods,
    )
    rented[0] = replace(rented[0], state="noticed")
    rented.append(Instance(LaunchOrder("us-east-pod-10", "us-east", "decode", False), "booting"))
    heard[1] = replace(heard[1], answering=False)
    heard.append(replace(heard[1], name="long-gone"))
    pods = SnapshotBuilder(LAPTOP).build(answers).regions[0].pods
    assert [pod.state for pod in pods] == ["leaving", "silent", "serving", "booting"]


def test_a_store_that_takes_no_writes_and_a_full_disk_are_named(capsys):
    def troubles():
        return SnapshotBuilder(LAPTOP).build(answers).storage_troubles

    answers = answers_of(LAPTOP)
    assert not troubles()
    answers.unwritable_stores.add("store-1")
    assert troubles() == ["No writes through store-1"]
    answers.waiting_stores["store-1"] = "waits for its own disk to be read"
    assert troubles()[-1] == "store-1 waits for its own disk to be read"
    answers.waiting_stores.clear()
    name = "eu-west-scheduler-0"
    answers.snapshots[name] = replace(answers.snapshots[name], store_writable=False, overdue_facts=3)
    assert troubles() == ["The store takes no writes from eu-west", f"Outcomes cannot be saved at {name}"]
    answers.snapshots = {
        name: replace(each, store_writable=False) for name, each in answers.snapshots.items()
    }
    print_status(SnapshotBuilder(LAPTOP).build(answers))
    assert "The store takes no writes\n" in capsys.readouterr().out


def test_a_request_that_completed_after_a_resume_is_not_listed_as_cancelled():
    answers = answers_of(LAPTOP)
    for (name, each), status in zip(
        answers.snapshots.items(), ("cancelled", "completed", "unknown"), strict=False
    ):
        each.requests.append(RequestStats("one", 0, name, status, 3, 0, "reuse", False))
    assert [request.status for request in SnapshotBuilder(LAPTOP).build(answers).requests] == ["completed"]


def test_when_nothing_answers_nothing_old_is_shown(capsys):
    snapshot_builder, earlier = SnapshotBuilder(LAPTOP), answers_of(LAPTOP, 1)
    snapshot_builder.build(answers_of(LAPTOP))
    snapshot_builder.build(earlier)
    snapshot = snapshot_builder.build(Answers(2, earlier.nodes, silent=set(earlier.snapshots)))
    assert (snapshot.figures.good_per_s, snapshot.usd_per_hour, snapshot.links[0].estimated_gbps) == (
        None,
        None,
        None,
    )
    assert (snapshot.figures.refused_per_s, snapshot.figures.streams) == (None, None)
    print_status(snapshot)
    said = capsys.readouterr().out
    assert "Not answering: eu-west-scheduler-0" in said and "pod-0" not in said and "3 unknown" in said


def test_a_restart_between_two_polls_and_a_failing_pod_are_listed_once():
    builder, changes = SnapshotBuilder(LAPTOP), Changes()
    for at_s in range(3):
        answers = answers_of(LAPTOP, at_s)
        if at_s:
            answers.nodes = [replace(n, pid=2) if n.name == "us-east-pod-2" else n for n in answers.nodes]
            with_a_failing_pod(answers)
        changes.note(builder.build(answers), answers.nodes)
    assert list(changes.newest_first) == [
        Change(1, "us-east-pod-0", "failing"),
        Change(1, "us-east-pod-2", "restarted"),
    ]


def test_a_request_stays_listed_when_its_scheduler_goes_but_not_as_running():
    def row(scheduler, status):
        return RequestStats("one", 0, scheduler, status, 3, 0, "reuse", False, "acme")

    recent = RecentRequests()
    for listed, status in (
        ([row("east", "running")], "running"),
        ([], None),
        ([row("west", "completed")], "completed"),
        ([row("east", "cancelled")], "completed"),
    ):
        recent.note(listed)
        assert (recent.newest("acme"), recent.newest("other")) == ([row("east", status)], [])


def test_a_pod_whose_engine_cannot_serve_is_failing_and_says_why(capsys):
    snapshot = SnapshotBuilder(LAPTOP).build(with_a_failing_pod(answers_of(LAPTOP)))
    assert [pod.state for pod in snapshot.regions[0].pods].count("failing") == 1
    print_status(snapshot)
    assert "us-east-pod-0 cannot serve: its engine is away" in capsys.readouterr().out


def test_host_memory_and_inter_token_latency_are_measured_or_else_not_known():
    unmeasured = figures_of([stats(0), stats(1, prompt_tokens=100, cached_tokens=80)])
    assert (unmeasured.host_hit_ratio, unmeasured.itl_p50_ms) == (None, None)
    later = replace(stats(1, host_queries=100, host_tokens=30), token_times={"0.04": 0, "0.05": 4, "+Inf": 4})
    measured = figures_of([stats(0), later])
    assert (measured.host_hit_ratio, measured.itl_p50_ms) == (0.3, pytest.approx(45))


def test_status_names_the_servers_that_decode_now_in_one_line_a_region(capsys):
    fleet = load_fleet("servers-tiered", 0.025)
    answers = answers_of(fleet)
    for each in answers.snapshots.values():
        for view in each.regions.values():
            view.pods[:] = [
                replace(pod, streams=40 * (n < 12 or n == 20), is_prefilling=n < 30, host_fraction=0.25)
                for n, pod in enumerate(view.pods)
            ]
    print_status(SnapshotBuilder(fleet).build(answers))
    said = capsys.readouterr().out
    assert "  us-east-pod-[0-11,20]\n" in said and len(said.splitlines()) < 45
    assert "us-east 2 13 17 6 50% 25%" in " ".join(said.split())


def test_a_pod_whose_engine_is_still_loading_is_booting_and_one_behind_its_profile_is_slow(capsys):
    answers = with_a_failing_pod(answers_of(LAPTOP))
    answers.listing.instances[0] = replace(answers.listing.instances[0], state="booting")
    heard = answers.snapshots["us-east-scheduler-1"].regions["us-east"].pods
    heard[1] = replace(heard[1], slowdown=2.5)
    snapshot = SnapshotBuilder(LAPTOP).build(answers)
    assert [pod.state for pod in snapshot.regions[0].pods] == ["booting", "slow", "serving"]
    print_status(snapshot)
    assert "by up to 2.5 times: us-east-pod-1" in (said := capsys.readouterr().out)
    assert f"us-east-pod-0 cannot serve yet: {heard[0].fault}" in said


def test_status_warns_of_engines_that_hide_their_hits_or_reject_chats(capsys):
    answers = answers_of(LAPTOP)
    heard = answers.snapshots["us-east-scheduler-1"].regions["us-east"].pods
    heard[:2] = replace(heard[0], hides_hits=True), replace(heard[1], rejects_chats=True)
    print_status(SnapshotBuilder(LAPTOP).build(answers))
    said = " ".join(capsys.readouterr().out.split())
    assert "--enable-prompt-tokens-details: us-east-pod-0" in said and "template: us-east-pod-1" in said


def test_status_says_which_engines_have_the_plugin_and_nothing_of_simulated_ones(capsys):
    answers = answers_of(LAPTOP)
    heard = answers.snapshots["us-east-scheduler-1"].regions["us-east"].pods
    heard[:2] = replace(heard[0], abilities=("continues",)), replace(heard[1], abilities=())
    print_status(SnapshotBuilder(LAPTOP).build(answers))
    said = capsys.readouterr().out
    assert "Stock engines: us-east-pod-1\nEngines with the plugin (continues): us-east-pod-0\n" in said


def test_8640_servers_fit_a_screen_and_a_small_picture_which_keeps_the_failing_pod(capsys):
    fleet = load_fleet("servers")
    answers = answers_of(fleet)
    pods = answers.snapshots["us-east-scheduler-39"].regions["us-east"].pods
    pods[::2] = [replace(pod, streams=0) for pod in pods[::2]]
    pods[-1] = replace(pods[-1], fault="its engine is away")
    snapshot = SnapshotBuilder(fleet).build(answers)
    print_status(snapshot)
    said = capsys.readouterr().out
    assert len(said) < 5000 and "8,640 pods" in said and "and 696 more" in said
    picture = picture_of(snapshot)
    home = picture["regions"][0]
    assert home["totals"].states == {"serving": 1439, "failing": 1} and home["pods"][-1].name == pods[-1].name
    assert len(msgspec.json.encode(picture)) < 300_000


def test_each_model_has_its_own_rates_and_pods(capsys):
    builder = SnapshotBuilder(LAPTOP)
    for at_s in 0, 2:
        answers = answers_of(LAPTOP, at_s)
        counts = {
            "rare": {"offered": at_s, "refused": at_s},
            "usual": {"offered": 5 * at_s, "completed": at_s},
        }
        each = answers.snapshots["us-east-scheduler-1"]
        answers.snapshots["us-east-scheduler-1"] = replace(each, models=counts)
        each.regions["us-east"].pods[0] = replace(each.regions["us-east"].pods[0], model="usual")
        snapshot = builder.build(answers)
    seen = [(model.name, model.pods, model.offered_per_s, model.good_fraction) for model in snapshot.models]
    assert seen == [("usual", 1, 5, 1), ("rare", 0, 1, 0)]
    print_status(snapshot)
    assert "rare" in capsys.readouterr().out


@pytest.mark.parametrize(("after_s", "state"), [(1, "booting"), (11, "silent")])
def test_a_pod_that_has_booted_is_given_time_to_be_heard(after_s, state):
    builder, order = SnapshotBuilder(LAPTOP), LaunchOrder("us-east-pod-10", "us-east", "decode", False)
    for at_s, listed in (0, "booting"), (after_s, "running"):
        answers = answers_of(LAPTOP, at_s)
        answers.listing.instances.append(Instance(order, listed))
        pods = builder.build(answers).regions[0].pods
    assert pods[-1].state == state


def test_a_look_up_lists_a_request_with_its_ending():
    builder = SnapshotBuilder(LAPTOP)
    steps = [
        {"event": "arrived", "at": 5},
        {"event": "accepted", "at": 6, "scheduler": "eu-west-scheduler-0"},
    ]
    usage = {"prompt_tokens": 3, "prompt_tokens_details": {"cached_tokens": 0}}
    builder.requests.note([RequestStats("seen", 5, "eu-west-scheduler-0", "running", 3, 0, "reuse", False)])
    for name in "seen", "unseen":
        record = {"id": name, "status": "completed", "usage": usage, "timeline": steps, "plan": None}
        builder.requests.note_record(record)
    builder.build(answers_of(LAPTOP))
    assert {each.id for each in builder.requests.newest("eu-west completed")} == {"seen", "unseen"}
