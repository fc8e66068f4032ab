"""What a request may ask of the shelf, as `kv_transfer_params["lanternfall_shelf"]`.

    {}                                                      describe the shelf, in the answer's `kv_transfer_params`
    {"save": FILE, "first_token": N, "domain": D}           append the prompt's whole blocks from there on
    {"load": FILE, "domain": D}                             take those that are not cached, or fail the request

A cache salt is a tenant's domain and then something of each pod's own. Blocks are stamped with the domain, so they
can pass between pods, but never to a request with another tenant's salt.
"""

import re
from array import array
from dataclasses import dataclass
from typing import Any

FIELD = "lanternfall_shelf"
_FILE_NAME = re.compile(r"[0-9a-f]{32}\.kv")  # Random, so only its pod and its engine can name one.


@dataclass(frozen=True)
class Order:
    saves: bool
    file_name: str
    first_token: int
    owner: bytes  # The domain, and the adapter.
    tokens: bytes


def order_of(request: Any) -> Order | None:
    """This runs in vLLM's core, which an exception would end. So a malformed order is only ignored."""
    fields = fields_of(request) or {}
    name, domain, first_token = (
        fields.get("save") or fields.get("load"),
        fields.get("domain"),
        fields.get("first_token", 0),
    )
    if not (
        isinstance(name, str) and _FILE_NAME.fullmatch(name) and type(first_token) is int and first_token >= 0
    ):
        return None
    if not (isinstance(domain, str) and domain and (request.cache_salt or "").startswith(domain)):
        return None
    if request.mm_features or request.prompt_embeds is not None:  # Its tokens would not name its KV cache.
        return None
    owner = ascii((domain, request.lora_request and request.lora_request.lora_name)).encode()
    return Order("save" in fields, name, first_token, owner, array("I", request.prompt_token_ids).tobytes())


def fields_of(request: Any) -> dict[str, Any] | None:
    params = request.kv_transfer_params
    fields = params.get(FIELD) if isinstance(params, dict) else None
    return fields if isinstance(fields, dict) else None
