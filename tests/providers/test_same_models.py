"""The chart's comparison of a new volume's models with the ones that are served."""

import pytest

from lanternfall.providers.same_models import first_problem

MODEL = {"model.safetensors": "weights", "config.json": "{}", "tokenizer.json": "{}"}
CASES = {
    "a copy": (MODEL, MODEL | {"README.md": "Moved."}, None),
    "other weights": (MODEL, MODEL | {"model.safetensors": "others"}, "other weights or settings"),
    "another template": (MODEL, MODEL | {"chat_template.jinja": "Hi"}, "other weights or settings"),
    "nothing on either": ({}, {}, "no weights"),
    "a served volume that is lost": ({}, MODEL, "--no-hooks"),
}


@pytest.mark.parametrize(("served", "new", "words"), CASES.values(), ids=CASES)
async def test_only_the_same_files_pass(tmp_path, served, new, words):
    folders = [tmp_path / name for name in "abcd"]
    for folder, files in zip(folders, (MODEL, MODEL, served, new), strict=True):
        folder.mkdir()
        for name, text in files.items():
            (folder / name).write_text(text)
    problem = await first_problem(folders)
    assert words in problem if words else problem is None
