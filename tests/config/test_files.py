"""A file as people save it reads as a clean one does, or is refused with its cause."""

import msgspec
import pytest
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.loader import BUILT_IN, checked, load_fleet
from lanternfall.config.tenants import Tenant

LAPTOP = load_fleet("laptop")
TEXTS = {"toml": BUILT_IN["laptop"].read_text(), "JSON": msgspec.json.encode(LAPTOP).decode()}


@pytest.mark.parametrize("suffix", TEXTS)
@pytest.mark.parametrize(("encoding", "newline"), [("utf-8-sig", "\n"), ("utf-8", "\r\n"), ("utf-8", "\r")])
def test_a_byte_order_mark_and_line_endings_change_nothing(tmp_path, suffix, encoding, newline):
    (path := tmp_path / f"fleet.{suffix}").write_text(TEXTS[suffix], encoding, newline=newline)
    assert load_fleet(str(path)) == LAPTOP


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_another_encoding_is_refused_with_the_cure(tmp_path, encoding):
    (path := tmp_path / "fleet.toml").write_text("# Zürich\n" + TEXTS["toml"], encoding)
    with pytest.raises(InputError, match="save the file as UTF-8"):
        load_fleet(str(path))


def test_only_keys_whose_whole_digests_are_equal_are_duplicates():
    def with_keys(*endings):
        tenants = (Tenant(name=f"t{n}", key_sha256=("0" * 63 + end,)) for n, end in enumerate(endings))
        return checked(replace(LAPTOP, tenants=tuple(tenants)), "fleet")

    assert len(with_keys("1", "2").tenants) == 2
    with pytest.raises(InputError, match="twice"):
        with_keys("1", "1")


MISTAKES = {
    "a null in a path": ("toml", 'tokenizer = "\\u0000"\n' + TEXTS["toml"], "null character"),
    "a key that is repeated": ("json", '{"name": "a", ' + TEXTS["JSON"][1:], "has the key `name` twice"),
    "a line break after a name": (
        "toml",
        TEXTS["toml"] + '[[tenants]]\nname = "a\\n"',
        "ends with a line break",
    ),
    "a point in a bare name": (
        "toml",
        TEXTS["toml"] + "[aliases]\nbest = { qwen2.5-7b = 1 }",
        "best.qwen2.5-7b",
    ),
}


@pytest.mark.parametrize(("suffix", "text", "complaint"), MISTAKES.values(), ids=MISTAKES)
def test_a_mistake_is_refused_by_name(tmp_path, suffix, text, complaint):
    (path := tmp_path / f"fleet.{suffix}").write_text(text)
    with pytest.raises(InputError, match=complaint):
        load_fleet(str(path))
