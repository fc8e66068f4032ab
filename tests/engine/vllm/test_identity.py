"""A revision of a model has one identity, whichever nodes restart, and no reply passes to another."""

import asyncio
import os
import subprocess
import time

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.cluster.pods import pod_health
from lanternfall.engine.remote import identity, loaded_files
from lanternfall.engine.remote.identity_records import IdentityRecord
from lanternfall.engine.vllm.kv_events import EventSubscriber
from lanternfall.protocol.sizing import Drain
from lanternfall.scheduler.state.models import ServedModels
from lanternfall_lab.emulation.fake_vllm import reply_to
from lanternfall_lab.emulation.memory_store import MemoryStore
from tests.api.rig import completion, eventually
from tests.engine.vllm.test_real_engine_paths import Rig
from tests.engine.vllm.test_real_engine_paths import rig as rig
from tests.engine.vllm.test_slow_engines import outcome

GREEDY = completion(20, temperature=0)
FILES = {"config.json": "{}", "model-1.safetensors": "one", "model-2.safetensors": "two"}
CHANGES = {
    "other weights": {"model-2.safetensors": "too"},
    "configuration": {"config.json": '{"rope_scaling": {"factor": 8}}'},
}


def write_model(folder, changes=()):
    folder.mkdir(exist_ok=True)
    for name, text in (FILES | dict(changes)).items():
        (folder / name).write_text(text)
    return str(folder)


def digest_of(folder, pattern):
    command = f"sha256sum {pattern} | sha256sum"
    return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True, check=True).stdout[
        :64
    ]


@pytest.fixture
async def later(rig, tmp_path):
    """Starts the whole fleet again, with one engine."""
    rigs = []

    async def start(engine, *, disks=".", store=None, launched_ms=0, **settings):
        rig.nodes.clear()
        rigs.append(again := Rig(tmp_path / disks))
        (tmp_path / disks).mkdir(exist_ok=True)
        again.store, again.launched_ms = store or rig.store, launched_ms
        del again.engines[1]
        again.set_all(**engine)
        await again.start(serves=False, **settings)
        return again

    yield start
    for each in rigs:
        await each.close()


@pytest.mark.parametrize("shows_start", [True, False])
@pytest.mark.parametrize(("why", "changes"), CHANGES.items(), ids=CHANGES)
async def test_a_change_that_no_logprob_shows_is_found_in_the_files(rig, tmp_path, why, changes, shows_start):
    del rig.engines[1]
    source = write_model(tmp_path / "model")
    rig.set_all(model_source=source, repeats_itself=False, started_s=shows_start * time.time())
    site, (pod,) = await rig.start(), rig.pods
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)
    write_model(tmp_path / "model", changes)
    rig.set_all(started_s=shows_start * time.time())  # As when a proxy swaps another engine in.
    waiting = asyncio.create_task(site.run(GREEDY))
    await eventually(lambda: "refused" in pod.engine.fault)
    assert why in pod.engine.fault or (not shows_start and "have changed" in pod.engine.fault)
    assert not waiting.done() or not waiting.result().tokens
    waiting.cancel()


async def test_mending_the_files_under_a_running_engine_does_not_get_it_accepted(
    rig, later, tmp_path, monkeypatch
):
    monkeypatch.setattr(loaded_files, "START_MARGIN_S", 0.0)
    source = write_model(tmp_path / "model")
    rig.set_all(model_source=source, started_s=time.time())
    await rig.start()
    write_model(tmp_path / "model", CHANGES["other weights"])
    engine = {"model_source": source, "started_s": time.time()}
    rig.set_all(**engine)
    await eventually(lambda: "other weights" in rig.pods[0].engine.fault)
    write_model(tmp_path / "model")
    await asyncio.sleep(0.3)
    assert "other weights" in rig.pods[0].engine.fault
    assert "other weights" in (await later(engine)).pods[0].engine.fault
    assert "have changed since it started" in (await later(engine, disks="empty")).pods[0].engine.fault
    assert not (await later(engine | {"started_s": time.time()})).pods[0].engine.fault


@pytest.mark.parametrize("how", ["a link", "a move"])
async def test_a_new_revision_is_not_recorded_from_an_engine_that_still_holds_the_old_one(
    rig, tmp_path, monkeypatch, how
):
    monkeypatch.setattr(loaded_files, "START_MARGIN_S", 0.0)
    staged, current = write_model(tmp_path / "staged"), tmp_path / "current"
    rig.set_all(model_source=str(current), started_s=time.time())
    await asyncio.sleep(0.05)  # A file's times are coarse.
    (os.symlink if how == "a link" else os.rename)(staged, current)
    await rig.start(serves=False, revision="2")
    assert ("restart it" in rig.pods[0].engine.fault, rig.store.entries) == (True, {})


@pytest.mark.parametrize("is_declared", [False, True])
async def test_files_that_were_fetched_while_the_engine_started_vouch_for_nothing(rig, tmp_path, is_declared):
    source = write_model(tmp_path / "model")
    rig.set_all(model_source=source, started_s=time.time() - 60, ready_s=time.time() + 1)
    await rig.start(serves=not is_declared, weights_sha256=digest_of(source, "*.safetensors") * is_declared)
    assert ("Fetch them before" in rig.pods[0].engine.fault) == is_declared
    assert all(b'"weights_sha256":""' in entry.value for entry in rig.store.entries.values())


async def test_new_files_beside_an_engine_that_has_not_restarted_stop_nothing(rig, tmp_path):
    del rig.engines[1]
    rig.set_all(model_source=write_model(tmp_path / "model"), started_s=time.time())
    site = await rig.start()
    write_model(tmp_path / "model", CHANGES["other weights"])
    rig.set_all(bad_gateways=1)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


async def test_declared_digests_decide_though_the_wrong_engine_starts_first(rig, tmp_path):
    right, wrong = write_model(tmp_path / "right"), write_model(tmp_path / "wrong", CHANGES["other weights"])
    vars(rig.engines[0]).update(model_source=wrong, weights=1, started_s=time.time())
    vars(rig.engines[1]).update(model_source=right, first_scoring_s=0.3, started_s=time.time())
    site = await rig.start(
        weights_sha256=digest_of(right, "*.safetensors"), config_sha256=digest_of(right, "*config.json")
    )
    assert digest_of(wrong, "*.safetensors") in pod_health(rig.pods[0])["fault"]
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


@pytest.mark.parametrize("is_named", [False, True])
async def test_a_declared_digest_that_cannot_be_checked_is_not_taken_on_trust(rig, tmp_path, is_named):
    folder = write_model(tmp_path / "model")
    rig.set_all(started_s=time.time())
    rig.url_query = f"?model_dir={folder}" * is_named
    await rig.start(serves=is_named, weights_sha256=digest_of(folder, "*.safetensors"))
    assert all(
        ("model_dir" in pod.engine.fault, pod_health(pod)["open"]) == (not is_named, is_named)
        for pod in rig.pods
    )


async def test_the_same_files_at_another_path_are_the_same_model(rig, tmp_path):
    for number, engine in enumerate(rig.engines):
        vars(engine).update(model_source=write_model(tmp_path / f"copy-{number}"), started_s=time.time())
    await rig.start()
    one, other = [replace(pod.engine.model(), server=0) for pod in rig.pods]
    assert one == other


async def test_a_model_changes_with_its_revision_and_not_with_a_restart_of_every_node(rig, later):
    await rig.start()
    refused = await later({"weights": 1}, disks="empty")
    assert "`revision`" in pod_health(refused.pods[0])["fault"]
    upgraded = await later({"weights": 1}, revision="2")
    assert outcome(await upgraded.sites[0].run(GREEDY)) == reply_to(GREEDY | {"weights": 1})
    assert upgraded.pods[0].engine.model().identity.id != rig.pods[0].engine.model().identity.id
    assert upgraded.calls[0]["cache_salt"].endswith(f"{upgraded.pods[0].engine.model().identity.id:016x}")


@pytest.mark.parametrize("revision", ["", "1"])
async def test_a_new_start_of_up_takes_other_weights_only_if_nothing_is_declared(rig, later, revision):
    rig.launched_ms = 1
    await rig.start(revision=revision)
    first = rig.pods[0].engine.model().identity
    same = await later({}, launched_ms=2, revision=revision)
    assert same.pods[0].engine.model().identity.id == first.id
    assert (await later({"weights": 1}, launched_ms=2, revision=revision)).pods[0].engine.fault
    other = await later({"weights": 1}, launched_ms=3, revision=revision)
    assert bool(other.pods[0].engine.fault) == bool(revision)


async def test_a_pod_that_was_added_to_up_stops_serving_once_up_has_another_model(rig, later, monkeypatch):
    monkeypatch.setattr(identity, "FOLLOW_S", 0.05)
    await rig.start()
    await later({"weights": 1}, disks="up", launched_ms=1)
    await eventually(lambda: all("other weights" in pod.engine.fault for pod in rig.pods))


@pytest.mark.parametrize("weights", [0, 1])
async def test_a_pod_that_restarts_without_the_store_goes_by_its_own_copy(rig, later, weights):
    await rig.start()
    rig.store.is_away = True
    assert bool((await later({"weights": weights})).pods[0].engine.fault) == bool(weights)


@pytest.mark.parametrize("disks", [".", "empty"])
async def test_a_pod_that_restarts_reads_the_kv_events_from_their_start_once_it_knows_its_salts(
    rig, later, monkeypatch, disks
):
    async def subscribe(subscriber):
        note_era(subscriber)

    def note_era(subscriber):
        eras.append(subscriber._on_event.__self__._era)

    await rig.start()
    eras = []
    monkeypatch.setattr(EventSubscriber, "keep_receiving", subscribe)
    monkeypatch.setattr(EventSubscriber, "start_again", note_era)
    await later({}, disks=disks)
    assert eras[-1] == rig.pods[0].engine._client.leases.era() != b""


async def test_a_pod_with_no_copy_waits_for_the_store_and_says_so(rig):
    rig.store.is_away = True
    site = await rig.start(serves=False)
    assert all("the store" in pod_health(pod)["fault"] for pod in rig.pods)
    rig.store.is_away = False
    await eventually(site.core.pool.availability.has_pods)
    assert outcome(await site.run(GREEDY)) == reply_to(GREEDY)


async def test_the_older_record_stands_if_another_was_made_in_a_store_that_had_lost_it(
    rig, later, monkeypatch
):
    monkeypatch.setattr(identity, "FOLLOW_S", 0.05)
    await rig.start()
    newcomer = await later({"weights": 1}, disks="empty", store=(emptied := MemoryStore()))
    loads = [each.pods[0].reporter.load() for each in (newcomer, rig, newcomer)]
    models = ServedModels()
    assert [models.judge(load).open for load in loads] == [True, True, False]
    rig.store.read, rig.store.swap = emptied.read, emptied.swap
    await eventually(lambda: "other weights" in newcomer.pods[0].engine.fault)
    assert not rig.pods[0].engine.fault


def replace_the_model(rig):
    """As when `up` starts again with another model, beside nodes that were added to it."""
    ((key, entry),) = rig.store.entries.items()
    old = msgspec.json.decode(entry.value, type=IdentityRecord)
    evidence = replace(old.evidence, source="maker/next")
    new = replace(old, id=old.id ^ 2, launched_ms=1, evidence=evidence)
    rig.store.swap(key, msgspec.json.encode(new), entry.revision, lambda _: None)
    rig.set_all(model_source="maker/next", is_dead=False, started_s=2e9)


async def test_a_sampled_reply_is_not_continued_by_the_model_that_replaces_its_own(rig, monkeypatch):
    monkeypatch.setattr(identity, "FOLLOW_S", 0.05)
    del rig.engines[1]
    rig.set_all(repeats_itself=False, token_s=0.01, breaks_after=10, dies_as_it_breaks=True)
    site, (engine,) = await rig.start(), rig.engines
    heard = await site.open(completion(50))
    await eventually(lambda: engine.is_dead)
    replace_the_model(rig)
    assert ((await heard.until()).ending, len(engine.replies)) == ("resume_mismatch", 1)
    assert (await site.run(completion())).ending == "length"


@pytest.mark.parametrize(("is_replaced", "ending"), [(False, "length"), (True, "resume_mismatch")])
async def test_nor_is_one_that_is_resumed_at_another_scheduler(rig, monkeypatch, is_replaced, ending):
    monkeypatch.setattr(identity, "FOLLOW_S", 0.05)
    del rig.engines[1]
    rig.set_all(repeats_itself=False)
    site, body = await rig.start(), completion(40)
    rig.set_all(token_s=0.02, breaks_after=30)
    heard = await (await site.open(body)).until(lambda heard: heard.tokens)
    await heard.response.aclose()
    await eventually(lambda: not rig.pods[0].jobs_now)
    if is_replaced:
        replace_the_model(rig)
        models = rig.sites[1].core.pool.cluster_state.models.named
        await eventually(lambda: all(model.identity.rank[0] for model in models.values()))
    again = await rig.sites[1].run(body, last_event_id=heard.marks[-1][0], x_is_latest="1")
    assert (again.ending, len(rig.engines[0].replies) == 1) == (ending, is_replaced)


async def test_a_draining_pod_is_not_healthy(rig):
    await rig.start()
    rig.pods[0].on_message("world", Drain(term=0, within_s=5))
    await eventually(lambda: not rig.pods[0].open)
    assert [pod_health(pod).get("fault") for pod in rig.pods] == ["it is draining", None]


def test_a_record_of_the_first_format_opens():
    stored = b"""{"version": 1, "id": 7, "launched_ms": 0, "recorded_ms": 5, "evidence": {"source": "m",
        "config_sha256": "a", "weights_sha256": "b", "logprobs": [-1.5], "noise": 0.0, "long_logprobs": [],
        "long_noise": 0.0, "sliding_window": "None", "defaults": {"temperature": 0.6}, "samples_plainly": false}}"""
    record = msgspec.json.decode(stored, type=IdentityRecord)
    assert (record.identity.id, record.evidence.weights_sha256, record.evidence.defaults.temperature) == (
        7,
        "b",
        0.6,
    )
