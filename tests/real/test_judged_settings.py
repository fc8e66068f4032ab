"""Each flag and variable of the installed vLLM has been judged: it is harmless, or part of a model's identity."""

import json
import os
import subprocess

from lanternfall.engine.vllm import deciding, harmless, launch
from lanternfall_lab.studies.peers.processes import program

LIST_THEM = """
import json, vllm.envs
from vllm.entrypoints.launchers.cli_args import make_arg_parser
from vllm.utils.argparse_utils import FlexibleArgumentParser
actions = make_arg_parser(FlexibleArgumentParser())._actions
flags = {name: each.default is True for each in actions for name in each.option_strings if name[:5] != "--no-"}
print(json.dumps([flags, [name for name in vllm.envs.environment_variables if name.startswith("VLLM_")]]))
"""


def test_no_setting_is_unjudged_and_none_that_is_listed_has_gone(tools, tmp_path):
    (tmp_path / "vllm.dist-info").mkdir()
    (tmp_path / "vllm.dist-info/METADATA").write_text("Name: vllm\nVersion: 0.32.0+cpu\n")
    env = os.environ | {"PYTHONPATH": str(tmp_path)}
    printed = subprocess.check_output([program(tools, "vllm"), "-c", LIST_THEM], env=env)
    flags, variables = json.loads(printed.splitlines()[-1])
    judged = {name.lstrip("-") for name in (*launch.KNOWN_FLAGS, *launch.SHORT_FLAGS)}
    assert {name.lstrip("-") for name in flags} == judged
    assert sorted(variables) == sorted([*harmless.VARIABLES, *deciding.VARIABLES])
    assert all(flags[name] == bool(default) for name, default in deciding.SWITCHES.items())
