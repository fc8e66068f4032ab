"""How commands combine with each other, and with the fleet file."""

from functools import reduce
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.cluster.tenants.edits import edited
from lanternfall.config.directory import TenantDirectory
from lanternfall.config.errors import InputError
from lanternfall.config.tenant_records import TenantRecord, decode_record
from lanternfall.config.tenants import Tenant, key_digest
from tests.api.rig import tenant
from tests.cluster.tenants.rig import FLEET, edit


def after(*edits, directory=None):
    directory = directory or TenantDirectory(FLEET)
    for each in edits:
        directory.merge([edited(each, directory, FLEET, now_ms=0)])
    return directory


def owners(directory, *keys):
    return [(owner := directory.owner_of(key_digest(key.encode()))) and owner.name for key in keys]


def publish(directory, *tenants):
    directory.set_fleet(replace(FLEET, tenants=tenants))


REFUSED = {
    "a name in the file": ([edit("add", "ada", "new")], "exists already"),
    "a name that was added": ([edit("add", "x", "one"), edit("add", "x", "two")], "exists already"),
    "a name that was removed": (
        [edit("add", "x", "one"), edit("remove", "x"), edit("add", "x", "two")],
        "another tenant's name",
    ),
    "a key for a tenant of the file": ([edit("add-key", "ada", "extra")], "come from the fleet file"),
    "such a key beside a setting": ([edit("set", "ada", "extra", weight="2")], "come from the fleet file"),
    "a limit on no model": ([edit("set", "ada", **{"model_tokens_per_min.": "null"})], "no setting"),
    "a point between thousands": ([edit("set", "ada", max_tokens_per_min="90.000")], "with no point"),
    "a setting that would be ignored": ([edit("revoke", "ada", weight="2")], "takes no settings"),
    "an addition that comes again after a change": (
        [
            edit("add", "x", "one", weight="2"),
            edit("set", "x", weight="3"),
            edit("add", "x", "one", weight="2"),
        ],
        "exists already",
    ),
    "another tenant's key": ([edit("add", "x", "ada")], "belongs to ada"),
    "a revoked key": ([edit("revoke", "ada"), edit("add", "x", "ada")], "was revoked"),
    "no such tenant": ([edit("remove", "x")], "no tenant named x"),
    "no such key": ([edit("revoke", "ada", "bob")], "ada has no key"),
    "no such setting": ([edit("set", "ada", key_sha256="0")], "no setting"),
    "no such model": ([edit("set", "ada", **{"model_tokens_per_min.gpt-4.1": "5"})], "names gpt-4.1"),
    "not a number": ([edit("set", "ada", weight="nan")], "weight"),
    "out of range": ([edit("set", "ada", max_tokens_per_min="0")], "max_tokens_per_min"),
    "an objective that cannot be met": (
        [edit("set", "ada", **{"objectives.ttft_base_ms": "1"})],
        "must be above",
    ),
}


@pytest.mark.parametrize(("edits", "complaint"), REFUSED.values(), ids=REFUSED)
def test_a_wrong_edit_is_refused(edits, complaint):
    directory = after(*edits[:-1])
    with pytest.raises(InputError, match=complaint):
        after(edits[-1], directory=directory)


def test_a_setting_by_command_goes_before_the_files_until_it_is_given_up():
    directory = after(edit("set", "ada", weight="3", max_streams="none", **{"objectives.shed": "0"}))
    publish(directory, tenant("ada", weight=2, max_streams=5, max_tokens_per_min=9))
    ada = directory.in_force["ada"]
    assert (ada.weight, ada.max_streams, ada.max_tokens_per_min) == (3, None, 9)
    assert directory.objectives_of("ada").shed == 0
    assert after(edit("set", "ada", weight=""), directory=directory).weight_of("ada") == 2


def test_no_file_brings_back_a_revoked_key_or_a_removed_tenant():
    directory = after(edit("revoke", "ada", "ada"), edit("remove", "bob"))
    publish(directory, replace(tenant("ada"), name="renamed"), replace(tenant("fresh"), name="bob"))
    assert owners(directory, "ada", "bob", "fresh") == [None, None, None]


def test_a_publication_drops_only_the_files_own_tenants():
    directory = after(edit("set", "bob", weight="2"), edit("add", "x", "x"))
    publish(directory, tenant("ada"))
    assert owners(directory, "bob", "x") == [None, "x"]
    with pytest.raises(InputError, match="another tenant's name"):
        after(edit("add", "bob", "new"), directory=directory)


def test_a_key_that_the_file_gives_to_a_second_tenant_works_for_neither():
    directory = after(edit("add", "x", "shared"))
    publish(directory, tenant("shared"))
    assert owners(directory, "shared") == [None]


@pytest.mark.parametrize(("last", "owner"), [(edit("revoke", "x", "one"), "x"), (edit("remove", "x"), None)])
def test_edits_may_be_repeated_and_their_records_may_arrive_in_any_order(last, owner):
    directory, records = TenantDirectory(FLEET), []
    for each in (
        edit("add", "x", "one", weight="5"),
        edit("add-key", "x", "two"),
        edit("add-key", "x", "three"),
        edit("revoke", "x", "two"),
        edit("set", "x", max_streams="4", weight=""),
        last,
    ):
        records.append(after(each, directory=directory).record_of("x"))
        assert after(each, directory=directory).record_of("x") == records[-1]
    assert owners(directory, "one", "two", "three") == [None, None, owner] and directory.weight_of("x") == 1
    for order in permutations(records):
        (other := TenantDirectory(FLEET)).merge(order)
        assert other.encoded == directory.encoded


def test_a_record_of_the_first_version_is_read():
    keys, revoked = key_digest(b"new"), key_digest(b"ada")
    content = (
        f'{{"version":1,"name":"ada","is_added":true,"keys":["{keys}"],"revoked":["{revoked}"],'
        '"settings":{"weight":"2"},"settings_at_ms":7}'
    )
    (directory := TenantDirectory(FLEET)).merge([decode_record(content)])
    assert (owners(directory, "ada", "new"), directory.weight_of("ada")) == ([None, "ada"], 2)


@pytest.mark.parametrize("word", ["none", "null", "None"])
def test_no_word_for_an_absent_value_names_a_cache_domain(word):
    directory = after(edit("add", "x", "x", cache_domain=word))
    directory.merge([TenantRecord(version=1, name="ada", settings={"cache_domain": word})])
    assert [directory.in_force[name].cache_domain for name in ("x", "ada")] == [None, None]


def test_a_stored_setting_that_is_bad_is_named_and_passed_over_and_can_be_withdrawn(caplog):
    settings = {"model_tokens_per_min.": "null", f"model_tokens_per_min.{FLEET.model}": "5"}
    (directory := TenantDirectory(FLEET)).merge([TenantRecord(version=1, name="ada", settings=settings)])
    assert directory.in_force["ada"].model_tokens_per_min == {FLEET.model: 5}
    assert "'model_tokens_per_min.' of the tenant 'ada'" in caplog.text
    after(edit("set", "ada", **{"model_tokens_per_min.": ""}), directory=directory)
    assert not directory.record_of("ada").bad_settings()


def test_an_edit_after_a_restore_undoes_no_edit_of_another_setting():
    backup = after(edit("add", "x", "one", max_streams="4")).record_of("x")
    (kept := TenantDirectory(FLEET)).merge([backup])
    (restored := TenantDirectory(FLEET)).merge([backup])
    kept.merge([edited(edit("set", "x", models="lanternfall", max_streams=""), kept, FLEET, now_ms=10)])
    restored.merge([edited(edit("set", "x", weight="2"), restored, FLEET, now_ms=20)])
    restored.merge([kept.record_of("x")])
    assert restored.record_of("x").settings == {"models": "lanternfall", "weight": "2"}


@pytest.mark.parametrize("seed", range(30))
def test_records_that_were_edited_apart_merge_alike_in_any_order(seed):
    """Some pass through release 0.4.0, which drops their dates."""
    rng, records = Random(seed), [TenantRecord(version=1, name="x")]
    for _ in range(12):
        holder = Tenant(name="x", generation=rng.choice([1, 1, 2]))
        given = {rng.choice(["geos", "weight"]): rng.choice(["", "1", "2"])}
        record = rng.choice(records).with_settings(holder, given, now_ms=rng.randrange(20))
        records.append(replace(record, dates_ms={}) if rng.random() < 0.2 else record)
    merged = {reduce(TenantRecord.merged_with, rng.sample(records, 13)).encode() for _ in range(20)}
    assert len(merged) == 1
    whole = decode_record(merged.pop())
    assert all(whole.merged_with(each).encode() == whole.encode() for each in records)
    assert whole.set_at_ms("geos") == max(each.set_at_ms("geos") for each in records)
