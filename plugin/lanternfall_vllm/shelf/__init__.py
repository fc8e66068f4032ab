"""Copies KV cache between the engine and the *shelf*: a folder in shared memory, which a pod's agent also uses.

The agent owns the shelf's files and the network, so the engine never waits for a link, holds no block for one, and
opens no port. A request names a file in `kv_transfer_params`, to save blocks to or to load them from: see `orders`.

`LANTERNFALL_SHELF_GB` turns it on. The connector then joins any that the engine was given, such as NIXL.
"""

import dataclasses
from collections.abc import Callable
from typing import Any

from lanternfall_vllm.hooks import Hooks, find
from lanternfall_vllm.shelf.folder import capacity_bytes

_NAME = "ShelfConnector"
_CONFIG = {
    "kv_connector": _NAME,
    "kv_connector_module_path": "lanternfall_vllm.shelf.connector",
    "kv_role": "kv_both",
}


def _add_connector(original: Callable[[Any], None], config: Any) -> None:
    """vLLM runs this again whenever it copies its configuration."""
    if config.kv_transfer_config and config.kv_transfer_config.has_connector(_NAME):
        return
    original(config)
    if not capacity_bytes():
        return
    given = config.kv_transfer_config
    if not (given and given.kv_connector):
        config.kv_transfer_config = find("vllm.config:KVTransferConfig")(**_CONFIG)
        return
    others = [{name: value for name, value in dataclasses.asdict(given).items() if name != "engine_id"}]
    if given.kv_connector == "MultiConnector":
        others = given.kv_connector_extra_config["connectors"]
    config.kv_transfer_config = dataclasses.replace(
        given,
        kv_connector="MultiConnector",
        kv_connector_module_path=None,
        kv_connector_extra_config={"connectors": [_CONFIG, *others]},
    )


HOOKS: Hooks = {"vllm.config.vllm:VllmConfig._post_init_kv_transfer_config": _add_connector}
