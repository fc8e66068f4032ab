"""Which files a machine may come back on, after the cluster's first model was removed."""

from itertools import count
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lanternfall.api.prompt.tokenizer import load_tokenizer, text_digest
from lanternfall.cluster.local import lineage
from lanternfall.cluster.local.layout import Setup, lay_out
from lanternfall.cluster.settings.publish import first_publication
from lanternfall.config.models import Model
from lanternfall.runtime.cores import Cores
from tests.cluster.test_publishing import FLEET, write_tokenizer

NEW = Model(name="new")
CASES = {
    "the model in force": (NEW, False, True),
    "another model of its name": (replace(NEW, revision="other"), False, False),
    "a model that was never published": (Model(name="newer"), False, False),
    "the first had its own tokenizer": (NEW, True, True),
}


@pytest.mark.parametrize(("model", "had_tokenizer", "joins"), CASES.values(), ids=CASES)
async def test_a_machine_joins_if_it_means_the_same_by_its_models(
    model, had_tokenizer, joins, tmp_path, monkeypatch
):
    def setup_of(fleet):
        layout, alphabet = (
            lay_out(fleet, ["127.0.0.1"], count(10_000).__next__),
            load_tokenizer(fleet.tokenizer).alphabet,
        )
        return Setup(layout, b"secret", alphabet, Cores(), tmp_path, 0, text_digest=text_digest(fleet))

    tokenizer = write_tokenizer(tmp_path / "tokenizer.json", "one", "two") if had_tokenizer else None
    first = replace(FLEET, model="old", tokenizer=tokenizer)
    running = setup_of(first_publication(replace(first, models=(first.top_level_model, NEW))).layout.fleet)
    monkeypatch.setattr(
        lineage, "_ask_other_machines", AsyncMock(return_value=[lineage.models_served_by(running)])
    )
    returning = await lineage.in_running_lineage(setup_of(replace(FLEET, models=(model,))))
    assert (returning.config.model_digest == running.config.model_digest) == joins
    pods_config = returning.config.for_model(returning.config.fleet.model_named[model.name])
    assert pods_config.alphabet.tobytes() == load_tokenizer(None).alphabet.tobytes()
