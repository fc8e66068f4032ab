"""The manual's examples run as they are printed."""

import subprocess
import sys

import pytest

from lanternfall.config.loader import load_fleet
from lanternfall.protocol import reference
from tests.cluster.live import eventually, patient_fleet, serves_exactly
from tests.test_docs import ROOT, tokens_of


def examples(page, language):
    return [each.content for each in tokens_of(ROOT / page) if each.type == "fence" and each.info == language]


def test_the_example_of_a_fleet_file_loads_with_the_controllers_defaults(tmp_path):
    (fleet,), (sizing, _) = examples("docs/fleet-file.md", "toml"), examples("docs/controller.md", "toml")
    (plain := tmp_path / "plain.toml").write_text(fleet)
    (sized := tmp_path / "sized.toml").write_text(fleet + sizing)
    assert load_fleet(str(sized)).sizing == load_fleet(str(plain)).sizing


@pytest.mark.parametrize("max_tokens", [5, 5000])
def test_the_printed_formula_gives_the_reference_reply(max_tokens):
    (code,), names = examples("docs/model.md", "python"), {}
    exec(code, names)
    prompt, alphabet = [7, 8, 9], reference.STAND_IN_ALPHABET
    assert names["reply"](prompt, alphabet.tolist(), max_tokens) == reference.reply(
        prompt, alphabet, max_tokens
    )


@pytest.mark.live
def test_each_example_of_a_client_prints_the_same_reply(start_cluster, tmp_path):
    (state := tmp_path / ".lanternfall").mkdir()
    cluster = start_cluster(patient_fleet(), state)
    eventually(lambda: serves_exactly(cluster, cluster.nodes("scheduler")[0].url))
    first, second = (
        subprocess.check_output([sys.executable, "-X", "utf8", "-c", code], cwd=tmp_path)
        for page in ("README.md", "docs/try-it.md")
        for code in examples(page, "python")
    )
    assert first == second != b""
