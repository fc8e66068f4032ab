"""The shelf as a KV connector. vLLM makes one in its scheduler, and another in its worker.

A load is of vLLM's asynchronous kind, so its blocks enter the prefix cache only once all have passed their stamps.
"""

import logging
from dataclasses import dataclass
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1 import base

from lanternfall_vllm.shelf.orders import FIELD, Order, fields_of, order_of
from lanternfall_vllm.shelf.worker import Copy, ShelfWorker

log = logging.getLogger("vllm.lanternfall")


@dataclass
class StepCopies(base.KVConnectorMetadata):  # type: ignore[misc]
    copies: list[Copy]
    wants_description: bool


@dataclass
class Description(base.KVConnectorWorkerMetadata):  # type: ignore[misc]
    fields: dict[str, object]  # Empty if the worker has refused the layout.

    def aggregate(self, other: "Description") -> "Description":
        return self


@dataclass
class _Pending:
    request: Any
    order: Order
    next_block: int


class ShelfConnector(base.KVConnectorBase_V1, base.SupportsHMA):  # type: ignore[misc]
    """It claims to support hybrid caches, or vLLM would manage those badly. It then refuses them."""

    requires_kv_delivery = False

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._description: dict[str, Any] | None = None
        self._saves: dict[str, _Pending] = {}
        self._loads: dict[str, _Pending] = {}
        self._copies: list[Copy] = []
        self._worker: ShelfWorker | None = None
        self._wants_description = False

    # In the scheduler.

    @property
    def _block_tokens(self) -> int:
        assert self._description
        return int(self._description["block_tokens"])

    def on_new_request(self, request: Any) -> None:
        if self._description and (order := order_of(request)):
            pending = _Pending(request, order, order.first_token // self._block_tokens)
            (self._saves if order.saves else self._loads)[request.request_id] = pending

    def get_num_new_matched_tokens(self, request: Any, num_computed_tokens: int) -> tuple[int, bool]:
        if not (load := self._loads.get(request.request_id)):
            return 0, False
        load.next_block = num_computed_tokens // self._block_tokens
        blocks = max(request.num_prompt_tokens // self._block_tokens - load.next_block, 0)
        return blocks * self._block_tokens, blocks > 0

    def update_state_after_alloc(self, request: Any, blocks: Any, num_external_tokens: int) -> None:
        """A request that is preempted later computes its prompt, since its file will have gone."""
        if (load := self._loads.pop(request.request_id, None)) and num_external_tokens:
            self._copy(
                load, load.next_block + num_external_tokens // self._block_tokens, blocks.get_block_ids()
            )

    def build_connector_meta(self, scheduler_output: Any) -> StepCopies:
        for request_id, save in self._saves.items():
            if new_tokens := scheduler_output.num_scheduled_tokens.get(request_id):
                end_tokens = min(
                    save.request.num_computed_tokens + new_tokens, save.request.num_prompt_tokens
                )
                block_ids = scheduler_output.kv_connector_block_state.get_block_ids(request_id)
                self._copy(save, end_tokens // self._block_tokens, block_ids)
        copies, self._copies = self._copies, []
        return StepCopies(copies, self._description is None)

    def _copy(self, pending: _Pending, end_block: int, block_ids: tuple[list[int], ...]) -> None:
        if blocks := range(pending.next_block, end_block):
            own_ids = block_ids[0][blocks.start : blocks.stop]
            self._copies.append(Copy(pending.request.request_id, pending.order, blocks, own_ids))
            pending.next_block = end_block

    def update_connector_output(self, connector_output: Any) -> None:
        if description := connector_output.kv_connector_worker_meta:
            self._description = description.fields

    def request_finished(self, request: Any, block_ids: object) -> tuple[bool, dict[str, Any] | None]:
        self._saves.pop(request.request_id, None)
        self._loads.pop(request.request_id, None)
        return False, {FIELD: self._description} if self._description and fields_of(request) == {} else None

    request_finished_all_groups = request_finished

    # In the worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        try:
            self._worker = ShelfWorker(self._vllm_config, self._kv_cache_config, kv_caches)
        except (ValueError, OSError) as error:
            log.warning("this engine has no shelf: %s", error)

    def bind_connector_metadata(self, connector_metadata: StepCopies) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._wants_description = connector_metadata.wants_description
        if self._worker:
            self._worker.begin_step(connector_metadata.copies)

    def start_load_kv(self, forward_context: object, **_: object) -> None:
        """Loads advance after each step's work."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """No request runs until its load has ended."""

    def save_kv_layer(self, layer_name: str, *_: object, **__: object) -> None:
        if self._worker:
            self._worker.save_layer(layer_name)

    def wait_for_save(self) -> None:
        if self._worker:
            self._worker.save_other_layers()

    def get_transfer_results(self, finished_req_ids: set[str]) -> Any:
        ended = self._worker.advance_loads() if self._worker else {}
        failed = {request_id for request_id, succeeded in ended.items() if not succeeded}
        return base.KVConnectorTransferResults(finished_recving=set(ended), failed_recving=failed)

    def build_connector_worker_meta(self) -> Description | None:
        if not self._wants_description:
            return None
        return Description(self._worker.description() if self._worker else {})
