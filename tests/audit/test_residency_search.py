"""The residency audit finds content that is planted in what crossed a link, or in a file."""

from array import array

import pytest

from tools.audit.oracle import Oracle
from tools.audit.residency import Call, escapes

ORACLE = Oracle({token: f" w{token}" for token in range(1000, 5096)})
BOUND = Call("key", {"prompt": [1001, 1002, 1003, 1004], "max_tokens": 8, "ignore_eos": True})
CONTROL = Call("key", BOUND.body | {"prompt": [2001, 2002, 2003]})


def packed(tokens):
    return b"odd" + array("I", tokens).tobytes() + b"more"


def reply_of(call):
    return ORACLE.reply(call.body["prompt"], call.body).tokens


PLANTED = {
    "": ("tap/eu-west.eu-north.1", packed(BOUND.body["prompt"])),
    "a bound prompt left eu": ("tap/eu-north.us-east.1", packed(BOUND.body["prompt"][1:])),
    "a bound reply left eu": ("tap/eu-west.us-east.1", packed(reply_of(BOUND)[4:7])),
    "KV cache left eu": ("tap/eu-west.us-east.1", b"\x96\xacRemoteBlocks"),
    "holds content": ("state/spool", packed(reply_of(BOUND))),
    "did not find": ("tap/eu-west.us-east.0", b""),
}


@pytest.mark.parametrize(("words", "planted"), PLANTED.items())
def test_what_is_planted_is_found(tmp_path, words, planted):
    control = [
        ("tap/eu-west.us-east.0", packed(CONTROL.body["prompt"])),
        ("tap/us-east.eu-west.0", packed(reply_of(CONTROL))),
    ]
    for name, data in (*control, planted):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(data)
    found = list(escapes(tmp_path, ORACLE, [BOUND], CONTROL))
    assert [words in each for each in found] == [True] * bool(words)
