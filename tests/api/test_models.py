"""Several models behind one API server, and aliases that move between them."""

import asyncio
import json
import re
from collections import Counter
from hashlib import sha256
from itertools import product
from pathlib import Path
from random import Random
from shutil import copytree

import pytest
from msgspec.structs import replace

from lanternfall.api.models import ModelDirectory, load_offering, model_digests, packed_alphabets
from lanternfall.api.options.body import read_fields
from lanternfall.api.options.fields import read_options
from lanternfall.api.prompt.tokenizer import forget_files, load_tokenizer
from lanternfall.config.aliases import model_for
from lanternfall.config.catalog import catalog_of, founded, succeeding
from lanternfall.config.errors import InputError
from lanternfall.config.models import Model
from lanternfall.protocol import reference
from lanternfall.protocol.node import ClusterConfig
from lanternfall.runtime.tls import key_for
from tests.api.rig import FLEET, TOKENIZER, completion, tenant

OLD, NEW = Model(name="lanternfall"), Model(name="maker/v2")


def reply_of(name, prompt=(1, 2, 3), tokens=20, tokenizer=TOKENIZER):
    salt = 0 if name == OLD.name else int.from_bytes(sha256(name.encode()).digest()[:8], "little")
    return reference.reply(prompt, tokenizer.alphabet, tokens, ignore_eos=True, salt=salt)[0]


async def get(site, path):
    return await site.http.get(site.url + path, headers={"Authorization": "Bearer ada"})


@pytest.fixture
def small(tmp_path):
    """A model with a tokenizer, a template and a window of its own."""
    pairs, triples = (["".join(letters) for letters in product("abc", repeat=n)] for n in (2, 3))
    words = ["▁" + letters for letters in (*"abc", *pairs, *triples)]
    vocabulary = {piece: n for n, piece in enumerate(["!", "▁", *"abc", *words])}
    spaces = {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "always", "split": True}
    model = {"type": "BPE", "vocab": vocabulary, "merges": [[word[:-1], word[-1]] for word in words]}
    (tmp_path / "tokenizer.json").write_text(
        json.dumps({"version": "1.0", "model": model, "pre_tokenizer": spaces, "decoder": spaces})
    )
    (tmp_path / "chat_template.jinja").write_text("{{ messages[0].content }}!")
    return Model(name="small", tokenizer=str(tmp_path / "tokenizer.json"), max_context_tokens=64)


async def test_streams_of_two_tokenizers_in_one_table_are_each_spelled_by_their_own(rig, small):
    site = await rig.start(stepping=True)
    await site.publish(models=(OLD, small))
    streams = [await site.open(completion(model=model.name)) for model in (OLD, small, OLD, small)]
    while site.core.jobs:
        site.core.emit(3)
    for heard, model in zip(streams, (OLD, small) * 2, strict=True):
        await heard.until()
        tokenizer = load_tokenizer(model.tokenizer)
        assert heard.tokens == reply_of(model.name, tokenizer=tokenizer)
        assert (heard.text, heard.events[0]["model"]) == (tokenizer.decode(heard.tokens), model.name)
    page = (await get(site, "/metrics")).text
    for name in (OLD.name, small.name):
        assert f'vllm:generation_tokens_total{{model_name="{name}"}} 40.0' in page
        assert f'vllm:request_success_total{{finished_reason="length",model_name="{name}"}} 2.0' in page


async def test_each_model_has_its_own_template_vocabulary_and_window(site, small):
    await site.publish(models=(OLD, small, replace(NEW, max_context_tokens=256_000)))
    chat = {"model": "small", "messages": [{"role": "user", "content": "aaa aab"}]}
    answer = (await site.http.post(f"{site.url}/tokenize", json=chat)).json()
    assert (answer["tokens"], answer["max_model_len"]) == ([17, 18, 0], 64)
    long = [100_000] * 255_980
    for model, prompt in (("small", [5] * 64), ("small", [1000]), (OLD.name, long), (NEW.name, [*long, 5])):
        assert (await site.open(completion(model=model, prompt=prompt))).response.status_code == 400
    assert (await site.run(completion(model=NEW.name, prompt=long))).tokens == reply_of(NEW.name, long)


def test_a_pod_gets_its_models_alphabet_without_the_tokenizers_files(small):
    fleet = replace(FLEET, models=(OLD, small))
    config = ClusterConfig(
        replace(fleet, alphabets=packed_alphabets(fleet, TOKENIZER.alphabet.tobytes())),
        b"",
        TOKENIZER.alphabet,
    )
    for model in fleet.model_named.values():
        assert config.for_model(model).alphabet.tolist() == load_tokenizer(model.tokenizer).alphabet.tolist()


async def test_the_list_of_models_follows_publications(site):
    await site.publish(models=(OLD, NEW), aliases={"chat": {OLD.name: 3, NEW.name: 1}})
    cards = (await get(site, "/v1/models")).json()["data"]
    assert [card["id"] for card in cards] == [OLD.name, NEW.name, "chat"]
    assert cards[2]["alias_for"] == {OLD.name: 0.75, NEW.name: 0.25}
    assert (await get(site, "/v1/models/maker%2Fv2")).json() == cards[1]
    await site.publish(models=(OLD,), aliases={})
    assert (await get(site, "/v1/models/maker/v2")).status_code == 404
    assert (await site.open(completion(model="chat"))).response.status_code == 404


async def test_a_model_whose_files_are_missing_changes_nothing(site, tmp_path):
    with pytest.raises(InputError, match="absent"):
        await site.publish(models=(replace(NEW, tokenizer=str(tmp_path / "absent.json")),))
    assert (await site.run(completion(model=OLD.name))).tokens == reply_of(OLD.name)


async def test_a_resume_stays_on_its_model_after_that_is_rolled_back_and_removed(rig):
    first, second, behind = await rig.start("a", stepping=True), await rig.start("b"), await rig.start("c")
    for site in (first, second):
        await site.publish(models=(OLD, NEW), aliases={OLD.name: {NEW.name: 1}})
    body = completion(model=OLD.name)
    heard = await first.open(body)
    first.core.emit(5)
    await heard.until(lambda heard: heard.tokens)
    await second.publish(models=(OLD,), aliases={})
    assert (await second.run(body)).tokens == reply_of(OLD.name)
    last = heard.marks[-1][0]
    assert (await behind.open(body, last_event_id=last)).response.status_code == 503
    assert (await second.open(body | {"model": "other"}, last_event_id=last)).response.status_code == 400
    rest = await second.run(body, last_event_id=last)
    assert heard.tokens + rest.tokens == reply_of(NEW.name)


def test_an_alias_splits_conversations_by_weight_and_moves_only_those_that_it_must():
    def choices(share, later_turns=()):
        aliases = {"chat": {OLD.name: 1 - share, NEW.name: share}}
        directory = ModelDirectory(replace(FLEET, models=(OLD, NEW), aliases=aliases))
        system = {"role": "system", "content": f"It is {len(later_turns)} o'clock."}
        chats = [[system, {"role": "user", "content": f"Question {n}"}, *later_turns] for n in range(4000)]
        bodies = [json.dumps({"model": "chat", "messages": messages}).encode() for messages in chats]
        return [
            directory.for_request(read_options(read_fields(body), len(body)), "ada").name for body in bodies
        ]

    tenth, half = choices(0.1), choices(0.5)
    assert (tenth.count(NEW.name), half.count(NEW.name)) == pytest.approx((400, 2000), abs=90)
    assert not Counter(zip(tenth, half, strict=True))[NEW.name, OLD.name]
    assert (
        choices(0.1, [{"role": "assistant", "content": "Yes."}, {"role": "user", "content": "Why?"}]) == tenth
    )
    assert set(choices(0)) == {OLD.name}


def published(*models):
    """The keys that `publish` would send, from the files as they are now."""
    forget_files()
    return {"models": models, "model_digests": model_digests(replace(FLEET, models=models))}


async def prompt_of(site, model):
    chat = {"model": model.name, "messages": [{"role": "user", "content": "aaa"}]}
    return (await site.http.post(f"{site.url}/tokenize", json=chat)).json()["tokens"]


async def test_a_publication_is_taken_up_once_a_file_that_was_half_copied_is_whole(site, small):
    keys, path = published(OLD, small), Path(small.tokenizer)
    whole = path.read_bytes()
    path.write_bytes(whole[:100])
    forget_files()
    with pytest.raises(InputError, match="differ here"):
        await site.publish(**keys)
    path.write_bytes(whole)
    await site.publish(**keys)
    assert await prompt_of(site, small) == [17, 0]


async def test_files_that_are_replaced_serve_a_new_model_and_change_no_old_one(site, small, tmp_path):
    first = published(OLD, small)
    await site.publish(**first)
    (tmp_path / "chat_template.jinja").write_text("{{ messages[0].content }}!!")
    second = published(OLD, small, successor := replace(small, name="small-2"))
    second["model_digests"] |= first["model_digests"]
    await site.publish(**second)
    assert (await prompt_of(site, small), await prompt_of(site, successor)) == ([17, 0], [17, 0, 0])


def test_a_new_version_with_a_copy_of_the_tokenizer_takes_no_memory_for_it(small, tmp_path, tmp_path_factory):
    folder = copytree(tmp_path, tmp_path_factory.mktemp("next"), dirs_exist_ok=True)
    successor = replace(small, name="small-2", tokenizer=str(folder / "tokenizer.json"))
    old = load_offering(replace(FLEET, models=(small,))).named[small.name]
    fleet = replace(FLEET, models=(successor,))
    assert load_offering(fleet, [old]).named[successor.name].tokenizer is old.tokenizer
    (folder / "generation_config.json").write_text('{"eos_token_id": 0}')
    assert load_offering(fleet, [old]).named[successor.name].tokenizer.stop_tokens == {0: 0}


def after_publishing(fleet, **keys):
    new = replace(FLEET, **keys)
    new = founded(new, "model", model_digests(new))
    return catalog_of(succeeding(fleet or new, new, is_running=True)).over(FLEET)


def test_no_model_both_loses_and_gains_conversations_however_the_weights_change():
    rng, fleet, before = Random(0), None, []
    random_steps = [[rng.choice([0, 1, 2, 5]) for _ in "abcd"] for _ in range(30)]
    for step in filter(any, [[50, 50, 0, 0], [50, 0, 50, 0], [0, 50, 50, 0], *random_steps]):
        weights = dict(zip("abcd", step, strict=True))
        fleet = after_publishing(fleet, aliases={"chat": weights})
        after = [model_for(b"%d" % n, weights, fleet.alias_splits.get("chat")) for n in range(1000)]
        moves = [(old, new) for old, new in zip(before, after, strict=False) if old != new]
        assert {old for old, _ in moves}.isdisjoint(new for _, new in moves)
        for name, weight in weights.items():
            assert after.count(name) == pytest.approx(1000 * weight / sum(step), abs=60 * bool(weight))
        before = after


async def test_a_removed_models_stream_is_resumed_at_a_scheduler_that_started_later(rig):
    first, body = await rig.start("a"), completion(model=NEW.name)
    await first.publish(models=(OLD, NEW))
    event_id, position = (await first.run(body)).marks[1]
    fleet = after_publishing(after_publishing(None, models=(OLD, NEW)), models=(OLD,))
    later = await rig.start("b")
    await later.publish(removed_models=after_publishing(fleet, models=(OLD,)).removed_models)
    async with asyncio.timeout(30):
        while (resumed := await later.open(body, last_event_id=event_id)).response.status_code == 503:
            await asyncio.sleep(0.05)
    assert (await resumed.until()).tokens == reply_of(NEW.name)[position:]
    assert (await later.open(body)).response.status_code == 404


@pytest.mark.parametrize("first", ["a", "▁a"])
async def test_a_prompt_of_ids_is_echoed_as_its_sentencepiece_tokenizer_decodes_it(site, small, first):
    """A Metaspace decoder that prepends a space to every text drops that of the first token."""
    await site.publish(models=(OLD, small))
    vocabulary = json.loads(Path(small.tokenizer).read_text())["model"]["vocab"]
    body = completion(1, model="small", prompt=[vocabulary[first], vocabulary["▁b"]])
    reply = (await site.run(body)).text
    assert (await site.run(body | {"echo": True})).text == "a b" + reply


@pytest.mark.parametrize(
    ("adas", "public"),
    [(None, {OLD.name, "secret"}), ((OLD.name, "secret"), {OLD.name}), (("secret",), set())],
)
async def test_a_stranger_cannot_tell_a_private_model_from_none(site, adas, public):
    async def answer_to(name, **headers):
        answer = await site.http.post(
            f"{site.url}/tokenize", json={"model": name, "prompt": "a"}, headers=headers
        )
        return answer.status_code, answer.text

    models = (OLD, Model(name="secret"))
    await site.publish(
        models=models, tenants=(tenant("ada", models=("secret",)), tenant("bob", models=(OLD.name,)))
    )
    await site.publish(models=models, tenants=(tenant("ada", models=adas),))
    wrong = await answer_to("secreu")
    assert {name for name in (OLD.name, "secret") if await answer_to(name) != wrong} == public
    assert (wrong[0], (await answer_to(None))[0]) == (404, 200)
    assert (await answer_to("secret", authorization="Bearer ada"))[0] == 200

    async def labels_for(key):
        page = (await site.http.get(f"{site.url}/metrics", headers={"authorization": f"Bearer {key}"})).text
        return set(re.findall(r'(?:model_name|request_model)="(.*?)"', page))

    labels = await labels_for("none")
    assert (len(labels), labels & {OLD.name, "secret"}, await labels_for("ada")) == (2, public, labels)
    for purpose in ("operator", "dashboard"):
        assert await labels_for(key_for(purpose, site.core.config.secret)) == {OLD.name, "secret"}
