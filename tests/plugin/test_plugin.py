"""What can be checked of `lanternfall-vllm` without vLLM. `tests/real/test_plugin.py` has the rest."""

import ast
import asyncio
import os
import subprocess
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest

import lanternfall_vllm
from lanternfall_vllm import continuation, door, hooks, shelf
from lanternfall_vllm.continuation.frontend import UnmergedOutputs
from lanternfall_vllm.continuation.options import DELIVERED, BadOption, read_options, seal, sealed_tokens

FOLDER = Path(lanternfall_vllm.__file__).parent


class Engine:
    kv_transfer_config = None

    def step(self, tokens):
        return tokens

    def configure(self):
        self.is_configured = True


def doubled(original, engine, tokens):
    return 2 * original(engine, tokens)


def hooked():
    return [name for name, method in vars(Engine).items() if hasattr(method, "lanternfall_hook")]


@pytest.fixture
def vllm(monkeypatch):
    module = SimpleNamespace(__version__=lanternfall_vllm.TESTED_VERSIONS[-1], Engine=Engine)
    monkeypatch.setitem(sys.modules, "vllm", module)
    monkeypatch.setattr(hooks, "resolve_name", lambda name: _attribute(module, name.partition(":")[2]))
    monkeypatch.setattr(Engine, "step", Engine.step)
    monkeypatch.setattr(continuation, "HOOKS", {"vllm:Engine.step": doubled})
    monkeypatch.setattr(door, "HOOKS", {})
    monkeypatch.setattr(Engine, "configure", Engine.configure)
    monkeypatch.setattr(shelf, "HOOKS", dict.fromkeys(["vllm:Engine.configure"], *shelf.HOOKS.values()))
    return module


def _attribute(owner, path):
    name, _, rest = path.partition(".")
    return _attribute(getattr(owner, name), rest) if rest else getattr(owner, name)


@pytest.mark.parametrize("build", ["", "+cpu"])
def test_it_is_on_for_a_tested_version_and_only_once(vllm, build):
    vllm.__version__ += build
    lanternfall_vllm.register()
    lanternfall_vllm.register()
    assert Engine().step(1) == 2 and hooked() == ["step", "configure"]


@pytest.mark.parametrize("version", ["0.31.0", "0.32.1", "0.32.0rc1", "0.32.0.dev7+g1a2b", "dev"])
def test_it_stays_off_on_any_other_and_says_why(vllm, version, caplog):
    vllm.__version__ = version
    lanternfall_vllm.register()
    assert not hooked() and f"and this is {version}" in caplog.text


@pytest.mark.parametrize("ability", [continuation, door, shelf])
def test_it_changes_nothing_if_one_of_the_internals_is_missing(vllm, ability, caplog):
    ability.HOOKS["vllm:Engine.gone"] = doubled
    lanternfall_vllm.register()
    assert not hooked() and "is off" in caplog.text


@pytest.mark.parametrize("size", ["", "0"])
def test_an_engine_that_was_given_no_shelf_gets_no_connector(vllm, monkeypatch, size):
    monkeypatch.setenv("LANTERNFALL_SHELF_GB", size)
    lanternfall_vllm.register()
    (engine := Engine()).configure()
    assert vars(engine) == {"is_configured": True}


# What each module may import beyond Python. vLLM cannot run without any of these, and loads the modules by itself.
LIBRARIES = {"connector": {"vllm"}, "worker": {"vllm", "torch"}, "pages": {"numpy"}}


def test_it_installs_nothing_and_only_its_connector_imports_what_vllm_has():
    for path in FOLDER.rglob("*.py"):
        nodes = list(ast.walk(ast.parse(path.read_text())))
        names = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
        names += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
        imported = {name.partition(".")[0] for name in names} - sys.stdlib_module_names - {"lanternfall_vllm"}
        assert imported == (LIBRARIES.get(path.stem, set()) if path.parent.name == "shelf" else set()), path
    assert tomllib.loads((FOLDER.parent / "pyproject.toml").read_text())["project"]["dependencies"] == []


def test_on_an_untested_vllm_it_needs_nothing_but_python_and_that_version(tmp_path):
    """The interpreter has no installed packages, and this vLLM has nothing but its version."""
    (tmp_path / "vllm.py").write_text("__version__ = '0.33.0'")
    settings = {"PYTHONPATH": f"{tmp_path}:{FOLDER.parent}", "LANTERNFALL_SHELF_GB": "1"}
    command = [sys.executable, "-BSc", "import lanternfall_vllm; lanternfall_vllm.register()"]
    ran = subprocess.run(command, env=os.environ | settings, capture_output=True, text=True, check=True)
    assert "and this is 0.33.0" in ran.stderr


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
