"""What can be checked of `lanternfall-vllm` without vLLM. `tests/real/test_plugin.py` has the rest."""

import ast
import asyncio
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest

import lanternfall_vllm
from lanternfall_vllm import continuation, hooks, shelf
from lanternfall_vllm.continuation.frontend import UnmergedOutputs
from lanternfall_vllm.continuation.options import DELIVERED, BadOption, read_options, seal, sealed_tokens

FOLDER = Path(lanternfall_vllm.__file__).parent


class Engine:
    def step(self, tokens):
        return tokens


def doubled(original, engine, tokens):
    return 2 * original(engine, tokens)


@pytest.fixture
def vllm(monkeypatch):
    module = SimpleNamespace(__version__=lanternfall_vllm.TESTED_VERSIONS[-1], Engine=Engine)
    monkeypatch.setitem(sys.modules, "vllm", module)
    monkeypatch.setattr(hooks, "resolve_name", lambda name: _attribute(module, name.partition(":")[2]))
    monkeypatch.setattr(Engine, "step", Engine.step)
    monkeypatch.setattr(continuation, "HOOKS", {"vllm:Engine.step": doubled})
    monkeypatch.setattr(shelf, "HOOKS", {})
    return module


def _attribute(owner, path):
    name, _, rest = path.partition(".")
    return _attribute(getattr(owner, name), rest) if rest else getattr(owner, name)


@pytest.mark.parametrize("build", ["", "+cpu"])
def test_it_is_on_for_a_tested_version_and_only_once(vllm, build):
    vllm.__version__ += build
    lanternfall_vllm.register()
    lanternfall_vllm.register()
    assert Engine().step(1) == 2


@pytest.mark.parametrize("version", ["0.31.0", "0.32.1", "0.32.0rc1", "0.32.0.dev7+g1a2b", "dev"])
def test_it_stays_off_on_any_other_and_says_why(vllm, version, caplog):
    vllm.__version__ = version
    lanternfall_vllm.register()
    assert Engine().step(1) == 1 and f"and this is {version}" in caplog.text


def test_it_changes_nothing_if_one_of_the_internals_is_missing(vllm, caplog):
    continuation.HOOKS["vllm:Engine.gone"] = doubled
    lanternfall_vllm.register()
    assert Engine().step(1) == 1 and "is off" in caplog.text


def test_it_needs_nothing_but_python_until_vllm_makes_its_connector():
    """The connector's three modules may also use what vLLM itself cannot run without."""
    connectors = {FOLDER / "shelf" / f"{name}.py" for name in ("connector", "pages", "worker")}
    for path in FOLDER.rglob("*.py"):
        nodes = list(ast.walk(ast.parse(path.read_text())))
        names = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
        names += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
        allowed = {"lanternfall_vllm", *(("vllm", "torch", "numpy") if path in connectors else ())}
        assert {name.partition(".")[0] for name in names} - sys.stdlib_module_names <= allowed, path
        assert path in connectors or not {f"lanternfall_vllm.shelf.{each.stem}" for each in connectors} & set(
            names
        )
    assert tomllib.loads((FOLDER.parent / "pyproject.toml").read_text())["project"]["dependencies"] == []


def params(delivered):
    fields = dict.fromkeys(("prompt_logprobs", "prompt_logprob_token_ids"))
    return SimpleNamespace(
        extra_args={DELIVERED: delivered}, max_tokens=5, eos_token_id=1, stop_token_ids=[2], **fields
    )


@pytest.mark.parametrize("delivered", [[100], [-1], [True], [3.0], "abcd", 7, [3, 1], [2], [3] * 4])
def test_tokens_that_the_model_could_not_go_on_from_are_refused(delivered):
    with pytest.raises(BadOption):
        read_options(params(delivered), prompt_tokens=6, vocabulary_size=100, window_tokens=10)


def test_the_core_takes_only_tokens_that_were_checked():
    asked = params([3, 99, 0])
    shared = asked.extra_args  # vLLM gives every prompt of a call the same one.
    assert not sealed_tokens(asked)
    seal(asked, read_options(asked, prompt_tokens=6, vocabulary_size=100, window_tokens=10).delivered)
    assert list(sealed_tokens(asked)) == shared[DELIVERED] == [3, 99, 0]


async def test_a_long_replay_keeps_its_order_and_lets_other_streams_run():
    queue, turns = UnmergedOutputs(), []
    for output in (*range(100), RuntimeError()):
        queue.put(output)
    asyncio.get_running_loop().call_soon(turns.append, "another stream")
    turns += [await queue.get() for _ in range(100)]
    assert turns == ["another stream", *range(100)]
    with pytest.raises(RuntimeError):
        await queue.get()
