"""The models that an API server offers: each one's tokenizer and template, and which one a request's name means.

A name is an alias, a model or a LoRA adapter, and is looked up in that order. So an alias can take over a name that
clients already use. Every scheduler resolves an alias alike from the request alone, and none keeps any state for
a conversation.
"""

import threading
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cache
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta

from lanternfall.api.errors import NO_PODS, ApiError
from lanternfall.api.options.fields import RequestOptions
from lanternfall.api.prompt.template import ChatEncoder, template_for
from lanternfall.api.prompt.tokenizer import Tokenizer, forget_files, load_tokenizer, text_digest
from lanternfall.api.resume.ids import model_tag_of
from lanternfall.config.aliases import model_for
from lanternfall.config.catalog import meaning_digest
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.models import Aliases, ModelSpec
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.reference import pack_alphabet
from lanternfall.protocol.residency import Residency, residency_of

# A plain prompt has no turns, so this much of its start stands for its conversation.
_OPENING_CHARACTERS = 2048
_OPENING_TOKENS = 512
_MAX_NAMES_IN_ERROR = 8
_NOT_PUBLIC = ApiError(404, "model_not_found", "Send a key, and a `model` that /v1/models lists.", "model")


@dataclass(slots=True)
class ApiModel:
    """A model, or one of its adapters, with all that turns its requests into tokens and back."""

    spec: ModelSpec
    tokenizer: Tokenizer  # Models whose files have the same content share one.
    template: ChatEncoder
    escaped_texts: list[bytes | None]
    token_ids: Any  # The type of a prompt that is given as ids.
    digest: str
    adapter: str = ""
    name: str = field(init=False)
    # Names it in an event id, so that a resume finds it whatever an alias means by then.
    tag: int = field(init=False)

    def __post_init__(self) -> None:
        self.name = self.adapter or self.spec.name
        self.tag = model_tag_of(self.name)


class Offering(NamedTuple):
    """The names that one publication of the fleet offers to clients."""

    named: dict[str, ApiModel]  # The default model is first.
    aliases: Aliases
    fleet: Fleet


def model_digests(fleet: Fleet) -> dict[str, str]:
    """Returns each model's `meaning_digest`, by this machine's copy of its files."""
    return {name: _digest_of(fleet, spec) for name, spec in fleet.model_named.items()}


def _digest_of(fleet: Fleet, spec: ModelSpec) -> str:
    return meaning_digest(spec, text_digest(fleet.for_model(spec)))


def packed_alphabets(fleet: Fleet, known: bytes) -> dict[str, bytes]:
    """Returns `Fleet.alphabets` for pods that start with that alphabet."""
    alphabets = {model.tokenizer: load_tokenizer(model.tokenizer).alphabet for model in fleet.served_models}
    return {path or "": pack_alphabet(each) for path, each in alphabets.items() if each.tobytes() != known}


def load_offering(fleet: Fleet, loaded: Collection[ApiModel] = ()) -> Offering:
    """Takes a second or two for each tokenizer that is new to this process. Raises `InputError` for a bad file.

    A model that has been `loaded` is kept, whatever has become of its files. Any other is read from the disk as it
    is now, since a file may have been put right after a refusal.
    """
    if loaded:
        forget_files()
    known = {(model.name, model.digest): model for model in loaded}
    named: dict[str, ApiModel] = {}
    for name, spec in fleet.model_named.items():
        kept = known.get((name, fleet.model_digests.get(name, "")))
        model = replace(kept, spec=spec) if kept else _load_model(fleet, spec, [*loaded, *named.values()])
        named |= {name: model} | {adapter: replace(model, adapter=adapter) for adapter in spec.adapters}
    return Offering(named, fleet.aliases, fleet)


def _load_model(fleet: Fleet, spec: ModelSpec, others: list[ApiModel]) -> ApiModel:
    digest = _digest_of(fleet, spec)
    if fleet.model_digests.get(spec.name, digest) != digest:
        raise InputError(
            f"the tokenizer's files or the template of {spec.name} differ here from those published"
        )
    own = load_tokenizer(spec.tokenizer)
    tokenizer = next((each.tokenizer for each in others if each.tokenizer.digest == own.digest), own)
    tokenizer.warm(fleet)
    return ApiModel(
        spec,
        tokenizer,
        template_for(fleet.for_model(spec), tokenizer.encoder),
        _escape_vocabulary(tokenizer),
        list[Annotated[int, Meta(ge=0, lt=tokenizer.vocabulary_size)]],
        digest,
    )


@cache
def _escape_vocabulary(tokenizer: Tokenizer) -> list[bytes | None]:
    """Returns each token's text as a piece of JSON, or `None` if it holds only part of a character."""
    fragments = tokenizer.detokenizer.fragments
    return [
        None if token in fragments else msgspec.json.encode(text)[1:-1]
        for token, text in enumerate(tokenizer.detokenizer.texts)
    ]


class ModelDirectory:
    """Finds each request's model. Other threads read it, so its tables are only ever replaced."""

    def __init__(
        self,
        fleet: Fleet,
        engine_window_tokens: Callable[[str], int] = lambda model: MAX_CONTEXT_TOKENS,
        served: Callable[[str], ServedModel | None] = lambda model: None,
        is_public: Callable[[str, bool], bool] = lambda name, is_first: True,
    ) -> None:
        self._is_public = is_public
        self._served = served
        self._engine_window_tokens = engine_window_tokens
        self._created_s = int(time.time())
        self._tagged: dict[int, ApiModel] = {}  # Removed models stay, for the resumes of their last streams.
        self._tagging, self._recalling = threading.Lock(), threading.Lock()
        self.offer(load_offering(fleet))

    @property
    def loaded(self) -> Collection[ApiModel]:
        return self._tagged.values()

    def offer(self, offering: Offering) -> None:
        self._tag(offering.named.values())
        self._offering = offering
        self.review_windows()

    def review_windows(self) -> None:
        """Called each second, since engines report theirs. A model that has none yet may turn out to have any."""
        self.largest_window_tokens = max(map(self.window_tokens, self.loaded), default=0)
        self.takes_images = any("image" in model.spec.inputs for model in self.loaded)

    def _tag(self, models: Collection[ApiModel]) -> None:
        with self._tagging:
            self._tagged = self._tagged | {model.tag: model for model in models}

    def for_request(
        self,
        options: RequestOptions,
        tenant: str,
        allowed: Collection[str] | None = None,
        geos: Collection[str] | None = None,
    ) -> ApiModel:
        """`allowed` has the only names that the tenant may ask for, here and below. No tenant is told of none."""
        named, aliases, fleet = self._offering
        name = next(iter(named)) if options.model is None else options.model
        if not (tenant or options.model is None or self.is_public(name)):
            raise replace(_NOT_PUBLIC)
        if allowed and name not in allowed:
            raise self._not_found(allowed)
        if weights := aliases.get(name):
            conversation = msgspec.msgpack.encode([name, tenant, _opening_of(options)])
            name = model_for(conversation, weights, fleet.alias_splits.get(name))
            if residency := residency_of(fleet, geos, options.inference_geo or ""):
                inside = {
                    each: weight
                    for each, weight in weights.items()
                    if weight and any(map(named[each].spec.may_run_in, residency.regions))
                }
                name = model_for(conversation, inside) if inside and name not in inside else name
        if name not in named:
            raise self._not_found(allowed) if tenant else replace(_NOT_PUBLIC)
        return named[name]

    def is_public(self, name: str) -> bool:
        return self._is_public(name, name == next(iter(self._offering.named)))

    def still_allows(
        self, model: ApiModel, allowed: Collection[str] | None, residency: Residency | None
    ) -> bool:
        """Whether a request's model is still one of its tenant's, and still runs wherever the request may go."""
        named, aliases, fleet = self._offering
        is_allowed = not allowed or any(model.name in aliases.get(name, (name,)) for name in allowed)
        regions = residency.regions if residency else fleet.region_named
        is_inside = all(map(named.get(model.name, model).spec.may_run_in, regions))
        return is_allowed and is_inside

    def for_resume(self, tag: int) -> ApiModel:
        """A model that is unknown here may have just been published, so its client is told to try again."""
        if tag not in self._tagged:
            self._recall(tag)
            raise replace(NO_PODS)
        return self._tagged[tag]

    def _recall(self, tag: int) -> None:
        """Begins to load a model that was removed before this process started. Its files may be gone."""

        def load(spec: ModelSpec) -> None:
            with self._recalling, suppress(InputError, OSError):
                model = _load_model(fleet, spec, list(self.loaded))
                each_name = [replace(model, adapter=adapter) for adapter in ("", *spec.adapters)]
                self._tag([each for each in each_name if each.tag not in self._tagged])

        fleet = self._offering.fleet
        for spec in fleet.removed_specs:
            if tag in map(model_tag_of, (spec.name, *spec.adapters)) and not self._recalling.locked():
                threading.Thread(target=load, args=(spec,), daemon=True).start()

    def served(self, model: ApiModel) -> ServedModel | None:
        """Returns what its real engines have shown, if any has been heard from."""
        return self._served(model.spec.name) if model.spec.abilities.renders_chats else None

    def window_tokens(self, model: ApiModel) -> int:
        return min(model.spec.window_tokens, self._engine_window_tokens(model.spec.name))

    def needs_engines_text(self, model: ApiModel, options: RequestOptions, chat: bool) -> bool:
        """Whether its engines may act on an unknown field, or are known to spell otherwise than our tokenizer."""
        served = self._served(model.spec.name)
        if options.has_unknown_fields and not (served and served.ignores_other_fields):
            return True
        if not served:
            return False
        has_other_tokens = served.added_tokens not in (0, model.tokenizer.added_tokens_checksum)
        return has_other_tokens or (chat and served.parses_every_chat)

    def cards(self, allowed: Collection[str] | None = None) -> list[dict[str, object]]:
        """Returns the entries of `/v1/models`."""
        return [self.card(name, allowed) for name in self._names(allowed)]

    def card(self, name: str, allowed: Collection[str] | None = None) -> dict[str, object]:
        """Has what OpenAI's, vLLM's and Anthropic's clients each look for."""
        if allowed and name not in allowed:
            raise self._not_found(allowed)
        card, created = (
            self._own_card(name, allowed),
            time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self._created_s)),
        )
        anthropics = {"type": "model", "display_name": name, "created_at": created, "lifecycle": "active"}
        return card | anthropics | {"max_input_tokens": card["max_model_len"]}

    def _own_card(self, name: str, shown: Collection[str] | None) -> dict[str, object]:
        named, aliases, _ = self._offering
        card = {"id": name, "object": "model", "created": self._created_s, "owned_by": "lanternfall"}
        if weights := aliases.get(name):
            shares = {target: weight / sum(weights.values()) for target, weight in weights.items() if weight}
            window_tokens = self._known_window([named[target] for target in shares])
            shares = {target: share for target, share in shares.items() if not shown or target in shown}
            return card | {"max_model_len": window_tokens, "alias_for": shares}
        if not (model := named.get(name)):
            raise self._not_found(shown)
        parent = (
            {"parent": model.spec.name} if model.adapter and (not shown or model.spec.name in shown) else {}
        )
        return card | parent | {"max_model_len": self._known_window([model])}

    def _known_window(self, models: list[ApiModel]) -> int | None:
        """Returns the smallest of their windows, or None while no engine of one of them has reported its own."""
        windows = [self.window_tokens(model) for model in models]
        is_known = [
            tokens < MAX_CONTEXT_TOKENS or model.spec.max_context_tokens
            for model, tokens in zip(models, windows, strict=True)
        ]
        return min(windows) if all(is_known) else None

    def _names(self, allowed: Collection[str] | None) -> list[str]:
        names = {**self._offering.named, **self._offering.aliases}
        return [name for name in names if not allowed or name in allowed]

    def _not_found(self, allowed: Collection[str] | None) -> ApiError:
        names = self._names(allowed)
        choices = " or ".join(names) if 0 < len(names) <= _MAX_NAMES_IN_ERROR else "one that /v1/models lists"
        return ApiError(404, "model_not_found", f"`model` must be {choices}.", "model")


def _opening_of(options: RequestOptions) -> object:
    """Returns what all turns of a conversation have in common.

    For a chat that is its first user message. A system message is left out, since many hold the time of day.
    """
    if options.messages is not None:
        return next((message.text for message in options.messages if message.role == "user"), "")
    prompt = options.prompt
    if isinstance(prompt, list) and prompt and isinstance(prompt[0], str | list):
        prompt = prompt[0]
    if isinstance(prompt, list):
        return repr(prompt[:_OPENING_TOKENS])  # The ids have not been validated yet.
    return prompt[:_OPENING_CHARACTERS] if isinstance(prompt, str) else ""
